"""What training does not change about the model that a run continues. The log holds it until the export."""

import json
from pathlib import Path
from typing import Any, Self

import msgspec

from swarmpipe.data.manifest import TOKENIZER_NAME
from swarmpipe.data.model_tokenizer import TOKENIZER_FILE_PATTERNS

FILE_PATTERNS = [*TOKENIZER_FILE_PATTERNS, "chat_template.*", "additional_chat_templates/*.jinja"]
KEPT_CONFIG_KEYS = ("bos_token_id", "eos_token_id", "pad_token_id", "max_position_embeddings", "tokenizer_class")
# An export has the dataset's tokenizer.json, which lists every added token, and no code.
DROPPED_TOKENIZER_KEYS = ("added_tokens_decoder", "auto_map", "tokenizer_file", "vocab_file")


def _tag_token(value: Any) -> Any:
    """tokenizer_config.json, unlike special_tokens_map.json, needs the type of each token that is an object."""
    if isinstance(value, list):
        return list(map(_tag_token, value))
    return {"__type": "AddedToken", **value} if isinstance(value, dict) and "content" in value else value


class SourceMetadata(msgspec.Struct, frozen=True):
    """The defaults describe a run from random weights."""

    model_config: dict[str, Any] = {}
    generation_config: dict[str, Any] = {}
    tokenizer_config: dict[str, Any] = {}
    post_processor: dict[str, Any] | None = None  # of tokenizer.json; it adds the start token

    @classmethod
    def read(cls, directory: Path) -> Self:
        def read_document(name: str) -> dict[str, Any]:
            path = directory / name
            return dict(json.loads(path.read_bytes())) if path.exists() else {}

        model_config = {key: value for key, value in read_document("config.json").items() if key in KEPT_CONFIG_KEYS}
        tokenizer_config = {"tokenizer_class": None} | read_document("tokenizer_config.json")  # None: by model_type
        if "added_tokens_decoder" not in tokenizer_config:  # otherwise `transformers` ignores this older file
            tokenizer_config |= {k: _tag_token(v) for k, v in read_document("special_tokens_map.json").items()}
        tokenizer_config |= read_document("chat_template.json")
        paths = {path.stem: path for path in sorted(directory.glob("additional_chat_templates/*.jinja"))}
        if (default_path := directory / "chat_template.jinja").exists():
            paths["default"] = default_path
        templates = [{"name": name, "template": path.read_text("utf-8-sig")} for name, path in paths.items()]
        if templates:
            tokenizer_config["chat_template"] = templates[0]["template"] if list(paths) == ["default"] else templates
        return cls(
            model_config,
            read_document("generation_config.json") or {k: v for k, v in model_config.items() if "token_id" in k},
            {key: value for key, value in tokenizer_config.items() if key not in DROPPED_TOKENIZER_KEYS},
            read_document(TOKENIZER_NAME).get("post_processor"),
        )

    @classmethod
    def decode_json(cls, text: str) -> Self:
        return msgspec.json.decode(text or "{}", type=cls)

    def encode_json(self) -> str:
        return msgspec.json.encode(self).decode()
