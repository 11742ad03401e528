/* What both tensor formats do to a chunk before they quantize it. Record 0 is the center, and record 1 + r is row r. */
#pragma once
#include "rotation.h"

#define CHUNK_ROWS 32
#define RECORD_COUNT (1 + CHUNK_ROWS)
#define CODEC_ROW_COUNT (5 + RECORD_COUNT)
#define MAX_ACTIVATION_SCALE 0x1p40f

typedef enum { ENCODE, DECODE, MEASURE } Action;

typedef struct {
    Rotation rotation;
    Size width;
    int bits; /* of the fixed-rate format */
    float *records; /* [RECORD_COUNT][width] */
    float *center;  /* decoded */
    float *scratch;
    int32_t *codes;
} Codec;

/* buffer holds CODEC_ROW_COUNT * width floats. */
INLINE Codec create_codec(Size width, int bits, float *buffer) {
    return (Codec){create_rotation(width, buffer), width, bits, buffer + 5 * width, buffer + 2 * width,
                   buffer + 3 * width, (int32_t *)(buffer + 4 * width)};
}

/* The seed follows the data, so that the errors of recurring rows average out over a run. */
INLINE uint16_t derive_seed(const float *values, Size width) {
    uint32_t hash = 0;
    for (int row = 0; row < CHUNK_ROWS; row++) hash += mix_bits(get_float_bits(values[row * width + row % 16]) + row);
    return hash >> 16;
}

INLINE void rotate_rows(Codec codec, const float *values, uint16_t seed) {
    seed_rotation(codec.rotation, seed);
    for (int row = 0; row < CHUNK_ROWS; row++)
        apply_rotation(codec.rotation, values + row * codec.width, codec.records + (1 + row) * codec.width);
}

/* Sets record 0 to the mean of the rows weighted by 1 / magnitude^2, which ignores rows of extreme norm and never
   exceeds the smallest row by much. */
INLINE void compute_center(Codec codec) {
    float magnitudes[CHUNK_ROWS], minimum = INFINITY, weight_sum = 0, *restrict center = codec.records;
    for (int row = 0; row < CHUNK_ROWS; row++) {
        magnitudes[row] = find_magnitude(codec.records + (1 + row) * codec.width, codec.width) + MIN_MAGNITUDE;
        minimum = MIN(minimum, magnitudes[row]);
    }
    memset(center, 0, 4 * codec.width);
    for (int row = 0; row < CHUNK_ROWS; row++) {
        float ratio = minimum / magnitudes[row], weight = ratio * ratio;
        const float *record = codec.records + (1 + row) * codec.width;
        for (Size column = 0; column < codec.width; column++) center[column] += weight * record[column];
        weight_sum += weight;
    }
    for (Size column = 0; column < codec.width; column++) center[column] /= weight_sum;
}

INLINE void subtract_center(Codec codec, float *record) {
    for (Size column = 0; column < codec.width; column++) record[column] -= codec.center[column];
}
