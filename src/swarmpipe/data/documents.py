"""Streams documents from text, JSON Lines and Parquet files."""

import bz2
import gzip
import io
import json
import lzma
import shutil
import tempfile
import zlib
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any, BinaryIO

import pyarrow
import pyarrow.parquet

from swarmpipe.runtime.errors import UserError

MAX_DOCUMENT_LENGTH = 1 << 24  # characters; bounds memory
PARQUET_BATCH_ROWS = 256
FORMATS_BY_SUFFIX = {".txt": "lines", ".jsonl": "jsonl", ".ndjson": "jsonl", ".json": "jsonl", ".parquet": "parquet"}
DECOMPRESSORS: dict[str, Callable[[BinaryIO], Any]] = {
    ".gz": gzip.open,
    ".bz2": bz2.open,
    ".xz": lzma.open,
    ".zst": lambda file: io.BufferedReader(pyarrow.CompressedInputStream(file, "zstd")),
}
READ_ERRORS = (OSError, EOFError, UnicodeError, zlib.error, lzma.LZMAError, pyarrow.ArrowException)


@dataclass(frozen=True, kw_only=True)
class InputOptions:
    format: str | None = None  # lines, files, jsonl or parquet; None selects by file name suffix
    text_field: str = "text"
    encoding: str = "utf-8"


def list_input_files(paths: Sequence[Path]) -> list[Path]:
    """Replace each directory with its non-hidden files, recursively and sorted."""
    files = []
    for path in paths:
        if path.is_dir():
            entries = sorted(entry for entry in path.iterdir() if not entry.name.startswith("."))
            files += list_input_files(entries)
        elif path.is_file():
            files.append(path)
        else:
            raise UserError(f"input {path} does not exist or is not a regular file")
    return files


class DocumentReader:
    """Iterates over the documents of the inputs. Documents that contain only whitespace are skipped."""

    def __init__(self, paths: Sequence[Path], options: InputOptions) -> None:
        self._options = options
        try:
            "".encode(options.encoding)
            self._inputs = [(path, self._select_format(path)) for path in list_input_files(paths)]
            self.total_byte_count = sum(path.stat().st_size for path, _ in self._inputs)
        except (OSError, LookupError) as error:
            raise UserError(f"cannot read the inputs: {error}") from error
        self._finished_byte_count = 0
        self._file: BinaryIO | None = None
        self._location = ""
        self._record_number = 0

    def get_read_byte_count(self) -> int:
        """Return the progress through total_byte_count, before decompression."""
        return self._finished_byte_count + (0 if self._file is None else self._file.tell())

    def __iter__(self) -> Iterator[str]:
        readers = {
            "lines": self._read_lines,
            "files": self._read_whole_file,
            "jsonl": self._read_json_lines,
            "parquet": self._read_parquet,
        }
        for path, file_format in self._inputs:
            self._location, self._record_number = f"{path}, {'row' if file_format == 'parquet' else 'line'}", 1
            try:
                with path.open("rb") as self._file:
                    decompress = DECOMPRESSORS.get(path.suffix.lower())
                    for document in readers[file_format](decompress(self._file) if decompress else self._file):
                        if document and not document.isspace():
                            yield document
                self._file = None
                self._finished_byte_count += path.stat().st_size
            except READ_ERRORS as error:
                raise self._create_error(f"cannot read the file as {file_format}: {error}") from error

    def _select_format(self, path: Path) -> str:
        name = Path(path.stem) if path.suffix.lower() in DECOMPRESSORS else path
        file_format = self._options.format or FORMATS_BY_SUFFIX.get(name.suffix.lower())
        if file_format is None:
            raise UserError(f"{path}: the suffix is not one of {', '.join(FORMATS_BY_SUFFIX)}; specify --format")
        return file_format

    def _create_error(self, cause: str) -> UserError:
        return UserError(f"{self._location} {self._record_number}: {cause}")

    def _check_length(self, character_count: int) -> None:
        if character_count > MAX_DOCUMENT_LENGTH:
            raise self._create_error(f"the document exceeds {MAX_DOCUMENT_LENGTH} characters; split it")

    def _read_lines(self, stream: BinaryIO) -> Iterator[str]:
        # surrogateescape defers a decoding error from the buffer that contains it to its line.
        text_stream = io.TextIOWrapper(stream, self._options.encoding, errors="surrogateescape")
        while line := text_stream.readline(MAX_DOCUMENT_LENGTH + 1):
            self._check_length(len(line))
            if "\0" in line or not _is_valid_unicode(line):
                raise self._create_error(
                    f"not valid {self._options.encoding} text; specify --encoding, for example cp1252 or utf-16"
                )
            # A byte order mark can start any line of concatenated files.
            yield line.removesuffix("\n").lstrip("\ufeff")
            self._record_number += 1

    def _read_whole_file(self, stream: BinaryIO) -> Iterator[str]:
        document = io.StringIO()
        for line in self._read_lines(stream):
            document.write(line + "\n")
            self._check_length(document.tell())
        yield document.getvalue().strip("\n")

    def _read_json_lines(self, stream: BinaryIO) -> Iterator[str]:
        for line in self._read_lines(stream):
            if not line.strip():
                continue
            try:
                record = json.loads(line)
            except (ValueError, RecursionError) as error:
                cause = f"{error.msg} (column {error.colno})" if isinstance(error, json.JSONDecodeError) else error
                raise self._create_error(f"invalid JSON: {cause}; expected one object on each line") from error
            if not isinstance(record, dict):
                raise self._create_error(f"found a JSON {type(record).__name__}; expected one object on each line")
            self._check_field(record)
            yield self._validate_text(record[self._options.text_field])

    def _read_parquet(self, stream: BinaryIO) -> Iterator[str]:
        with ExitStack() as exit_stack:
            if stream is not self._file:  # Parquet needs random access, which a decompressor lacks.
                temporary_file = exit_stack.enter_context(tempfile.TemporaryFile())
                shutil.copyfileobj(stream, temporary_file)
                stream = temporary_file
            file = pyarrow.parquet.ParquetFile(stream, buffer_size=1 << 20, pre_buffer=False)
            self._check_field(file.schema_arrow.names)
            for batch in file.iter_batches(PARQUET_BATCH_ROWS, columns=[self._options.text_field], use_threads=False):
                for value in batch.column(0):
                    yield self._validate_text(value.as_py())
                    self._record_number += 1

    def _check_field(self, field_names: Collection[str]) -> None:
        if self._options.text_field not in field_names:
            raise self._create_error(
                f"no field {self._options.text_field!r} among {list(field_names)[:20]}; specify --text-field"
            )

    def _validate_text(self, value: object) -> str:
        if not isinstance(value, str):
            raise self._create_error(f"field {self._options.text_field!r} is {value!r:.60}; expected a string")
        if not _is_valid_unicode(value):
            raise self._create_error(f"field {self._options.text_field!r} contains an unpaired surrogate")
        self._check_length(len(value))
        return value


def _is_valid_unicode(text: str) -> bool:
    try:
        text.encode()
    except UnicodeEncodeError:
        return False
    return True
