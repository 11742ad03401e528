"""Export of saved weights as a Hugging Face model directory."""

import contextlib
import json
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import ml_dtypes
import numpy as np
from safetensors import SafetensorError
from safetensors.numpy import save_file

from swarmpipe.config.run import RunConfig
from swarmpipe.data.manifest import TOKENIZER_NAME, StoredTokenizer
from swarmpipe.data.tokenizer_export import export_tokenizer
from swarmpipe.model.checkpoint_tensors import list_checkpoint_tensors
from swarmpipe.model.layout import StageLayout, create_layout, get_block_indices
from swarmpipe.model.source_metadata import SourceMetadata
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.signals import exit_on_hangup
from swarmpipe.storage.files import (
    LOCK_FILE_NAME,
    lock_directory,
    sync_directory,
    sync_file,
    write_atomically,
    write_durably,
)

EXPERT_ALIGNMENT = 8  # `transformers` fails on experts of another width, so they get hidden units of zeros
DTYPES: dict[str, Any] = {"float32": np.float32, "bfloat16": ml_dtypes.bfloat16}
MODEL_CARD_NAME = "README.md"
STAGING_DIRECTORY_NAME = ".unfinished-export"
MOVED_NAMES_FILE_NAME = ".moved-names"
# Files that an export writes, and those that `transformers` may prefer to them.
MODEL_FILE_PATTERNS = (
    "config.json",
    "generation_config.json",
    "tokenizer*",
    "*.safetensors*",
    "pytorch_model*",
    "adapter_config.json",
    "added_tokens.json",
    "special_tokens_map.json",
    "chat_template.*",
    "additional_chat_templates/*",
)


def export_model(
    config: RunConfig,
    get_weights: Callable[[int], Floats],
    tokenizer: StoredTokenizer | None,
    output_directory: Path,
    dtype: str = "float32",
    model_card: str = "",
) -> list[str]:
    """Write one safetensors shard a stage, so that one stage is resident at a time. Return the model's file names.

    tokenizer=None selects the byte tokenizer. No existing file is replaced, and a failure leaves no file behind.
    """
    names = [
        f"model-{index + 1:05}-of-{config.model.stage_count:05}.safetensors"
        for index in range(config.model.stage_count)
    ]
    end_token_id = None if tokenizer is None else tokenizer.end_token_id
    source = SourceMetadata.decode_json(config.model.initial_weights_metadata)
    weight_map: dict[str, str] = {}
    total_size = 0
    with _stage_files(output_directory) as directory:
        write_tokenizer(config, tokenizer, directory)
        for stage_index, name in enumerate(names):
            sizes = _write_shard(create_layout(config, stage_index), get_weights(stage_index), directory / name, dtype)
            # safetensors renames a temporary file with mode 0600, whatever the umask is.
            shutil.copymode(directory / TOKENIZER_NAME, directory / name)
            weight_map |= dict.fromkeys(sizes, name)
            total_size += sum(sizes.values())
        documents = {
            "model.safetensors.index.json": {"metadata": {"total_size": total_size}, "weight_map": weight_map},
            "generation_config.json": create_generation_config(config, end_token_id),
            "config.json": _create_model_config(config, end_token_id, source.model_config) | {"torch_dtype": dtype},
        }
        for name, document in documents.items():
            write_atomically(directory / name, [json.dumps(document, indent=2).encode(), b"\n"])
        file_names = [path.name for path in _list_staged_files(directory)]
        if model_card and not (output_directory / MODEL_CARD_NAME).exists():
            write_atomically(directory / MODEL_CARD_NAME, [model_card.encode()])
    return sorted(file_names + [MODEL_CARD_NAME] * bool(model_card))


def write_tokenizer(config: RunConfig, tokenizer: StoredTokenizer | None, directory: Path) -> None:
    source = SourceMetadata.decode_json(config.model.initial_weights_metadata)
    options = source.tokenizer_config, source.post_processor, source.batch_options
    export_tokenizer(tokenizer, config.model.sequence_length, directory, *options)


@contextlib.contextmanager
def _stage_files(output_directory: Path) -> Iterator[Path]:
    """Yield a locked directory, whose files are synced and moved to output_directory on success.

    config.json moves last, so that a model loads only when it is complete.
    """
    directory = output_directory / STAGING_DIRECTORY_NAME
    try:
        with exit_on_hangup(), _lock_staging_directory(directory):
            _check_output_directory(output_directory)
            yield directory
            paths = sorted(_list_staged_files(directory), key=lambda path: path.name == "config.json")
            for path in paths:
                sync_file(path)
            _check_output_directory(output_directory)
            write_durably(
                directory / MOVED_NAMES_FILE_NAME,
                [json.dumps({path.name: _get_file_identity(path) for path in paths}).encode()],
            )
            for path in paths:
                path.rename(output_directory / path.name)
                sync_directory(output_directory)
    except (OSError, SafetensorError) as error:
        raise UserError(f"cannot export to output_directory={output_directory}: {error}") from error


@contextlib.contextmanager
def _lock_staging_directory(directory: Path) -> Iterator[None]:
    try:
        lock = lock_directory(directory)
    except UserError as error:
        raise UserError(f"cannot export to output_directory={directory.parent}: {error}") from error
    with lock:
        try:
            _delete_unfinished_export(directory)  # of a process that was killed
            yield
        finally:
            _delete_unfinished_export(directory)
            shutil.rmtree(directory)


def _delete_unfinished_export(directory: Path) -> None:
    """Delete the staged files, and those that were moved unless config.json followed them."""
    names_path = directory / MOVED_NAMES_FILE_NAME
    if names_path.exists() and (directory / "config.json").exists():
        for name, identity in json.loads(names_path.read_bytes()).items():
            if (path := directory.parent / name).exists() and _get_file_identity(path) == identity:
                path.unlink()
    names_path.unlink(missing_ok=True)
    for path in _list_staged_files(directory):
        path.unlink()


def _get_file_identity(path: Path) -> list[int]:
    """A rename keeps these values, and a file that the user has put there since has others."""
    status = path.stat()
    return [status.st_size, status.st_mtime_ns]


def _list_staged_files(directory: Path) -> list[Path]:
    return [path for path in directory.iterdir() if path.is_file() and path.name != LOCK_FILE_NAME]


def _check_output_directory(output_directory: Path) -> None:
    if names := sorted({path.name for pattern in MODEL_FILE_PATTERNS for path in output_directory.glob(pattern)}):
        raise UserError(
            f"output_directory={output_directory} contains {', '.join(names[:5])} of another model or dataset, which "
            "the export would replace or `transformers` could load instead; choose another directory"
        )


def _write_shard(layout: StageLayout, weights: Floats, path: Path, dtype: str) -> dict[str, int]:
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
    for name, values, offset, factor in list_checkpoint_tensors(layout, weights):
        if ".experts." in name and (padding := (0, -config.model.expert_width % EXPERT_ALIGNMENT))[1]:
            values = np.pad(values, ((0, 0), padding) if "down_proj" in name else (padding, (0, 0)))
        tensors[name] = np.ascontiguousarray(offset + factor * values if offset or factor != 1 else values)
    tensors = {name: tensor.astype(DTYPES[dtype], copy=False) for name, tensor in tensors.items()}
    save_file(tensors, path, metadata={"format": "pt"})
    return {name: tensor.nbytes for name, tensor in tensors.items()}


def get_context_length(config: RunConfig) -> int:
    """A continued model keeps the context of its source."""
    source = SourceMetadata.decode_json(config.model.initial_weights_metadata)
    return max(config.model.sequence_length, int(source.model_config.get("max_position_embeddings") or 0))


def create_generation_config(config: RunConfig, end_token_id: int | None) -> dict[str, Any]:
    """Generation stops at the source's end tokens, and at the one that ended each training document."""
    generation_config = SourceMetadata.decode_json(config.model.initial_weights_metadata).generation_config
    value = generation_config.get("eos_token_id")
    candidates = [*(value if isinstance(value, list) else [value]), end_token_id]
    token_ids = [token_id for token_id in dict.fromkeys(candidates) if token_id is not None]
    return generation_config | {"eos_token_id": token_ids if len(token_ids) > 1 else next(iter(token_ids), None)}


def _create_model_config(config: RunConfig, end_token_id: int | None, source_config: dict[str, Any]) -> dict[str, Any]:
    head_count = config.model.query_width // config.model.head_width
    # Qwen3 is Llama with that norm. Mistral without a window is Llama, but its heads need not divide the width.
    architecture = "Qwen3" if config.model.query_key_norm else "Mistral" if config.model.width % head_count else "Llama"
    architecture = source_config.get("model_type", architecture).capitalize()
    experts = {
        "architectures": ["Qwen3MoeForCausalLM"],
        "model_type": "qwen3_moe",
        "num_experts": config.model.expert_count,
        "num_experts_per_tok": config.model.active_expert_count,
        "moe_intermediate_size": config.model.expert_width + -config.model.expert_width % EXPERT_ALIGNMENT,
        "norm_topk_prob": config.model.is_routing_normalized,
    }
    return {
        "architectures": [f"{architecture}ForCausalLM"],
        "model_type": architecture.lower(),
        **(experts if config.model.expert_count else {}),
        "vocab_size": config.model.vocabulary_size,
        "hidden_size": config.model.width,
        "intermediate_size": config.model.feed_forward_width,
        "num_hidden_layers": get_block_indices(config, config.model.stage_count - 1).stop,
        "num_attention_heads": head_count,
        "num_key_value_heads": config.model.key_value_width // config.model.head_width,
        "head_dim": config.model.head_width,
        "hidden_act": "silu",
        "rms_norm_eps": config.model.norm_epsilon,
        "rope_theta": config.model.rope_theta,
        "tie_word_embeddings": False,
        "bos_token_id": None,
        "eos_token_id": end_token_id,
        **({"sliding_window": None} if architecture == "Mistral" else {}),
        **source_config,
        "max_position_embeddings": get_context_length(config),
    }
