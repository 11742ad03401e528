/* Tile payload: one little-endian float32 scale a row, then each row's codes. Byte j of a row of n bytes holds the
   codes of columns j, j + n, j + 2n, ... from the low bits up. A value is (code - (2^bits - 1) / 2) * scale. */
#pragma once
#include "reductions.h"

#define MAX_TILE_SCALE 0x1p60f

/* Expands `call` once for each value of BITS, so that shifts and trip counts are constants. */
#define SPECIALIZE_BITS(bits, call)            \
    switch (bits) {                            \
    case 1: { enum { BITS = 1 }; call; } break; \
    case 2: { enum { BITS = 2 }; call; } break; \
    case 4: { enum { BITS = 4 }; call; } break; \
    default: { enum { BITS = 8 }; call; }       \
    }

INLINE bool is_tile(Array values, Array payload, int bits) {
    return (bits == 1 || bits == 2 || bits == 4 || bits == 8) && values.column_count % 16 == 0 &&
           has_shape(payload, 1, values.row_count * (4 + values.column_count * bits / 8));
}

/* Writes the codes and returns the scale. scratch holds 3 * count floats. */
INLINE float encode_tile_row(const float *values, Size count, int bits, uint8_t *restrict codes, float *scratch) {
    float *restrict unit = scratch, *restrict levels = scratch + count, magnitude = find_magnitude(values, count);
    Size byte_count = count * bits / 8;
    if (!(magnitude >= MIN_MAGNITUDE && magnitude < INFINITY)) {
        for (Size index = 0; index < byte_count; index++) codes[index] = 0;
        return magnitude < MIN_MAGNITUDE ? 0 : NAN;
    }
    float inverse = 1 / magnitude, half = 1 << (bits - 1);
    for (Size index = 0; index < count; index++) unit[index] = values[index] * inverse;
    float square_sum = sum_products(unit, unit, count);
    /* Below 8 bits the step is the one that minimizes the error of a Gaussian, and outliers saturate. */
    float step_per_rms = bits == 1 ? 1.596f : bits == 2 ? 0.9957f : 0.3352f;
    float gain = bits == 8 ? half : 1 / (step_per_rms * sqrtf(square_sum / count));
    uint8_t *restrict unpacked = (uint8_t *)(scratch + 2 * count);
    for (Size index = 0; index < count; index++) {
        int32_t code = clamp_integer((int32_t)(unit[index] * gain + half), 0, (1 << bits) - 1);
        levels[index] = code - (half - 0.5f);
        unpacked[index] = code;
    }
    for (Size index = 0; index < byte_count; index++) {
        uint8_t packed = 0;
#pragma GCC unroll 8
        for (int field = 0; field < 8 / bits; field++) packed |= unpacked[field * byte_count + index] << (field * bits);
        codes[index] = packed;
    }
    return square_sum / sum_products(unit, levels, count) * magnitude;
}

INLINE float decode_field(int32_t packed, int field, int bits, float scale) {
    return (((packed >> (field * bits)) & ((1 << bits) - 1)) - ((1 << bits) - 1) / 2.0f) * scale;
}

INLINE bool has_valid_scales(const uint8_t *payload, Size row_count) {
    for (Size row = 0; row < row_count; row++) {
        float scale;
        memcpy(&scale, payload + 4 * row, 4);
        if (!(fabsf(scale) <= MAX_TILE_SCALE)) return false;
    }
    return true;
}

INLINE void decode_tile_row(const uint8_t *restrict codes, Size count, int bits, float scale, float factor,
                            bool accumulate, float *restrict target) {
    Size byte_count = count * bits / 8;
#ifndef __clang__
#pragma GCC ivdep
#endif
    for (Size index = 0; index < byte_count; index++) {
        int32_t packed = codes[index];
#pragma GCC unroll 8
        for (int field = 0; field < 8 / bits; field++) {
            float value = decode_field(packed, field, bits, scale);
            float *element = target + field * byte_count + index;
            *element = accumulate ? *element + value * factor : value;
        }
    }
}

DISPATCHED bool encode_tile_rows(Array values, uint8_t *payload, int bits, float *scratch) {
    for (Size row = 0; row < values.row_count; row++) {
        uint8_t *codes = payload + 4 * values.row_count + row * values.column_count * bits / 8;
        float scale;
        SPECIALIZE_BITS(bits, scale = encode_tile_row(get_row(values, row), values.column_count, BITS, codes, scratch))
        if (!(scale <= MAX_TILE_SCALE)) return false;
        memcpy(payload + 4 * row, &scale, 4);
    }
    return true;
}

DISPATCHED bool decode_tile_rows(const uint8_t *payload, Array target, int bits, float factor, bool accumulate) {
    float scale;
    if (!has_valid_scales(payload, target.row_count)) return false;
    for (Size row = 0; row < target.row_count; row++) {
        const uint8_t *codes = payload + 4 * target.row_count + row * target.column_count * bits / 8;
        float *values = get_row(target, row);
        memcpy(&scale, payload + 4 * row, 4);
        if (accumulate)
            SPECIALIZE_BITS(bits, decode_tile_row(codes, target.column_count, BITS, scale, factor, true, values))
        else
            SPECIALIZE_BITS(bits, decode_tile_row(codes, target.column_count, BITS, scale, factor, false, values))
    }
    return true;
}

/* Each row receives all terms while it is in the first-level cache. A term is a payload and a row of factors. */
INLINE void add_terms_to_row(const uint8_t *payloads, Array factors, Array target, Size row, int bits) {
    Size count = target.column_count, code_size = count * bits / 8;
    float *values = get_row(target, row), scale;
    for (Size term = 0; term < factors.row_count; term++) {
        const uint8_t *payload = payloads + term * target.row_count * (4 + code_size);
        const uint8_t *restrict codes = payload + 4 * target.row_count + row * code_size;
        float factor = get_row(factors, term)[0], decay = get_row(factors, term)[1];
        memcpy(&scale, payload + 4 * row, 4);
#pragma GCC ivdep
        for (Size index = 0; index < code_size; index++) {
            int32_t packed = codes[index];
#pragma GCC unroll 8
            for (int field = 0; field < 8 / bits; field++) {
                float *element = values + field * code_size + index;
                *element = (*element + decode_field(packed, field, bits, scale) * factor) * decay;
            }
        }
    }
}

DISPATCHED bool sum_tile_rows(Array target, Array base, const uint8_t *payloads, Array factors, int bits) {
    Size payload_size = target.row_count * (4 + target.column_count * bits / 8);
    for (Size term = 0; term < factors.row_count; term++)
        if (!has_valid_scales(payloads + term * payload_size, target.row_count)) return false;
    for (Size row = 0; row < target.row_count; row++) {
        if (base.row_count)
            memmove(get_row(target, row), get_row(base, row), 4 * target.column_count);
        else
            memset(get_row(target, row), 0, 4 * target.column_count);
        SPECIALIZE_BITS(bits, add_terms_to_row(payloads, factors, target, row, BITS))
    }
    return true;
}

/* sum_tiles(target, base, payloads, factors[term, 2], bits): target = base, or zero if base has no rows; then for each
   of the concatenated payloads, target = (target + payload * factors[term, 0]) * factors[term, 1]. */
KERNEL(sum_tiles, "Ffbfn") {
    Array target = arrays[0], payload = arrays[2], factors = arrays[3];
    REQUIRE(factors.row_count > 0 && factors.column_count == 2 && payload.column_count % factors.row_count == 0);
    payload.column_count /= factors.row_count;
    REQUIRE(is_tile(target, payload, numbers[0]));
    REQUIRE(arrays[1].row_count == 0 || has_shape(arrays[1], target.row_count, target.column_count));
    return sum_tile_rows(target, arrays[1], payload.data, factors, numbers[0]) ? NULL : OUT_OF_RANGE;
}

/* encode_tile(values, payload, bits) */
KERNEL(encode_tile, "fBn") {
    REQUIRE(is_tile(arrays[0], arrays[1], numbers[0]));
    void *allocation = malloc(64 + 12 * arrays[0].column_count);
    REQUIRE(allocation != NULL);
    float *scratch = align_allocation(allocation);
    bool is_valid = encode_tile_rows(arrays[0], arrays[1].data, numbers[0], scratch);
    free(allocation);
    return is_valid ? NULL : OUT_OF_RANGE;
}

/* decode_tile(target, payload, bits, factor, accumulate). An invalid payload leaves target unchanged. */
KERNEL(decode_tile, "Fbnnn") {
    REQUIRE(is_tile(arrays[0], arrays[1], numbers[0]));
    return decode_tile_rows(arrays[1].data, arrays[0], numbers[0], numbers[1], numbers[2]) ? NULL : OUT_OF_RANGE;
}
