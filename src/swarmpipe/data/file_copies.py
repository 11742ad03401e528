"""Finds the input files that hold the same documents as another one, whatever their names, links and formats are."""

from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain, islice
from pathlib import Path

import blake3

from swarmpipe.data.decompression import remove_compression_suffix
from swarmpipe.data.documents import InputOptions, read_documents
from swarmpipe.data.input_files import InputFile, InputPath, map_files
from swarmpipe.runtime.errors import UserError

HEAD_DOCUMENT_COUNT = 16  # Only files that agree in their first documents are read completely.
HEAD_SEGMENT_LENGTH = 1 << 13


def remove_copies(files: Sequence[InputFile], options: InputOptions) -> tuple[list[InputFile], list[InputPath]]:
    """Return the first file with each sequence of documents, and the paths of the others.

    Raise UserError for files that are two versions of one, since neither is known to be the intended one.
    """
    groups = _group_by_head(files, options)
    copies = {file.path for group in groups if group[1:] for file in _find_copies(group, options)}
    originals = [file for file in files if file.path not in copies]
    _check_revisions(originals)
    return originals, [file.path for file in files if file.path in copies]


def _group_by_head(files: Sequence[InputFile], options: InputOptions) -> list[list[InputFile]]:
    """Group the files that share HEAD_DOCUMENT_COUNT first documents, or all of a shorter file that has several."""

    def hash_prefixes(file: InputFile) -> list[bytes]:
        head = islice(_iterate_documents(file, options, HEAD_SEGMENT_LENGTH), HEAD_DOCUMENT_COUNT)
        return [_extend_digest(*item) for item in head]

    heads = [(file, digests) for file, digests in zip(files, map_files(hash_prefixes, files), strict=True) if digests]
    keys = {digests[-1] for _, digests in heads}
    groups: dict[bytes, list[InputFile]] = {}
    for file, digests in heads:
        groups.setdefault(next(filter(keys.__contains__, digests[1:]), digests[0]), []).append(file)
    return list(groups.values())


def _find_copies(files: Sequence[InputFile], options: InputOptions) -> list[InputFile]:
    originals: dict[tuple[bytes, str], InputFile] = {}  # by the last item of _iterate_documents
    copies = []
    for file in files:
        (end,) = deque(_iterate_documents(file, options), maxlen=1)
        if originals.setdefault(end, file) is not file:
            copies.append(file)
    if len(originals) > 1:
        _check_versions(originals, options)
    return copies


def _check_versions(originals: dict[tuple[bytes, str], InputFile], options: InputOptions) -> None:
    """Refuse a file that starts with all text of another one, or whose name differs only in its compression."""
    ends: dict[bytes, list[tuple[str, InputFile]]] = {}
    for (digest, text), file in originals.items():
        ends.setdefault(digest, []).append((text, file))
    by_name: dict[InputPath, InputFile] = {}
    for file in originals.values():
        prefixes = (
            other
            for digest, text in _iterate_documents(file, options)
            for last_text, other in ends.get(digest, ())
            if text.startswith(last_text)
        )
        namesake = by_name.setdefault(remove_compression_suffix(file.path), file)
        if other := next((item for item in chain([namesake], prefixes) if item is not file), None):
            raise UserError(
                f"{file.path} repeats documents of {other.path} but differs from it, as a partial, outdated or "
                "concatenated copy does; pass or keep only the files that are the corpus"
            )


def _iterate_documents(
    file: InputFile, options: InputOptions, segment_length: int | None = None
) -> Iterator[tuple[bytes, str]]:
    """Yield the digest of all earlier documents, and the next document."""
    digest = bytes(32)
    for text in read_documents(file, options, segment_length):
        yield digest, text
        digest = _extend_digest(digest, text)


def _extend_digest(digest: bytes, text: str) -> bytes:
    return blake3.blake3(digest + text.encode()).digest()


def _check_revisions(files: Iterable[InputFile]) -> None:
    """Revisions of a Hub repository hold versions of the same documents, possibly in other files."""
    first_revisions: dict[Path, Path] = {}  # by snapshots directory
    for file in files:
        if (
            file.revision
            and (first := first_revisions.setdefault(file.revision.parent, file.revision)) != file.revision
        ):
            raise UserError(
                f"{file.path} is not in {first}, another revision of the same Hub repository, so documents could "
                "repeat; pass the directory of one revision"
            )
