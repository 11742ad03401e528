/* The quantized Cholesky factor that whitens a contribution; compression/factors.py defines its payload. Every loop
   is elementwise, so the result does not depend on the vector width. */
#pragma once
#include "reductions.h"

#define MAX_FACTOR_CODE 127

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
