"""Decompressing readers that either return all content or raise an error."""

import bz2
import gzip
import io
import lzma
import sys
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any, BinaryIO, TypeVar, cast

from swarmpipe.data.remote_files import RemotePath

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

P = TypeVar("P", bound=Path | RemotePath)

READ_BYTES = 1 << 18
DECOMPRESSION_ERRORS = (OSError, EOFError, zlib.error, lzma.LZMAError, zstd.ZstdError)
_WINDOW_PARAMETER = zstd.DecompressionParameter.window_log_max
_ZSTD_OPTIONS: dict[int, int] = {_WINDOW_PARAMETER: _WINDOW_PARAMETER.bounds()[1]}  # `zstd --long=31`


class _StreamSequence(io.RawIOBase):
    """Reads concatenated streams. bz2.open and lzma.open end silently at a later stream whose start is invalid."""

    def __init__(self, file: BinaryIO, create_decompressor: Callable[[], Any], padding: bytes = b"") -> None:
        self._file, self._create_decompressor, self._padding = file, create_decompressor, padding
        self._decompressor = create_decompressor()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        while True:
            block = b""
            if self._decompressor.eof:
                block = self._decompressor.unused_data.lstrip(self._padding)
                while not block:
                    if not (block := self._file.read(READ_BYTES)):
                        return 0
                    block = block.lstrip(self._padding)
                self._decompressor = self._create_decompressor()
            elif self._decompressor.needs_input and not (block := self._file.read(READ_BYTES)):
                raise EOFError("the file ends before its end-of-stream marker")
            if content := self._decompressor.decompress(block, len(buffer)):
                buffer[: len(content)] = content
                return len(content)


def _open_streams(create_decompressor: Callable[[], Any], padding: bytes = b"") -> Callable[[BinaryIO], Any]:
    return lambda file: io.BufferedReader(_StreamSequence(file, create_decompressor, padding), READ_BYTES)


DECOMPRESSORS: dict[str, Callable[[BinaryIO], Any]] = {
    ".gz": gzip.open,
    ".bz2": _open_streams(bz2.BZ2Decompressor),
    ".xz": _open_streams(lzma.LZMADecompressor, padding=b"\0"),
    ".zst": _open_streams(lambda: zstd.ZstdDecompressor(options=_ZSTD_OPTIONS)),
}


def remove_compression_suffix(path: P) -> P:
    return cast(P, path.with_suffix("")) if path.suffix.lower() in DECOMPRESSORS else path
