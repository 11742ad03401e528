"""Export of saved weights as a Hugging Face Llama directory, or Qwen3 with query_key_norm."""

import json
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from safetensors import SafetensorError
from safetensors.numpy import save_file

from swarmpipe.config.run import RunConfig
from swarmpipe.data.manifest import TOKENIZER_NAME, StoredTokenizer
from swarmpipe.data.tokenizer_export import export_tokenizer
from swarmpipe.model.layout import StageLayout, create_layout, get_block_indices
from swarmpipe.model.source_metadata import SourceMetadata
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import write_atomically

# Files that `transformers` reads, and may prefer to those of an export.
MODEL_FILE_PATTERNS = (
    "*.safetensors",
    "pytorch_model*",
    "adapter_config.json",
    "added_tokens.json",
    "special_tokens_map.json",
    "chat_template.*",
)


def export_model(
    config: RunConfig, get_weights: Callable[[int], Floats], tokenizer: StoredTokenizer | None, output_directory: Path
) -> None:
    """Write one safetensors shard a stage, so that one stage is resident at a time.

    tokenizer=None selects the byte tokenizer. config.json is removed first and written last, so an interrupted
    export does not load.
    """
    names = [
        f"model-{index + 1:05}-of-{config.model.stage_count:05}.safetensors"
        for index in range(config.model.stage_count)
    ]
    end_token_id = None if tokenizer is None else tokenizer.end_token_id
    source = SourceMetadata.decode_json(config.model.initial_weights_metadata)
    weight_map: dict[str, str] = {}
    total_size = 0
    try:
        output_directory.mkdir(parents=True, exist_ok=True)
        _check_output_directory(output_directory, names)
        (output_directory / "config.json").unlink(missing_ok=True)
        export_tokenizer(
            tokenizer, config.model.sequence_length, output_directory, source.tokenizer_config, source.post_processor
        )
        for stage_index, name in enumerate(names):
            sizes = _write_shard(create_layout(config, stage_index), get_weights(stage_index), output_directory / name)
            # safetensors renames a temporary file with mode 0600, whatever the umask is.
            shutil.copymode(output_directory / TOKENIZER_NAME, output_directory / name)
            weight_map |= dict.fromkeys(sizes, name)
            total_size += sum(sizes.values())
        documents = {
            "model.safetensors.index.json": {"metadata": {"total_size": total_size}, "weight_map": weight_map},
            "generation_config.json": _add_end_token(source.generation_config, end_token_id),
            "config.json": _create_model_config(config, end_token_id, source.model_config),
        }
        for name, document in documents.items():
            write_atomically(output_directory / name, [json.dumps(document, indent=2).encode(), b"\n"])
    except (OSError, SafetensorError) as error:
        raise UserError(f"cannot export to output_directory={output_directory}: {error}") from error


def _check_output_directory(output_directory: Path, shard_names: list[str]) -> None:
    """Refuse model files that the export would not overwrite."""
    names = {path.name for pattern in MODEL_FILE_PATTERNS for path in output_directory.glob(pattern)}
    if stale_names := sorted(names.difference(shard_names)):
        raise UserError(
            f"output_directory={output_directory} contains {', '.join(stale_names[:5])} of another model, "
            "which `transformers` could load instead of the export; delete those files or choose another directory"
        )


def _write_shard(layout: StageLayout, weights: Floats, path: Path) -> dict[str, int]:
    """Write a stage's matrices and RMSNorm gains. Return each tensor's size in bytes."""
    config = layout.config
    norm_names = [
        f"model.layers.{block_index}.{name}_layernorm.weight"
        for block_index in get_block_indices(config, layout.stage_index)
        for name in ("input", "post_attention")
    ]
    tensors = {
        name: np.ones(config.model.width, np.float32) for name in norm_names + layout.is_last * ["model.norm.weight"]
    }
    for matrix in layout.matrices:
        values = weights[matrix.start : matrix.stop]
        tensors[matrix.name] = 1 + values if matrix.kind == "gain" else values.reshape(matrix.row_count, -1)
    save_file(tensors, path, metadata={"format": "pt"})
    return {name: tensor.nbytes for name, tensor in tensors.items()}


def _add_end_token(generation_config: dict[str, Any], end_token_id: int | None) -> dict[str, Any]:
    """Generation stops at the source's end tokens, and at the one that ended each training document."""
    value = generation_config.get("eos_token_id")
    candidates = [*(value if isinstance(value, list) else [value]), end_token_id]
    token_ids = [token_id for token_id in dict.fromkeys(candidates) if token_id is not None]
    return generation_config | {"eos_token_id": token_ids if len(token_ids) > 1 else next(iter(token_ids), None)}


def _create_model_config(config: RunConfig, end_token_id: int | None, source_config: dict[str, Any]) -> dict[str, Any]:
    architecture = "Qwen3" if config.model.query_key_norm else "Llama"  # they differ only in that norm
    return {
        "architectures": [f"{architecture}ForCausalLM"],
        "model_type": architecture.lower(),
        "vocab_size": config.model.vocabulary_size,
        "hidden_size": config.model.width,
        "intermediate_size": config.model.feed_forward_width,
        "num_hidden_layers": get_block_indices(config, config.model.stage_count - 1).stop,
        "num_attention_heads": config.model.query_width // config.model.head_width,
        "num_key_value_heads": config.model.key_value_width // config.model.head_width,
        "head_dim": config.model.head_width,
        "hidden_act": "silu",
        "rms_norm_eps": config.model.norm_epsilon,
        "rope_theta": config.model.rope_theta,
        "tie_word_embeddings": False,
        "bos_token_id": None,
        "eos_token_id": end_token_id,
        "torch_dtype": "float32",
        **source_config,
        "max_position_embeddings": max(config.model.sequence_length, source_config.get("max_position_embeddings") or 0),
    }
