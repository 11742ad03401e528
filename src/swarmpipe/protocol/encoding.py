"""MessagePack and JSON encoding of structs, and packed lists of node ids."""

import functools
import struct
from collections.abc import Collection, Sequence
from typing import Any, TypeVar

import msgspec

from swarmpipe.config.run import RunConfig
from swarmpipe.protocol.blobs import Blob, Chunk
from swarmpipe.runtime.errors import ProtocolError

T = TypeVar("T")


class FormatHeader(msgspec.Struct, frozen=True):
    """Read first, since the other fields of another format may not decode."""

    format_version: int


def _encode_config(value: object) -> dict[str, Any]:
    if not isinstance(value, RunConfig):
        raise TypeError(f"values of type {type(value).__name__} cannot be encoded")
    return value.get_values()


def _decode_config(_: type[RunConfig], values: object) -> RunConfig:
    return RunConfig(msgspec.convert(values, dict[str, Any]))


encode = msgspec.msgpack.Encoder(enc_hook=_encode_config).encode


def encode_json(value: object) -> bytes:
    return msgspec.json.format(msgspec.json.encode(value, enc_hook=_encode_config))


def decode_json(data: bytes, value_type: type[T]) -> T:
    """Raises msgspec.DecodeError."""
    return msgspec.json.decode(data, type=value_type, dec_hook=_decode_config)


@functools.cache
def get_decoder(value_type: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(value_type, dec_hook=_decode_config)


def decode(data: Chunk | bytearray, value_type: type[T]) -> T:
    try:
        value: T = get_decoder(value_type).decode(data)  # type: ignore[arg-type]
    except (msgspec.DecodeError, ValueError, OverflowError, RecursionError) as error:
        raise ProtocolError(f"malformed {getattr(value_type, '__name__', 'value')}: {error}") from error
    return value


def encode_blob(value: object) -> Blob:
    """Return a one-chunk blob. Its root is the id of value."""
    return Blob([encode(value)])


def pack_ids(node_ids: Collection[int]) -> bytes:
    return struct.pack(f"<{len(node_ids)}I", *node_ids)


def unpack_ids(packed: bytes) -> tuple[int, ...]:
    if len(packed) % 4:
        raise ProtocolError(f"a packed id list has length={len(packed)}, which is not a multiple of 4")
    return struct.unpack(f"<{len(packed) // 4}I", packed)


def merge_ids(packed_lists: Sequence[bytes]) -> bytes:
    """Return the sorted union of packed id lists."""
    import numpy as np  # not at the top: it would double the start-up time of the operator's commands

    return np.unique(np.frombuffer(b"".join(packed_lists), "<u4")).tobytes()
