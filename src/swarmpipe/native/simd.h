/* Vector primitives for AVX-512, AVX2 and, through the compiler's vector extensions, any other CPU.

   Every build must return the same bits. Therefore lanes are independent, sums across lanes have SUM_LANES terms in
   a fixed order, and the only fused operation is multiply_add. setup.py disables contraction. */
#pragma once
#include <math.h>

#include "binding.h"

#ifdef __AVX512F__
#include <immintrin.h>
#define LANES 16
#define INTRINSIC(name) _mm512_##name
#elif defined __AVX2__ && defined __FMA__
#include <immintrin.h>
#define LANES 8
#define INTRINSIC(name) _mm256_##name
#else
#define LANES 8
#endif

#define UNROLL _Pragma("GCC unroll 16")

typedef float Vector __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
typedef int32_t Integers __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
typedef uint32_t Bits __attribute__((vector_size(4 * LANES), aligned(4), may_alias));

#define VECTOR_AT(pointer) (*(Vector *)(pointer))

INLINE Integers get_lane_indices(void) {
    Integers indices;
    for (int lane = 0; lane < LANES; lane++) indices[lane] = lane;
    return indices;
}

INLINE Bits view_bits(Vector values) { return (Bits)values; }
INLINE Vector view_vector(Bits bits) { return (Vector)bits; }

INLINE Vector select_lanes(Integers mask, Vector if_set, Vector if_clear) {
    return (Vector)((mask & (Integers)if_set) | (~mask & (Integers)if_clear));
}

#ifdef INTRINSIC
INLINE Vector broadcast(float value) { return INTRINSIC(set1_ps)(value); }
INLINE Vector get_maximum(Vector a, Vector b) { return INTRINSIC(max_ps)(a, b); }
INLINE Vector get_minimum(Vector a, Vector b) { return INTRINSIC(min_ps)(a, b); }
INLINE Vector multiply_add(Vector a, Vector b, Vector addend) { return INTRINSIC(fmadd_ps)(a, b, addend); }
#else
INLINE Vector broadcast(float value) { return value - (Vector){0}; }
INLINE Vector get_maximum(Vector a, Vector b) { return select_lanes(a > b, a, b); }
INLINE Vector get_minimum(Vector a, Vector b) { return select_lanes(a < b, a, b); }

#if defined __FP_FAST_FMAF || defined __aarch64__
INLINE Vector multiply_add(Vector a, Vector b, Vector addend) {
    for (int lane = 0; lane < LANES; lane++) addend[lane] = __builtin_fmaf(a[lane], b[lane], addend[lane]);
    return addend;
}
#else
/* The fmaf of some C libraries rounds more than once, MinGW's among them. Here the product is exact in a double, and
   the sum is rounded to odd, after which the rounding to float is that of the exact result. */
__attribute__((noinline)) static void add_exact_products(const float *a, const float *b, float *sums) {
    typedef double Pair __attribute__((vector_size(16)));
    typedef int64_t PairBits __attribute__((vector_size(16)));
    UNROLL for (int lane = 0; lane < LANES; lane += 2) {
        Pair product = (Pair){a[lane], a[lane + 1]} * (Pair){b[lane], b[lane + 1]};
        Pair addend = {sums[lane], sums[lane + 1]}, sum = product + addend, rounded_addend = sum - product;
        Pair error = (product - (sum - rounded_addend)) + (addend - rounded_addend), direction = error * sum;
        PairBits is_too_large = (PairBits)(direction < 0), is_too_small = (PairBits)(direction > 0);
        sum = (Pair)(((PairBits)sum + is_too_large) | -(is_too_large + is_too_small));
        sums[lane] = sum[0], sums[lane + 1] = sum[1];
    }
}

INLINE Vector multiply_add(Vector a, Vector b, Vector addend) {
    add_exact_products((float *)&a, (float *)&b, (float *)&addend);
    return addend;
}
#endif
#endif

#include "formulas.h"

/* Returns LANES consecutive bytes, one in each lane. */
INLINE Integers load_bytes(const uint8_t *bytes) {
#ifdef __AVX512F__
    return (Integers)_mm512_cvtepu8_epi32(_mm_loadu_si128((const __m128i *)bytes));
#elif defined INTRINSIC
    return (Integers)_mm256_cvtepu8_epi32(_mm_loadl_epi64((const __m128i *)bytes));
#else
    return (Integers){bytes[0], bytes[1], bytes[2], bytes[3], bytes[4], bytes[5], bytes[6], bytes[7]};
#endif
}

/* Rounds magnitudes below 2^22 to the nearest integer. */
INLINE Vector round_to_integers(Vector values) { return (values + ROUNDING_BIAS) - ROUNDING_BIAS; }

/* Returns the sum of the SUM_LANES values in `parts`. */
INLINE float sum_lanes(const Vector *parts) {
    typedef float Quartet __attribute__((vector_size(16), aligned(4), may_alias));
    const Quartet *quartets = (const Quartet *)parts;
    Quartet sums = (quartets[0] + quartets[2]) + (quartets[1] + quartets[3]);
    return (sums[0] + sums[2]) + (sums[1] + sums[3]);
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

INLINE void interleave_lanes(Vector a, Vector b, Vector *low, Vector *high) {
    Integers indices = {0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23};
    *low = _mm512_permutex2var_ps(a, (__m512i)indices, b);
    *high = _mm512_permutex2var_ps(a, (__m512i)(indices + 8), b);
}
#elif defined INTRINSIC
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

INLINE void interleave_lanes(Vector a, Vector b, Vector *low, Vector *high) {
    Vector first = _mm256_unpacklo_ps(a, b), second = _mm256_unpackhi_ps(a, b);
    *low = _mm256_permute2f128_ps(first, second, 0x20);
    *high = _mm256_permute2f128_ps(first, second, 0x31);
}
#else
INLINE Vector load_prefix(const float *source, Size count) {
    if (count >= LANES) return VECTOR_AT(source);
    Vector value = {0};
    if (count > 0) memcpy(&value, source, 4 * count);
    return value;
}

INLINE void store_prefix(float *target, Size count, Vector value) {
    if (count >= LANES)
        VECTOR_AT(target) = value;
    else if (count > 0)
        memcpy(target, &value, 4 * count);
}

INLINE void interleave_lanes(Vector a, Vector b, Vector *low, Vector *high) {
    *low = __builtin_shufflevector(a, b, 0, 8, 1, 9, 2, 10, 3, 11);
    *high = __builtin_shufflevector(a, b, 4, 12, 5, 13, 6, 14, 7, 15);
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
