/* A seeded orthogonal transform that spreads outlier channels over a whole row: random signs, then a Hadamard
   transform. If the width is not a power of 2, blocks are transformed, interleaved and transformed again. */
#pragma once
#include "reductions.h"

typedef struct {
    Size width, block_width;
    float *signs;   /* [width], including the normalization */
    float *scratch; /* [width] */
} Rotation;

/* Hashes an unsigned 32-bit variable, or a vector of them, in place. */
#define MIX_BITS(value) \
    (value *= 0x9e3779b1u, value = (value ^ value >> 15) * 0x85ebca6bu, value = (value ^ value >> 13) * 0xc2b2ae35u)

INLINE uint32_t mix_bits(uint32_t value) { return MIX_BITS(value); }

/* width is a multiple of 16. seed_rotation fills the signs. */
INLINE Rotation create_rotation(Size width, float *signs, float *scratch) {
    return (Rotation){width, width & -width, signs, scratch};
}

INLINE void seed_rotation(Rotation rotation, uint16_t seed) {
    float gain = rotation.block_width == rotation.width ? 1 / sqrtf(rotation.width) : 1.0f / rotation.block_width;
    uint32_t offset = mix_bits(seed + 1);
    for (int32_t column = 0; column < rotation.width; column++)
        rotation.signs[column] = mix_bits(offset + column) >> 31 ? -gain : gain;
}

INLINE void transform_octet(Octet *values) {
    Octet v = *values;
    v = v * (Octet){1, -1, 1, -1, 1, -1, 1, -1} + __builtin_shufflevector(v, v, 1, 0, 3, 2, 5, 4, 7, 6);
    v = v * (Octet){1, 1, -1, -1, 1, 1, -1, -1} + __builtin_shufflevector(v, v, 2, 3, 0, 1, 6, 7, 4, 5);
    *values = v * (Octet){1, 1, 1, 1, -1, -1, -1, -1} + __builtin_shufflevector(v, v, 4, 5, 6, 7, 0, 1, 2, 3);
}

/* The unnormalized Hadamard transform of each block, two butterfly levels a pass. */
INLINE void transform_blocks(Rotation rotation, float *row) {
    Octet *octets = (Octet *)row;
    Size count = rotation.width / 8, block = rotation.block_width / 8, span = 2;
    for (Size index = 0; index < count; index += 2) {
        Octet a = octets[index] + octets[index + 1], b = octets[index] - octets[index + 1];
        transform_octet(&a);
        transform_octet(&b);
        octets[index] = a, octets[index + 1] = b;
    }
    for (; 4 * span <= block; span *= 4)
        for (Size index = 0; index < count / 4; index++) {
            Octet *p = octets + index + 3 * (index & -span);
            Octet a = p[0] + p[span], b = p[0] - p[span], c = p[2 * span] + p[3 * span], d = p[2 * span] - p[3 * span];
            p[0] = a + c, p[span] = b + d, p[2 * span] = a - c, p[3 * span] = b - d;
        }
    if (span < block)
        for (Size index = 0; index < count / 2; index++) {
            Octet *p = octets + index + (index & -span), a = p[0], b = p[span];
            p[0] = a + b, p[span] = a - b;
        }
}

/* Transposes [block][column] to [column][block], or back. The signs decorrelate the two Hadamard passes. */
INLINE void interleave_blocks(Rotation rotation, float *row, bool is_inverse) {
    Size block_count = rotation.width / rotation.block_width;
    memcpy(rotation.scratch, row, 4 * rotation.width);
    for (Size block = 0; block < block_count; block++)
        for (Size column = 0; column < rotation.block_width; column++) {
            Size before = block * rotation.block_width + column, after = column * block_count + block;
            float sign = copysignf(1, rotation.signs[before]);
            row[is_inverse ? before : after] = rotation.scratch[is_inverse ? after : before] * sign;
        }
}

INLINE void apply_rotation(Rotation rotation, const float *restrict values, float *restrict row) {
    for (Size column = 0; column < rotation.width; column++) row[column] = values[column] * rotation.signs[column];
    transform_blocks(rotation, row);
    if (rotation.block_width == rotation.width) return;
    interleave_blocks(rotation, row, false);
    transform_blocks(rotation, row);
}

INLINE void invert_rotation(Rotation rotation, float *restrict row) {
    if (rotation.block_width != rotation.width) {
        transform_blocks(rotation, row);
        interleave_blocks(rotation, row, true);
    }
    transform_blocks(rotation, row);
    for (Size column = 0; column < rotation.width; column++) row[column] *= rotation.signs[column];
}
