"""Converts documents to the token arrays that shards store."""

import json
from collections.abc import Sequence
from pathlib import Path
from typing import Protocol

import numpy as np

from swarmpipe.data.manifest import BYTE_VOCABULARY_SIZE, get_token_dtype
from swarmpipe.data.model_tokenizer import (
    TOKENIZER_FILE_PATTERNS,
    disable_options,
    download_files,
    load_model_tokenizer,
)
from swarmpipe.runtime.errors import UserError

END_OF_TEXT_TOKENS = ("<|endoftext|>", "<|end_of_text|>", "</s>", "<eos>")


class DocumentEncoder(Protocol):
    vocabulary_size: int
    tokenizer_json: str | None
    end_token: str

    def encode_documents(self, documents: Sequence[str]) -> list[bytes]:
        """Return for each document its tokens and a terminator, as get_token_dtype(vocabulary_size)."""


class ByteEncoder:
    """Tokens are UTF-8 bytes, and a newline terminates each document."""

    vocabulary_size = BYTE_VOCABULARY_SIZE
    tokenizer_json: str | None = None
    end_token = "\n"

    def encode_documents(self, documents: Sequence[str]) -> list[bytes]:
        return [document.encode() + b"\n" for document in documents]


class HuggingFaceEncoder:
    """Encodes the text of a special token as ordinary tokens, so that only the end of a document is special."""

    def __init__(self, tokenizer_json: str, end_token: str) -> None:
        from tokenizers import Tokenizer  # not at the top: the testbed's byte corpus needs none

        self.tokenizer_json: str | None = tokenizer_json
        self.end_token = end_token
        tokenizer = self._tokenizer = Tokenizer.from_str(tokenizer_json)
        self.vocabulary_size: int = max(tokenizer.get_vocab().values()) + 1
        self._end_token_id = tokenizer.token_to_id(end_token)
        if self._end_token_id in tokenizer.get_added_tokens_decoder():
            tokenizer.add_special_tokens([end_token])
        tokenizer.encode_special_tokens = True
        # A model whose own vocabulary lists a special token, as Unigram models do, still matches its text.
        model = json.loads(tokenizer_json)["model"]
        self._spellings = {
            token_id: token.content
            for token_id, token in tokenizer.get_added_tokens_decoder().items()
            if token.special and token_id != model.get("unk_id") and token.content != model.get("unk_token")
        }

    def __reduce__(self) -> tuple[type, tuple[str | None, str]]:
        return type(self), (self.tokenizer_json, self.end_token)  # A pickled Tokenizer loses encode_special_tokens.

    def encode_documents(self, documents: Sequence[str]) -> list[bytes]:
        dtype = get_token_dtype(self.vocabulary_size)
        try:
            encodings = self._tokenizer.encode_batch_fast(documents, add_special_tokens=False)
            sequences = [self._spell_special_tokens(encoding.ids) for encoding in encodings]
        except Exception as error:  # tokenizers raises the base class
            raise UserError(f"the tokenizer cannot encode the input: {error}") from error
        return [np.array([*token_ids, self._end_token_id], dtype).tobytes() for token_ids in sequences]

    def _spell_special_tokens(self, token_ids: list[int]) -> list[int]:
        if self._spellings.keys().isdisjoint(token_ids):
            return token_ids
        result: list[int] = []
        for token_id in token_ids:
            if spelling := self._spellings.get(token_id):
                result += [token.id for character in spelling for token in self._tokenizer.model.tokenize(character)]
            else:
                result.append(token_id)
        return result


def create_encoder(tokenizer_name: str | None, end_token: str | None = None) -> DocumentEncoder:
    """Load a tokenizer.json file, a model directory or a Hugging Face Hub repository. None selects bytes.

    end_token=None selects the declared eos_token, or without one the first of END_OF_TEXT_TOKENS in the vocabulary.
    """
    if tokenizer_name is None:
        if end_token is not None:
            raise UserError(f"--end-token={end_token} requires --tokenizer")
        return ByteEncoder()
    from tokenizers import Tokenizer

    path = Path(tokenizer_name)
    try:
        if path.is_file() or path.suffix == ".json":
            tokenizer, declared_token = Tokenizer.from_str(path.read_text("utf-8-sig")), _read_declared_end_token(path)
        else:
            directory = path if path.is_dir() else download_files(tokenizer_name, TOKENIZER_FILE_PATTERNS)
            tokenizer, declared_token = load_model_tokenizer(directory)
    except Exception as error:  # tokenizers raises the base class
        raise UserError(f"cannot load tokenizer {path}: {error}") from error
    disable_options(tokenizer)
    selected_token = declared_token if end_token is None else end_token
    candidates = END_OF_TEXT_TOKENS if selected_token is None else [selected_token]
    for token in candidates:
        if tokenizer.token_to_id(token) is not None:
            return HuggingFaceEncoder(tokenizer.to_str(), token)
    raise UserError(f"tokenizer {tokenizer_name} has no token {' or '.join(candidates)}; specify --end-token")


def _read_declared_end_token(tokenizer_path: Path) -> str | None:
    path = tokenizer_path.parent / "tokenizer_config.json"
    token = json.loads(path.read_bytes()).get("eos_token") if path.is_file() else None
    return token["content"] if isinstance(token, dict) else token
