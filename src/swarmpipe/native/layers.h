/* The kernels of a transformer stage, besides its products and attention. */
#pragma once
#include "words.h"

/* count is a multiple of SUM_LANES. */
INLINE float compute_mean_product(const float *a, const float *b, Size count) {
    Vector sums[SUM_LANES / LANES] = {{0}};
    for (Size index = 0; index < count; index += SUM_LANES)
        UNROLL for (int part = 0; part < SUM_LANES / LANES; part++)
            sums[part] = multiply_add(VECTOR_AT(a + index + part * LANES), VECTOR_AT(b + index + part * LANES),
                                      sums[part]);
    return sum_lanes(sums) / count;
}

/* normalize(inputs, gains, outputs, epsilon): RMSNorm of each segment of len(gains) columns. */
KERNEL(normalize, "rfRn") {
    Array inputs = arrays[0], outputs = arrays[2];
    Size width = arrays[1].column_count;
    const float *gains = arrays[1].data;
    REQUIRE(has_shape(outputs, inputs.row_count, inputs.column_count) && arrays[1].row_count == 1);
    REQUIRE(width > 0 && width % SUM_LANES == 0 && inputs.column_count % width == 0);
    for (Size row = 0; row < inputs.row_count; row++)
        for (Size segment = 0; segment < inputs.column_count; segment += width) {
            float *x = get_row(inputs, row) + segment, *y = get_row(outputs, row) + segment;
            float scale = 1 / sqrtf(compute_mean_product(x, x, width) + (float)numbers[0]);
            for (Size column = 0; column < width; column += LANES)
                VECTOR_AT(y + column) = VECTOR_AT(x + column) * scale * VECTOR_AT(gains + column);
        }
    return NULL;
}

/* differentiate_norm(inputs, gains, gradient, gain_sums, epsilon): replaces the gradient of the outputs by that of
   the inputs. Adds the gradient of the gains to one row of gain_sums for every GAIN_SUM_ROWS rows. If gain_sums has
   no rows, the gains must be 1. */
KERNEL(differentiate_norm, "rfRFn") {
    Array inputs = arrays[0], gradient = arrays[2], gain_sums = arrays[3];
    Size width = arrays[1].column_count;
    const float *gains = arrays[1].data;
    REQUIRE(has_shape(gradient, inputs.row_count, inputs.column_count) && arrays[1].row_count == 1);
    REQUIRE(width > 0 && width % SUM_LANES == 0 && inputs.column_count % width == 0);
    REQUIRE(!gain_sums.row_count || has_shape(gain_sums, (inputs.row_count - 1) / GAIN_SUM_ROWS + 1, width));
    for (Size row = 0; row < inputs.row_count; row++)
        for (Size segment = 0; segment < inputs.column_count; segment += width) {
            float *x = get_row(inputs, row) + segment, *g = get_row(gradient, row) + segment;
            float inverse = 1 / (compute_mean_product(x, x, width) + (float)numbers[0]), scale = sqrtf(inverse);
            for (Size column = 0; gain_sums.row_count && column < width; column += LANES) {
                Vector normalized = VECTOR_AT(x + column) * scale;
                VECTOR_AT(get_row(gain_sums, row / GAIN_SUM_ROWS) + column) += VECTOR_AT(g + column) * normalized;
                VECTOR_AT(g + column) *= VECTOR_AT(gains + column);
            }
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
            GateTerms terms = compute_gate_terms(VECTOR_AT(pair), VECTOR_AT(pair + width), VECTOR_AT(output));
            VECTOR_AT(output) = terms.hidden;
            VECTOR_AT(pair) = terms.gate_gradient, VECTOR_AT(pair + width) = terms.up_gradient;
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
        Vector maxima = broadcast(-INFINITY), sums[SUM_LANES / LANES] = {{0}};
        for (Size column = 0; column < count; column += LANES)
            maxima = get_maximum(maxima, load_logits(x + column, count - column));
        for (int lane = 0; lane < LANES; lane++) maximum = maxima[lane] > maximum ? maxima[lane] : maximum;
        for (Size start = 0; start < count; start += SUM_LANES)
            UNROLL for (int part = 0; part < SUM_LANES / LANES; part++) {
                Size column = start + part * LANES;
                Vector weights = compute_exp(load_logits(x + column, count - column) - maximum);
                store_prefix(x + column, count - column, weights);
                sums[part] += weights;
            }
        float sum = sum_lanes(sums), scale = numbers[0];
        get_row(arrays[2], 0)[row] = (float)compute_log(sum) + (maximum - target_logit);
        for (Size column = 0; column < count; column += LANES)
            store_prefix(x + column, count - column, load_prefix(x + column, count - column) * (scale / sum));
        x[targets[row]] -= scale;
    }
    return NULL;
}

/* copy_values(target, source, accumulate): target (+)= source. */
KERNEL(copy_values, "Rrn") {
    Array target = arrays[0], source = arrays[1];
    REQUIRE(has_shape(source, target.row_count, target.column_count));
    for (Size row = 0; row < target.row_count; row++) {
        float *sums = get_row(target, row), *values = get_row(source, row);
        if (numbers[0])
            for (Size column = 0; column < target.column_count; column++) sums[column] += values[column];
        else
            memmove(sums, values, 4 * target.column_count);
    }
    return NULL;
}

/* clear_values(target) */
KERNEL(clear_values, "F") {
    memset(arrays[0].data, 0, 4 * arrays[0].row_count * arrays[0].column_count);
    return NULL;
}

/* gather_rows(source, indices, rows): rows[i] = source[indices[i]]. */
KERNEL(gather_rows, "siF") {
    Array source = arrays[0], rows = arrays[2];
    REQUIRE(has_shape(rows, arrays[1].column_count, source.column_count) && source.column_stride == 1);
    const int64_t *indices = arrays[1].data;
    for (Size row = 0; row < rows.row_count; row++) {
        REQUIRE(indices[row] >= 0 && indices[row] < source.row_count);
        const void *values = (char *)source.data + indices[row] * source.row_stride * source.item_size;
        if (source.item_size == 2)
            expand_bfloat16(get_row(rows, row), values, rows.column_count);
        else
            memcpy(get_row(rows, row), values, 4 * rows.column_count);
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

/* compact_values(values, target bytes): stores float32 values as bfloat16. */
KERNEL(compact_values, "fB") {
    Size count = arrays[0].row_count * arrays[0].column_count;
    REQUIRE(arrays[1].row_count * arrays[1].column_count == 2 * count);
    round_to_bfloat16(arrays[1].data, arrays[0].data, count);
    return NULL;
}

/* expand_values(bytes, target): the inverse of compact_values. */
KERNEL(expand_values, "bF") {
    Size count = arrays[1].row_count * arrays[1].column_count;
    REQUIRE(arrays[0].row_count * arrays[0].column_count == 2 * count);
    expand_bfloat16(arrays[1].data, arrays[0].data, count);
    return NULL;
}
