// The noise of compression/variable_rate.py, and the gradient of compression/noise_gradient.py.
#pragma once
#include "matrices.h"
#include "passes.h"

constexpr int CHUNK_TOKENS = 32;

struct Link {
    const Settings &s;
    uint32_t states[T];

    Link(const Settings &settings, int seed) : s(settings) { FOR(t, T) states[t] = (seed * T + t + 1) * 2654435761u; }

    void add_noise(float *values, const float *squares, float bits) {
        float steps[T];
        FOR_TOKENS steps[t] = sqrtf(squares[t] / s.width) * (4.1327f * 0x1p-32f / exp2f(bits));
        FOR(row, s.width) FOR_TOKENS {
            uint32_t state = states[t];
            state ^= state << 13, state ^= state >> 17, states[t] = state ^= state << 5;
            values[row * T + t] += (int32_t)state * steps[t];
        }
    }

    void sum_squares(const float *values, float *squares) const {
        FOR_TOKENS squares[t] = 1e-20f;
        FOR(row, s.width) FOR_TOKENS squares[t] += values[row * T + t] * values[row * T + t];
    }

    // Returns each token's deviation from the center of its chunk.
    const float *subtract_centers(const float *values) const {
        thread_local Floats deviations(s.width * T);
        float weights[T];
        sum_squares(values, weights);
        FOR_TOKENS weights[t] = 1 / weights[t];
        for (int first = 0; first < T; first += CHUNK_TOKENS) {
            float total = 0;
            FOR(t, CHUNK_TOKENS) total += weights[first + t];
            FOR(row, s.width) {
                const float center = sum_products(values + row * T + first, weights + first, CHUNK_TOKENS) / total;
#pragma GCC ivdep
                FOR(t, CHUNK_TOKENS) deviations[row * T + first + t] = values[row * T + first + t] - center;
            }
        }
        return &deviations[0];
    }

    void transmit_activations(float *values) {
        float squares[T];
        if (s.activation_bits < EXACT_BITS) sum_squares(subtract_centers(values), squares), add_noise(values, squares, s.activation_bits);
    }

    void transmit_gradient(float *gradient, const float *inputs) {
        float squares[T], deviation_squares[T], factors[T];
        sum_squares(gradient, squares);
        if (s.activation_bits < EXACT_BITS && s.noise_gradient_gain) {
            const float *deviations = subtract_centers(inputs), gain = s.noise_gradient_gain * 1.4233f / exp2f(2 * s.activation_bits);
            sum_squares(deviations, deviation_squares);
            for (int first = 0; first < T; first += CHUNK_TOKENS) {
                const float factor = gain / sqrtf(sum_products(squares + first, deviation_squares + first, CHUNK_TOKENS) * s.width / CHUNK_TOKENS + 1e-30f);
                FOR(t, CHUNK_TOKENS) factors[first + t] = factor * squares[first + t];
            }
            FOR(row, s.width) for (int first = row * T; first < (row + 1) * T; first += CHUNK_TOKENS) {
                const float mean = sum_products(factors + first % T, deviations + first, CHUNK_TOKENS) / CHUNK_TOKENS;
#pragma GCC ivdep
                FOR(t, CHUNK_TOKENS) gradient[first + t] += factors[first % T + t] * deviations[first + t] - mean;
            }
        }
        if (s.gradient_bits >= EXACT_BITS) return;
        for (int first = 0; first < T; first += CHUNK_TOKENS) {
            float total = 0;
            FOR(t, CHUNK_TOKENS) total += squares[first + t];
            FOR(t, CHUNK_TOKENS) squares[first + t] = total / CHUNK_TOKENS;
        }
        add_noise(gradient, squares, s.gradient_bits);
    }
};
