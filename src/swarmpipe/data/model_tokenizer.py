"""The tokenizer of a Hugging Face model. `transformers` derives it from several files, not only tokenizer.json."""

import json
from pathlib import Path
from typing import TYPE_CHECKING, Any

from swarmpipe.data.manifest import TOKENIZER_NAME

if TYPE_CHECKING:  # the testbed's byte corpus needs neither library, so they are imported on demand
    from tokenizers import Tokenizer

TOKENIZER_FILE_PATTERNS = ["*config.json", "special_tokens_map.json", "added_tokens.json", TOKENIZER_NAME]
# Comparisons join the vocabulary with each of these, because normalizers and pre-tokenizers differ in such contexts.
PROBE_SEPARATORS = ("", " ", "  ", "\n", "\r\n\t", "1234", "A\u0301\ufb01'S")


def load_model_tokenizer(directory: Path) -> tuple["Tokenizer", str | None]:
    """Return a tokenizer that gives the ids of AutoTokenizer, and the declared eos_token.

    It is tokenizer.json itself if that gives the same ids, so that a dataset's digest does not depend on how a
    version of `transformers` serializes it. It lacks the tokens that `transformers` appends beyond the model's
    vocab_size, which have no embedding.
    """
    from tokenizers import Tokenizer
    from transformers import AutoTokenizer, PreTrainedTokenizerFast

    stored = Tokenizer.from_str((directory / TOKENIZER_NAME).read_text("utf-8-sig"))
    try:
        loaded = AutoTokenizer.from_pretrained(directory, trust_remote_code=False)
    except ValueError:
        if "auto_map" not in read_document(directory / "tokenizer_config.json"):
            raise
        loaded = PreTrainedTokenizerFast.from_pretrained(directory)  # the class in auto_map is code, which is never run
    document = json.loads(loaded.backend_tokenizer.to_str())
    if row_count := read_document(directory / "config.json").get("vocab_size"):
        stop_id = max(row_count, stored.get_vocab_size())
        document["added_tokens"] = [token for token in document["added_tokens"] if token["id"] < stop_id]
    derived = Tokenizer.from_str(json.dumps(document))
    return stored if has_same_ids(stored, derived) else derived, loaded.eos_token


def read_document(path: Path) -> dict[str, Any]:
    """Return the JSON object at path, or an empty one if the file is absent."""
    return dict(json.loads(path.read_bytes())) if path.exists() else {}


def disable_options(tokenizer: "Tokenizer") -> None:
    """Some tokenizer files enable options that would truncate or pad documents, or give duplicates different ids."""
    tokenizer.no_truncation()
    tokenizer.no_padding()
    if getattr(tokenizer.model, "dropout", None):
        tokenizer.model.dropout = None


def has_same_ids(first: "Tokenizer", second: "Tokenizer") -> bool:
    """Return whether both have one vocabulary, and agree on the text of every token. Calls disable_options on both."""
    if (vocabulary := first.get_vocab()) != second.get_vocab():
        return False
    tokens = first.decode_batch([[token_id] for token_id in sorted(vocabulary.values())], skip_special_tokens=False)
    groups = [tokens[start : start + 64] for start in range(0, len(tokens), 64)]
    texts = [separator + separator.join(group) for separator in PROBE_SEPARATORS for group in groups]

    def encode_texts(tokenizer: "Tokenizer") -> list[list[int]]:
        disable_options(tokenizer)
        return [encoding.ids for encoding in tokenizer.encode_batch_fast(texts, add_special_tokens=False)]

    return encode_texts(first) == encode_texts(second)


def download_files(repository: str, patterns: list[str]) -> Path:
    from huggingface_hub import snapshot_download

    return Path(snapshot_download(repository, allow_patterns=patterns))
