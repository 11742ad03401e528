// Small float32 matrices, and the distortion of the production codecs without their bytes.
#pragma once
#include <bit>

#include "products.h"

constexpr float EXACT_BITS = 32;

inline float sum_products(const float *left, const float *right, int count) {
    __m512 sum = _mm512_setzero_ps();
    for (int i = 0; i < count; i += 16) sum += _mm512_loadu_ps(left + i) * _mm512_loadu_ps(right + i);
    return _mm512_reduce_add_ps(sum);
}
inline void add_scaled(float *target, const float *values, float factor, int count) {
    for (int i = 0; i < count; i += 16) _mm512_storeu_ps(target + i, _mm512_loadu_ps(target + i) + factor * _mm512_loadu_ps(values + i));
}
inline void scale_values(float *values, float factor, int count) {
    for (int i = 0; i < count; i += 16) _mm512_storeu_ps(values + i, factor * _mm512_loadu_ps(values + i));
}
inline float measure_rms(const float *values, int count) { return sqrtf(sum_products(values, values, count) / count); }

// Rows are padded with zeros to a multiple of 16.
struct Matrix {
    int row_count = 0, column_count = 0, stride = 0;
    Floats values;

    Matrix() = default;
    Matrix(int rows, int columns) : row_count(rows), column_count(columns), stride((columns + 15) & ~15), values(rows * stride) {}
    Matrix(int rows, int columns, const float *source) : row_count(rows), column_count(columns), stride(columns), values(source, source + rows * columns) {}
    float *operator[](int row) { return values.data() + row * stride; }
    const float *operator[](int row) const { return values.data() + row * stride; }
    float get_rms() const { return sqrtf(sum_products((*this)[0], (*this)[0], values.size()) / (row_count * column_count)); }
    Matrix &scale(float factor) { return scale_values((*this)[0], factor, values.size()), *this; }
    Matrix &add(const Matrix &other, float factor) { return add_scaled((*this)[0], other[0], factor, values.size()), *this; }
    Matrix &scale_to_rms(float rms) { return scale(rms / std::max(get_rms(), 1e-20f)); }
    Matrix &clip_rms(float limit) { return get_rms() > limit ? scale_to_rms(limit) : *this; }
    Matrix &normalize_rows() {
        FOR(row, row_count) scale_values((*this)[row], 1 / (sqrtf(sum_products((*this)[row], (*this)[row], stride)) + 1e-12f), stride);
        return *this;
    }
    Matrix transpose() const {
        Matrix result(column_count, row_count);
        for (int row = 0; row < row_count; row += 16)
            for (int column = 0; column < column_count; column += 16) {
                __m512 tile[16];
                FOR(i, 16) tile[i] = row + i < row_count ? _mm512_load_ps((*this)[row + i] + column) : _mm512_setzero_ps();
                transpose_words(tile);
                FOR(i, std::min(16, column_count - column)) _mm512_store_ps(result[column + i] + row, tile[i]);
            }
        return result;
    }
};

template <int vector_count> void multiply_columns(const Matrix &left, const Matrix &right, int column, Matrix &result) {
    for (int first = 0; first < left.row_count; first += 8) {
        __m512 sums[8][vector_count] = {};
        const float *rows[8];
        FOR(i, 8) rows[i] = left[std::min(first + i, left.row_count - 1)];
        FOR(level, left.column_count) {
#pragma GCC unroll 8
            FOR(i, 8) FOR(j, vector_count) sums[i][j] += rows[i][level] * _mm512_load_ps(right[level] + column + 16 * j);
        }
#pragma GCC unroll 8
        FOR(i, 8) if (first + i < left.row_count) FOR(j, vector_count) _mm512_store_ps(result[first + i] + column + 16 * j, sums[i][j]);
    }
}

inline Matrix operator*(const Matrix &left, const Matrix &right) {
    Matrix result(left.row_count, right.column_count);
    for (int column = 0; column < right.stride; column += 32)
        (column + 16 < right.stride ? multiply_columns<2> : multiply_columns<1>)(left, right, column, result);
    return result;
}

// As native/tile_codec.h.
inline void quantize_rows(float *values, int row_count, int count, float bits) {
    if (bits >= 8) return;
    const float half = exp2f(bits) / 2, step_per_rms = bits == 1 ? 1.596f : bits == 2 ? 0.9957f : 0.3352f;
    FOR(row, row_count) {
        float *items = values + row * count, square_sum = sum_products(items, items, count), product = 0;
        if (square_sum < 1e-30f) continue;
        if (bits < 1) {
            const int stride = count / 16;
            FOR(group, 2 * stride) {
                float *first = items + group / stride * 8 * stride + group % stride, largest = 0;
                int position = 0;
                FOR(i, 8) position = fabsf(first[i * stride]) > fabsf(largest) ? (largest = first[i * stride], i) : position, first[i * stride] = 0;
                first[position * stride] = copysignf(1, largest), product += fabsf(largest);
            }
        } else {
            const float gain = 1 / (step_per_rms * sqrtf(square_sum / count));
            __m512 products = _mm512_setzero_ps();
            for (int i = 0; i < count; i += 16) {
                __m512 value = _mm512_loadu_ps(items + i), level = _mm512_roundscale_ps(value * gain, 9) + 0.5f;
                level = _mm512_min_ps(_mm512_max_ps(level, _mm512_set1_ps(0.5f - half)), _mm512_set1_ps(half - 0.5f));
                products += level * value, _mm512_storeu_ps(items + i, level);
            }
            product = _mm512_reduce_add_ps(products);
        }
        scale_values(items, square_sum / product, count);
    }
}

// One-sided Jacobi rotations of the rows of [gram | identity].
inline Matrix find_principal_axes(const Matrix &values) {
    Matrix gram = values * values.transpose(), axes(gram.row_count, gram.row_count);
    const int count = gram.row_count, stride = gram.stride;
    gram.scale_to_rms(1);
    float squares[count];
    FOR(row, count) axes[row][row] = 1;
    FOR(sweep, 3) {
        FOR(row, count) squares[row] = sum_products(gram[row], gram[row], stride);
        for (int mask = 1; mask < 2 * count; mask++) {
            int firsts[count], pair_count = 0;
            float products[count], differences[count], cosines[count], tangents[count];
            FOR(row, count) if (int other = row ^ mask; row < other && other < count)
                firsts[pair_count] = row, differences[pair_count] = squares[other] - squares[row], products[pair_count++] = sum_products(gram[row], gram[other], stride);
            FOR(i, pair_count) {
                tangents[i] = 2 * products[i] / copysignf(fabsf(differences[i]) + sqrtf(differences[i] * differences[i] + 4 * products[i] * products[i]) + 1e-18f, differences[i]);
                cosines[i] = 1 / sqrtf(1 + tangents[i] * tangents[i]);
            }
            FOR(i, pair_count) {
                const int row = firsts[i], other = row ^ mask;
                const float cosine = cosines[i], sine = cosine * tangents[i];
                squares[row] -= tangents[i] * products[i], squares[other] += tangents[i] * products[i];
                for (Matrix *matrix : {&gram, &axes}) FOR(part, stride / 16) {
                    __m512 &first = ((__m512 *)(*matrix)[row])[part], &second = ((__m512 *)(*matrix)[other])[part], value = first;
                    first = cosine * value - sine * second, second = sine * value + cosine * second;
                }
            }
        }
    }
    return axes;
}

// Returns the bits that the entropy coder of native/component_codec.h takes for a row with this variance and step.
inline float measure_code_length(const float *values, int count, float variance, float step) {
    constexpr int MODEL_COUNT = 36, CODE_COUNT = 128;
    static const Floats lengths = [] {
        Floats masses(MODEL_COUNT * CODE_COUNT);
        FOR(model, MODEL_COUNT) {
            float *row = &masses[model * CODE_COUNT], total = 0, model_variance = exp2f(model / 2 - 6) * (model % 2 ? 1.75f : 1.25f);
            FOR(sample, 8 * CODE_COUNT - 4) {
                const float mass = powf(1 + powf((sample + 0.5f) / 8, 2) / (5 * model_variance), -4);
                row[(sample + 4) / 8] += sample < 4 ? 2 * mass : mass, total += 2 * mass;
            }
            FOR(code, CODE_COUNT) row[code] = std::min(13.0f, -log2f(row[code] / total));
        }
        return masses;
    }();
    const int model = std::clamp((std::bit_cast<int>(variance / step / step) >> 22) - (127 - 6) * 2, 0, MODEL_COUNT - 1);
    __m512 sum = _mm512_setzero_ps();
    for (int i = 0; i < count; i += 16) {
        const __m512 codes = _mm512_min_ps(_mm512_abs_ps(_mm512_load_ps(values + i) * (1 / step)), _mm512_set1_ps(CODE_COUNT - 1));
        sum += _mm512_i32gather_ps(_mm512_cvtps_epi32(codes), &lengths[model * CODE_COUNT], 4);
    }
    return _mm512_reduce_add_ps(sum);
}

// As native/component_codec.h, at a step whose codes take `bits` a value, within 0.015.
inline Matrix quantize_components(const Matrix &values, float bits) {
    Matrix axes = find_principal_axes(values), rows = axes * values;
    const int count = rows.row_count;
    float variances[count], roots[count], total = 0;
    FOR(row, count) variances[row] = sum_products(rows[row], rows[row], rows.stride) / rows.stride + 1e-20f;
    FOR(row, count) roots[row] = sqrtf(sqrtf(sqrtf(variances[row]))), total += variances[row] /= roots[row] * roots[row];
    float step = sqrtf(total / count);
    FOR(iteration, 6) {
        float sum = 0;
        FOR(row, count) sum += log2f(std::max(1.0f, 17.08f * variances[row] / step / step + 0.6f));
        step *= exp2f(sum / 2 / count - bits);
    }
    FOR(iteration, 4) {
        float excess_bits = -bits;
        FOR(row, count) excess_bits += measure_code_length(rows[row], rows.stride, variances[row] * roots[row] * roots[row], step * roots[row]) / rows.values.size();
        if (fabsf(excess_bits) < 0.015f) break;
        step *= exp2f(excess_bits);
    }
    FOR(row, count) {
        __m512 products = _mm512_setzero_ps(), squares = products;
        FOR(part, rows.stride / 16) {
            __m512 &value = ((__m512 *)rows[row])[part], level = _mm512_roundscale_ps(value * (1 / (step * roots[row])), 8);
            products += level * value, squares += level * level, value = level;
        }
        scale_values(rows[row], _mm512_reduce_add_ps(products) / std::max(1.0f, _mm512_reduce_add_ps(squares)), rows.stride);
    }
    return axes.transpose() * rows;
}
