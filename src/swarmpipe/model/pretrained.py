"""The shape, weights and vocabulary of a Hugging Face Llama, Qwen3 or Qwen3Moe model, from which a run can start."""

import contextlib
import json
import math
from collections.abc import Iterator, Mapping
from functools import cache, cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

import msgspec
import numpy as np

from swarmpipe.config.defaults import create_config
from swarmpipe.config.run import RunConfig
from swarmpipe.config.types import Count
from swarmpipe.data.dataset import Dataset
from swarmpipe.data.manifest import BYTE_VOCABULARY_SIZE, TOKENIZER_NAME
from swarmpipe.data.model_tokenizer import ResolvedTokenizer, read_tokenizer_file, resolve_tokenizer
from swarmpipe.data.tokenizer_artifact import compute_tokenizer_digest
from swarmpipe.model.checkpoint_tensors import list_checkpoint_tensors
from swarmpipe.model.layout import StageLayout, count_parameters, create_layout
from swarmpipe.model.source_metadata import FILE_PATTERNS, SourceMetadata
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import UserError

if TYPE_CHECKING:  # every run file passes through this module, so the lab's libraries are imported on demand
    from swarmpipe.data.tokenization import DocumentEncoder

EMBEDDING_NAME = "model.embed_tokens.weight"
HEAD_NAME = "lm_head.weight"
QWEN3_DEFAULT_HEAD_WIDTH = 128
HUB_FILE_PATTERNS = [*FILE_PATTERNS, "model*.safetensors", "model.safetensors.index.json"]
# A preset's rates and weight decay would erase what the model has learned. journal/initial-weights.md has the runs.
RATE_PER_WEIGHT_RMS = 1e-3
LOCAL_RATE_RATIO = 0.03
PRETRAINED_DEFAULTS = {
    "weight_decay": 0.0,
    "warmup_steps": 4,
    "embedding_rate_ratio": 1.0,
    "head_rate_ratio": 2.0,
    "residual_rate_ratio": 1.0,
    "depth_rate_ratio": 1.0,
    "activation_bits": 8,
}
# A replica uploads about one byte a parameter in each step, which at 40 Mbps then takes 40% of the interval.
STAGE_PARAMETERS_PER_SECOND = 2e6
PRETRAINED_ARITHMETIC = "bf16"  # a model that was not trained in int8 starts 0.009 nats worse in it


class _Rope(msgspec.Struct, forbid_unknown_fields=True):
    rope_type: Literal["default"] | None = None
    type: Literal["default"] | None = None  # the name before transformers 4.43
    rope_theta: float | None = None
    partial_rotary_factor: Annotated[float, msgspec.Meta(ge=1, le=1)] | None = None
    # Parameters of the other types, which the default type ignores.
    factor: float | None = None
    original_max_position_embeddings: int | None = None
    attention_factor: float | None = None
    low_freq_factor: float | None = None
    high_freq_factor: float | None = None
    beta_fast: float | None = None
    beta_slow: float | None = None


class _ModelFile(msgspec.Struct):
    """config.json. Each Literal is the only value that the block implements."""

    model_type: Literal["llama", "mistral", "qwen3", "qwen3_moe"]
    vocab_size: Count
    hidden_size: Count
    intermediate_size: Count
    num_hidden_layers: Count
    num_attention_heads: Count
    num_key_value_heads: Count | None = None
    head_dim: Count | None = None
    rms_norm_eps: float = 1e-6
    rope_theta: float = 10_000.0
    rope_scaling: _Rope | None = None
    rope_parameters: _Rope | None = None
    tie_word_embeddings: bool = False
    hidden_act: Literal["silu"] = "silu"
    attention_bias: bool = False
    mlp_bias: bool = False
    max_position_embeddings: int | None = None
    use_sliding_window: bool = False
    sliding_window: int | msgspec.UnsetType | None = msgspec.UNSET
    layer_types: list[Literal["full_attention"]] | None = None
    is_causal: bool = True
    partial_rotary_factor: Annotated[float, msgspec.Meta(ge=1, le=1)] | None = None
    attention_chunk_size: None = None
    per_layer_config: None = None
    quantization_config: None = None
    transformers_weights: None = None  # another file of weights
    configuration_files: None = None  # other files in place of this one
    # Only qwen3_moe has these.
    num_experts: Count = 128
    num_local_experts: Count | None = None  # its name since transformers 5
    num_experts_per_tok: Count = 8
    moe_intermediate_size: Count = 768
    norm_topk_prob: bool = False
    decoder_sparse_step: Literal[1] = 1
    mlp_only_layers: Annotated[list[int], msgspec.Meta(max_length=0)] | None = None

    def __post_init__(self) -> None:
        if self.attention_bias or self.mlp_bias or self.use_sliding_window:
            raise ValueError("attention_bias, mlp_bias and use_sliding_window must be false")
        if not self.is_causal:
            raise ValueError("is_causal must be true")
        # Qwen3 ignores the key without use_sliding_window, and Mistral has a window by default.
        has_window = self.model_type == "mistral" if self.sliding_window is msgspec.UNSET else self.sliding_window
        covers_context = (self.sliding_window or 0) >= (self.max_position_embeddings or math.inf)
        if has_window and not covers_context and not self.model_type.startswith("qwen3"):
            raise ValueError("sliding_window must be null, or at least max_position_embeddings")
        if self.model_type == "qwen3":
            self.head_dim = self.head_dim or QWEN3_DEFAULT_HEAD_WIDTH


class PretrainedModel:
    """Its methods raise UserError for files that are missing, damaged or of another architecture."""

    def __init__(self, location: str) -> None:
        """location is a directory, or else the name of a Hub repository, which is then downloaded."""
        self.location = location
        with self._report_errors():
            is_local = Path(location).is_absolute()
            self.directory = Path(location) if is_local else _download_model(location)
            if (self.directory / "adapter_config.json").exists():
                raise ValueError("`transformers` would apply its adapter_config.json; merge the adapter first")
            self._file = _read_model_file(self.directory)
            index_path = self.directory / "model.safetensors.index.json"
            is_sharded = index_path.exists() and not (self.directory / "model.safetensors").exists()
            names = json.loads(index_path.read_bytes())["weight_map"].values() if is_sharded else ["model.safetensors"]
            self._tensor_paths = {
                tensor_name: self.directory / name
                for name in sorted(set(names))
                for tensor_name in _list_tensor_names(self.directory / name)
            }

    def get_shape(self) -> dict[str, Any]:
        """Return the run keys that the model determines."""
        file = self._file
        expert_count = file.num_local_experts or file.num_experts
        experts = {
            "feed_forward_width": expert_count * file.moe_intermediate_size,
            "expert_count": expert_count,
            "active_expert_count": file.num_experts_per_tok,
            "normalize_routing": file.norm_topk_prob,
            "expert_output_scale": 1.0,
        }
        dense = {"feed_forward_width": file.intermediate_size, "expert_count": 0, "active_expert_count": 0}
        return {
            "width": file.hidden_size,
            **(experts if file.model_type == "qwen3_moe" else dense),
            "head_width": file.head_dim or file.hidden_size // file.num_attention_heads,
            "head_count": file.num_attention_heads,
            "key_value_head_count": file.num_key_value_heads or file.num_attention_heads,
            "query_key_norm": file.model_type.startswith("qwen3"),
            "norm_gains": True,
            "norm_epsilon": file.rms_norm_eps,
            "block_count": file.num_hidden_layers,
            "vocabulary_size": file.vocab_size,
        }

    def get_defaults(self) -> dict[str, Any]:
        """Return defaults of run keys. Updates have unit RMS, so the rates follow the RMS of the weights."""
        file = self._file
        module = "mlp.experts.0" if file.model_type == "qwen3_moe" else "mlp"
        weights = self._read_tensor(f"model.layers.{file.num_hidden_layers // 2}.{module}.up_proj.weight")
        rate = float(f"{RATE_PER_WEIGHT_RMS * math.sqrt(np.square(weights).mean(dtype=np.float64)):.2g}")
        # As in `transformers`, the older key replaces the newer one unless it is empty.
        rope = file.rope_parameters if file.rope_scaling in (None, _Rope()) else file.rope_scaling
        theta = (rope and rope.rope_theta) or file.rope_theta
        rates = {"learning_rate": rate, "local_learning_rate": float(f"{LOCAL_RATE_RATIO * rate:.2g}")}
        return {**PRETRAINED_DEFAULTS, **rates, "rope_theta": theta, "arithmetic": PRETRAINED_ARITHMETIC}

    def read_weights(self, layout: StageLayout) -> Floats:
        """Return a stage's flat parameters. A tied head starts as a copy of the embedding, and then trains alone."""
        weights = np.empty(layout.parameter_count, np.float32)
        is_tied = self._file.tie_word_embeddings and HEAD_NAME not in self._tensor_paths
        for name, target, offset, factor in list_checkpoint_tensors(layout, weights):
            values, shape = self._read_tensor(EMBEDDING_NAME if is_tied and name == HEAD_NAME else name), target.shape
            with self._report_errors():
                if values.shape != shape or not np.isfinite(values).all():
                    raise ValueError(f"{name} has shape={values.shape}; expected finite values of shape={shape}")
            np.divide(values - offset, factor, out=target)
        return weights

    def read_metadata(self) -> SourceMetadata:
        with self._report_errors():
            metadata = SourceMetadata.read(self.directory, self._tokenizer and self._tokenizer.auto_tokenizer)
            return msgspec.structs.replace(metadata, tokenizer_digests=self._list_tokenizer_digests())

    def check_tensor_names(self, config: RunConfig) -> None:
        """Refuse a tensor that the run would drop. The rotary frequencies of old checkpoints follow from rope_theta."""
        unused_names = set(self._tensor_paths)
        for layout in (create_layout(config, index) for index in range(config.model.stage_count)):
            placeholder = np.broadcast_to(np.float32(0), layout.parameter_count)
            unused_names -= {tensor.name for tensor in list_checkpoint_tensors(layout, placeholder)}
        if names := sorted(name for name in unused_names if not name.endswith("rotary_emb.inv_freq")):
            raise UserError(
                f"cannot use initial_weights={self.location}: the architecture in its config.json has no tensor "
                + ", ".join(names[:5])
            )

    def check_tokenizer(self, tokenizer_json: str | None) -> None:
        """Raise UserError unless a dataset with this tokenizer gives each token the id that the model knows."""
        if compute_tokenizer_digest(tokenizer_json) not in self._list_tokenizer_digests():
            remedy = f"create it with `swarmpipe data prepare --tokenizer {self.location}`"
            raise UserError(
                f"the dataset does not have the tokenizer of initial_weights={self.location}; "
                + ((self._tokenizer and self._tokenizer.rejection) or remedy)
            )

    def create_encoder(self) -> "DocumentEncoder | None":
        """Return None if the tokens are bytes."""
        from swarmpipe.data.tokenization import create_encoder

        return None if self._tokenizer is None else create_encoder(self.location)

    def _list_tokenizer_digests(self) -> list[str]:
        """The text may also be split as tokenizer.json alone does, which is what most models were trained with."""
        if self._tokenizer is None:
            return [compute_tokenizer_digest(None)]
        resolved, stored = self._tokenizer.tokenizer, read_tokenizer_file(self.directory / TOKENIZER_NAME)
        is_complete = self._tokenizer.own_ids.items() <= stored.get_vocab().items()
        tokenizers = [resolved] * (not self._tokenizer.rejection) + [stored] * is_complete
        if not tokenizers:
            raise UserError(self._tokenizer.rejection)
        return sorted({compute_tokenizer_digest(tokenizer.to_str()) for tokenizer in tokenizers})

    @cached_property
    def _tokenizer(self) -> ResolvedTokenizer | None:
        """None for the export of a run on bytes."""
        with self._report_errors():
            vocabulary = read_tokenizer_file(self.directory / TOKENIZER_NAME).get_vocab()
        is_bytes = len(vocabulary) == BYTE_VOCABULARY_SIZE and vocabulary.get("A") == ord("A")
        return None if is_bytes else resolve_tokenizer(self.location)

    def _read_tensor(self, name: str) -> Floats:
        import ml_dtypes  # noqa: F401  # gives numpy the type bfloat16
        from safetensors import safe_open

        if name not in self._tensor_paths:
            raise UserError(f"cannot use initial_weights={self.location}: it has no tensor {name}")
        with self._report_errors(), safe_open(self._tensor_paths[name], "numpy") as file:
            return np.asarray(file.get_tensor(name), np.float32)

    @contextlib.contextmanager
    def _report_errors(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:  # tokenizers raises the base class
            raise UserError(f"cannot use initial_weights={self.location}: {error}") from error


def resolve_initial_weights(values: Mapping[str, Any], base_directory: Path) -> dict[str, Any]:
    """Return the values of a [run] table, with the keys that follow from its initial_weights."""
    for key in values.keys() & {"initial_weights_roots", "initial_weights_metadata"}:
        raise UserError(f"{key} is computed from initial_weights; remove that key")
    if not isinstance(location := values.get("initial_weights"), str):
        return dict(values)
    path = base_directory / Path(location).expanduser()
    model = PretrainedModel(str(path.resolve()) if path.exists() or location.startswith((".", "~")) else location)
    shape = model.get_shape()
    for key in shape.keys() & values.keys():
        if values[key] != shape[key]:
            raise UserError(f"{key}={values[key]} contradicts the {shape[key]} of initial_weights; remove that key")
    resolved = {**model.get_defaults(), **values, **shape, "initial_weights": model.location}
    model.check_tensor_names(config := create_config(resolved))
    return {"step_interval_s": _select_step_interval(config), **resolved}


def check_vocabulary(config: RunConfig, dataset: Dataset) -> None:
    """Repeat check_tokenizer without the model, because the dataset can be replaced after `init`."""
    digests = SourceMetadata.decode_json(config.model.initial_weights_metadata).tokenizer_digests
    if digests and compute_tokenizer_digest(dataset.tokenizer_json) not in digests:
        raise UserError(
            f"the dataset does not have the tokenizer of initial_weights={config.model.initial_weights}; "
            "prepare it with that model as --tokenizer"
        )


@cache
def _download_model(repository: str) -> Path:
    """A process uses one revision throughout. It refuses another architecture before it downloads the weights."""
    from huggingface_hub import snapshot_download

    _read_model_file(directory := Path(snapshot_download(repository, allow_patterns="config.json")))
    return Path(snapshot_download(repository, revision=directory.name, allow_patterns=HUB_FILE_PATTERNS))


def _read_model_file(directory: Path) -> _ModelFile:
    return msgspec.json.decode((directory / "config.json").read_text("utf-8-sig"), type=_ModelFile)


def _select_step_interval(config: RunConfig) -> float:
    """The preset's interval suits the preset's shape. With larger stages, averaging would fill the uplinks."""
    parameter_count = count_parameters(config) / config.model.stage_count
    return max(config.optimizer.step_interval_s, float(round(parameter_count / STAGE_PARAMETERS_PER_SECOND)))


def _list_tensor_names(path: Path) -> list[str]:
    from safetensors import safe_open

    with safe_open(path, "numpy") as file:
        return list(file.keys())
