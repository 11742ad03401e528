"""Writes a dataset's tokenizer into a Hugging Face model directory."""

import json
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from tokenizers import Tokenizer, decoders, models, pre_tokenizers, processors

from swarmpipe.data.manifest import TOKENIZER_NAME, StoredTokenizer
from swarmpipe.data.tokenizer_artifact import create_training_tokenizer
from swarmpipe.storage.files import write_atomically


def export_tokenizer(
    stored: StoredTokenizer | None,
    sequence_length: int,
    output_directory: Path,
    source_config: Mapping[str, Any] = {},
    post_processor: Mapping[str, Any] | None = None,
    batch_options: Mapping[str, Any] = {},
) -> None:
    """Write files with which a document encodes to the token ids that the model knows. stored=None selects bytes.

    Training adds no start token, so only a continued model has a post_processor, which comes from its source.
    """
    tokenizer = (
        _create_byte_tokenizer() if stored is None else create_training_tokenizer(stored.json, stored.end_token_id)
    )
    tokenizer.post_processor = processors.Sequence([])
    document = json.loads(tokenizer.to_str()) | ({"post_processor": post_processor} if post_processor else {})
    document |= batch_options
    tokenizer_config = {
        "tokenizer_class": "PreTrainedTokenizerFast",
        "model_max_length": sequence_length,
        "model_input_names": ["input_ids", "attention_mask"],
        "clean_up_tokenization_spaces": False,
        "eos_token": None if stored is None else tokenizer.id_to_token(stored.end_token_id),
        **{key: _tag_tokens(value) for key, value in source_config.items()},
    }
    write_atomically(output_directory / TOKENIZER_NAME, [json.dumps(document, ensure_ascii=False).encode()])
    write_atomically(output_directory / "tokenizer_config.json", [json.dumps(tokenizer_config, indent=2).encode()])


def _tag_tokens(value: Any) -> Any:
    """tokenizer_config.json, unlike special_tokens_map.json, needs the type of each token that is an object."""
    if isinstance(value, list):
        return list(map(_tag_tokens, value))
    return {"__type": "AddedToken", **value} if isinstance(value, dict) and "content" in value else value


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
