import struct

import pytest

from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.storage.checked_blobs import CheckedBlobDirectory

BLOB = Blob([b"first", b"", b"third chunk"])


def test_unchanged_small_blob_is_hashed_by_chunk_only_once(tmp_path):
    directory, hashed_chunks = CheckedBlobDirectory(tmp_path), []
    directory.put(BLOB)

    def hash_chunk(chunk):
        hashed_chunks.append(bytes(chunk))
        return hash_bytes(chunk)

    for _ in range(3):
        assert list(directory.read_verified(BLOB.root, hash_chunk).chunks) == BLOB.chunks
    assert hashed_chunks == BLOB.chunks


@pytest.mark.parametrize(
    ("old", "new"), [(b"third", b"thirD"), (struct.pack("<2Q", 5, 0), struct.pack("<2Q", 4, 1))], ids=["data", "sizes"]
)
def test_damage_to_a_small_blob_is_found_after_it_has_passed(tmp_path, old, new):
    directory = CheckedBlobDirectory(tmp_path)
    directory.put(BLOB)
    assert directory.read_verified(BLOB.root, hash_bytes)
    path = directory.get_path(BLOB.root)
    path.write_bytes(path.read_bytes().replace(old, new))
    assert directory.read_unverified(BLOB.root)
    assert directory.read_verified(BLOB.root, hash_bytes) is None
