"""Export of saved weights as a Hugging Face Llama directory."""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from safetensors import SafetensorError
from safetensors.numpy import save_file
from tokenizers import Tokenizer, decoders, models, pre_tokenizers

from swarmpipe.config.run import RunConfig
from swarmpipe.data.tokenization import END_OF_TEXT_TOKENS
from swarmpipe.model.layout import NORM_EPSILON, ROTARY_BASE, StageLayout, create_layout, get_block_indices
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import UserError


def export_model(
    config: RunConfig, get_weights: Callable[[int], Floats], tokenizer_json: str | None, output_directory: Path
) -> None:
    """Write one safetensors shard a stage, so that one stage is resident at a time.

    tokenizer_json=None selects the byte tokenizer. config.json is removed first and written last, so an interrupted
    export does not load.
    """
    tokenizer = _create_byte_tokenizer() if tokenizer_json is None else Tokenizer.from_str(tokenizer_json)
    end_token = next((token for token in END_OF_TEXT_TOKENS if tokenizer.token_to_id(token) is not None), None)
    end_token_id = None if end_token is None else tokenizer.token_to_id(end_token)
    weight_map: dict[str, str] = {}
    total_size = 0
    try:
        output_directory.mkdir(parents=True, exist_ok=True)
        (output_directory / "config.json").unlink(missing_ok=True)
        for stage_index in range(config.stage_count):
            name = f"model-{stage_index + 1:05}-of-{config.stage_count:05}.safetensors"
            sizes = _write_shard(create_layout(config, stage_index), get_weights(stage_index), output_directory / name)
            weight_map |= dict.fromkeys(sizes, name)
            total_size += sum(sizes.values())
        (output_directory / "tokenizer.json").write_text(tokenizer.to_str(), encoding="utf-8")
        documents = {
            "model.safetensors.index.json": {"metadata": {"total_size": total_size}, "weight_map": weight_map},
            "tokenizer_config.json": {
                "tokenizer_class": "PreTrainedTokenizerFast",
                "model_max_length": config.sequence_length,
                "model_input_names": ["input_ids", "attention_mask"],
                "eos_token": end_token,
            },
            "config.json": _create_model_config(config, end_token_id),
        }
        for name, document in documents.items():
            (output_directory / name).write_text(json.dumps(document, indent=2) + "\n", encoding="utf-8")
    except (OSError, SafetensorError) as error:
        raise UserError(f"cannot export to output_directory={output_directory}: {error}") from error


def _write_shard(layout: StageLayout, weights: Floats, path: Path) -> dict[str, int]:
    """Write a stage's matrices and its RMSNorm gains, which are fixed at 1. Return each tensor's size in bytes."""
    config = layout.config
    tensors: dict[str, Floats] = {
        matrix.name: weights[matrix.start : matrix.stop].reshape(matrix.row_count, matrix.column_count)
        for matrix in layout.matrices
    }
    for block_index in get_block_indices(config, layout.stage_index):
        for norm_name in ("input_layernorm", "post_attention_layernorm"):
            tensors[f"model.layers.{block_index}.{norm_name}.weight"] = np.ones(config.width, np.float32)
    if layout.is_last:
        tensors["model.norm.weight"] = np.ones(config.width, np.float32)
    save_file(tensors, path, metadata={"format": "pt"})
    return {name: tensor.nbytes for name, tensor in tensors.items()}


def _create_model_config(config: RunConfig, end_token_id: int | None) -> dict[str, Any]:
    return {
        "architectures": ["LlamaForCausalLM"],
        "model_type": "llama",
        "vocab_size": config.vocabulary_size,
        "hidden_size": config.width,
        "intermediate_size": config.feed_forward_width,
        "num_hidden_layers": get_block_indices(config, config.stage_count - 1).stop,
        "num_attention_heads": config.width // config.head_width,
        "num_key_value_heads": config.width // config.head_width,
        "head_dim": config.head_width,
        "hidden_act": "silu",
        "max_position_embeddings": config.sequence_length,
        "rms_norm_eps": NORM_EPSILON,
        "rope_theta": ROTARY_BASE,
        "tie_word_embeddings": False,
        "bos_token_id": None,
        "eos_token_id": end_token_id,
        "torch_dtype": "float32",
    }


def _create_byte_tokenizer() -> Any:
    """Return a tokenizer whose token ids are the UTF-8 bytes of the text."""
    # ByteLevel represents a printable byte by its own code point, and the others in order from U+0100.
    characters = sorted(pre_tokenizers.ByteLevel.alphabet())
    substitutes = (character for character in characters if ord(character) >= 256)
    vocabulary = {chr(value) if chr(value) in characters else next(substitutes): value for value in range(256)}
    tokenizer = Tokenizer(models.BPE(vocabulary, []))
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False)
    tokenizer.decoder = decoders.ByteLevel()
    return tokenizer
