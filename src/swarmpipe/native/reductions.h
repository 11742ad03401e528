/* Reductions in a fixed order, so that every build returns the same bits. */
#pragma once
#include "words.h"

#define MIN_MAGNITUDE 0x1p-100f /* smaller rows encode as zero, so no reciprocal overflows */

typedef float Octet __attribute__((vector_size(32), aligned(4), may_alias));
#define OCTET_AT(pointer) (*(Octet *)(pointer))

INLINE uint32_t get_float_bits(float value) { return (union { float f; uint32_t u; }){.f = value}.u; }
INLINE float create_float(uint32_t bits) { return (union { uint32_t u; float f; }){.u = bits}.f; }

/* Returns the largest magnitude; NaN if a value is NaN. */
INLINE float find_magnitude(const float *values, Size count) {
    int32_t maximum = 0;
    for (Size index = 0; index < count; index++) {
        int32_t magnitude = get_float_bits(values[index]) & 0x7fffffff;
        maximum = magnitude > maximum ? magnitude : maximum;
    }
    return create_float(maximum);
}

/* count is a multiple of 16. */
INLINE float sum_products(const float *a, const float *b, Size count) {
    Octet even = {0}, odd = {0};
    for (Size index = 0; index < count; index += 16) {
        even += OCTET_AT(a + index) * OCTET_AT(b + index);
        odd += OCTET_AT(a + index + 8) * OCTET_AT(b + index + 8);
    }
    Octet s = even + odd;
    return ((s[0] + s[4]) + (s[1] + s[5])) + ((s[2] + s[6]) + (s[3] + s[7]));
}

/* Returns a row of float32 or bfloat16 values times factor, for which it may use buffer. */
INLINE const float *load_row(Array values, Size row, float factor, float *buffer) {
    if (values.item_size == 4 && factor == 1) return get_row(values, row);
    const char *source = (char *)values.data + row * values.row_stride * values.item_size;
    if (values.item_size == 2)
        expand_bfloat16(buffer, (const uint16_t *)source, values.column_count);
    else
        memcpy(buffer, source, 4 * values.column_count);
    if (factor != 1)
        for (Size column = 0; column < values.column_count; column++) buffer[column] *= factor;
    return buffer;
}

/* sum_row_squares(values, sums) */
KERNEL(sum_row_squares, "sF") {
    Array values = arrays[0];
    REQUIRE(has_shape(arrays[1], 1, values.row_count) && values.column_count % 16 == 0 && values.column_stride == 1);
    float *buffer = get_workspace(TASK_WORKSPACE, 4 * values.column_count);
    REQUIRE(buffer != NULL);
    for (Size row = 0; row < values.row_count; row++) {
        const float *floats = load_row(values, row, 1, buffer);
        get_row(arrays[1], 0)[row] = sum_products(floats, floats, values.column_count);
    }
    return NULL;
}

/* normalize_gradient(values, factors[2]): scales finite values to unit RMS. Their former RMS is the factors' product. */
KERNEL(normalize_gradient, "FF") {
    Size width = arrays[0].column_count, count = arrays[0].row_count * width;
    REQUIRE(has_shape(arrays[1], 1, 2) && width % 16 == 0);
    float *values = arrays[0].data, *factors = arrays[1].data, magnitude = find_magnitude(values, count);
    factors[0] = magnitude, factors[1] = 0;
    if (magnitude == 0) return NULL;
    double square_sum = 0;
    for (Size index = 0; index < count; index++) values[index] /= magnitude; /* keeps the squares within float32 */
    for (float *row = values; row < values + count; row += width) square_sum += sum_products(row, row, width);
    float inverse = 1 / sqrt(square_sum / count);
    for (Size index = 0; index < count; index++) values[index] *= inverse;
    factors[1] = sqrt(square_sum / count);
    return NULL;
}

INLINE int32_t clamp_integer(int32_t value, int32_t minimum, int32_t maximum) {
    value = value < minimum ? minimum : value;
    return value > maximum ? maximum : value;
}
