/* The routing and the gate of a mixture of experts. A slot is one token's use of one expert: token t has the slots
   t * active_count to (t + 1) * active_count - 1, in ascending order of their experts. */
#pragma once
#include "layers.h"

/* Sets ranks[i] to the number of experts that precede expert i: a higher logit, or an equal one and a lower index. */
INLINE void rank_experts(const float *logits, Size count, int32_t *ranks) {
    for (Size start = 0; start < count; start += LANES) {
        Vector own = VECTOR_AT(logits + start);
        Integers indices = get_lane_indices() + (int32_t)start, sums = {0};
        for (int32_t other = 0; other < count; other++)
            sums -= (logits[other] > own) | ((logits[other] == own) & (other < indices));
        *(Integers *)(ranks + start) = sums;
    }
}

/* route_tokens(logits, experts, scales, output_scale, is_normalized): selects the experts[token, slot] with the highest
   logits, and replaces the logits by their softmax. A slot's scale is output_scale times its probability, which
   is_normalized divides by the sum over the token's slots. */
KERNEL(route_tokens, "FIFnn") {
    Array logits = arrays[0];
    Size count = logits.column_count, active_count = arrays[1].column_count, padded_count = round_up(count, LANES);
    REQUIRE(arrays[1].row_count == logits.row_count && has_shape(arrays[2], logits.row_count, active_count));
    REQUIRE(active_count > 0 && active_count <= count);
    float *keys = get_workspace(TASK_WORKSPACE, 8 * padded_count);
    REQUIRE(keys != NULL);
    int32_t *ranks = (int32_t *)(keys + padded_count);
    for (Size row = 0; row < logits.row_count; row++) {
        float *values = get_row(logits, row), *scales = get_row(arrays[2], row), maximum = -INFINITY, sum = 0;
        int64_t *experts = (int64_t *)arrays[1].data + row * active_count;
        for (Size start = 0; start < count; start += LANES) { /* a NaN ranks last, so the ranks are a permutation */
            Vector key = load_logits(values + start, count - start);
            VECTOR_AT(keys + start) = select_lanes(key == key, key, broadcast(-INFINITY));
        }
        rank_experts(keys, count, ranks);
        for (Size expert = 0, slot = 0; slot < active_count; expert++)
            experts[slot] = expert, slot += ranks[expert] < active_count;
        for (Size expert = 0; expert < count; expert++) maximum = MAX(keys[expert], maximum);
        for (Size start = 0; start < count; start += LANES)
            VECTOR_AT(keys + start) = compute_exp(load_logits(values + start, count - start) - maximum);
        for (Size expert = 0; expert < count; expert++) sum += keys[expert];
        for (Size expert = 0; expert < count; expert++) values[expert] = keys[expert] / sum;
        if (numbers[1]) {
            sum = 0;
            for (Size slot = 0; slot < active_count; slot++) sum += keys[experts[slot]];
        }
        for (Size slot = 0; slot < active_count; slot++) scales[slot] = keys[experts[slot]] / sum * (float)numbers[0];
    }
    return NULL;
}

/* differentiate_routing(probabilities, experts, scales, scale_terms, loads, output_scale, is_normalized,
   balance_weight): replaces the probabilities by the gradient of the logits. scale_terms are the gradient of the
   scales' logarithms.

   It adds the gradient of the load-balancing loss, sum(loads * probabilities). A stage knows its output gradient only
   up to a factor, so each token weights that loss by balance_weight times the magnitude of its own scale_terms. */
KERNEL(differentiate_routing, "Fifffnnn") {
    Array probabilities = arrays[0];
    Size count = probabilities.column_count, active_count = arrays[1].column_count;
    for (int index = 1; index < 4; index++) REQUIRE(has_shape(arrays[index], probabilities.row_count, active_count));
    REQUIRE(has_shape(arrays[4], 1, count));
    const float *loads = arrays[4].data;
    for (Size row = 0; row < probabilities.row_count; row++) {
        float *values = get_row(probabilities, row), sum = 0, magnitude = 0, mean_load = 0;
        const float *scales = get_row(arrays[2], row), *terms = get_row(arrays[3], row);
        const int64_t *experts = (int64_t *)arrays[1].data + row * active_count;
        for (Size slot = 0; slot < active_count; slot++) sum += terms[slot], magnitude += fabsf(terms[slot]);
        for (Size expert = 0; expert < count; expert++) mean_load += values[expert] * loads[expert];
        float weight = (float)numbers[2] * magnitude, shared_term = numbers[1] ? 0 : sum;
        for (Size expert = 0; expert < count; expert++)
            values[expert] *= weight * (loads[expert] - mean_load) - shared_term;
        for (Size slot = 0; slot < active_count; slot++) {
            REQUIRE(experts[slot] >= 0 && experts[slot] < count);
            values[experts[slot]] += terms[slot] - (sum - shared_term) * (scales[slot] / (float)numbers[0]);
        }
    }
    return NULL;
}

/* group_slots(experts[token, slot], bounds[expert_count + 1], slots, tokens): sorts the slots stably by expert.
   Those of an expert are slots[bounds[expert] : bounds[expert + 1]], and `tokens` has the token of each. */
KERNEL(group_slots, "iIII") {
    Size active_count = arrays[0].column_count, slot_count = arrays[0].row_count * active_count;
    Size count = arrays[1].column_count - 1;
    REQUIRE(count > 0 && has_shape(arrays[2], 1, slot_count) && has_shape(arrays[3], 1, slot_count));
    const int64_t *experts = arrays[0].data;
    int64_t *bounds = arrays[1].data, *slots = arrays[2].data, *tokens = arrays[3].data;
    memset(bounds, 0, 8 * (count + 1));
    for (Size slot = 0; slot < slot_count; slot++) {
        REQUIRE(experts[slot] >= 0 && experts[slot] < count);
        bounds[experts[slot]]++;
    }
    for (Size expert = 0; expert < count; expert++) bounds[expert + 1] += bounds[expert];
    for (Size token = arrays[0].row_count - 1, slot = slot_count - 1; token >= 0; token--)
        for (; slot >= token * active_count; slot--) {
            Size position = --bounds[experts[slot]];
            slots[position] = slot, tokens[position] = token;
        }
    return NULL;
}

/* apply_expert_gate(projections[slots, gate | up], scales, hidden): hidden = silu(gate) * up * scale. */
KERNEL(apply_expert_gate, "ffF") {
    Array projections = arrays[0], hidden = arrays[2];
    Size width = hidden.column_count;
    REQUIRE(has_shape(projections, hidden.row_count, 2 * width) && has_shape(arrays[1], 1, hidden.row_count));
    for (Size row = 0; row < hidden.row_count; row++) {
        float scale = get_row(arrays[1], 0)[row], *pair = get_row(projections, row), *output = get_row(hidden, row);
        for (Size column = 0; column < width; column += LANES) {
            Size count = width - column;
            Vector gate = load_prefix(pair + column, count), up = load_prefix(pair + width + column, count);
            store_prefix(output + column, count, gate * compute_sigmoid(gate) * up * scale);
        }
    }
    return NULL;
}

/* differentiate_expert_gate(projections, scales, hidden, scale_terms): like differentiate_gate. scale_terms receives
   the product of each row of `hidden` with its gradient. */
KERNEL(differentiate_expert_gate, "FfFF") {
    Array projections = arrays[0], hidden = arrays[2];
    Size width = hidden.column_count;
    REQUIRE(has_shape(projections, hidden.row_count, 2 * width));
    REQUIRE(has_shape(arrays[1], 1, hidden.row_count) && has_shape(arrays[3], 1, hidden.row_count));
    for (Size row = 0; row < hidden.row_count; row++) {
        float scale = get_row(arrays[1], 0)[row], *pair = get_row(projections, row), *output = get_row(hidden, row);
        Vector sums[SUM_LANES / LANES] = {{0}};
        for (Size start = 0; start < width; start += SUM_LANES)
            UNROLL for (int part = 0; part < SUM_LANES / LANES; part++) {
                Size column = start + part * LANES, count = width - column;
                Vector gate = load_prefix(pair + column, count), up = load_prefix(pair + width + column, count);
                Vector sigmoid = compute_sigmoid(gate), silu = gate * sigmoid, value = silu * up * scale;
                Vector gradient = load_prefix(output + column, count), scaled = gradient * scale;
                sums[part] = multiply_add(value, gradient, sums[part]);
                store_prefix(output + column, count, value);
                store_prefix(pair + column, count, scaled * up * (sigmoid + silu * (1 - sigmoid)));
                store_prefix(pair + width + column, count, scaled * silu);
            }
        get_row(arrays[3], 0)[row] = sum_lanes(sums);
    }
    return NULL;
}
