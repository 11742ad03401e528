// The passes of a stage over one sequence. Arrays are [feature][token], so that every loop runs along the tokens.
#pragma once
#include <array>

#include "settings.h"

constexpr int T = 128, HEAD_WIDTH = 32;  // T is the sequence length
#define FOR_TOKENS _Pragma("GCC ivdep") FOR(t, T)

inline __m512 compute_exponential(__m512 value) {
    value = _mm512_max_ps(_mm512_min_ps(value * 1.44269504f, _mm512_set1_ps(100)), _mm512_set1_ps(-100));
    __m512 fraction = _mm512_reduce_ps(value, 1);
    return _mm512_scalef_ps(((0.0790209f * fraction + 0.2249466f) * fraction + 0.6960656f) * fraction + 1.0f, value);
}

// A softmax over the rows. If is_causal, token t covers rows 0 to t. Returns the logarithms of the sums in `totals`.
inline void apply_softmax(float *values, int row_count, float scale, bool is_causal, float *totals = nullptr) {
    FOR(part, T / 16) {
        __m512 *column = (__m512 *)values + part, maximum = _mm512_set1_ps(-1e30f), sum = _mm512_setzero_ps();
        const int count = is_causal ? 16 * part + 16 : row_count;
        auto get_mask = [&](int row) -> __mmask16 { return is_causal && row > 16 * part ? 0xffff << (row - 16 * part) : 0xffff; };
#pragma GCC unroll 4
        FOR(row, count) maximum = _mm512_mask_max_ps(maximum, get_mask(row), maximum, column[row * T / 16]);
#pragma GCC unroll 4
        FOR(row, count) sum += column[row * T / 16] = _mm512_maskz_mov_ps(get_mask(row), compute_exponential((column[row * T / 16] - maximum) * scale));
        __m512 inverse = 1.0f / sum;
        FOR(row, count) column[row * T / 16] *= inverse;
        if (is_causal && part % 2 == 0) FOR(row, 16) column[(count + row) * T / 16] = _mm512_setzero_ps();
        if (totals) FOR(lane, 16) totals[16 * part + lane] = maximum[lane] + logf(sum[lane]);
    }
}

inline void normalize_features(const float *inputs, const float *gains, int count, float *outputs, float *inverses) {
    float sums[T] = {};
    FOR(row, count) FOR_TOKENS sums[t] += inputs[row * T + t] * inputs[row * T + t];
    FOR_TOKENS inverses[t] = sums[t] = 1 / sqrtf(sums[t] / count + 1e-5f);
    FOR(row, count) {
        const float gain = 1 + gains[row];
        FOR_TOKENS outputs[row * T + t] = inputs[row * T + t] * sums[t] * gain;
    }
}

template <bool accumulates>
void differentiate_norm(const float *inputs, const float *gains, int count, const float *inverses, const float *gradient, float *gain_gradient, float *result) {
    float sums[T] = {};
    FOR(row, count) {
        float total = 0, gain = 1 + gains[row];
        FOR_TOKENS {
            float product = gradient[row * T + t] * inputs[row * T + t] * inverses[t];
            total += product, sums[t] += product * gain;
        }
        gain_gradient[row] += total;
    }
    FOR_TOKENS sums[t] *= inverses[t] / count;
    FOR(row, count) {
        const float gain = 1 + gains[row];
        FOR_TOKENS result[row * T + t] = (accumulates ? result[row * T + t] : 0) + inverses[t] * (gradient[row * T + t] * gain - inputs[row * T + t] * sums[t]);
    }
}

inline void rotate_head(float *head, float sign) {
    static const Floats table = [] {
        Floats values(HEAD_WIDTH * T);
        FOR(row, 16) FOR(t, T) values[row * T + t] = cos(t * pow(1e4, -row / 16.0)), values[(row + 16) * T + t] = sin(t * pow(1e4, -row / 16.0));
        return values;
    }();
#pragma GCC ivdep
    FOR(i, 16 * T) {
        float cosine = table[i], sine = sign * table[16 * T + i], first = head[i], second = head[16 * T + i];
        head[i] = first * cosine - second * sine, head[16 * T + i] = second * cosine + first * sine;
    }
}

struct Linear {
    int start, row_count, column_count;
    bool is_stored_transposed = false;
    Operand weights, transposed;
    inline static thread_local Operand left, right;

    void load_weights(const float *parameters, int first, int rows, int columns) {
        start = first, row_count = rows, column_count = columns;
        if (is_stored_transposed) std::swap(rows, columns);
        (is_stored_transposed ? transposed : weights).pack<LEFT, false>(parameters + start, rows, columns);
        (is_stored_transposed ? weights : transposed).pack<LEFT, true>(parameters + start, rows, columns);
    }
    void run_forward(const float *inputs, float *outputs, bool accumulates = false, int count = T) const {
        multiply_operands(weights, right.pack<RIGHT, false>(inputs, column_count, count), outputs, accumulates);
    }
    void run_backward(const float *inputs, const float *gradient, float *accumulator, float *result, bool accumulates = false, int count = T) const {
        if (is_stored_transposed) left.pack<LEFT, false>(inputs, column_count, count), right.pack<RIGHT, true>(gradient, row_count, count);
        else left.pack<LEFT, false>(gradient, row_count, count), right.pack<RIGHT, true>(inputs, column_count, count);
        multiply_operands(left, right, accumulator + start, true);
        multiply_operands(transposed, right.pack<RIGHT, false>(gradient, row_count, count), result, accumulates);
    }
};

struct Trace {
    Floats inputs, normed, projections, heads, probabilities, attended, residual, normed_residual, gates, hidden, inverses, routes, shares;
    std::vector<std::array<Floats, 2>> expert_gates;  // the gate and up projections of each expert's tokens

    explicit Trace(const Settings &s)
        : inputs(s.width * T), normed(inputs), projections(3 * s.width * T), heads(2 * s.width * T), probabilities(s.width / HEAD_WIDTH * T * T),
          attended(inputs), residual(inputs), normed_residual(inputs), gates(2 * s.feed_forward_width * T), hidden(s.feed_forward_width * T),
          inverses((2 + 2 * s.width / HEAD_WIDTH) * T), routes(s.get_router_rows() * T), shares(routes), expert_gates(s.expert_count) {}
};

// The tokens of one expert, as the columns of arrays that are padded with zeros to a multiple of 32.
struct Selection {
    __mmask16 masks[T / 16];
    int starts[T / 16], count = 0;

    explicit Selection(const float *shares) {
        FOR(part, T / 16) masks[part] = _mm512_cmp_ps_mask(_mm512_loadu_ps(shares + 16 * part), _mm512_setzero_ps(), _CMP_GT_OQ), starts[part] = count, count += __builtin_popcount(masks[part]);
        count = (count + 31) / 32 * 32;
    }
    float *gather_columns(const float *values, int row_count, Floats &result) const {
        result.assign(row_count * count + 16, 0);
        FOR(row, row_count) FOR(part, T / 16) _mm512_storeu_ps(&result[row * count + starts[part]], _mm512_maskz_compress_ps(masks[part], _mm512_loadu_ps(values + row * T + 16 * part)));
        return &result[0];
    }
    void add_columns(const float *values, int row_count, float *result) const {
        FOR(row, row_count) FOR(part, T / 16) ((__m512 *)(result + row * T))[part] += _mm512_maskz_expand_ps(masks[part], _mm512_loadu_ps(values + row * count + starts[part]));
    }
};

// It runs only on its tokens.
struct Expert {
    Linear gate, up, down;

    // Sets `trace` and adds the outputs to `result`, which may be null. With `gradient`, it consumes `trace` and adds the gradient of the inputs.
    void run_pass(const float *all_inputs, const float *all_shares, std::array<Floats, 2> &trace, float *result, const float *gradient = nullptr, float *accumulator = nullptr, float *share_gradient = nullptr) const {
        const Selection selection(all_shares);
        const int count = selection.count, width = gate.column_count, size = gate.row_count * count;
        if (!count) return;
        thread_local Floats inputs, shares, hidden, outputs, sums;
        Floats &gates = trace[0], &ups = trace[1];
        gates.resize(size + 16), ups.resize(size + 16);
        for (Floats *values : {&hidden, &outputs}) values->resize(std::max(width, gate.row_count) * T + 16);
        selection.gather_columns(all_inputs, width, inputs), selection.gather_columns(all_shares, 1, shares);
        if (!gradient) gate.run_forward(&inputs[0], &gates[0], false, count), multiply_operands(up.weights, Linear::right, &ups[0]);
        if (!result) return;
        auto get_vector = [](Floats &values, int index) -> __m512 & { return *(__m512 *)&values[index]; };
        auto compute_sigmoid = [](__m512 value) { return _mm512_rcp14_ps(1.0f + compute_exponential(-value)); };
        for (int i = 0; i < size; i += 16) get_vector(hidden, i) = get_vector(gates, i) * compute_sigmoid(get_vector(gates, i)) * get_vector(ups, i) * get_vector(shares, i % count);
        if (!gradient) return down.run_forward(&hidden[0], &outputs[0], false, count), selection.add_columns(&outputs[0], width, result);
        down.run_backward(&hidden[0], selection.gather_columns(gradient, width, outputs), accumulator, &hidden[0], false, count);
        sums.assign(count + 16, 0);
        for (int i = 0; i < size; i += 16) {
            __m512 input = get_vector(gates, i), sigmoid = compute_sigmoid(input), value = get_vector(hidden, i) * sigmoid;
            get_vector(sums, i % count) += value * input * get_vector(ups, i), value *= get_vector(shares, i % count);
            get_vector(gates, i) = value * get_vector(ups, i) * (1.0f + input * (1.0f - sigmoid)), get_vector(ups, i) = value * input;
        }
        gate.run_backward(&inputs[0], &gates[0], accumulator, &outputs[0], false, count), up.run_backward(&inputs[0], &ups[0], accumulator, &outputs[0], true, count);
        selection.add_columns(&outputs[0], width, result), selection.add_columns(&sums[0], 1, share_gradient);
    }
};

// Unless their width is a multiple of 32, the inactive experts are computed too, and multiplied with zero.
struct Block {
    const Settings &s;
    Linear projection, output, gate_up, down, router;
    std::vector<Expert> experts = std::vector<Expert>(s.expert_count && s.get_expert_width() % 32 == 0 ? s.expert_count : 0);
    int gain_start = 0;
    Floats gains;  // of the two norms, the queries and the keys

    // Returns the start of the next block.
    int load_weights(const float *parameters, int start) {
        const int width = s.width, hidden_width = s.feed_forward_width;
        projection.load_weights(parameters, start, 3 * width, width), start += 3 * width * width;
        output.load_weights(parameters, start, width, width), start += width * width;
        FOR(i, experts.size()) {
            const int count = s.get_expert_width(), first = start + i * count * width, size = hidden_width * width;
            experts[i].gate.load_weights(parameters, first, count, width), experts[i].up.load_weights(parameters, first + size, count, width);
            experts[i].down.is_stored_transposed = true, experts[i].down.load_weights(parameters, first + 2 * size, width, count);
        }
        down.is_stored_transposed = s.transposes_down;
        if (experts.empty()) gate_up.load_weights(parameters, start, 2 * hidden_width, width), down.load_weights(parameters, start + 2 * hidden_width * width, width, hidden_width);
        start += 3 * hidden_width * width;
        router.load_weights(parameters, start, s.get_router_rows(), width), gain_start = start += s.get_router_rows() * width;
        gains.assign(parameters + start, parameters + start + 2 * width + 2 * HEAD_WIDTH);
        return start + gains.size();
    }

    // Reads trace.inputs. `outputs` may be null.
    void run_forward(Trace &trace, float *outputs) const {
        const int width = s.width, head_count = width / HEAD_WIDTH, size = HEAD_WIDTH * T;
        Operand &left = Linear::left, &right = Linear::right;
        normalize_features(&trace.inputs[0], &gains[0], width, &trace.normed[0], &trace.inverses[0]);
        projection.run_forward(&trace.normed[0], &trace.projections[0]);
        FOR(head, 2 * head_count) {
            if (s.query_key_norm) normalize_features(&trace.projections[head * size], &gains[2 * width + head / head_count * HEAD_WIDTH], HEAD_WIDTH, &trace.heads[head * size], &trace.inverses[(2 + head) * T]);
            else memcpy(&trace.heads[head * size], &trace.projections[head * size], 4 * size);
            rotate_head(&trace.heads[head * size], 1);
        }
        FOR(head, head_count) {
            float *scores = &trace.probabilities[head * T * T];  // [key][query]
            multiply_operands(left.pack<LEFT, true>(&trace.heads[(head_count + head) * size], HEAD_WIDTH, T), right.pack<RIGHT, false>(&trace.heads[head * size], HEAD_WIDTH, T), scores, false, UPPER_RESULT);
            apply_softmax(scores, T, 1 / sqrtf(HEAD_WIDTH), true);
            multiply_operands(left.pack<LEFT, false>(&trace.projections[(2 * head_count + head) * size], HEAD_WIDTH, T), right.pack<RIGHT, false>(scores, T, T, true), &trace.attended[head * size], false, UPPER_RIGHT);
        }
        trace.residual = trace.inputs;
        output.run_forward(&trace.attended[0], &trace.residual[0], true);
        normalize_features(&trace.residual[0], &gains[width], width, &trace.normed_residual[0], &trace.inverses[T]);
        if (s.expert_count) route_tokens(trace);
        if (outputs) memcpy(outputs, &trace.residual[0], 4 * width * T);
        FOR(i, experts.size()) experts[i].run_pass(&trace.normed_residual[0], &trace.shares[i * T], trace.expert_gates[i], outputs);
        if (!experts.empty()) return;
        gate_up.run_forward(&trace.normed_residual[0], &trace.gates[0]);
        const __m512 *gates = (__m512 *)&trace.gates[0], *ups = gates + s.feed_forward_width * T / 16;
        FOR(row, s.feed_forward_width) {
            const __m512 *shares = s.expert_count ? (__m512 *)&trace.shares[row / s.get_expert_width() * T] : nullptr;
            FOR(part, T / 16) {
                const int i = row * T / 16 + part;
                __m512 value = gates[i] * _mm512_rcp14_ps(1.0f + compute_exponential(-gates[i])) * ups[i];
                ((__m512 *)&trace.hidden[0])[i] = shares ? value * shares[part] : value;
            }
        }
        if (outputs) down.run_forward(&trace.hidden[0], outputs, true);
    }

    // Sets `routes` to the softmax over all experts, and `shares` to that over the selected ones, times expert_output_scale.
    void route_tokens(Trace &trace) const {
        float *routes = &trace.routes[0], *shares = &trace.shares[0], thresholds[T], sums[T] = {};
        router.run_forward(&trace.normed_residual[0], routes);
        apply_softmax(routes, s.expert_count, 1, false);
        FOR_TOKENS thresholds[t] = 2;
        FOR(rank, s.active_expert_count) {
            float largest[T] = {};
            FOR(expert, s.expert_count) FOR_TOKENS largest[t] = std::max(largest[t], routes[expert * T + t] < thresholds[t] ? routes[expert * T + t] : 0);
            FOR_TOKENS thresholds[t] = largest[t];
        }
        FOR(expert, s.expert_count) FOR_TOKENS sums[t] += shares[expert * T + t] = routes[expert * T + t] >= thresholds[t] ? routes[expert * T + t] : 0;
        FOR_TOKENS sums[t] = s.expert_output_scale / sums[t];
        FOR(expert, s.expert_count) FOR_TOKENS shares[expert * T + t] *= sums[t];
    }

    // Replaces the gradient of the shares by that of the router's logits, and adds that of the balance loss.
    void differentiate_routes(const Trace &trace, float *gradient) const {
        float means[T] = {}, mean_loads[T] = {}, magnitudes[T] = {}, loads[256] = {};
        FOR(expert, s.expert_count) FOR_TOKENS means[t] += trace.shares[expert * T + t] * gradient[expert * T + t] / s.expert_output_scale;
        FOR(expert, s.expert_count) {
            float count = 0;
            FOR_TOKENS {
                const float share = trace.shares[expert * T + t];
                magnitudes[t] += fabsf(share * gradient[expert * T + t]), count += share > 0;
                gradient[expert * T + t] = share * (gradient[expert * T + t] - means[t]);
            }
            loads[expert] = count * s.expert_count / (T * s.active_expert_count);
            FOR_TOKENS mean_loads[t] += loads[expert] * trace.routes[expert * T + t];
        }
        FOR(expert, s.expert_count) FOR_TOKENS gradient[expert * T + t] += s.balance_weight * magnitudes[t] * trace.routes[expert * T + t] * (loads[expert] - mean_loads[t]);
    }

    // Replaces `gradient` by that of the inputs. `scratch` has the sizes of a trace.
    void run_backward(Trace &trace, float *gradient, float *accumulator, Trace &scratch) const {
        const int width = s.width, head_count = width / HEAD_WIDTH, size = HEAD_WIDTH * T;
        Operand &left = Linear::left, &right = Linear::right;
        float *gain_gradient = accumulator + gain_start, *normed = &scratch.normed[0], *routes = &scratch.routes[0];
        if (experts.empty()) down.run_backward(&trace.hidden[0], gradient, accumulator, &trace.hidden[0]);
        else std::fill_n(normed, width * T, 0);
        std::fill(scratch.routes.begin(), scratch.routes.end(), 0);
        __m512 *gates = (__m512 *)&trace.gates[0], *ups = gates + s.feed_forward_width * T / 16;
        FOR(i, experts.size()) experts[i].run_pass(&trace.normed_residual[0], &trace.shares[i * T], trace.expert_gates[i], normed, gradient, accumulator, routes + i * T);
        if (experts.empty()) FOR(row, s.feed_forward_width) {
            const int offset = s.expert_count ? row / s.get_expert_width() * T : 0;
            FOR(part, T / 16) {
                const int i = row * T / 16 + part;
                __m512 gate = gates[i], sigmoid = _mm512_rcp14_ps(1.0f + compute_exponential(-gate)), value = ((__m512 *)&trace.hidden[0])[i] * sigmoid;
                if (s.expert_count) ((__m512 *)(routes + offset))[part] += value * gate * ups[i], value *= ((__m512 *)&trace.shares[offset])[part];
                gates[i] = value * ups[i] * (1.0f + gate * (1.0f - sigmoid)), ups[i] = value * gate;
            }
        }
        if (experts.empty()) gate_up.run_backward(&trace.normed_residual[0], &trace.gates[0], accumulator, normed);
        if (s.expert_count) differentiate_routes(trace, routes), router.run_backward(&trace.normed_residual[0], routes, accumulator, normed, true);
        differentiate_norm<true>(&trace.residual[0], &gains[width], width, &trace.inverses[T], normed, gain_gradient + width, gradient);
        output.run_backward(&trace.attended[0], gradient, accumulator, normed);
        float *heads = &scratch.projections[0], *scores = &scratch.probabilities[0];
        FOR(head, head_count) {
            const int query = head * size, key = query + width * T, value = key + width * T;
            const float *probabilities = &trace.probabilities[head * T * T], *attended = normed + query;
            float means[T] = {};
            FOR(row, HEAD_WIDTH) FOR_TOKENS means[t] += attended[row * T + t] * trace.attended[query + row * T + t];
            multiply_operands(left.pack<LEFT, false>(attended, HEAD_WIDTH, T), right.pack<RIGHT, true>(probabilities, T, T, true), heads + value, false, LOWER_RIGHT);
            multiply_operands(left.pack<LEFT, true>(&trace.projections[value], HEAD_WIDTH, T), right.pack<RIGHT, false>(attended, HEAD_WIDTH, T), scores, false, UPPER_RESULT);
            FOR(row, T) for (int part = row / 32 * 2; part < T / 16; part++) {
                __m512 &score = ((__m512 *)(scores + row * T))[part];
                score = (score - _mm512_loadu_ps(means + 16 * part)) * ((const __m512 *)(probabilities + row * T))[part] * (1 / sqrtf(HEAD_WIDTH));
            }
            multiply_operands(left.pack<LEFT, false>(&trace.heads[key], HEAD_WIDTH, T), right.pack<RIGHT, false>(scores, T, T, true), heads + query, false, UPPER_RIGHT);
            multiply_operands(left.pack<LEFT, false>(&trace.heads[query], HEAD_WIDTH, T), right.pack<RIGHT, true>(scores, T, T, true), heads + key, false, LOWER_RIGHT);
        }
        FOR(head, 2 * head_count) {
            const int offset = 2 * width + head / head_count * HEAD_WIDTH;
            rotate_head(heads + head * size, -1);
            if (s.query_key_norm) differentiate_norm<false>(&trace.projections[head * size], &gains[offset], HEAD_WIDTH, &trace.inverses[(2 + head) * T], heads + head * size, gain_gradient + offset, heads + head * size);
        }
        projection.run_backward(&trace.normed[0], heads, accumulator, normed);
        differentiate_norm<true>(&trace.inputs[0], &gains[0], width, &trace.inverses[0], normed, gain_gradient, gradient);
    }
};

struct Head {
    const Settings &s;
    Linear linear;
    Floats gains;

    void load_weights(const float *parameters, int start) {
        gains.assign(parameters + start, parameters + start + s.width);
        linear.load_weights(parameters, start + s.width, s.vocabulary_size, s.width);
    }

    // Returns the mean loss. With an accumulator, it replaces `values` by their gradient.
    float compute_loss(float *values, const uint16_t *targets, float *accumulator, int patch_size = 1) const {
        thread_local Floats normed(s.width * T), logits(s.vocabulary_size * T);
        float inverses[T], totals[T], loss = 0;
        normalize_features(values, &gains[0], s.width, &normed[0], inverses);
        linear.run_forward(&normed[0], &logits[0]);
        FOR(t, T) FOR(i, patch_size) loss -= logits[targets[t * patch_size + i] * T + t] / patch_size;
        apply_softmax(&logits[0], s.vocabulary_size, 1, false, totals);
        FOR(t, T) loss += totals[t];
        FOR(t, T) FOR(i, patch_size) logits[targets[t * patch_size + i] * T + t] -= 1.0f / patch_size;
        if (accumulator) {
            linear.run_backward(&normed[0], &logits[0], accumulator, &normed[0]);
            differentiate_norm<false>(values, &gains[0], s.width, inverses, &normed[0], accumulator + linear.start - s.width, values);
        }
        return loss / T;
    }
};
