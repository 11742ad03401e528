/* Vector primitives for AVX2 and AVX-512. With AVX512_BF16, matrix operands are rounded to bfloat16.

   A "word" is the 32 bits of an operand that one multiply-add lane consumes: a float32, or two bfloat16 values that
   are adjacent in the reduced dimension. Vectors of words use the type Vector too. */
#pragma once
#include <immintrin.h>
#include <math.h>

#include "binding.h"

#ifdef __AVX512F__
#define LANES 16
#define INTRINSIC(name) _mm512_##name
#else
#define LANES 8
#define INTRINSIC(name) _mm256_##name
#endif

typedef float Vector __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
typedef int32_t Integers __attribute__((vector_size(4 * LANES)));

#define VECTOR_AT(pointer) (*(Vector *)(pointer))

INLINE Vector broadcast(float value) { return INTRINSIC(set1_ps)(value); }
INLINE Vector get_maximum(Vector a, Vector b) { return INTRINSIC(max_ps)(a, b); }

INLINE Integers get_lane_indices(void) {
    Integers indices;
    for (int lane = 0; lane < LANES; lane++) indices[lane] = lane;
    return indices;
}

INLINE Vector select_lanes(Integers mask, Vector if_set, Vector if_clear) {
    return (Vector)((mask & (Integers)if_set) | (~mask & (Integers)if_clear));
}

#ifdef __AVX512F__
INLINE uint32_t get_prefix_mask(Size count) { return count <= 0 ? 0 : count >= 32 ? ~0u : (1u << count) - 1; }

/* The first `count` lanes are accessed; the others load as zero. */
INLINE Vector load_prefix(const float *source, Size count) {
    if (count >= LANES) return VECTOR_AT(source);
    return _mm512_maskz_loadu_ps(get_prefix_mask(count), source);
}

INLINE void store_prefix(float *target, Size count, Vector value) {
    _mm512_mask_storeu_ps(target, get_prefix_mask(count), value);
}

INLINE float sum_lanes(Vector value) { return _mm512_reduce_add_ps(value); }

INLINE void interleave_lanes(Vector a, Vector b, Vector *low, Vector *high) {
    Integers indices = {0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23};
    *low = _mm512_permutex2var_ps(a, (__m512i)indices, b);
    *high = _mm512_permutex2var_ps(a, (__m512i)(indices + 8), b);
}
#else
INLINE __m256i get_prefix_mask(Size count) { return (__m256i)(get_lane_indices() < (int32_t)MIN(count, LANES)); }

INLINE Vector load_prefix(const float *source, Size count) {
    if (count >= LANES) return VECTOR_AT(source);
    return _mm256_maskload_ps(source, get_prefix_mask(count));
}

INLINE void store_prefix(float *target, Size count, Vector value) {
    if (count >= LANES)
        VECTOR_AT(target) = value;
    else
        _mm256_maskstore_ps(target, get_prefix_mask(count), value);
}

INLINE float sum_lanes(Vector v) { return ((v[0] + v[1]) + (v[2] + v[3])) + ((v[4] + v[5]) + (v[6] + v[7])); }

INLINE void interleave_lanes(Vector a, Vector b, Vector *low, Vector *high) {
    Vector first = _mm256_unpacklo_ps(a, b), second = _mm256_unpackhi_ps(a, b);
    *low = _mm256_permute2f128_ps(first, second, 0x20);
    *high = _mm256_permute2f128_ps(first, second, 0x31);
}
#endif

/* Transposes LANES x LANES words in registers. */
INLINE void transpose_block(Vector *rows) {
#pragma GCC unroll 4
    for (int span = 1; span < LANES; span *= 2) {
        Vector shuffled[LANES];
#pragma GCC unroll 8
        for (int row = 0; row < LANES / 2; row++)
            interleave_lanes(rows[row], rows[row + LANES / 2], &shuffled[2 * row], &shuffled[2 * row + 1]);
#pragma GCC unroll 16
        for (int row = 0; row < LANES; row++) rows[row] = shuffled[row];
    }
}

/* exp(x) within 2e-7. It saturates above x = 60 and is 0 below -60, which avoids subnormal products. NaN propagates. */
INLINE Vector compute_exp(Vector x) {
    const float rounding_bias = 0x1.8p23f;
    Vector clamped = INTRINSIC(min_ps)(broadcast(60), x);
    Vector biased = clamped * 1.44269504f + rounding_bias, exponent = biased - rounding_bias;
    Vector r = clamped - exponent * 0.693359375f + exponent * 2.12194440e-4f;
    Vector series = (((r * 8.29031e-3f + 4.189794e-2f) * r + 0.16667636f) * r + 0.4999915f) * r + 0.9999997f;
    Vector power = (Vector)(((Integers)biased + 127) << 23);
    return select_lanes(x < -60, broadcast(0), (series * r + 1) * power);
}

#ifdef __AVX512BF16__
#define WORD_DEPTH 2

INLINE Vector multiply_add_words(Vector sum, Vector a, Vector b) {
    return _mm512_dpbf16_ps(sum, (__m512bh)a, (__m512bh)b);
}

/* Returns 32 consecutive values as bfloat16; those from index `count` on are zero. */
INLINE Vector load_words(const char *source, Size item_size, Size count) {
    if (item_size == 2) return (Vector)_mm512_maskz_loadu_epi16(get_prefix_mask(count), source);
    const float *floats = (const float *)source;
    return (Vector)_mm512_cvtne2ps_pbh(load_prefix(floats + LANES, count - LANES), load_prefix(floats, count));
}

/* Returns the 32 words that pair source[i] with source[i + stride], or with zero if depth is 1. */
INLINE void load_word_row(const char *source, Size item_size, Size stride, Size count, Size depth, Vector *words) {
    __m512i first = (__m512i)load_words(source, item_size, count);
    __m512i second = (__m512i)load_words(source + stride * item_size, item_size, depth > 1 ? count : 0);
    Integers indices = get_lane_indices() * 0x10001 + (32 << 16);
    words[0] = (Vector)_mm512_permutex2var_epi16(first, (__m512i)indices, second);
    words[1] = (Vector)_mm512_permutex2var_epi16(first, (__m512i)(indices + 0x100010), second);
}
#else
#define WORD_DEPTH 1

INLINE Vector multiply_add_words(Vector sum, Vector a, Vector b) { return INTRINSIC(fmadd_ps)(a, b, sum); }

INLINE Vector load_words(const char *source, Size item_size, Size count) {
    return load_prefix((const float *)source, count);
}

INLINE void load_word_row(const char *source, Size item_size, Size stride, Size count, Size depth, Vector *words) {
    words[0] = load_prefix((const float *)source, count);
    words[1] = load_prefix((const float *)source + LANES, count - LANES);
}
#endif
