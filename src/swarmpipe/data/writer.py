"""Writes tokenized documents into a new dataset directory."""

import shutil
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import get_args

import msgspec

from swarmpipe.data.manifest import (
    FORMAT_VERSION,
    HELDOUT_DIRECTORY,
    MANIFEST_NAME,
    MAX_SHARD_TOKEN_COUNT,
    RULES_NAME,
    TOKENIZER_NAME,
    DatasetRules,
    HeldoutManifest,
    HeldoutSplit,
    Manifest,
    Shard,
    Split,
    compute_digest,
    compute_quantile,
    get_token_dtype,
)
from swarmpipe.data.source import DatasetSource
from swarmpipe.data.tokenizer_artifact import compute_tokenizer_digest
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import LOCK_FILE_NAME, TEMPORARY_SUFFIX, create_directory, lock_directory, write_durably


def select_split(document: bytes, heldout_fraction: float) -> Split:
    """Assign a document by its hash, so that duplicates share a split and the input order has no effect."""
    quantile = compute_quantile(document)
    if quantile >= 2 * heldout_fraction:
        return "training"
    return "report" if quantile < heldout_fraction else "scoring"


class SplitWriter:
    """Buffers the tokens of one split and writes them as shards."""

    def __init__(self, directory: Path, token_size: int, shard_token_count: int, *, private: bool) -> None:
        self._directory, self._token_size, self._private = directory, token_size, private
        self._shard_token_count = shard_token_count
        self._buffer = bytearray()
        self._full_shards: list[Shard] = []

    @property
    def token_count(self) -> int:
        return len(self._full_shards) * self._shard_token_count + len(self._buffer) // self._token_size

    def append_tokens(self, tokens: bytes | bytearray) -> None:
        self._buffer += tokens
        while len(self._buffer) >= (shard_size := self._shard_token_count * self._token_size):
            self._full_shards.append(self._write_shard(self._buffer[:shard_size]))
            del self._buffer[:shard_size]

    def sync_shards(self) -> list[Shard]:
        """Make every token durable and return the shards. Later tokens replace a partial last shard with a new one."""
        return [*self._full_shards, *([self._write_shard(self._buffer[:])] if self._buffer else [])]

    def restore_prefix(self, shards: list[Shard], token_count: int) -> None:
        """Continue after the first token_count tokens of a result of sync_shards."""
        full_count, tail_count = divmod(token_count, self._shard_token_count)
        self._full_shards = shards[:full_count]
        for shard in self._full_shards:
            (self._directory / shard.name).stat()  # raises if it was deleted
        if tail_count:
            content = DatasetSource(str(self._directory), None).read_file(
                shards[full_count].name, shards[full_count].digest
            )
            self._buffer = bytearray(content[: tail_count * self._token_size])

    def _write_shard(self, content: bytearray) -> Shard:
        shard = Shard(compute_digest(content), len(content) // self._token_size)
        write_durably(self._directory / shard.name, [memoryview(content)], private=self._private)
        return shard


class DatasetWriter:
    def __init__(
        self,
        directory: Path,
        vocabulary_size: int,
        tokenizer_json: str | None,
        shard_token_count: int = MAX_SHARD_TOKEN_COUNT,
    ) -> None:
        self._directory, self._vocabulary_size, self._tokenizer_json = directory, vocabulary_size, tokenizer_json
        self._heldout_directory = directory / HELDOUT_DIRECTORY
        sizes = get_token_dtype(vocabulary_size).itemsize, shard_token_count
        self.splits: dict[Split, SplitWriter] = {
            "training": SplitWriter(directory, *sizes, private=False),
            "report": SplitWriter(self._heldout_directory, *sizes, private=True),
            "scoring": SplitWriter(self._heldout_directory, *sizes, private=True),
        }

    def get_token_counts(self) -> dict[Split, int]:
        return {split: writer.token_count for split, writer in self.splits.items()}

    def sync_shards(self) -> dict[Split, list[Shard]]:
        return {split: writer.sync_shards() for split, writer in self.splits.items()}

    def delete_other_shards(self, shards: dict[Split, list[Shard]]) -> None:
        """Delete the shards of earlier calls to sync_shards, and those of an interrupted process."""
        names = {shard.name for split_shards in shards.values() for shard in split_shards}
        for directory in (self._directory, self._heldout_directory):
            for path in [*directory.glob("*.tokens"), *directory.glob(f".*{TEMPORARY_SUFFIX}")]:
                if path.name not in names:
                    path.unlink()

    def write_manifests(self, shards: dict[Split, list[Shard]], document_count: int, heldout_fraction: float) -> None:
        """Complete the dataset. It does not open before this returns."""
        for split, split_shards in shards.items():
            if not split_shards:
                raise UserError(
                    f"the {split} split is empty with {document_count} documents and --heldout-fraction="
                    f"{heldout_fraction}; add documents or change the fraction, so that each split expects about 10"
                )
        heldout_shards = {split: shards[split] for split in get_args(HeldoutSplit)}
        heldout_content = msgspec.json.encode(HeldoutManifest(FORMAT_VERSION, heldout_shards))
        write_durably(self._heldout_directory / MANIFEST_NAME, [heldout_content], private=True)
        tokenizer_digest = None
        if self._tokenizer_json is not None:
            write_durably(self._directory / TOKENIZER_NAME, [self._tokenizer_json.encode()])
            tokenizer_digest = compute_digest(self._tokenizer_json.encode())
        manifest = Manifest(
            FORMAT_VERSION, self._vocabulary_size, tokenizer_digest, compute_digest(heldout_content), shards["training"]
        )
        content = msgspec.json.encode(manifest)
        rules = DatasetRules(
            FORMAT_VERSION,
            compute_digest(content),
            self._compute_tokenizer_digest(shards["training"][-1]),
            heldout_fraction,
        )
        write_durably(self._directory / RULES_NAME, [msgspec.json.encode(rules)])
        write_durably(self._directory / MANIFEST_NAME, [content])

    def _compute_tokenizer_digest(self, last_shard: Shard) -> str:
        """The end token is the last token of the last shard."""
        token_size = get_token_dtype(self._vocabulary_size).itemsize
        end_token_id = int.from_bytes((self._directory / last_shard.name).read_bytes()[-token_size:], "little")
        return compute_tokenizer_digest(self._tokenizer_json, end_token_id)


def write_dataset(
    output_directory: Path,
    documents: Iterable[bytes],
    *,
    vocabulary_size: int,
    tokenizer_json: str | None,
    heldout_fraction: float,
    shard_token_count: int = MAX_SHARD_TOKEN_COUNT,
) -> dict[Split, int]:
    """Write documents, each an array of get_token_dtype(vocabulary_size), and return each split's token count.

    Each held-out split receives heldout_fraction of the documents. output_directory must be absent or empty.
    """
    writer = DatasetWriter(output_directory, vocabulary_size, tokenizer_json, shard_token_count)
    with open_output_directory(output_directory):
        document_count = 0
        for document in documents:
            document_count += 1
            writer.splits[select_split(document, heldout_fraction)].append_tokens(document)
        writer.write_manifests(writer.sync_shards(), document_count, heldout_fraction)
    return writer.get_token_counts()


@contextmanager
def open_output_directory(output_directory: Path, should_keep: Callable[[], bool] = lambda: False) -> Iterator[None]:
    """Lock a directory that is absent, empty or holds an unfinished dataset.

    If the body raises an exception, the directory is emptied unless should_keep() is true.
    """
    heldout_directory = output_directory / HELDOUT_DIRECTORY
    lock_path = heldout_directory / LOCK_FILE_NAME  # exists only in an unfinished dataset
    try:
        create_directory(output_directory)
        if any(output_directory.iterdir()) and not lock_path.exists():
            raise UserError(f"output directory {output_directory} is not empty; delete it or choose another")
        heldout_directory.mkdir(mode=0o700, exist_ok=True)
        lock = lock_directory(heldout_directory)
        try:
            with lock:
                yield
        except BaseException:
            if not should_keep():
                for pattern in (MANIFEST_NAME, RULES_NAME, TOKENIZER_NAME, "*.tokens"):
                    for path in output_directory.glob(pattern):
                        path.unlink()
                shutil.rmtree(heldout_directory)
            raise
        lock_path.unlink(missing_ok=True)
    except OSError as error:
        raise UserError(f"cannot write dataset {output_directory}: {error}") from error
