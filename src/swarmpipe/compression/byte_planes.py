"""Lossless compression of fp32 weights. Only the byte with the sign and the exponent is compressible."""

import contextlib
import zlib

from swarmpipe.runtime.errors import ProtocolError


def pack_floats(data: bytes) -> bytes:
    compressor = zlib.compressobj(strategy=zlib.Z_HUFFMAN_ONLY)
    return b"".join([data[0::4], data[1::4], data[2::4], compressor.compress(data[3::4]), compressor.flush()])


def unpack_floats(packed: bytes, byte_count: int) -> bytes:
    count, data = byte_count // 4, bytearray(byte_count)
    planes = [packed[index * count : (index + 1) * count] for index in range(3)]
    with contextlib.suppress(zlib.error):
        planes.append(zlib.decompressobj().decompress(packed[3 * count :], count + 1))
    if list(map(len, planes)) != 4 * [count]:
        raise ProtocolError(f"the packed floats do not have byte_count={byte_count}")
    for index, plane in enumerate(planes):
        data[index::4] = plane
    return bytes(data)
