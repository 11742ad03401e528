"""Converts documents to the token arrays that shards store."""

from collections.abc import Callable, Sequence
from typing import Protocol

import numpy as np

from swarmpipe.data.manifest import BYTE_VOCABULARY_SIZE, get_token_dtype
from swarmpipe.data.model_tokenizer import resolve_tokenizer
from swarmpipe.data.round_trip import describe_text_changes
from swarmpipe.data.tokenizer_artifact import create_training_tokenizer
from swarmpipe.runtime.errors import UserError


class DocumentEncoder(Protocol):
    vocabulary_size: int
    tokenizer_json: str | None
    end_token: str

    def encode_documents(self, documents: Sequence[str]) -> list[bytes]:
        """Return for each document its tokens and a terminator, as get_token_dtype(vocabulary_size)."""

    def describe_changes(self, documents: Sequence[str], results: Sequence[bytes]) -> dict[int, str]:
        """Describe, by index, each document whose text cannot be recovered from its result of encode_documents."""

    def check_source_ids(self, documents: Sequence[str], /) -> None:
        """Raise UserError if the source of the tokenizer gives a document other ids."""


class ByteEncoder:
    """Tokens are UTF-8 bytes, and a newline terminates each document."""

    vocabulary_size = BYTE_VOCABULARY_SIZE
    tokenizer_json: str | None = None
    end_token = "\n"

    def encode_documents(self, documents: Sequence[str]) -> list[bytes]:
        return [document.encode() + b"\n" for document in documents]

    def describe_changes(self, documents: Sequence[str], results: Sequence[bytes]) -> dict[int, str]:
        return {}

    def check_source_ids(self, documents: Sequence[str]) -> None:
        pass


class HuggingFaceEncoder:
    """Encodes the text of a special token as ordinary tokens, so that only the end of a document is special."""

    def __init__(
        self, tokenizer_json: str, end_token: str, check_source_ids: Callable[[Sequence[str]], None] = lambda _: None
    ) -> None:
        from tokenizers import Tokenizer  # not at the top: the testbed's byte corpus needs none

        self.tokenizer_json: str | None = tokenizer_json
        self.end_token = end_token
        self.check_source_ids = check_source_ids
        vocabulary = Tokenizer.from_str(tokenizer_json).get_vocab()
        self.vocabulary_size: int = max(vocabulary.values()) + 1
        self._end_token_id, self._dtype = vocabulary[end_token], get_token_dtype(self.vocabulary_size)
        self._tokenizer = create_training_tokenizer(tokenizer_json, self._end_token_id)

    def __reduce__(self) -> tuple[type, tuple[str | None, str]]:
        return type(self), (self.tokenizer_json, self.end_token)  # A pickled Tokenizer loses encode_special_tokens.

    def encode_documents(self, documents: Sequence[str]) -> list[bytes]:
        try:
            encodings = self._tokenizer.encode_batch_fast(documents, add_special_tokens=False)
        except Exception as error:  # tokenizers raises the base class
            raise UserError(f"the tokenizer cannot encode the input: {error}") from error
        return [np.array([*encoding.ids, self._end_token_id], self._dtype).tobytes() for encoding in encodings]

    def describe_changes(self, documents: Sequence[str], results: Sequence[bytes]) -> dict[int, str]:
        sequences = [np.frombuffer(result, self._dtype)[:-1].tolist() for result in results]
        return describe_text_changes(self._tokenizer, documents, sequences)


def create_encoder(tokenizer_name: str | None, end_token: str | None = None) -> DocumentEncoder:
    """Load a tokenizer.json file, a model directory or a Hugging Face Hub repository. None selects bytes."""
    if tokenizer_name is None:
        if end_token is not None:
            raise UserError(f"--end-token={end_token} requires --tokenizer")
        return ByteEncoder()
    if (source := resolve_tokenizer(tokenizer_name)).rejection:
        raise UserError(source.rejection)
    return HuggingFaceEncoder(source.tokenizer.to_str(), source.select_end_token(end_token), source.check_source_ids)
