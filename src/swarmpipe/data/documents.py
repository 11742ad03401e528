"""Reads documents from text, JSON Lines and Parquet files.

read_segments divides a file without parsing it, so that other processes can run parse_segment.
"""

import io
import json
import shutil
import tempfile
from collections.abc import Collection, Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from typing import Any, BinaryIO

from swarmpipe.data.decompression import DECOMPRESSION_ERRORS, DECOMPRESSORS
from swarmpipe.data.input_files import InputFile
from swarmpipe.runtime.errors import UserError

MAX_DOCUMENT_LENGTH = 1 << 24  # characters; bounds memory
MAX_JSON_LENGTH_RATIO = 16  # of a line to MAX_DOCUMENT_LENGTH; an escaped character takes up to 12
SEGMENT_LENGTH = 1 << 20  # characters; a tokenizer needs about 100 bytes of memory for each
PARQUET_BATCH_ROWS = 256


@dataclass(frozen=True, kw_only=True)
class InputOptions:
    format: str | None = None  # lines, files, jsonl or parquet; None selects by file name suffix
    text_field: str = "text"
    encoding: str = "utf-8"


@dataclass(frozen=True)
class Segment:
    """Consecutive records of a file."""

    file: InputFile
    first_record_number: int  # the line or row, from 1
    content: str | list[Any]  # whole lines, or the values of a Parquet column
    character_count: int
    read_byte_count: int  # of the file, before decompression


class _RecordError(Exception):
    """The cause of an invalid record, without its location."""


def read_documents(file: InputFile, options: InputOptions, segment_length: int | None = None) -> Iterator[str]:
    for segment in read_segments(file, options, segment_length):
        yield from select_documents(parse_segment(segment, options))


def select_documents(records: list[str | None]) -> list[str]:
    """Return the records that are neither null nor blank."""
    return [text for text in records if text and not text.isspace()]


def read_segments(file: InputFile, options: InputOptions, segment_length: int | None = None) -> Iterator[Segment]:
    record_number = 1
    try:
        with file.path.open("rb") as raw_stream:
            decompress = DECOMPRESSORS.get(file.path.suffix.lower())
            stream = decompress(raw_stream) if decompress else raw_stream
            for content, character_count in (
                _read_parquet(file, stream, options)
                if file.format == "parquet"
                else _read_text(file, stream, options, min(segment_length or SEGMENT_LENGTH, SEGMENT_LENGTH))
            ):
                yield Segment(file, record_number, content, character_count, raw_stream.tell())
                record_number += content.count("\n") if isinstance(content, str) else len(content)
    except _RecordError as error:
        raise _locate_error(file, record_number, str(error)) from error
    except (*DECOMPRESSION_ERRORS, UnicodeError) as error:
        raise _locate_error(
            file, record_number, f"cannot read the rest of the file as {file.format}: {error}"
        ) from error


def parse_segment(segment: Segment, options: InputOptions) -> list[str | None]:
    """Return the text of each record, or None where it is null."""
    file, content = segment.file, segment.content
    texts: list[str | None] = []
    record_number = segment.first_record_number
    try:
        for record in content.removesuffix("\n").split("\n") if isinstance(content, str) else content:
            if file.format == "parquet":
                texts.append(_validate_text(record, options))
            elif file.format != "jsonl":
                texts.append(_validate_line(record, file.format, options))
            elif (line := _validate_line(record, file.format, options)).strip():
                texts.append(_parse_json(line, options))
            record_number += 1
        if file.format == "files":
            record_number = 1
            _check_length(content)
            return ["\n".join(map(str, texts)).strip("\n")]
    except _RecordError as error:
        raise _locate_error(file, record_number, str(error)) from error
    return texts


def _read_text(
    file: InputFile, stream: BinaryIO, options: InputOptions, segment_length: int
) -> Iterator[tuple[str, int]]:
    # surrogateescape defers a decoding error from the buffer that contains it to its line.
    text_stream = io.TextIOWrapper(stream, options.encoding, errors="surrogateescape")
    read_rest = text_stream.read if file.format == "files" else text_stream.readline
    while text := text_stream.read(segment_length):
        text += read_rest(_get_max_length(file.format) + 1)
        yield text, len(text)


def _read_parquet(file: InputFile, stream: BinaryIO, options: InputOptions) -> Iterator[tuple[list[Any], int]]:
    import pyarrow.parquet  # 0.1 s and 60 MB in each process

    with ExitStack() as exit_stack:
        if file.path.suffix.lower() in DECOMPRESSORS:  # Parquet needs random access, which a decompressor lacks.
            temporary_file = exit_stack.enter_context(tempfile.TemporaryFile())
            shutil.copyfileobj(stream, temporary_file)
            stream = temporary_file
        try:
            reader = pyarrow.parquet.ParquetFile(
                stream, buffer_size=1 << 20, pre_buffer=False, page_checksum_verification=True
            )
            _check_field(reader.schema_arrow.names, options)
            for batch in reader.iter_batches(PARQUET_BATCH_ROWS, columns=[options.text_field], use_threads=False):
                yield batch.column(0).to_pylist(), batch.nbytes
        except pyarrow.ArrowException as error:
            raise OSError(error) from error


def _validate_line(line: str, file_format: str, options: InputOptions) -> str:
    _check_length(line, file_format)
    if "\0" in line or not _is_valid_unicode(line):
        raise _RecordError(
            f"not valid {options.encoding} text; convert this file, or specify --encoding for all inputs"
        )
    return line.lstrip("\ufeff")  # A byte order mark can start any line of concatenated files.


def _parse_json(line: str, options: InputOptions) -> str | None:
    try:
        record = json.loads(line)
    except (ValueError, RecursionError) as error:
        cause = f"{error.msg} (column {error.colno})" if isinstance(error, json.JSONDecodeError) else error
        raise _RecordError(f"invalid JSON: {cause}; expected one object on each line") from error
    if not isinstance(record, dict):
        raise _RecordError(f"found a JSON {type(record).__name__}; expected one object on each line")
    _check_field(record, options)
    return _validate_text(record[options.text_field], options)


def _validate_text(value: object, options: InputOptions) -> str | None:
    if value is None:
        return None
    if not isinstance(value, str):
        raise _RecordError(f"field {options.text_field!r} is {value!r:.60}; expected a string")
    if not _is_valid_unicode(value):
        raise _RecordError(f"field {options.text_field!r} contains an unpaired surrogate")
    _check_length(value)
    # A converter may have kept the byte order mark and the line endings of a source file.
    return value.lstrip("\ufeff").replace("\r\n", "\n").replace("\r", "\n")


def _check_field(field_names: Collection[str], options: InputOptions) -> None:
    if options.text_field not in field_names:
        raise _RecordError(f"no field {options.text_field!r} among {list(field_names)[:20]}; specify --text-field")


def _get_max_length(file_format: str) -> int:
    return MAX_DOCUMENT_LENGTH * (MAX_JSON_LENGTH_RATIO if file_format == "jsonl" else 1)


def _check_length(text: Collection[str], file_format: str = "files") -> None:
    if len(text) > (max_length := _get_max_length(file_format)):
        name = "JSON record" if file_format == "jsonl" else "document"
        raise _RecordError(f"the {name} exceeds {max_length} characters; split it")


def _is_valid_unicode(text: str) -> bool:
    try:
        text.encode()
    except UnicodeEncodeError:
        return False
    return True


def _locate_error(file: InputFile, record_number: int, cause: str) -> UserError:
    return UserError(f"{file.path}, {'row' if file.format == 'parquet' else 'line'} {record_number}: {cause}")
