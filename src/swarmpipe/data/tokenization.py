"""Converts documents to the token arrays that shards store."""

from collections.abc import Sequence
from pathlib import Path
from typing import Protocol

import numpy as np
from tokenizers import Tokenizer

from swarmpipe.data.manifest import BYTE_VOCABULARY_SIZE, TOKENIZER_NAME, get_token_dtype
from swarmpipe.runtime.errors import UserError

END_OF_TEXT_TOKENS = ("<|endoftext|>", "<|end_of_text|>", "</s>", "<eos>")


class DocumentEncoder(Protocol):
    vocabulary_size: int
    tokenizer_json: str | None

    def encode_documents(self, documents: Sequence[str]) -> list[bytes]:
        """Return for each document its tokens and a terminator, as get_token_dtype(vocabulary_size)."""


class ByteEncoder:
    """Tokens are UTF-8 bytes, and a newline terminates each document."""

    vocabulary_size = BYTE_VOCABULARY_SIZE
    tokenizer_json: str | None = None

    def encode_documents(self, documents: Sequence[str]) -> list[bytes]:
        return [document.encode() + b"\n" for document in documents]


class HuggingFaceEncoder:
    """Loads a tokenizer.json file, a directory that contains one, or a Hugging Face Hub repository."""

    def __init__(self, name: str, end_token: str | None) -> None:
        self._name = name
        path = Path(name, TOKENIZER_NAME) if Path(name).is_dir() else Path(name)
        try:
            is_file = path.is_file() or path.suffix == ".json"
            self._tokenizer = Tokenizer.from_file(str(path)) if is_file else Tokenizer.from_pretrained(name)
        except Exception as error:  # tokenizers raises the base class
            raise UserError(f"cannot load tokenizer {name}: {error}") from error
        # Some tokenizer files enable these, which would silently truncate or pad documents.
        self._tokenizer.no_truncation()
        self._tokenizer.no_padding()
        vocabulary: dict[str, int] = self._tokenizer.get_vocab()
        candidates = END_OF_TEXT_TOKENS if end_token is None else (end_token,)
        end_token_ids = [vocabulary[token] for token in candidates if token in vocabulary]
        if not end_token_ids:
            raise UserError(f"tokenizer {name} has no token {' or '.join(candidates)}; specify --end-token")
        self._end_token_id = end_token_ids[0]
        self.vocabulary_size = max(vocabulary.values()) + 1
        self.tokenizer_json: str | None = self._tokenizer.to_str()

    def encode_documents(self, documents: Sequence[str]) -> list[bytes]:
        try:
            encodings = self._tokenizer.encode_batch_fast(documents, add_special_tokens=False)
        except Exception as error:  # tokenizers raises the base class
            raise UserError(f"tokenizer {self._name} cannot encode the input: {error}") from error
        dtype = get_token_dtype(self.vocabulary_size)
        return [np.array([*encoding.ids, self._end_token_id], dtype).tobytes() for encoding in encodings]


def create_encoder(tokenizer_name: str | None, end_token: str | None = None) -> DocumentEncoder:
    """tokenizer_name=None selects bytes. end_token=None selects the first of END_OF_TEXT_TOKENS in the vocabulary."""
    if tokenizer_name is not None:
        return HuggingFaceEncoder(tokenizer_name, end_token)
    if end_token is not None:
        raise UserError(f"--end-token={end_token} requires --tokenizer")
    return ByteEncoder()
