"""What training does not change about the model that a run continues. The log holds it until the export."""

import json
from pathlib import Path
from typing import Any, Self

import msgspec

from swarmpipe.data.manifest import TOKENIZER_NAME
from swarmpipe.data.model_tokenizer import TOKENIZER_FILE_NAMES, read_document

FILE_PATTERNS = [
    *TOKENIZER_FILE_NAMES,
    "generation_config.json",
    "chat_template.*",
    "additional_chat_templates/*.jinja",
]
KEPT_CONFIG_KEYS = (
    "bos_token_id",
    "eos_token_id",
    "pad_token_id",
    "max_position_embeddings",
    "model_type",
)
# An export has the dataset's tokenizer.json and the generic class, so that nothing rebuilds that file from these.
DROPPED_TOKENIZER_KEYS = (
    *("added_tokens_decoder", "auto_map", "tokenizer_file", "vocab_file", "tokenizer_class"),
    *("add_prefix_space", "legacy", "add_bos_token", "add_eos_token", "fix_mistral_regex"),
)


class SourceMetadata(msgspec.Struct, frozen=True):
    """The defaults describe a run from random weights."""

    model_config: dict[str, Any] = {}
    generation_config: dict[str, Any] = {}
    tokenizer_config: dict[str, Any] = {}
    post_processor: dict[str, Any] | None = None  # of tokenizer.json; it adds the start token
    batch_options: dict[str, Any] = {}  # padding and truncation of tokenizer.json, which a dataset's copy lacks
    tokenizer_digests: list[str] = []  # The first dataset must have one of them; unknown up to 0.5.0.

    @classmethod
    def read(cls, directory: Path, auto_tokenizer: Any) -> Self:
        """auto_tokenizer supplies the defaults of the source's class. It is None if the tokens are bytes."""
        from transformers import AutoConfig, GenerationConfig

        # These supply the defaults of absent keys, and the generation settings of older models from config.json.
        model_config = AutoConfig.from_pretrained(directory, trust_remote_code=False).to_dict()
        model_file = read_document(directory / "config.json")
        generation_config = read_document(directory / "generation_config.json") or {
            key: value
            for key, value in GenerationConfig.from_model_config(model_file).to_diff_dict().items()
            if key != "_from_model_config"
        }
        defaults = {"model_max_length": None}  # null has the effect of an absent key
        tokenizer_config = defaults | read_document(directory / "chat_template.json")
        tokenizer_config |= read_document(directory / "tokenizer_config.json")
        if "added_tokens_decoder" not in tokenizer_config:  # otherwise `transformers` ignores this older file
            tokenizer_config |= read_document(directory / "special_tokens_map.json")
        paths = {path.stem: path for path in sorted(directory.glob("additional_chat_templates/*.jinja"))}
        if (default_path := directory / "chat_template.jinja").exists():
            paths["default"] = default_path
        templates = [{"name": name, "template": path.read_text("utf-8-sig")} for name, path in paths.items()]
        if templates:
            tokenizer_config["chat_template"] = templates[0]["template"] if list(paths) == ["default"] else templates
        tokenizer_file = read_document(directory / TOKENIZER_NAME)
        if auto_tokenizer is not None:
            sides = {key: getattr(auto_tokenizer, key) for key in ("padding_side", "truncation_side")}
            tokenizer_config = auto_tokenizer.special_tokens_map | sides | tokenizer_config
            tokenizer_file["post_processor"] = json.loads(auto_tokenizer.backend_tokenizer.to_str())["post_processor"]
        return cls(
            {key: value for key, value in model_config.items() if key in KEPT_CONFIG_KEYS},
            generation_config,
            {key: value for key, value in tokenizer_config.items() if key not in DROPPED_TOKENIZER_KEYS},
            tokenizer_file.get("post_processor"),
            {key: tokenizer_file.get(key) for key in ("padding", "truncation")},
        )

    @classmethod
    def decode_json(cls, text: str) -> Self:
        return msgspec.json.decode(text or "{}", type=cls)

    def encode_json(self) -> str:
        return msgspec.json.encode(self).decode()
