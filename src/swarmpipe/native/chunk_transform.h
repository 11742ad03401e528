/* What happens to a chunk of a tensor before it is quantized: rotation, scaling, and the choice of each row's step. */
#pragma once
#include "rotation.h"

#define CHUNK_ROWS 32
#define MAX_ACTIVATION_SCALE 0x1p40f
#define MIN_DEVIATION_SHARE 0.0625f /* of a row's RMS, so that equal rows do not get an arbitrarily fine step */
#define MAX_STEP_DEVIATIONS 2.0f    /* a small gradient row keeps its direction */
#define MIN_RELATIVE_STEP 0x1p-24f  /* of the chunk's magnitude */

/* The seed follows the data, so that the errors of recurring rows average out over a run. */
INLINE uint16_t derive_seed(const float *values, Size width) {
    uint32_t hash = 0;
    for (int row = 0; row < CHUNK_ROWS; row++) hash += mix_bits(get_float_bits(values[row * width + row % 16]) + row);
    return hash >> 16;
}

INLINE float get_mean_square(const float *values, Size count) { return sum_products(values, values, count) / count; }

/* Sets rows[CHUNK_ROWS][width] to the rotated values, scaled by a power of 2 to a magnitude in [1, 2). Returns their
   former magnitude. Nothing is scaled unless that is in [MIN_MAGNITUDE, MAX_ACTIVATION_SCALE]. */
static float normalize_chunk(Rotation rotation, const float *values, float *rows) {
    for (int row = 0; row < CHUNK_ROWS; row++)
        apply_rotation(rotation, values + row * rotation.width, rows + row * rotation.width);
    float magnitude = find_magnitude(rows, CHUNK_ROWS * rotation.width);
    if (!(magnitude >= MIN_MAGNITUDE && magnitude <= MAX_ACTIVATION_SCALE)) return magnitude;
    float inverse = create_float((254 - (get_float_bits(magnitude) >> 23)) << 23);
    for (Size index = 0; index < CHUNK_ROWS * rotation.width; index++) rows[index] *= inverse;
    return magnitude;
}

/* Sets center to the mean of the rows weighted by 1 / squares[row], which ignores rows of extreme norm and never
   exceeds the smallest row by much. */
INLINE void compute_center(const float *rows, Size width, const float *squares, float *restrict center) {
    float minimum = INFINITY, weight_sum = 0;
    for (int row = 0; row < CHUNK_ROWS; row++) minimum = MIN(minimum, squares[row]);
    memset(center, 0, 4 * width);
    for (int row = 0; row < CHUNK_ROWS; row++) {
        float weight = (minimum + MIN_MAGNITUDE) / (squares[row] + MIN_MAGNITUDE);
        for (Size column = 0; column < width; column += LANES)
            VECTOR_AT(center + column) += weight * VECTOR_AT(rows + row * width + column);
        weight_sum += weight;
    }
    for (Size column = 0; column < width; column++) center[column] /= weight_sum;
}

/* Computes each row's step as a continuous function of the normalized rows, so that an audit can justify it. scratch
   holds 2 * width floats, and step_ratio is that of a step to the deviation that it follows.

   The next stage normalizes each activation row, so its step follows the row's distance from the center. Gradient rows
   are summed, so they share a step. */
static void compute_steps(const float *rows, Size width, bool is_gradient, float step_ratio, float *scratch,
                          float *steps) {
    float squares[CHUNK_ROWS], square_sum = 0, *center = scratch, *deviations = scratch + width;
    float floor = MIN_RELATIVE_STEP * find_magnitude(rows, CHUNK_ROWS * width);
    for (int row = 0; row < CHUNK_ROWS; row++) square_sum += squares[row] = get_mean_square(rows + row * width, width);
    if (is_gradient) {
        float shared_step = sqrtf(square_sum / CHUNK_ROWS) * step_ratio;
        for (int row = 0; row < CHUNK_ROWS; row++)
            steps[row] = floor + MIN(shared_step, MAX_STEP_DEVIATIONS * sqrtf(squares[row]));
        return;
    }
    compute_center(rows, width, squares, center);
    for (int row = 0; row < CHUNK_ROWS; row++) {
        for (Size column = 0; column < width; column += LANES)
            VECTOR_AT(deviations + column) = VECTOR_AT(rows + row * width + column) - VECTOR_AT(center + column);
        float square = get_mean_square(deviations, width) + squares[row] * (MIN_DEVIATION_SHARE * MIN_DEVIATION_SHARE);
        steps[row] = floor + step_ratio * sqrtf(square);
    }
}
