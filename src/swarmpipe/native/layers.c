/* The kernels of a transformer stage. setup.py compiles this file once for each instruction set, as MODULE_NAME. */
#include "attention.h"

INLINE float compute_mean_product(const float *a, const float *b, Size count) {
    Vector sum = {0};
    for (Size column = 0; column < count; column += LANES) sum += VECTOR_AT(a + column) * VECTOR_AT(b + column);
    return sum_lanes(sum) / count;
}

INLINE Vector compute_sigmoid(Vector x) { return 1 / (1 + compute_exp(-x)); }

/* normalize(inputs, outputs, epsilon): RMSNorm with gains of 1. */
KERNEL(normalize, "fFn") {
    Array inputs = arrays[0], outputs = arrays[1];
    Size width = inputs.column_count;
    REQUIRE(has_shape(outputs, inputs.row_count, width) && width % LANES == 0);
    for (Size row = 0; row < inputs.row_count; row++) {
        float *x = get_row(inputs, row), *y = get_row(outputs, row);
        float scale = 1 / sqrtf(compute_mean_product(x, x, width) + (float)numbers[0]);
        for (Size column = 0; column < width; column += LANES) VECTOR_AT(y + column) = VECTOR_AT(x + column) * scale;
    }
    return NULL;
}

/* differentiate_norm(inputs, gradient, epsilon): replaces the gradient of the outputs by that of the inputs. */
KERNEL(differentiate_norm, "fFn") {
    Array inputs = arrays[0], gradient = arrays[1];
    Size width = inputs.column_count;
    REQUIRE(has_shape(gradient, inputs.row_count, width) && width % LANES == 0);
    for (Size row = 0; row < inputs.row_count; row++) {
        float *x = get_row(inputs, row), *g = get_row(gradient, row);
        float inverse = 1 / (compute_mean_product(x, x, width) + (float)numbers[0]), scale = sqrtf(inverse);
        float projection = compute_mean_product(x, g, width) * inverse;
        for (Size column = 0; column < width; column += LANES)
            VECTOR_AT(g + column) = (VECTOR_AT(g + column) - VECTOR_AT(x + column) * projection) * scale;
    }
    return NULL;
}

/* apply_gate(projections[rows, gate | up], hidden): hidden = silu(gate) * up. */
KERNEL(apply_gate, "fF") {
    Array projections = arrays[0], hidden = arrays[1];
    Size width = hidden.column_count;
    REQUIRE(has_shape(projections, hidden.row_count, 2 * width) && width % LANES == 0);
    for (Size row = 0; row < hidden.row_count; row++)
        for (Size column = 0; column < width; column += LANES) {
            float *pair = get_row(projections, row) + column;
            Vector gate = VECTOR_AT(pair);
            VECTOR_AT(get_row(hidden, row) + column) = gate * compute_sigmoid(gate) * VECTOR_AT(pair + width);
        }
    return NULL;
}

/* differentiate_gate(projections, hidden): `hidden` enters as its gradient and leaves as its value, and `projections`
   enters as its value and leaves as its gradient. */
KERNEL(differentiate_gate, "FF") {
    Array projections = arrays[0], hidden = arrays[1];
    Size width = hidden.column_count;
    REQUIRE(has_shape(projections, hidden.row_count, 2 * width) && width % LANES == 0);
    for (Size row = 0; row < hidden.row_count; row++)
        for (Size column = 0; column < width; column += LANES) {
            float *pair = get_row(projections, row) + column, *output = get_row(hidden, row) + column;
            Vector gate = VECTOR_AT(pair), up = VECTOR_AT(pair + width), gradient = VECTOR_AT(output);
            Vector sigmoid = compute_sigmoid(gate), silu = gate * sigmoid;
            VECTOR_AT(output) = silu * up;
            VECTOR_AT(pair) = gradient * up * (sigmoid + silu * (1 - sigmoid));
            VECTOR_AT(pair + width) = gradient * silu;
        }
    return NULL;
}

INLINE Vector load_logits(const float *logits, Size count) {
    if (count >= LANES) return VECTOR_AT(logits);
    return select_lanes(get_lane_indices() < (int32_t)count, load_prefix(logits, count), broadcast(-INFINITY));
}

/* compute_cross_entropy(logits, targets, losses, scale): replaces logits by the gradient of scale * sum(losses). */
KERNEL(compute_cross_entropy, "FiFn") {
    Array logits = arrays[0];
    Size count = logits.column_count;
    REQUIRE(has_shape(arrays[1], 1, logits.row_count) && has_shape(arrays[2], 1, logits.row_count));
    const int64_t *targets = arrays[1].data;
    for (Size row = 0; row < logits.row_count; row++) {
        REQUIRE(targets[row] >= 0 && targets[row] < count);
        float *x = get_row(logits, row), target_logit = x[targets[row]], maximum = -INFINITY;
        Vector maxima = broadcast(-INFINITY), sums = {0};
        for (Size column = 0; column < count; column += LANES)
            maxima = get_maximum(maxima, load_logits(x + column, count - column));
        for (int lane = 0; lane < LANES; lane++) maximum = maxima[lane] > maximum ? maxima[lane] : maximum;
        for (Size column = 0; column < count; column += LANES) {
            Vector weights = compute_exp(load_logits(x + column, count - column) - maximum);
            store_prefix(x + column, count - column, weights);
            sums += weights;
        }
        float sum = sum_lanes(sums), scale = numbers[0];
        get_row(arrays[2], 0)[row] = logf(sum) + (maximum - target_logit);
        for (Size column = 0; column < count; column += LANES)
            store_prefix(x + column, count - column, load_prefix(x + column, count - column) * (scale / sum));
        x[targets[row]] -= scale;
    }
    return NULL;
}

/* add_rows(target, indices, rows): target[indices[i]] += rows[i]. */
KERNEL(add_rows, "Fif") {
    Array target = arrays[0], rows = arrays[2];
    REQUIRE(has_shape(rows, arrays[1].column_count, target.column_count));
    const int64_t *indices = arrays[1].data;
    for (Size row = 0; row < rows.row_count; row++) {
        REQUIRE(indices[row] >= 0 && indices[row] < target.row_count);
        float *sum = get_row(target, indices[row]), *values = get_row(rows, row);
        for (Size column = 0; column < rows.column_count; column++) sum[column] += values[column];
    }
    return NULL;
}

/* convert_weights(values, target bytes): stores float32 values in the operand precision. */
KERNEL(convert_weights, "fB") {
    Size count = arrays[0].row_count * arrays[0].column_count;
    REQUIRE(has_shape(arrays[1], 1, 4 * count / WORD_DEPTH) && count % WORD_DEPTH == 0);
    for (Size index = 0; index < count; index += LANES * WORD_DEPTH)
        store_prefix(get_row(arrays[1], 0) + index / WORD_DEPTH, (count - index) / WORD_DEPTH,
                     load_words((char *)(get_row(arrays[0], 0) + index), 4, count - index));
    return NULL;
}

DEFINE_MODULE(MODULE_NAME, METHOD(multiply), METHOD(attend), METHOD(differentiate_attention), METHOD(normalize),
              METHOD(differentiate_norm), METHOD(apply_gate), METHOD(differentiate_gate),
              METHOD(compute_cross_entropy), METHOD(add_rows), METHOD(convert_weights))
