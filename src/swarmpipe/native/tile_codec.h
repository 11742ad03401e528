/* Tile payload: one little-endian float32 scale a row, then each row's codes. Byte j of a row of n bytes holds the
   codes of columns j, j + n, j + 2n, ... from the low bits up. A value is (code - (2^bits - 1) / 2) * scale.

   With half a bit, the low half of byte j covers the first 8 of those columns, and the high half the other 8. Its low
   3 bits select the one column that is not zero. That value is -scale if the fourth bit is 0, and otherwise scale. */
#pragma once
#include "reductions.h"

#define MAX_TILE_SCALE 0x1p60f
#define HALF_BIT 0 /* `bits` as an integer */
#define GROUP_SIZE 8

/* Expands `call` once for each value of BITS, so that shifts and trip counts are constants. */
#define SPECIALIZE_BITS(bits, call)            \
    switch (bits) {                            \
    case HALF_BIT: { enum { BITS = HALF_BIT }; call; } break; \
    case 1: { enum { BITS = 1 }; call; } break; \
    case 2: { enum { BITS = 2 }; call; } break; \
    case 4: { enum { BITS = 4 }; call; } break; \
    default: { enum { BITS = 8 }; call; }       \
    }

INLINE int count_byte_columns(int bits) { return bits == HALF_BIT ? 2 * GROUP_SIZE : 8 / bits; }

INLINE bool is_tile(Array values, Array payload, double bits) {
    return (bits == 0.5 || bits == 1 || bits == 2 || bits == 4 || bits == 8) && values.column_count % 16 == 0 &&
           has_shape(payload, 1, values.row_count * (4 + values.column_count / count_byte_columns(bits)));
}

/* With half a bit, whether this is the column of its group that is not zero. */
INLINE bool is_selected(int32_t packed, int field) { return (packed >> (field / GROUP_SIZE * 4) & 7) == field % GROUP_SIZE; }

INLINE float decode_field(int32_t packed, int field, int bits, float scale) {
    if (bits == HALF_BIT) return !is_selected(packed, field) ? 0 : packed >> (field / GROUP_SIZE * 4) & 8 ? scale : -scale;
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
    Size byte_count = count / count_byte_columns(bits);
#ifndef __clang__
#pragma GCC ivdep
#endif
    for (Size index = 0; index < byte_count; index++) {
        int32_t packed = codes[index];
#pragma GCC unroll 16
        for (int field = 0; field < count_byte_columns(bits); field++) {
            float value = decode_field(packed, field, bits, scale);
            float *element = target + field * byte_count + index;
            *element = accumulate ? *element + value * factor : value;
        }
    }
}

/* Selects the largest value of each group, and sets levels to the signs that are kept. */
INLINE void encode_groups(const float *restrict unit, Size byte_count, uint8_t *restrict codes, float *restrict levels) {
    for (Size index = 0; index < byte_count; index++) {
        int32_t keys[2] = {0, 0}; /* a magnitude, with its code in the low bits */
#pragma GCC unroll 16
        for (int field = 0; field < 2 * GROUP_SIZE; field++) {
            uint32_t value = get_float_bits(unit[field * byte_count + index]);
            int32_t key = (value & 0x7ffffff0) | (~value >> 31 << 3) | field % GROUP_SIZE;
            keys[field / GROUP_SIZE] = key > keys[field / GROUP_SIZE] ? key : keys[field / GROUP_SIZE];
        }
        codes[index] = (keys[0] & 15) | (keys[1] & 15) << 4;
    }
    decode_tile_row(codes, 2 * GROUP_SIZE * byte_count, HALF_BIT, 1, 1, false, levels);
}

/* Writes the codes and returns the scale. scratch holds 3 * count floats. */
INLINE float encode_tile_row(const float *values, Size count, int bits, uint8_t *restrict codes, float *scratch) {
    float *restrict unit = scratch, *restrict levels = scratch + count, magnitude = find_magnitude(values, count);
    Size byte_count = count / count_byte_columns(bits);
    if (!(magnitude >= MIN_MAGNITUDE && magnitude < INFINITY)) {
        for (Size index = 0; index < byte_count; index++) codes[index] = 0;
        return magnitude < MIN_MAGNITUDE ? 0 : NAN;
    }
    float inverse = 1 / magnitude, half = (1 << bits) / 2;
    for (Size index = 0; index < count; index++) unit[index] = values[index] * inverse;
    float square_sum = sum_products(unit, unit, count);
    if (bits == HALF_BIT) {
        encode_groups(unit, byte_count, codes, levels);
        return square_sum / sum_products(unit, levels, count) * magnitude;
    }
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
#pragma GCC unroll 16
        for (int field = 0; field < count_byte_columns(bits); field++) packed |= unpacked[field * byte_count + index] << (field * bits);
        codes[index] = packed;
    }
    return square_sum / sum_products(unit, levels, count) * magnitude;
}

static bool encode_tile_rows(Array values, uint8_t *payload, int bits, float factor, float *scratch) {
    for (Size row = 0; row < values.row_count; row++) {
        uint8_t *codes = payload + 4 * values.row_count + row * values.column_count / count_byte_columns(bits);
        float scale;
        const float *floats = load_row(values, row, factor, scratch + 3 * values.column_count);
        SPECIALIZE_BITS(bits, scale = encode_tile_row(floats, values.column_count, BITS, codes, scratch))
        if (!(scale <= MAX_TILE_SCALE)) return false;
        memcpy(payload + 4 * row, &scale, 4);
    }
    return true;
}

static bool decode_tile_rows(const uint8_t *payload, Array target, int bits, float factor, bool accumulate) {
    float scale;
    if (!has_valid_scales(payload, target.row_count)) return false;
    for (Size row = 0; row < target.row_count; row++) {
        const uint8_t *codes = payload + 4 * target.row_count + row * target.column_count / count_byte_columns(bits);
        float *values = get_row(target, row);
        memcpy(&scale, payload + 4 * row, 4);
        if (accumulate)
            SPECIALIZE_BITS(bits, decode_tile_row(codes, target.column_count, BITS, scale, factor, true, values))
        else
            SPECIALIZE_BITS(bits, decode_tile_row(codes, target.column_count, BITS, scale, factor, false, values))
    }
    return true;
}

/* One row of a payload, and its factors. */
typedef struct {
    const uint8_t *codes;
    float scale, factor, decay;
    int32_t zero_code_bits; /* of the change for the code 0. With 1 bit or less, other codes only flip its sign. */
} RowTerm;

/* Applies all terms to the columns of LANES bytes of codes, which stay in registers meanwhile. */
INLINE void sum_vectors(float *target, const float *base, const RowTerm *terms, Size term_count, Size index,
                       Size code_size, int bits) {
    Vector sums[16];
    /* The fields are too many streams for the hardware, so each call prefetches a contiguous part of the next row. */
    UNROLL for (int offset = 0; offset < LANES * count_byte_columns(bits); offset += 16) {
        Size next = (code_size + index) * count_byte_columns(bits) + offset;
        if (base) __builtin_prefetch(base + next, 0, 2);
        __builtin_prefetch(target + next, 0, 2);
    }
#pragma GCC unroll 16
    for (int field = 0; field < count_byte_columns(bits); field++)
        sums[field] = base ? VECTOR_AT(base + field * code_size + index) : (Vector){0};
    for (const RowTerm *term = terms; term < terms + term_count; term++) {
        __builtin_prefetch(term->codes + code_size + index);
        Integers packed = load_bytes(term->codes + index);
#pragma GCC unroll 16
        for (int field = 0; field < count_byte_columns(bits); field++) {
            Integers codes = (packed >> (field * bits)) & ((1 << bits) - 1);
            Vector levels = __builtin_convertvector(codes, Vector) - ((1 << bits) - 1) / 2.0f;
            Vector change = levels * term->scale * term->factor;
            if (bits == 1) change = (Vector)((packed << (31 - field) & INT32_MIN) ^ term->zero_code_bits);
            if (bits == HALF_BIT) {
                Integers group = packed >> (field / GROUP_SIZE * 4);
                change = (Vector)(((group << 28 & INT32_MIN) ^ term->zero_code_bits) & ((group & 7) == field % GROUP_SIZE));
            }
            sums[field] = (sums[field] + change) * term->decay;
        }
    }
#pragma GCC unroll 16
    for (int field = 0; field < count_byte_columns(bits); field++) VECTOR_AT(target + field * code_size + index) = sums[field];
}

INLINE void sum_row(float *target, const float *base, const RowTerm *terms, Size term_count, Size count, int bits,
                    Size block_size) {
    Size code_size = count / count_byte_columns(bits), block_end = code_size - code_size % block_size, index = 0;
    for (; index + LANES <= block_end; index += LANES) sum_vectors(target, base, terms, term_count, index, code_size, bits);
    for (; index < code_size; index++)
        for (int field = 0; field < count_byte_columns(bits); field++) {
            float sum = base ? base[field * code_size + index] : 0;
            for (const RowTerm *term = terms; term < terms + term_count; term++) {
                float change = decode_field(term->codes[index], field, bits, term->scale) * term->factor;
                bool is_omitted = bits == HALF_BIT && !is_selected(term->codes[index], field);
                sum = (sum + (is_omitted && index < block_end ? 0 : change)) * term->decay;
            }
            target[field * code_size + index] = sum;
        }
}

static bool sum_tile_rows(Array target, Array base, const Array *payloads, Array factors, int bits, Size block_size,
                          RowTerm *terms) {
    Size code_size = target.column_count / count_byte_columns(bits);
    for (Size index = 0; index < factors.row_count; index++)
        if (!has_valid_scales(payloads[index].data, target.row_count)) return false;
    for (Size row = 0; row < target.row_count; row++) {
        for (Size index = 0; index < factors.row_count; index++) {
            const uint8_t *payload = payloads[index].data;
            RowTerm *term = terms + index;
            memcpy(&term->scale, payload + 4 * row, 4);
            term->codes = payload + 4 * target.row_count + row * code_size;
            term->factor = get_row(factors, index)[0], term->decay = get_row(factors, index)[1];
            term->zero_code_bits = get_float_bits(decode_field(0, 0, bits, term->scale) * term->factor);
        }
        float *values = get_row(target, row), *base_values = base.row_count ? get_row(base, row) : NULL;
        SPECIALIZE_BITS(bits, sum_row(values, base_values, terms, factors.row_count, target.column_count, BITS, block_size))
    }
    return true;
}

/* sum_tiles(target, base, factors[term, 2], bits, block_size, *payloads): target = base, or zero if base has no rows;
   then for each payload, target = (target + payload * factors[term, 0]) * factors[term, 1].

   With half a bit, the product for an omitted column is +0 within a row's whole blocks of block_size bytes of codes,
   and has the factor's sign after them. That decides whether a -0 in base survives, so it may not depend on LANES. */
KERNEL(sum_tiles, "Fffnn*") {
    Array target = arrays[0], factors = arrays[2];
    const Array *payloads = arrays + 3;
    REQUIRE(factors.row_count > 0 && factors.column_count == 2 && numbers[1] >= 1);
    for (Size index = 0; index < factors.row_count; index++) REQUIRE(is_tile(target, payloads[index], numbers[0]));
    REQUIRE(arrays[1].row_count == 0 || has_shape(arrays[1], target.row_count, target.column_count));
    RowTerm *terms = malloc(factors.row_count * sizeof(RowTerm));
    REQUIRE(terms != NULL);
    bool is_valid = sum_tile_rows(target, arrays[1], payloads, factors, numbers[0], numbers[1], terms);
    free(terms);
    return is_valid ? NULL : OUT_OF_RANGE;
}

/* encode_tile(values, payload, bits, factor): encodes values * factor. */
KERNEL(encode_tile, "sBnn") {
    REQUIRE(is_tile(arrays[0], arrays[1], numbers[0]) && arrays[0].column_stride == 1);
    float *scratch = get_workspace(TASK_WORKSPACE, 16 * arrays[0].column_count);
    REQUIRE(scratch != NULL);
    return encode_tile_rows(arrays[0], arrays[1].data, numbers[0], numbers[1], scratch) ? NULL : OUT_OF_RANGE;
}

/* decode_tile(target, payload, bits, factor, accumulate). An invalid payload leaves target unchanged. */
KERNEL(decode_tile, "Fbnnn") {
    REQUIRE(is_tile(arrays[0], arrays[1], numbers[0]));
    return decode_tile_rows(arrays[1].data, arrays[0], numbers[0], numbers[1], numbers[2]) ? NULL : OUT_OF_RANGE;
}
