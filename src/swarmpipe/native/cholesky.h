/* The quantized Cholesky factor of a Gram matrix; compression/factors.py defines its payload. Every loop is
   elementwise or has a fixed order, so no result depends on the vector width. */
#pragma once
#include "reductions.h"

#define MAX_FACTOR_CODE 127
#define JACOBI_SWEEP_COUNT 3

/* Overwrites the upper triangle of gram with U, where gram = U^T U, and writes its scales and codes. */
static bool factor_rows(Array gram, uint8_t *payload) {
    Size count = gram.row_count;
    int8_t *codes = (int8_t *)payload + 4 * count;
    for (Size row = 0; row < count; codes += count - row++) {
        float *restrict pivot = get_row(gram, row), inverse = 1 / sqrtf(pivot[row]);
        for (Size column = row; column < count; column++) pivot[column] *= inverse;
        float scale = find_magnitude(pivot + row, count - row) / MAX_FACTOR_CODE;
        if (!(scale > 0 && scale <= 1)) return false;
        memcpy(payload + 4 * row, &scale, 4);
        for (Size column = row; column < count; column++) codes[column - row] = rintf(pivot[column] / scale);
        if (!codes[0]) codes[0] = 1;
        for (Size later = row + 1; later < count; later++) {
            float *restrict values = get_row(gram, later), factor = pivot[later];
            for (Size column = later; column < count; column++) values[column] -= factor * pivot[column];
        }
    }
    return true;
}

static void invert_rows(Array factor, Array inverse) {
    Size count = factor.row_count;
    for (Size row = count - 1; row >= 0; row--) {
        const float *weights = get_row(factor, row);
        float *restrict values = memset(get_row(inverse, row), 0, 4 * count), diagonal = weights[row];
        values[row] = 1;
        for (Size later = row + 1; later < count; later++) {
            const float *restrict solved = get_row(inverse, later), weight = weights[later];
            for (Size column = later; column < count; column++) values[column] -= weight * solved[column];
        }
        for (Size column = row; column < count; column++) values[column] /= diagonal;
    }
}

/* encode_factor(gram, payload). It overwrites gram. */
KERNEL(encode_factor, "FB") {
    Size count = arrays[0].row_count;
    REQUIRE(has_shape(arrays[0], count, count) && has_shape(arrays[1], 1, 4 * count + count * (count + 1) / 2));
    return factor_rows(arrays[0], arrays[1].data) ? NULL : OUT_OF_RANGE;
}

/* decode_factor(factor, payload) */
KERNEL(decode_factor, "Fb") {
    Size count = arrays[0].row_count;
    REQUIRE(has_shape(arrays[0], count, count) && has_shape(arrays[1], 1, 4 * count + count * (count + 1) / 2));
    const int8_t *codes = (int8_t *)arrays[1].data + 4 * count;
    for (Size row = 0; row < count; codes += count - row++) {
        float scale, *values = memset(get_row(arrays[0], row), 0, 4 * count);
        memcpy(&scale, (uint8_t *)arrays[1].data + 4 * row, 4);
        if (!(fabsf(scale) <= 1)) return OUT_OF_RANGE;
        for (Size column = row; column < count; column++) values[column] = codes[column - row] * scale;
    }
    return NULL;
}

/* invert_factor(factor, inverse), for an upper triangle whose diagonal has no zero. */
KERNEL(invert_factor, "fF") {
    Size count = arrays[0].row_count;
    REQUIRE(has_shape(arrays[0], count, count) && has_shape(arrays[1], count, count));
    invert_rows(arrays[0], arrays[1]);
    return NULL;
}

/* Rotates two rows of 2 * count values so that their first halves, of these squared norms, become orthogonal. */
INLINE void rotate_row_pair(float *restrict first, float *restrict second, Size count, float *first_square,
                            float *second_square) {
    float product = sum_products(first, second, count), difference = (*second_square - *first_square) / 2;
    if (!(product * product > MIN_MAGNITUDE)) return;
    float tangent = product / (difference + copysignf(sqrtf(difference * difference + product * product), difference));
    float cosine = 1 / sqrtf(1 + tangent * tangent), sine = cosine * tangent;
    *first_square -= tangent * product, *second_square += tangent * product;
    for (Size column = 0; column < 2 * count; column++) {
        float value = first[column];
        first[column] = cosine * value - sine * second[column], second[column] = sine * value + cosine * second[column];
    }
}

/* find_principal_axes(factor, axes) sets the orthonormal rows of axes near the eigenvectors of factor^T factor, by
   one-sided Jacobi rotations of the rows of [factor^T | identity]. */
KERNEL(find_principal_axes, "fF") {
    Size count = arrays[0].row_count, half = round_up(count, 16), stride = 2 * half, size = 4 * count * (stride + 1);
    REQUIRE(has_shape(arrays[0], count, count) && has_shape(arrays[1], count, count));
    float *rows = get_workspace(TASK_WORKSPACE, size);
    REQUIRE(rows != NULL);
    float *squares = (float *)memset(rows, 0, size) + count * stride;
    for (Size row = 0; row < count; row++) {
        for (Size column = 0; column <= row; column++) rows[row * stride + column] = get_row(arrays[0], column)[row];
        rows[row * stride + half + row] = 1;
        squares[row] = sum_products(rows + row * stride, rows + row * stride, half);
    }
    /* Consecutive pairs share no row, so a CPU overlaps their square roots and divisions. */
    for (int sweep = 0; sweep < JACOBI_SWEEP_COUNT; sweep++)
        for (Size mask = 1; mask < 2 * count; mask++)
            for (Size row = 0, other = mask; row < count; other = ++row ^ mask)
                if (row < other && other < count)
                    rotate_row_pair(rows + row * stride, rows + other * stride, half, squares + row, squares + other);
    for (Size row = 0; row < count; row++) memcpy(get_row(arrays[1], row), rows + row * stride + half, 4 * count);
    return NULL;
}
