from unittest.mock import Mock

import pytest

from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.storage.checked_blobs import GROUP_CHUNK_COUNT, CheckedBlobDirectory, DamagedFileError
from swarmpipe.storage.mapped_chunks import MAX_HEAP_BYTES

CHUNK_COUNT = 12 * GROUP_CHUNK_COUNT + 3
CHUNKS = [bytes([index]) * (MAX_HEAP_BYTES // 90 + index) * (index != 5) for index in range(CHUNK_COUNT)]
BLOB = Blob(CHUNKS)


def test_verified_small_chunks_are_read_in_any_order_without_hashing_each_again(tmp_path):
    directory, hash_chunk = CheckedBlobDirectory(tmp_path), Mock(wraps=hash_bytes)
    directory.put(BLOB, durable=False)
    chunks = directory.read_verified(BLOB.root, hash_chunk).chunks
    for index in [*range(CHUNK_COUNT), 3, 3, *reversed(range(CHUNK_COUNT))]:
        assert bytes(chunks[index]) == CHUNKS[index]
    assert hash_chunk.call_count == CHUNK_COUNT


@pytest.mark.parametrize("is_reopened", [False, True])
def test_damage_after_verification_is_detected(tmp_path, is_reopened):
    directory = CheckedBlobDirectory(tmp_path)
    directory.put(BLOB, durable=False)
    for _ in range(1 + is_reopened):
        chunks = directory.read_verified(BLOB.root, hash_bytes).chunks
    with directory.get_path(BLOB.root).open("r+b") as file:
        file.seek(-len(CHUNKS[-1]) - 1, 2)
        file.write(b"\xff")
    assert bytes(chunks[0]) == CHUNKS[0]
    with pytest.raises(DamagedFileError) as error:
        chunks[CHUNK_COUNT - 2]
    assert tmp_path.name not in str(error.value)  # A peer gets this text.
    assert not directory.contains(BLOB.root)
