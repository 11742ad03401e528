"""Whether a text can be recovered from its token ids."""

import unicodedata
from collections.abc import Sequence
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from tokenizers import Tokenizer

EXCERPT_LENGTH = 20


def describe_text_changes(
    tokenizer: "Tokenizer", texts: Sequence[str], sequences: Sequence[Sequence[int]]
) -> dict[int, str]:
    """Describe, by index, each of texts that its sequence does not decode to.

    Unicode's canonical equivalence and one space at the start, which many tokenizers add or remove, are no change.
    """
    changes = {}
    for index, (text, decoded) in enumerate(zip(texts, tokenizer.decode_batch(sequences), strict=True)):
        if text != decoded:
            candidates = [decoded, *([] if tokenizer.decoder else _decode_conventionally(tokenizer, sequences[index]))]
            text, *candidates = (unicodedata.normalize("NFC", item) for item in (text, *candidates))
            if not any(item in (text, f" {text}", text.removeprefix(" ")) for item in candidates):
                changes[index] = _describe_difference(text, candidates[0])
    return changes


def _decode_conventionally(tokenizer: "Tokenizer", token_ids: Sequence[int]) -> list[str]:
    """A tokenizer without a decoder does not say how its tokens spell text, so each convention counts."""
    from tokenizers import decoders

    added_tokens = tokenizer.get_added_tokens_decoder()
    tokens = [tokenizer.id_to_token(i) or "" for i in token_ids if not (i in added_tokens and added_tokens[i].special)]
    sentence_piece = decoders.Sequence([decoders.Replace("▁", " "), decoders.ByteFallback()])
    return [decoder.decode(tokens) for decoder in (decoders.ByteLevel(), sentence_piece, decoders.WordPiece())]


def _describe_difference(text: str, decoded: str) -> str:
    if decoded.startswith(" ") and not text.startswith(" "):
        decoded = decoded[1:]
    offset = next((i for i, character in enumerate(text) if decoded[i : i + 1] != character), len(text))
    excerpt = slice(max(0, offset - EXCERPT_LENGTH), offset + EXCERPT_LENGTH)
    return f"{text[excerpt]!r} becomes {decoded[excerpt]!r}"
