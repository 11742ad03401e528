// The outer optimizer of swarmpipe.optimization, without the bounds that only cheaters reach.
#pragma once
#include "matrices.h"
#include "settings.h"

enum Kind { BLOCK, EMBEDDING, HEAD, GAIN };
enum KeptState { KEEPS_MOMENTUM = 1, KEEPS_RESIDUAL = 2, KEEPS_SECOND_MOMENTS = 4 };  // Promise 4 forbids each. The last shifts left by Kind.

struct Preconditioner {
    Matrix sketch, transposed_basis, scaled_basis;

    void add_gradient(const Matrix &gradient, float share) {
        const int count = gradient.stride, rank = std::min(32, count / 2);
        const float ridge = 0.2f / count;
        if (!sketch.row_count) sketch = Matrix(rank, gradient.column_count);
        Matrix rows(rank + gradient.row_count, gradient.column_count), basis = sketch;
        add_scaled(rows[0], sketch[0], sqrtf(1 - share), rank * count);
        add_scaled(rows[rank], gradient[0], sqrtf(share / (gradient.row_count * gradient.column_count)) / std::max(gradient.get_rms(), 1e-20f), gradient.values.size());
        FOR(row, rank) basis[row][row] += 1e-6f;
        basis.normalize_rows();
        basis = (basis * rows.transpose() * rows).add(basis, ridge);
        FOR(row, rank) {
            scale_values(basis[row], 1 / (sqrtf(sum_products(basis[row], basis[row], count)) + 1e-20f), count);
            for (int other = row + 1; other < rank; other++) add_scaled(basis[other], basis[row], -sum_products(basis[other], basis[row], count), count);
        }
        Matrix projections = rows * (transposed_basis = basis.transpose());
        float eigenvalues[rank] = {}, remainder = 1;
        FOR(row, rows.row_count) FOR(i, rank) eigenvalues[i] += projections[row][i] * projections[row][i];
        FOR(i, rank) remainder -= eigenvalues[i];
        sketch = scaled_basis = basis;
        FOR(i, rank) {
            scale_values(sketch[i], sqrtf(eigenvalues[i]), count);
            scale_values(scaled_basis[i], std::max(0.0f, 1 - sqrtf(sqrtf((std::max(0.0f, remainder) / (count - rank) + ridge) / (eigenvalues[i] + ridge)))), count);
        }
    }
    Matrix apply_inverse_fourth_root(Matrix values) const { return values.add(values * transposed_basis * scaled_basis, -1); }
};

inline Matrix orthogonalize_matrix(Matrix values) {
    Matrix columns = values.normalize_rows().transpose().normalize_rows();
    const bool is_tall = values.row_count > values.column_count;
    Matrix matrix = is_tall ? columns : columns.transpose();
    matrix.scale_to_rms(1 / sqrtf(values.row_count * values.column_count));
    FOR(iteration, 5) {
        Matrix gram = matrix * matrix.transpose(), polynomial = (gram * gram).scale(2.0315f).add(gram, -4.775f);
        FOR(i, gram.row_count) polynomial[i][i] += 3.4445f;
        matrix = polynomial * matrix;
    }
    return is_tall ? matrix.transpose() : matrix;
}

struct Tile {
    Kind kind;
    int start, row_count, column_count;
    float rate_ratio;
    bool is_expert = false;
    int step_count = 0, moment_count = 0;  // since the last discard, and in the second moments
    std::vector<Matrix> momenta, slow_momenta;  // by cohort
    Matrix residual;
    Preconditioner inputs, outputs;
    Floats mean_squares;

    bool has_replica_momentum(const Settings &s) const { return s.replica_momentum_kinds >> kind & 1; }

    void discard_state(const Settings &s, int cohort) {
        if (momenta.empty()) return;
        if (!(s.kept_state & KEEPS_MOMENTUM)) momenta[cohort].scale(0), slow_momenta[cohort].scale(0);
        if (!(s.kept_state & KEEPS_RESIDUAL)) residual.scale(0);
        step_count = 0;
        if (!(s.kept_state & KEEPS_SECOND_MOMENTS << kind)) moment_count = 0, inputs = outputs = {};
    }

    Matrix compute_direction(const Settings &s, const std::vector<Matrix> &gradients, float rate_factor) {
        const float momentum = kind != BLOCK && s.vocabulary_momentum ? s.vocabulary_momentum : s.momentum;
        const float weight = (kind != BLOCK && s.vocabulary_gradient_weight ? s.vocabulary_gradient_weight : s.gradient_weight) * std::lerp(s.final_weight_ratio, 1.0f, rate_factor);
        Matrix gradient(row_count, column_count), direction = gradient;
        if (momenta.empty()) momenta = slow_momenta = std::vector(s.cohort_count, residual = gradient), mean_squares.resize(kind == GAIN ? column_count : row_count);
        FOR(cohort, s.cohort_count) {
            gradient.add(gradients[cohort], 1);
            direction.add(momenta[cohort].scale(momentum).add(gradients[cohort], 1 - momentum), 1 - weight);
            if (s.slow_weight) direction.add(slow_momenta[cohort].scale(s.slow_momentum).add(gradients[cohort], 1 - s.slow_momentum), s.slow_weight);
        }
        const float share = std::max(1 - s.second_moment_decay, 1 / (++moment_count + (kind == BLOCK ? s.prior_steps : 0)));
        if (kind == BLOCK || (kind == HEAD && s.preconditions_head)) {
            inputs.add_gradient(gradient, share);
            FOR(i, s.momentum_root_count) direction = inputs.apply_inverse_fourth_root(direction);
        }
        direction.add(gradient, weight);
        if (has_replica_momentum(s)) {  // The contributions sum to the direction. The scale restores the RMS of an uncorrelated gradient.
            const float tail = (1 - weight) * (1 - momentum);
            direction = gradient, gradient.scale(1 / hypotf(weight + tail, tail * momentum / sqrtf(1 - momentum * momentum)));
        }
        if (kind != BLOCK) {
            if (kind == HEAD && s.preconditions_head) direction = inputs.apply_inverse_fourth_root(direction), gradient = inputs.apply_inverse_fourth_root(gradient);
            const int size = row_count * column_count / mean_squares.size();
            float mean = 0;
            FOR(group, mean_squares.size()) {
                float *source = gradient[0] + group * size, square = 0;
                FOR(i, size) square += source[i] * source[i];
                mean += (mean_squares[group] += share * (square / size - mean_squares[group])) / mean_squares.size();
            }
            const float floor = kind == HEAD ? s.head_floor : kind == EMBEDDING ? s.embedding_floor : 0;
            FOR(group, mean_squares.size()) {
                float *values = direction[0] + group * size;
                const float inverse = 1 / (sqrtf(mean_squares[group] + floor * mean) + 1e-8f);
                FOR(i, size) values[i] = std::clamp(values[i] * inverse, -4.0f, 4.0f);
            }
            return direction;
        }
        direction = orthogonalize_matrix(inputs.apply_inverse_fourth_root(direction));
        if (s.preconditions_all_outputs || 4 * row_count <= column_count)
            outputs.add_gradient(gradient.transpose(), share), direction = outputs.apply_inverse_fourth_root(direction.transpose()).transpose();
        FOR(i, s.final_root_count) direction = inputs.apply_inverse_fourth_root(direction);
        FOR(i, direction.values.size()) direction.values[i] *= direction.values[i] * gradient.values[i] < 0 ? s.opposed_factor : 1;
        return direction.scale_to_rms(1);
    }

    Matrix publish_update(const Settings &s, const std::vector<Matrix> &gradients, float rate_factor) {
        Matrix direction = compute_direction(s, gradients, rate_factor);
        direction.scale(std::min(1.0f, (float)++step_count / s.restart_warmup_steps));
        const float bits = kind == EMBEDDING || kind == HEAD ? s.published_vocabulary_bits : s.published_bits, limit = bits < 1 ? 3.6f : 2.4f;
        Matrix published = residual.add(direction, 1);
        published.add(direction, s.lookahead).clip_rms(limit).scale(bits < 1 ? 0.396f : bits == 1 ? 0.637f : bits == 2 ? 0.883f : bits == 4 ? 0.99f : 1);
        quantize_rows(published[0], row_count, column_count, bits);
        float rms = published.get_rms();
        FOR(row, row_count) rms = std::max(rms, measure_rms(published[row], column_count) / 2);
        if (rms > 3 && bits < EXACT_BITS) published.scale(2.4f / rms);
        residual.add(published, -1).clip_rms(limit);
        if (bits < EXACT_BITS) quantize_rows(residual[0], row_count, column_count, 4);
        return published;
    }
};
