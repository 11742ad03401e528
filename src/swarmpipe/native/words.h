/* The operands of floating-point products: float32, or bfloat16 with float32 sums.

   A "word" is the 32 bits of an operand that one multiply-add lane consumes: a float32, or with AVX512_BF16 two
   bfloat16 values that are adjacent in the reduced dimension. vdpbf16ps equals two fused multiply-adds, the upper
   halves first, except that it flushes subnormals. Operands below 2^-50 are therefore rounded to zero, after which no
   sum is subnormal, and other CPUs obtain the same bits by rounding operands and multiplying in float32. */
#pragma once
#include "simd.h"

typedef enum { FLOAT32, ROUNDED_FLOAT32, BFLOAT16 } Format; /* of the source of an operand */

INLINE Size get_item_size(Format format) { return format == BFLOAT16 ? 2 : 4; }

#ifdef __AVX512BF16__
#define WORD_DEPTH 2

INLINE Vector multiply_add_words(Vector sum, Vector a, Vector b) {
    return _mm512_dpbf16_ps(sum, (__m512bh)a, (__m512bh)b);
}

/* Returns 32 consecutive values as bfloat16; those from index `count` on are zero. */
INLINE __m512i load_halves(const char *source, Format format, Size count) {
    if (format == BFLOAT16) return _mm512_maskz_loadu_epi16(get_prefix_mask(count), source);
    const float *floats = (const float *)source;
    __m512i halves =
        (__m512i)_mm512_cvtne2ps_pbh(load_prefix(floats + LANES, count - LANES), load_prefix(floats, count));
    __m512i magnitudes = _mm512_add_epi16(halves, halves), minimum = _mm512_set1_epi16(2 * MIN_BFLOAT16_BITS);
    return _mm512_maskz_mov_epi16(_mm512_cmpge_epu16_mask(magnitudes, minimum), halves);
}

INLINE Vector load_words(const char *source, Format format, Size count) {
    return (Vector)_mm512_rol_epi32(load_halves(source, format, count), 16);
}

/* Returns the 32 words that pair source[i] with source[i + stride], or with zero if depth is 1. */
INLINE void load_word_row(const char *source, Format format, Size stride, Size count, Size depth, Vector *words) {
    __m512i first = load_halves(source, format, count);
    __m512i second = load_halves(source + stride * get_item_size(format), format, depth > 1 ? count : 0);
    Integers indices = get_lane_indices() * 0x10001 + 32;
    words[0] = (Vector)_mm512_permutex2var_epi16(first, (__m512i)indices, second);
    words[1] = (Vector)_mm512_permutex2var_epi16(first, (__m512i)(indices + 0x100010), second);
}

INLINE void store_bfloat16(uint16_t *target, const float *source, Size count) {
    _mm512_mask_storeu_epi16(target, get_prefix_mask(count), load_halves((char *)source, ROUNDED_FLOAT32, count));
}
#else
#define WORD_DEPTH 1

typedef uint16_t Halves __attribute__((vector_size(2 * LANES)));

INLINE Vector multiply_add_words(Vector sum, Vector a, Vector b) { return multiply_add(a, b, sum); }

/* Returns LANES consecutive values; those from index `count` on are zero. */
INLINE Vector load_words(const char *source, Format format, Size count) {
    if (format == BFLOAT16) {
        Halves halves = {0};
        if (count >= LANES)
            memcpy(&halves, source, sizeof halves);
        else if (count > 0)
            memcpy(&halves, source, 2 * count);
        return (Vector)(__builtin_convertvector(halves, Bits) << 16);
    }
    Vector values = load_prefix((const float *)source, count);
    return format == FLOAT32 ? values : round_words(values);
}

INLINE void load_word_row(const char *source, Format format, Size stride, Size count, Size depth, Vector *words) {
    words[0] = load_words(source, format, count);
    words[1] = load_words(source + LANES * get_item_size(format), format, count - LANES);
}

INLINE void store_bfloat16(uint16_t *target, const float *source, Size count) {
    Halves halves = __builtin_convertvector((Bits)load_words((char *)source, ROUNDED_FLOAT32, count) >> 16, Halves);
    if (count >= LANES)
        memcpy(target, &halves, sizeof halves);
    else
        memcpy(target, &halves, 2 * count);
}
#endif

INLINE void round_to_bfloat16(uint16_t *target, const float *source, Size count) {
    for (Size index = 0; index < count; index += LANES * WORD_DEPTH)
        store_bfloat16(target + index, source + index, count - index);
}

INLINE void expand_bfloat16(float *target, const uint16_t *source, Size count) {
    for (Size index = 0; index < count; index++) {
        uint32_t bits = (uint32_t)source[index] << 16;
        memcpy(target + index, &bits, sizeof bits);
    }
}
