"""Readers of the stored formats. Nothing in this package imports swarmpipe."""

import sqlite3
import struct
from collections import namedtuple
from contextlib import closing

import msgspec
from blake3 import blake3

DIGEST_SIZE, LEAF_BYTES = 32, 16384
PREFIX_SIZE = 4  # Summaries name a digest by its first bytes.
BLOB_HEADER = struct.Struct("<8sII")
OPENED_TAG, PROGRESS_TAG, CLOSED_TAG = 0, 1, 2
FLAG_CHECK_INDEX = 6

StageRecord = namedtuple("StageRecord", "stage step round_id update_root root holders work dependencies tiles audits")
Work = namedtuple(
    "Work", "node_id resolved_sequence updates delivered_share refused_hops excused_share has_slow_uplink"
)
Tile = namedtuple("Tile", "aggregator_id state_root holder_id backup_root backup_id is_reset parent_root")
Audits = namedtuple("Audits", "checks penalties hop_price")


def create_tuple(tuple_type, values):
    """Ignore the trailing fields that no rule reads."""
    return tuple_type(*values[: len(tuple_type._fields)])


def hash_bytes(data):
    return blake3(data).digest()


def unpack_ids(data):
    return struct.unpack(f"<{len(data) // 4}I", data)


def iterate_events(path):
    """A kill or a full disk can truncate a line."""
    with path.open("rb") as file:
        for line in file:
            try:
                yield msgspec.json.decode(line)
            except msgspec.DecodeError:
                continue


def hash_weight_tile(tile):
    leaves = (tile[start : start + LEAF_BYTES] for start in range(0, len(tile), LEAF_BYTES))
    return hash_bytes(b"".join(map(hash_bytes, leaves)))


def is_blob_intact(data, root):
    """Return whether the chunks of a blob file hash to root, as an update or as a snapshot."""
    try:
        _, _, chunk_count = BLOB_HEADER.unpack_from(data)
        sizes = struct.unpack_from(f"<{chunk_count}Q", data, BLOB_HEADER.size)
    except struct.error:
        return False
    offset, chunks = BLOB_HEADER.size + chunk_count * (8 + DIGEST_SIZE), []
    for size in sizes:
        chunks.append(memoryview(data)[offset : offset + size])
        offset += size
    return any(hash_bytes(b"".join(map(function, chunks))) == root for function in (hash_bytes, hash_weight_tile))


def read_object(objects_directory, path):
    """Return the data of an object in the store, or None if its checksum differs."""
    stored, key = path.read_bytes(), path.relative_to(objects_directory).as_posix()
    data = stored[:-DIGEST_SIZE]
    return data if hash_bytes(f"{key}\0".encode() + data) == stored[-DIGEST_SIZE:] else None


def read_stored_file(objects_directory, directory):
    """Return the concatenated parts of a file in the store, or None if one is missing or damaged."""
    parts = [read_object(objects_directory, path) for path in sorted(directory.glob("[0-9]*"))]
    if not parts or None in parts or int.from_bytes(parts[0][:8], "little") != len(parts):
        return None
    return b"".join(parts)[8:]


def open_archive(path):
    return sqlite3.connect(f"file:{path}?mode=ro", uri=True)


def read_entries(archive_path):
    with closing(open_archive(archive_path)) as connection:
        return [data for (data,) in connection.execute("SELECT data FROM entries ORDER BY entry_index")]


def find_object(run_directory, pattern):
    """Return an intact object from any copy of the store, or None."""
    for objects_directory in run_directory.glob("lab/*/store/objects"):
        for path in objects_directory.glob(pattern):
            if (data := read_object(objects_directory, path)) is not None:
                return data
    return None
