"""What follows from a dataset's tokenizer.json alone: the tokenizer of training and export, and its digest."""

import json
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

from swarmpipe.data.manifest import compute_digest

if TYPE_CHECKING:  # the testbed's byte corpus does not need the library, so it is imported on demand
    from tokenizers import Tokenizer

SPLIT_PATTERN_PREFIX = "(?#special token text)"  # a comment in a regular expression
ID_SECTIONS = ("normalizer", "pre_tokenizer", "model", "added_tokens")  # Training applies no post_processor.


def create_training_tokenizer(tokenizer_json: str, end_token_id: int) -> "Tokenizer":
    """Return a tokenizer that, with encode_special_tokens, encodes the text of a special token as ordinary tokens.

    That option disables only the matching of added tokens. A model that lists them itself, as Unigram models do,
    gets a last pre-tokenizer that divides their text. It changes no other text.
    """
    from tokenizers import Tokenizer

    document = _parse_tokenizer(tokenizer_json, end_token_id)
    tokenizer = Tokenizer.from_str(json.dumps(document))
    tokenizer.encode_special_tokens = True
    unknown_id = _get_unknown_id(tokenizer, document)
    contents = [
        token.content
        for token_id, token in sorted(tokenizer.get_added_tokens_decoder().items())
        if token.special and token_id != unknown_id and token_id in _encode_alone(tokenizer, token.content)
    ]
    if alternatives := [f"{_escape_text(text[0])}(?={_escape_text(text[1:])})" for text in contents if text[1:]]:
        pattern = {"Regex": SPLIT_PATTERN_PREFIX + "|".join(alternatives)}
        split = {"type": "Split", "pattern": pattern, "behavior": "MergedWithPrevious", "invert": False}
        steps = [*filter(None, [document["pre_tokenizer"]]), split]
        document["pre_tokenizer"] = {"type": "Sequence", "pretokenizers": steps}
        tokenizer = Tokenizer.from_str(json.dumps(document))
        tokenizer.encode_special_tokens = True
    return tokenizer


def compute_tokenizer_digest(tokenizer_json: str | None, end_token_id: int | None = None) -> str:
    """Hash what determines the ids of a document. A dataset and an export of its run have the same digest.

    tokenizer_json=None stands for bytes.
    """
    if tokenizer_json is None:
        return compute_digest(b"bytes")
    document = _parse_tokenizer(tokenizer_json, end_token_id)
    if model := document.get("model"):  # Libraries before 0.20 wrote each merge as one string.
        model["merges"] = [item.split(" ") if isinstance(item, str) else item for item in model.get("merges", [])]
    sections = _remove_unset_fields({name: document.get(name) for name in ID_SECTIONS})
    return compute_digest(json.dumps([sections, end_token_id], sort_keys=True).encode())


def _get_unknown_id(tokenizer: "Tokenizer", document: dict[str, Any]) -> int | None:
    model = document["model"]
    unknown_id: int | None = (
        tokenizer.token_to_id(model["unk_token"]) if model.get("unk_token") else model.get("unk_id")
    )
    return unknown_id


def _parse_tokenizer(tokenizer_json: str, end_token_id: int | None) -> dict[str, Any]:
    """Mark an added end token as special, and remove the pre-tokenizer that create_training_tokenizer added."""
    document: dict[str, Any] = json.loads(tokenizer_json)
    for token in document.get("added_tokens", []):
        token["special"] |= token["id"] == end_token_id
    steps = (document.get("pre_tokenizer") or {}).get("pretokenizers")
    if steps and steps[-1].get("pattern", {}).get("Regex", "").startswith(SPLIT_PATTERN_PREFIX):
        document["pre_tokenizer"] = steps[0] if steps[1:] else None
    return document


def _remove_unset_fields(value: Any, key: str = "") -> Any:
    """Versions of the library differ in fields that are off by default. trim_offsets does not affect ids."""
    if key in ("vocab", "merges"):
        return value
    if isinstance(value, list):
        return list(map(_remove_unset_fields, value))
    if isinstance(value, dict):
        return {
            name: _remove_unset_fields(item, name)
            for name, item in value.items()
            if name != "trim_offsets" and item is not False and item not in (None, "", [])
        }
    return value


def _encode_alone(tokenizer: "Tokenizer", text: str) -> Sequence[int]:
    try:
        return list(tokenizer.encode(f"{text} {text}", add_special_tokens=False).ids)
    except Exception:  # tokenizers raises the base class if the model has no token for a character
        return []


def _escape_text(text: str) -> str:
    return "".join(f"\\x{{{ord(character):x}}}" for character in text)
