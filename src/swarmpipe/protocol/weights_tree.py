"""The two-level Merkle tree over a stage's fp32 weights: root, tile roots, leaves."""

from swarmpipe.native.kernels import get_kernels
from swarmpipe.protocol.blobs import DIGEST_SIZE, Chunk, get_digest, hash_bytes, hash_chunks
from swarmpipe.protocol.session_messages import StorageChallenge, StorageProof

LEAF_BYTES = 16384  # as in native/leaf_hashes.h
MIN_VECTOR_LEAF_COUNT = 16  # The kernel takes as long for one leaf as for a vector of them.


def count_leaves(parameter_count: int) -> int:
    return -(-4 * parameter_count // LEAF_BYTES)


def hash_leaves(tile: Chunk) -> bytes:
    view = memoryview(tile).cast("B")
    full_count, remainder = divmod(len(view), LEAF_BYTES)
    if full_count < MIN_VECTOR_LEAF_COUNT:
        return hash_chunks(view[start : start + LEAF_BYTES] for start in range(0, len(view), LEAF_BYTES))
    digests = bytearray(DIGEST_SIZE * full_count)
    get_kernels().hash_leaves(view[: len(view) - remainder], digests)
    return bytes(digests) + (hash_bytes(view[-remainder:]) if remainder else b"")


def hash_weight_tile(tile: Chunk) -> bytes:
    """Return the tile's root. The weights root is hash_bytes of all tile roots."""
    return hash_bytes(hash_leaves(tile))


def create_proof(challenge: StorageChallenge, tile_roots: bytes, tile: Chunk) -> StorageProof:
    leaf = memoryview(tile).cast("B")[challenge.leaf_index * LEAF_BYTES :][:LEAF_BYTES]
    return StorageProof(challenge.round_id, tile_roots, hash_leaves(tile), bytes(leaf), challenge.revision)


def is_proof_valid(challenge: StorageChallenge, proof: StorageProof, weights_root: bytes) -> bool:
    return (
        hash_bytes(proof.tile_roots) == weights_root
        and hash_bytes(proof.leaf_digests) == get_digest(proof.tile_roots, challenge.tile_index)
        and hash_bytes(proof.leaf) == get_digest(proof.leaf_digests, challenge.leaf_index)
    )
