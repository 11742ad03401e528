"""Resolves a tokenizer.json, a model directory or a Hub name into the one tokenizer.json that a dataset stores.

`transformers` derives a model's tokenizer from several files and from the model's name.
"""

import json
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any

from swarmpipe.data.manifest import TOKENIZER_NAME
from swarmpipe.data.round_trip import describe_text_changes
from swarmpipe.runtime.errors import UserError

if TYPE_CHECKING:  # the testbed's byte corpus needs neither library, so they are imported on demand
    from tokenizers import Tokenizer

CONFIG_NAME = "tokenizer_config.json"
TOKENIZER_FILE_NAMES = [TOKENIZER_NAME, CONFIG_NAME, "config.json", "special_tokens_map.json", "added_tokens.json"]
END_OF_TEXT_TOKENS = ("<|endoftext|>", "<|end_of_text|>", "</s>", "<eos>")
# Normalizers and pre-tokenizers differ in these contexts.
PROBE_SEPARATORS = ("", " ", "  ", "\n", "\r\n\t", "1234", "A\u0301\ufb01'S")


@dataclass(frozen=True)
class ResolvedTokenizer:
    name: str
    tokenizer: "Tokenizer"
    own_ids: dict[str, int]  # the tokens that the source's files define, and that its model has embeddings for
    declared_end_token: str | None
    auto_tokenizer: Any = None  # None for a file
    rejection: str = ""  # why no dataset may have it

    def select_end_token(self, end_token: str | None) -> str:
        """end_token=None selects the declared one, or without one the first of END_OF_TEXT_TOKENS in the vocabulary."""
        selected = self.declared_end_token if end_token is None else end_token
        candidates = END_OF_TEXT_TOKENS if selected is None else [selected]
        if (token := next((token for token in candidates if token in self.own_ids), None)) is None:
            raise UserError(
                f"the vocabulary of tokenizer {self.name} has no end token {' or '.join(candidates)}; "
                "specify --end-token"
            )
        return token

    def check_source_ids(self, texts: Sequence[str]) -> None:
        """Raise UserError unless the tokenizer gives the ids of AutoTokenizer, except for tokens that it left out."""
        if self.auto_tokenizer is None:
            return
        omitted_tokens = self.auto_tokenizer.get_vocab().keys() - self.tokenizer.get_vocab().keys()
        for text in texts:
            if not any(token in text for token in omitted_tokens):
                expected = self.auto_tokenizer.encode(text, add_special_tokens=False, verbose=False)
                self.tokenizer.encode_special_tokens = bool(self.auto_tokenizer.split_special_tokens)
                if self.tokenizer.encode(text, add_special_tokens=False).ids != expected:
                    raise UserError(
                        f"AutoTokenizer's class for tokenizer {self.name} gives the document {text!r:.60} ids that no "
                        f"{TOKENIZER_NAME} reproduces; to use that file as it is, pass its path as --tokenizer"
                    )


def resolve_tokenizer(name: str) -> ResolvedTokenizer:
    """A file is used as it is. A directory or a Hub name gives the ids of AutoTokenizer."""
    path = Path(name)
    try:
        if path.is_file() or path.suffix == ".json":
            tokenizer = read_tokenizer_file(path)
            own_ids = _list_own_ids(tokenizer, tokenizer, path.parent)
            return ResolvedTokenizer(name, tokenizer, own_ids, _read_declared_end_token(path.parent, tokenizer))
        if path.is_dir():
            return _resolve_model(name, path, None)
        return _resolve_model(name, directory := _download_tokenizer_files(name), directory.name)
    except Exception as error:  # tokenizers raises the base class
        raise UserError(f"cannot load tokenizer {name}: {error}") from error


def read_tokenizer_file(path: Path) -> "Tokenizer":
    return _parse_tokenizer(path.read_text("utf-8-sig"))


def read_document(path: Path) -> dict[str, Any]:
    """Return the JSON object at path, or an empty one if the file is absent."""
    try:
        return dict(json.loads(path.read_bytes())) if path.exists() else {}
    except (ValueError, TypeError) as error:
        raise ValueError(f"{path} is not a JSON object: {error}") from error


def _resolve_model(name: str, directory: Path, revision: str | None) -> ResolvedTokenizer:
    """The result is tokenizer.json itself if that is equivalent, so that a dataset's digest does not depend on how a
    version of `transformers` serializes it. It lacks the appended tokens beyond the model's vocab_size.
    """
    from transformers import AutoTokenizer, PreTrainedTokenizerFast

    stored = read_tokenizer_file(directory / TOKENIZER_NAME)
    declared_token = _read_declared_end_token(directory, stored)
    try:
        loaded = AutoTokenizer.from_pretrained(name, revision=revision, trust_remote_code=False)
    except ValueError:
        if "auto_map" not in read_document(directory / CONFIG_NAME):
            raise
        loaded = PreTrainedTokenizerFast.from_pretrained(directory)  # the class in auto_map is code, which is never run
    document = json.loads(loaded.backend_tokenizer.to_str())
    if row_count := read_document(directory / "config.json").get("vocab_size"):
        stop_id = max(row_count, stored.get_vocab_size())
        document["added_tokens"] = [token for token in document["added_tokens"] if token["id"] < stop_id]
    derived = _parse_tokenizer(json.dumps(document))
    stored_changes, rejection = _find_probe_changes(stored), ""
    if _is_equivalent(stored, derived):
        derived = stored
    elif changes := [change for text, change in _find_probe_changes(derived).items() if text not in stored_changes]:
        rejection = (
            f"`transformers` rebuilds tokenizer {name} with the class {type(loaded).__name__}, which loses text "
            f"that its {TOKENIZER_NAME} keeps ({changes[0]}); pass --tokenizer {directory / TOKENIZER_NAME}"
        )
    own_ids = _list_own_ids(derived, stored, directory)
    default_token = loaded.eos_token if loaded.eos_token in own_ids else None  # of the class
    return ResolvedTokenizer(name, derived, own_ids, declared_token or default_token, loaded, rejection)


def _download_tokenizer_files(repository: str) -> Path:
    """Return the snapshot's directory. Without the Hub, a file that the cache lacks may exist in the repository."""
    from huggingface_hub import errors, hf_hub_download, try_to_load_from_cache

    directory, unknown_names = Path(hf_hub_download(repository, TOKENIZER_NAME)).parent, []
    for name in TOKENIZER_FILE_NAMES[1:]:
        if try_to_load_from_cache(repository, name, revision=directory.name) is None:  # neither cached nor known absent
            try:
                hf_hub_download(repository, name, revision=directory.name)
            except errors.LocalEntryNotFoundError as error:  # A mirror's 404 lacks the Hub's header with the cause.
                if not (
                    isinstance(cause := error.__cause__, errors.HfHubHTTPError) and cause.response.status_code == 404
                ):
                    unknown_names.append(name)
            except errors.EntryNotFoundError:
                pass
    stored = read_tokenizer_file(directory / TOKENIZER_NAME)
    has_configs = {CONFIG_NAME, "config.json"}.isdisjoint(unknown_names)  # Most repositories lack the older files.
    if unknown_names and not (has_configs and _read_declared_end_token(directory, stored)):
        raise ValueError(
            f"the Hub cannot be reached, and its cache lacks {', '.join(unknown_names)}, which can change the ids "
            "and the end token; connect to the Hub, or pass a complete model directory"
        )
    return directory


def _read_declared_end_token(directory: Path, stored: "Tokenizer") -> str | None:
    config = read_document(directory / CONFIG_NAME)
    older = read_document(directory / "special_tokens_map.json")
    # `transformers` prefers the older file, unless the newer one lists the added tokens.
    if token := (older | config if "added_tokens_decoder" in config else config | older).get("eos_token"):
        return str(token["content"] if isinstance(token, dict) else token)
    value = read_document(directory / "config.json").get("eos_token_id", -1)
    token = stored.get_added_tokens_decoder().get(next(iter(value), -1) if isinstance(value, list) else value)
    return str(token.content) if token else None


def _list_own_ids(tokenizer: "Tokenizer", stored: "Tokenizer", directory: Path) -> dict[str, int]:
    """`transformers` appends each special token that a class or a file names, although no model was trained with it."""
    added_tokens = read_document(directory / CONFIG_NAME).get("added_tokens_decoder", {}).values()
    names = {*stored.get_vocab(), *read_document(directory / "added_tokens.json")}
    names.update(token["content"] for token in added_tokens)
    row_count = read_document(directory / "config.json").get("vocab_size") or float("inf")
    return {token: i for token, i in tokenizer.get_vocab().items() if token in names and i < row_count}


def _parse_tokenizer(text: str) -> "Tokenizer":
    """Disable the options that would truncate or pad documents, or give duplicates different ids."""
    from tokenizers import Tokenizer

    tokenizer = Tokenizer.from_str(text)
    tokenizer.no_truncation()
    tokenizer.no_padding()
    if getattr(tokenizer.model, "dropout", None):
        tokenizer.model.dropout = None
    return tokenizer


def _find_probe_changes(tokenizer: "Tokenizer") -> dict[str, str]:
    texts = [f"a{separator}a" for separator in PROBE_SEPARATORS]
    try:
        sequences = _encode_texts(tokenizer, texts)
    except Exception as error:  # tokenizers raises the base class if the model has no token for a character
        return dict.fromkeys(texts, str(error))
    return {texts[index]: change for index, change in describe_text_changes(tokenizer, texts, sequences).items()}


def _is_equivalent(first: "Tokenizer", second: "Tokenizer") -> bool:
    """Return whether both have one vocabulary with the same flags, and agree on the text of every token."""
    flags = [json.loads(tokenizer.to_str())["added_tokens"] for tokenizer in (first, second)]
    if first.get_vocab() != second.get_vocab() or flags[0] != flags[1]:
        return False
    tokens = first.decode_batch([[i] for i in sorted(first.get_vocab().values())], skip_special_tokens=False)
    groups = [tokens[start : start + 64] for start in range(0, len(tokens), 64)]
    texts = [separator + separator.join(group) for separator in PROBE_SEPARATORS for group in groups]
    return _encode_texts(first, texts) == _encode_texts(second, texts)


def _encode_texts(tokenizer: "Tokenizer", texts: Sequence[str]) -> list[list[int]]:
    return [encoding.ids for encoding in tokenizer.encode_batch_fast(texts, add_special_tokens=False)]
