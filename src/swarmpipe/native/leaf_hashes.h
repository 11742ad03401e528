/* The BLAKE3 digests of the consecutive leaves of a weight tile, one leaf in each lane.

   The library needs one call a leaf, and each call takes the GIL again, so threads slow each other down;
   journal/referee-roots.md. Tests compare this kernel with the library. Words are little-endian, like every CPU here. */
#pragma once
#include "simd.h"

#define HASH_BLOCK_BYTES 64
#define HASH_CHUNK_BLOCKS 16
#define LEAF_CHUNKS 16
#define LEAF_BYTES (LEAF_CHUNKS * HASH_CHUNK_BLOCKS * HASH_BLOCK_BYTES)

enum { HASH_CHUNK_START = 1, HASH_CHUNK_END = 2, HASH_PARENT = 4, HASH_ROOT = 8 };

static const uint32_t HASH_IV[8] = {0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a,
                                    0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19};

INLINE void mix_half(Bits *a, Bits *b, Bits *c, Bits *d, Bits word, int first_shift, int second_shift) {
    *a += *b + word, *d ^= *a, *d = *d >> first_shift | *d << (32 - first_shift);
    *c += *d, *b ^= *c, *b = *b >> second_shift | *b << (32 - second_shift);
}

/* Replaces chain[8] with its compression with block[16]. */
static void compress_hash_block(Bits *chain, const Bits *block, uint32_t counter, uint32_t flags) {
    static const uint8_t permutation[16] = {2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8};
    const uint32_t tail[8] = {HASH_IV[0], HASH_IV[1], HASH_IV[2], HASH_IV[3], counter, 0, HASH_BLOCK_BYTES, flags};
    Bits state[16];
    int order[16];
    UNROLL for (int index = 0; index < 8; index++) state[index] = chain[index], state[8 + index] = (Bits){0} + tail[index];
    UNROLL for (int index = 0; index < 16; index++) order[index] = index;
    UNROLL for (int round = 0; round < 7; round++) {
        UNROLL for (int index = 0; index < 8; index++) { /* four columns, then four diagonals */
            int skew = index / 4;
            Bits *a = state + index % 4, *b = state + 4 + (index + skew) % 4;
            Bits *c = state + 8 + (index + 2 * skew) % 4, *d = state + 12 + (index + 3 * skew) % 4;
            mix_half(a, b, c, d, block[order[2 * index]], 16, 12);
            mix_half(a, b, c, d, block[order[2 * index + 1]], 8, 7);
        }
        UNROLL for (int index = 0; index < 16; index++) order[index] = permutation[order[index]];
    }
    UNROLL for (int index = 0; index < 8; index++) chain[index] = state[index] ^ state[8 + index];
}

INLINE void start_hash_chain(Bits *chain) {
    for (int index = 0; index < 8; index++) chain[index] = (Bits){0} + HASH_IV[index];
}

/* Sets words[16] to the transpose of the blocks that are LEAF_BYTES apart. Spare lanes repeat the last block. */
INLINE void load_hash_block(const uint8_t *first, int leaf_count, Bits *words) {
    UNROLL for (int start = 0; start < 16; start += LANES) {
        Bits *rows = words + start, zipped[LANES];
        UNROLL for (int lane = 0; lane < LANES; lane++) {
            const uint8_t *block = first + MIN(lane, leaf_count - 1) * LEAF_BYTES;
            memcpy(rows + lane, block + 4 * start, sizeof(Bits));
            __builtin_prefetch(block + 4 * HASH_BLOCK_BYTES);
        }
        UNROLL for (int width = 1; width < LANES; width *= 2) {
            UNROLL for (int row = 0; row < LANES; row++) {
                Bits left = rows[row / 2], right = rows[(row + LANES) / 2], pairs = {0};
                UNROLL for (int lane = 0; lane < LANES; lane++)
                    pairs[lane] = (lane % 2 ? right : left)[(row % 2 * LANES + lane) / 2];
                zipped[row] = pairs;
            }
            UNROLL for (int row = 0; row < LANES; row++) rows[row] = zipped[row];
        }
    }
}

/* leaf_count is at most LANES. */
static void hash_leaf_group(const uint8_t *leaves, int leaf_count, uint8_t *digests) {
    Bits chains[LEAF_CHUNKS * 8], words[16];
    for (int chunk = 0; chunk < LEAF_CHUNKS; chunk++) {
        start_hash_chain(chains + 8 * chunk);
        for (int block = 0; block < HASH_CHUNK_BLOCKS; block++) {
            load_hash_block(leaves + (chunk * HASH_CHUNK_BLOCKS + block) * HASH_BLOCK_BYTES, leaf_count, words);
            uint32_t flags = (block == 0) * HASH_CHUNK_START | (block == HASH_CHUNK_BLOCKS - 1) * HASH_CHUNK_END;
            compress_hash_block(chains + 8 * chunk, words, chunk, flags);
        }
    }
    for (int parent_count = LEAF_CHUNKS / 2; parent_count; parent_count /= 2)
        for (int parent = 0; parent < parent_count; parent++) {
            Bits chain[8];
            start_hash_chain(chain);
            compress_hash_block(chain, chains + 16 * parent, 0, HASH_PARENT | (parent_count == 1) * HASH_ROOT);
            memcpy(chains + 8 * parent, chain, sizeof chain);
        }
    for (int lane = 0; lane < leaf_count; lane++)
        for (int index = 0; index < 8; index++)
            memcpy(digests + 32 * lane + 4 * index, (uint32_t *)(chains + index) + lane, 4);
}

/* hash_leaves(leaves, digests) */
KERNEL(hash_leaves, "bB") {
    Size leaf_count = arrays[1].column_count / 32;
    REQUIRE(has_shape(arrays[0], 1, leaf_count * LEAF_BYTES) && has_shape(arrays[1], 1, leaf_count * 32));
    for (Size start = 0; start < leaf_count; start += LANES)
        hash_leaf_group((const uint8_t *)arrays[0].data + start * LEAF_BYTES, MIN(LANES, leaf_count - start),
                        (uint8_t *)arrays[1].data + 32 * start);
    return NULL;
}
