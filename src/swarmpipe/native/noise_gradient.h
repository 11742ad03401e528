/* The gradient of the loss through the quantizer's step; compression/noise_gradient.py derives it. */
#pragma once
#include "chunk_transform.h"

/* buffer holds 3 * width floats. Products of squares are doubles, so that no scale of either tensor overflows. */
static void add_chunk_noise_gradient(float *gradient, const float *inputs, Size width, float gain, float *buffer) {
    float *restrict center = buffer, *restrict deviation = buffer + width, *restrict total = buffer + 2 * width;
    double weights[CHUNK_ROWS], squares[CHUNK_ROWS], weight_sum = 0, fisher_sum = 0;
    for (int row = 0; row < CHUNK_ROWS; row++) {
        const float *input = inputs + row * width;
        weight_sum += weights[row] = 1 / ((double)sum_products(input, input, width) + MIN_MAGNITUDE);
        squares[row] = sum_products(gradient + row * width, gradient + row * width, width);
    }
    memset(buffer, 0, 12 * width);
    for (int row = 0; row < CHUNK_ROWS; row++) {
        float weight = weights[row] /= weight_sum; /* as in compute_center, rows of extreme norm are ignored */
        for (Size column = 0; column < width; column++) center[column] += weight * inputs[row * width + column];
    }
    for (int row = 0; row < CHUNK_ROWS; row++) {
        const float *input = inputs + row * width;
        for (Size column = 0; column < width; column++) deviation[column] = input[column] - center[column];
        fisher_sum += squares[row] * sum_products(deviation, deviation, width);
    }
    if (!(fisher_sum > 0 && fisher_sum < INFINITY)) return;
    double factor = gain / sqrt(fisher_sum * width / CHUNK_ROWS);
    for (int row = 0; row < CHUNK_ROWS; row++) {
        float coefficient = MIN(factor * squares[row], 1 / MIN_MAGNITUDE);
        for (Size column = 0; column < width; column++) {
            float term = coefficient * (inputs[row * width + column] - center[column]);
            gradient[row * width + column] += term, total[column] += term;
        }
    }
    for (int row = 0; row < CHUNK_ROWS; row++)
        for (Size column = 0; column < width; column++)
            gradient[row * width + column] -= (float)weights[row] * total[column];
}

/* add_noise_gradient(gradient[rows, width], inputs[rows, width], gain times the relative noise power) */
KERNEL(add_noise_gradient, "Ffn") {
    Array gradient = arrays[0], inputs = arrays[1];
    Size width = gradient.column_count;
    REQUIRE(has_shape(inputs, gradient.row_count, width) && width % 16 == 0 && gradient.row_count % CHUNK_ROWS == 0);
    float *buffer = malloc(12 * width);
    REQUIRE(buffer != NULL);
    for (Size row = 0; row < gradient.row_count; row += CHUNK_ROWS)
        add_chunk_noise_gradient(get_row(gradient, row), get_row(inputs, row), width, numbers[0], buffer);
    free(buffer);
    return NULL;
}
