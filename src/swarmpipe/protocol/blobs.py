"""Content-addressed chunk lists. Any chunk can be verified alone against the root."""

from collections.abc import Collection, Iterable, Sequence

from blake3 import blake3

DIGEST_SIZE = 32
Chunk = bytes | memoryview


def hash_bytes(data: Chunk) -> bytes:
    return blake3(data).digest()


def hash_chunks(chunks: Iterable[Chunk]) -> bytes:
    """Return the concatenated digests of chunks. The root is hash_bytes of this list."""
    return b"".join([blake3(chunk).digest() for chunk in chunks])


def get_digest(digests: bytes, index: int) -> bytes:
    return digests[index * DIGEST_SIZE : (index + 1) * DIGEST_SIZE]


class Blob:
    """An immutable list of chunks, their digests and the root over those digests."""

    __slots__ = ("__weakref__", "chunks", "digests", "root")

    def __init__(self, chunks: Sequence[Chunk], digests: bytes | None = None) -> None:
        self.chunks = chunks
        self.digests = hash_chunks(chunks) if digests is None else digests
        self.root = hash_bytes(self.digests)

    @property
    def byte_count(self) -> int:
        return sum(map(len, self.chunks))

    def select_chunks(self, indices: Collection[int]) -> "Blob":
        """Return a partial blob: it has the same root, but its other chunks are empty."""
        chunk_indices = range(len(self.chunks))
        return Blob(tuple(self.chunks[i] if i in indices else b"" for i in chunk_indices), self.digests)


def merge_partial_blobs(blobs: Sequence[Blob]) -> Blob:
    """Return a blob with each chunk that one of blobs has. They have the same root."""
    versions = zip(*(blob.chunks for blob in blobs), strict=True)
    return Blob(tuple(max(chunks, key=len) for chunks in versions), blobs[0].digests)
