"""Writes tokenized documents into a new dataset directory."""

import hashlib
import shutil
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import get_args

import msgspec

from swarmpipe.data.manifest import (
    FORMAT_VERSION,
    HELDOUT_DIRECTORY,
    MANIFEST_NAME,
    MAX_SHARD_TOKEN_COUNT,
    TOKENIZER_NAME,
    HeldoutManifest,
    HeldoutSplit,
    Manifest,
    Shard,
    Split,
    compute_digest,
    get_token_dtype,
)
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import create_directory, write_durably


def select_split(document: bytes, heldout_fraction: float) -> Split:
    """Assign a document by its hash, so that duplicates share a split and the input order has no effect."""
    quantile = int.from_bytes(hashlib.blake2b(document, digest_size=8).digest(), "little") / 2**64
    if quantile >= 2 * heldout_fraction:
        return "training"
    return "report" if quantile < heldout_fraction else "scoring"


class _SplitWriter:
    """Buffers the tokens of one split and writes them as shards."""

    def __init__(self, directory: Path, token_size: int, shard_token_count: int, *, private: bool) -> None:
        self._directory, self._token_size, self._private = directory, token_size, private
        self._shard_size = shard_token_count * token_size
        self._buffer = bytearray()
        self.shards: list[Shard] = []

    def append_tokens(self, tokens: bytes) -> None:
        self._buffer += tokens
        while len(self._buffer) >= self._shard_size:
            self.flush_shard()

    def flush_shard(self) -> None:
        if content := self._buffer[: self._shard_size]:
            del self._buffer[: self._shard_size]
            shard = Shard(compute_digest(content), len(content) // self._token_size)
            write_durably(self._directory / shard.name, [memoryview(content)], private=self._private)
            self.shards.append(shard)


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
    The manifest is written last, so an interrupted call leaves no dataset that opens; an exception removes the shards.
    """
    heldout_directory = output_directory / HELDOUT_DIRECTORY
    token_size = get_token_dtype(vocabulary_size).itemsize
    writers: dict[Split, _SplitWriter] = {
        "training": _SplitWriter(output_directory, token_size, shard_token_count, private=False),
        "report": _SplitWriter(heldout_directory, token_size, shard_token_count, private=True),
        "scoring": _SplitWriter(heldout_directory, token_size, shard_token_count, private=True),
    }
    with _create_output_directory(output_directory):
        document_count = 0
        for document in documents:
            document_count += 1
            writers[select_split(document, heldout_fraction)].append_tokens(document)
        for split, writer in writers.items():
            writer.flush_shard()
            if not writer.shards:
                raise UserError(
                    f"the {split} split is empty with {document_count} documents and --heldout-fraction="
                    f"{heldout_fraction}; add documents or change the fraction, so that each split expects about 10"
                )
        heldout_shards = {split: writers[split].shards for split in get_args(HeldoutSplit)}
        heldout_content = msgspec.json.encode(HeldoutManifest(FORMAT_VERSION, heldout_shards))
        write_durably(heldout_directory / MANIFEST_NAME, [heldout_content], private=True)
        tokenizer_digest = None
        if tokenizer_json is not None:
            write_durably(output_directory / TOKENIZER_NAME, [tokenizer_json.encode()])
            tokenizer_digest = compute_digest(tokenizer_json.encode())
        manifest = Manifest(
            FORMAT_VERSION,
            vocabulary_size,
            tokenizer_digest,
            compute_digest(heldout_content),
            writers["training"].shards,
        )
        write_durably(output_directory / MANIFEST_NAME, [msgspec.json.encode(manifest)])
    return {split: sum(shard.token_count for shard in writer.shards) for split, writer in writers.items()}


@contextmanager
def _create_output_directory(output_directory: Path) -> Iterator[None]:
    """Create the directories, and empty output_directory again if the body raises an exception."""
    try:
        create_directory(output_directory)
        if any(output_directory.iterdir()):
            raise UserError(f"output directory {output_directory} is not empty; delete it or choose another")
        # This mkdir fails in the second of two concurrent writers, before it can remove the first one's files.
        (output_directory / HELDOUT_DIRECTORY).mkdir(mode=0o700)
        try:
            yield
        except BaseException:
            for pattern in (MANIFEST_NAME, TOKENIZER_NAME, "*.tokens"):
                for path in output_directory.glob(pattern):
                    path.unlink()
            shutil.rmtree(output_directory / HELDOUT_DIRECTORY)
            raise
    except OSError as error:
        raise UserError(f"cannot write dataset {output_directory}: {error}") from error
