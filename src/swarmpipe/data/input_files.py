"""Lists the files of a corpus."""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from swarmpipe.data.decompression import DECOMPRESSORS
from swarmpipe.data.manifest import HELDOUT_DIRECTORY
from swarmpipe.runtime.errors import UserError

FORMATS_BY_SUFFIX = {".txt": "lines", ".jsonl": "jsonl", ".ndjson": "jsonl", ".json": "jsonl", ".parquet": "parquet"}
# Written by Spark, Hadoop, `datasets`, checksum tools and file managers.
METADATA_PATTERN = re.compile(
    r"\..*|_SUCCESS|_temporary|_(common_)?metadata|_(started|committed)_\d+|dataset_infos?\.json"
    r"|(md5|sha\d+)sums(\.txt)?|.*\.(md5|sha\d+|crc)|__MACOSX|Thumbs\.db|desktop\.ini",
    re.IGNORECASE,
)
DESCRIPTION_PATTERN = re.compile(r"(README|LICEN[CS]E|NOTICE|COPYING|CITATION)(\.(md|txt|rst|cff))?", re.IGNORECASE)


@dataclass(frozen=True)
class InputFile:
    path: Path
    format: str  # lines, files, jsonl or parquet
    byte_count: int
    modification_time_ns: int


def list_input_files(
    paths: Sequence[Path], file_format: str | None, output_directory: Path | None = None
) -> tuple[list[InputFile], list[Path]]:
    """Return the files to read and the skipped paths. Directories are expanded recursively, in name order.

    file_format=None selects by file name suffix. With "files", a README is a document like any other text file.
    output_directory and every other prepared dataset under a directory are skipped: their shards, the held-out ones
    included, are not documents.
    """
    files: list[InputFile] = []
    skipped_paths: list[Path] = []

    def add_path(path: Path) -> None:
        if path.is_dir():
            for entry in sorted(path.iterdir()):
                is_description = file_format != "files" and DESCRIPTION_PATTERN.fullmatch(entry.name)
                is_dataset = entry.is_dir() and _is_dataset(entry, output_directory)
                if METADATA_PATTERN.fullmatch(entry.name) or (is_description and entry.is_file()) or is_dataset:
                    skipped_paths.append(entry)
                else:
                    add_path(entry)
        elif path.is_file():
            status = path.stat()
            files.append(InputFile(path, file_format or _select_format(path), status.st_size, status.st_mtime_ns))
        else:
            raise UserError(f"input {path} does not exist or is not a regular file")

    try:
        for path in paths:
            if output_directory is not None and path.resolve().is_relative_to(output_directory.resolve()):
                raise UserError(f"input {path} is in --output-directory={output_directory}; choose another directory")
            add_path(path)
    except OSError as error:
        raise UserError(f"cannot read the inputs: {error}") from error
    for file in files:
        if file.byte_count == 0 and file.path.suffix.lower() in DECOMPRESSORS:
            raise UserError(f"{file.path} has 0 bytes, which is not a valid archive; replace or delete it")
    # Overlapping arguments would put the same documents into an epoch twice.
    return list({(file.path.parent.resolve(), file.path.name): file for file in files}.values()), skipped_paths


def _is_dataset(directory: Path, output_directory: Path | None) -> bool:
    is_output = output_directory is not None and directory.resolve() == output_directory.resolve()
    return is_output or any((directory / HELDOUT_DIRECTORY).glob("*.tokens"))


def _select_format(path: Path) -> str:
    name = Path(path.stem) if path.suffix.lower() in DECOMPRESSORS else path
    if (file_format := FORMATS_BY_SUFFIX.get(name.suffix.lower())) is None:
        raise UserError(f"{path}: the suffix is not one of {', '.join(FORMATS_BY_SUFFIX)}; specify --format")
    return file_format
