import os

import msgspec
import psutil
import pytest

from swarmpipe.protocol.blobs import Blob, hash_chunks
from swarmpipe.storage.blob_directory import BlobDirectory
from swarmpipe.storage.mapped_chunks import MAX_RESIDENT_BYTES
from swarmpipe.storage.spill import collect_blob
from tests.storage.support import limit_file_size

SMALL_BLOB = Blob([b"first", b"", b"third"])


@pytest.mark.parametrize("chunk_sizes", [[], [5, 0, 7], [5 << 20, 0, 4 << 20]])
def test_blob_round_trips_and_outlives_its_file(tmp_path, chunk_sizes):
    chunks = [os.urandom(size) for size in chunk_sizes]
    blob = collect_blob(iter(chunks), tmp_path / "spill")
    assert blob.root == Blob(chunks).root
    directory = BlobDirectory(tmp_path / "blobs")
    directory.put(blob)
    directory.put(SMALL_BLOB, durable=False)
    assert directory.list_roots() == sorted([blob.root, SMALL_BLOB.root])
    loaded = BlobDirectory(tmp_path / "blobs").get_verified(blob.root)
    directory.get_path(blob.root).unlink()
    assert directory.list_roots() == [SMALL_BLOB.root]
    assert directory.get(blob.root) is None
    assert [bytes(loaded.chunks[index]) for index in range(len(chunks))] == chunks
    assert msgspec.msgpack.encode([loaded.chunks, loaded.chunks[1:]]) == msgspec.msgpack.encode([chunks, chunks[1:]])


def test_torn_or_corrupt_file_is_never_verified(tmp_path):
    directory = BlobDirectory(tmp_path)
    directory.put(SMALL_BLOB)
    path = directory.get_path(SMALL_BLOB.root)
    content = path.read_bytes()
    for torn_content in [*(content[:size] for size in range(len(content))), bytes(len(content)), content + b"x"]:
        path.write_bytes(torn_content)
        assert directory.get(SMALL_BLOB.root) is None
        assert not directory.contains(SMALL_BLOB.root)
    for offset in set(range(len(content))) - set(range(8, 12)):  # Bytes 8 to 11 hold the version.
        path.write_bytes(content[:offset] + bytes([content[offset] ^ 0x80]) + content[offset + 1 :])
        assert directory.get_verified(SMALL_BLOB.root) is None
        assert not path.exists()


def test_blob_with_an_unknown_version_is_missing_and_kept(tmp_path):
    directory = BlobDirectory(tmp_path)
    directory.put(SMALL_BLOB)
    with directory.get_path(SMALL_BLOB.root).open("r+b") as file:
        file.seek(8)
        file.write(b"\x02")
    assert directory.get_verified(SMALL_BLOB.root) is None
    assert directory.get(SMALL_BLOB.root) is None and not directory.contains(SMALL_BLOB.root)
    assert directory.list_roots() == [SMALL_BLOB.root]


def test_only_a_durable_put_replaces_an_intact_file(tmp_path):
    directory = BlobDirectory(tmp_path)
    path = directory.get_path(SMALL_BLOB.root)
    path.write_bytes(b"torn")
    directory.put(SMALL_BLOB, durable=False)
    assert directory.contains(SMALL_BLOB.root)
    inode = path.stat().st_ino
    directory.put(SMALL_BLOB, durable=False)
    assert path.stat().st_ino == inode
    directory.put(SMALL_BLOB)
    assert path.stat().st_ino != inode


def test_partial_writes_are_removed_by_the_writer_only(tmp_path):
    temporary_path = tmp_path / f".{SMALL_BLOB.root.hex()}.blob.0123.tmp"
    temporary_path.write_bytes(b"partial")
    directory = BlobDirectory(tmp_path)
    assert directory.list_roots() == []
    assert temporary_path.exists()
    directory.put(SMALL_BLOB)
    assert not temporary_path.exists()


@pytest.mark.parametrize("root", [b"", b"../name", SMALL_BLOB.root + bytes(1000)])
def test_malformed_root_is_missing(tmp_path, root):
    directory = BlobDirectory(tmp_path)
    directory.put(SMALL_BLOB)
    assert directory.get_verified(root) is None
    assert directory.contains(SMALL_BLOB.root)


def test_full_disk_leaves_no_blob(tmp_path):
    chunks = [bytes(1 << 20)] * 10
    with limit_file_size(1 << 20):
        with pytest.raises(OSError):
            BlobDirectory(tmp_path).put(Blob(chunks))
        with pytest.raises(OSError):
            collect_blob(chunks, tmp_path)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("chunk_count", [3, 12])
def test_collected_chunks_may_reuse_one_buffer(tmp_path, chunk_count):
    buffer = bytearray(1 << 20)

    def generate_chunks():
        for index in range(chunk_count):
            buffer[0] = index
            yield memoryview(buffer)

    assert [chunk[0] for chunk in collect_blob(generate_chunks(), tmp_path).chunks] == list(range(chunk_count))


def test_spilled_blob_is_not_resident_and_is_freed(tmp_path):
    def get_mappings():
        return [mapping for mapping in psutil.Process().memory_maps() if mapping.path.startswith(str(tmp_path))]

    blob = collect_blob([bytes(1 << 20)] * 120, tmp_path)
    assert list(tmp_path.iterdir()) == []
    assert hash_chunks(blob.chunks) == blob.digests
    assert [mapping.rss <= MAX_RESIDENT_BYTES for mapping in get_mappings()] == [True]
    del blob
    assert get_mappings() == []
