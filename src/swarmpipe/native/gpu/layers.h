/* layers.h, traces.h and the gate of experts.h. */
#pragma once
#include "device.h"

#define FOR_PARTS UNROLL for (int part = 0; part < 4; part++)

/* Returns the sum over SUM_LANES adjacent threads, in the order of sum_lanes. */
INLINE float sum_threads(float sum) {
    UNROLL for (int mask = SUM_LANES / 2; mask; mask /= 2) sum += exchange_lanes(sum, mask);
    return sum;
}

/* Calls visit(load(column), column) for this thread's chain of a row, in order, with many loads in flight. */
template <class Load, class Visit>
INLINE void visit_chain(int width, Load load, Visit visit) {
    int column = threadIdx.x % SUM_LANES;
    for (; column + 15 * SUM_LANES < width; column += 16 * SUM_LANES) {
        decltype(load(0)) items[16];
        UNROLL for (int index = 0; index < 16; index++) items[index] = load(column + index * SUM_LANES);
        UNROLL for (int index = 0; index < 16; index++) visit(items[index], column + index * SUM_LANES);
    }
    _Pragma("unroll 4") for (; column < width; column += SUM_LANES) visit(load(column), column);
}

#define MEAN_TILE_SIZE (16 * THREAD_COUNT)

/* compute_mean_products(first, second, means[row, segment], gains or nothing). A block of threads takes numbers[0]
   segments, a power of 2. All its threads load them, and SUM_LANES threads add the terms of each. */
KERNEL(compute_mean_products, 4) {
    alignas(16) __shared__ float tiles[2][MEAN_TILE_SIZE];
    const Array &means = a.arrays[2];
    const int width = a.arrays[0].column_count / means.column_count, segment_count = a.numbers[0];
    const int tile_width = MEAN_TILE_SIZE / segment_count, segment_thread_count = THREAD_COUNT / segment_count;
    const int thread = threadIdx.x % segment_thread_count, offset = threadIdx.x / segment_thread_count * tile_width;
    const int index = blockIdx.x * segment_count + threadIdx.x / segment_thread_count;
    const int row = index / means.column_count, segment = index % means.column_count;
    const float *first = &get_item(a.arrays[0], row, segment * width), *second = &get_item(a.arrays[1], row, segment * width);
    const float *gains = (float *)a.arrays[3].data;
    float sum = 0;
    for (int start = 0; start < width; start += tile_width) {
        const int count = row < means.row_count ? min(tile_width, width - start) : 0;
        float values[4][3][4];
        FOR_PARTS if (int column = 4 * (thread + part * segment_thread_count); column < count) {
            load_aligned(first + start + column, values[part][0]), load_aligned(second + start + column, values[part][1]);
            if (gains) load_aligned(gains + start + column, values[part][2]);
        }
        __syncthreads();
        FOR_PARTS if (int column = 4 * (thread + part * segment_thread_count); column < count) {
            UNROLL for (int item = 0; item < 4; item++) values[part][1][item] *= gains ? values[part][2][item] : 1;
            store_aligned(tiles[0] + offset + column, values[part][0]);
            store_aligned(tiles[1] + offset + column, values[part][1]);
        }
        __syncthreads();
        _Pragma("unroll 8") for (int column = thread; thread < SUM_LANES && column < count; column += SUM_LANES)
            sum = multiply_add(tiles[0][offset + column], tiles[1][offset + column], sum);
    }
    sum = sum_threads(sum);
    if (!thread && row < means.row_count) get_item(means, row, segment) = sum / width;
}

/* normalize(inputs, gains, outputs, mean squares, epsilon) */
KERNEL(normalize, 4) {
    SELECT_COLUMNS(a.arrays[0].row_count, a.arrays[0].column_count, 4);
    const int width = a.arrays[1].column_count;
    float values[4], gains[4];
    load_aligned(&get_item(a.arrays[0], row, column), values), load_aligned(&get_item(a.arrays[1], 0, column % width), gains);
    const float scale = 1 / sqrtf(get_item(a.arrays[3], row, column / width) + a.scalar);
    FOR_PARTS values[part] = values[part] * scale * gains[part];
    store_aligned(&get_item(a.arrays[2], row, column), values);
}

/* sum_gain_gradients(inputs, gradient, sums[GAIN_SUM_ROWS rows, column], mean squares, epsilon). A block of threads
   takes SUM_LANES columns of one sum. All its threads compute the terms, and one for each column adds them. */
KERNEL(sum_gain_gradients, 4) {
    __shared__ float terms[THREAD_COUNT][SUM_LANES];
    const int width = a.arrays[2].column_count, segment_count = a.arrays[3].column_count;
    const int lane = threadIdx.x % SUM_LANES, column = SUM_LANES * blockIdx.x + lane, first_row = GAIN_SUM_ROWS * blockIdx.y;
    const int count = min(GAIN_SUM_ROWS, a.arrays[0].row_count - first_row) * segment_count;
    float sum = 0;
    for (int start = 0; start < count; start += THREAD_COUNT) {
        const int tile_count = min(THREAD_COUNT, count - start);
        __syncthreads();
        _Pragma("unroll 2") for (int term = threadIdx.x / SUM_LANES; term < tile_count; term += THREAD_COUNT / SUM_LANES) {
            const int row = first_row + (start + term) / segment_count, segment = (start + term) % segment_count;
            const float input = get_item(a.arrays[0], row, segment * width + column);
            const float gradient = get_item(a.arrays[1], row, segment * width + column);
            terms[term][lane] = gradient * (input * sqrtf(1 / (get_item(a.arrays[3], row, segment) + a.scalar)));
        }
        __syncthreads();
        _Pragma("unroll 8") for (int term = 0; threadIdx.x < SUM_LANES && term < tile_count; term++) sum += terms[term][lane];
    }
    if (threadIdx.x < SUM_LANES) get_item(a.arrays[2], blockIdx.y, column) = sum;
}

/* differentiate_norm(inputs, gains, gradient, mean squares, mean products with the gradient, epsilon) */
KERNEL(differentiate_norm, 4) {
    SELECT_COLUMNS(a.arrays[0].row_count, a.arrays[0].column_count, 4);
    const int width = a.arrays[1].column_count;
    float inputs[4], gains[4], gradient[4];
    load_aligned(&get_item(a.arrays[0], row, column), inputs), load_aligned(&get_item(a.arrays[1], 0, column % width), gains);
    load_aligned(&get_item(a.arrays[2], row, column), gradient);
    const float inverse = 1 / (get_item(a.arrays[3], row, column / width) + a.scalar), scale = sqrtf(inverse);
    const float projection = get_item(a.arrays[4], row, column / width) * inverse;
    FOR_PARTS gradient[part] = (gradient[part] * gains[part] - inputs[part] * projection) * scale;
    store_aligned(&get_item(a.arrays[2], row, column), gradient);
}

/* apply_gate(projections, hidden, scales or nothing, gradient or nothing): hidden = silu(gate) * up * scale. With its
   gradient, which may be `hidden` itself, it also replaces the projections by theirs. */
KERNEL(apply_gate, 4) {
    const int width = a.arrays[1].column_count;
    SELECT_COLUMNS(a.arrays[1].row_count, width, 4);
    const Array gates = slice_columns(a.arrays[0], 0, width), ups = slice_columns(a.arrays[0], width, width);
    const float scale = a.arrays[2].data ? get_item(a.arrays[2], 0, row) : 1;
    float gate[4], up[4], hidden[4] = {};
    load_values(gates, row, column, gate), load_values(ups, row, column, up);
    if (a.arrays[3].data) load_values(a.arrays[3], row, column, hidden);
    FOR_PARTS {
        GateTerms terms = compute_gate_terms(gate[part], up[part], hidden[part] * scale);
        hidden[part] = terms.hidden * scale, gate[part] = terms.gate_gradient, up[part] = terms.up_gradient;
    }
    store_values(a.arrays[1], row, column, hidden);
    if (a.arrays[3].data) store_values(gates, row, column, gate), store_values(ups, row, column, up);
}

/* sum_row_products(first, second, sums[1, row]): SUM_LANES threads take one row. */
KERNEL(sum_row_products, 4) {
    const int row = (blockIdx.x * THREAD_COUNT + threadIdx.x) / SUM_LANES;
    const int width = row < a.arrays[0].row_count ? a.arrays[0].column_count : 0;
    float sum = 0;
    visit_chain(
        width,
        [&](int column) { return Words<2>{get_item<Bits>(a.arrays[0], row, column), get_item<Bits>(a.arrays[1], row, column)}; },
        [&](Words<2> pair, int) { sum = multiply_add(view_vector(pair.words[0]), view_vector(pair.words[1]), sum); });
    if (width % SUM_LANES && threadIdx.x % SUM_LANES >= width % SUM_LANES) sum += 0; /* the CPU's padding */
    sum = sum_threads(sum);
    if (width && threadIdx.x % SUM_LANES == 0) get_item(a.arrays[2], 0, row) = sum;
}

/* copy_values(target, source, accumulate) */
KERNEL(copy_values, 4) {
    SELECT_COLUMNS(a.arrays[0].row_count, a.arrays[0].column_count, 4);
    float values[4], sums[4];
    load_values(a.arrays[1], row, column, values);
    if (a.numbers[0]) {
        load_values(a.arrays[0], row, column, sums);
        FOR_PARTS values[part] = sums[part] + values[part];
    }
    store_values(a.arrays[0], row, column, values);
}

#define THREAD_BYTES 16

/* Calls visit(first, second) for this thread's bytes of two arrays of one shape, whose rows have an even byte count.
   Unlike store_values, it rounds nothing. */
template <class Visit>
INLINE void visit_bytes(const Arguments &a, Visit visit) {
    const int size = a.arrays[0].item_size, row_bytes = a.arrays[0].column_count * size;
    SELECT_COLUMNS(a.arrays[0].row_count, row_bytes, THREAD_BYTES);
    char *first = a.arrays[0].data + (int64_t)row * a.arrays[0].row_stride * size + column;
    char *second = a.arrays[1].data + (int64_t)row * a.arrays[1].row_stride * size + column;
    if (column + THREAD_BYTES <= row_bytes && ((uintptr_t)first | (uintptr_t)second) % THREAD_BYTES == 0)
        return visit(*(Words<4> *)first, *(const Words<4> *)second);
    for (int offset = 0; offset < min(THREAD_BYTES, row_bytes - column); offset += 2)
        visit(*(uint16_t *)(first + offset), *(const uint16_t *)(second + offset));
}

INLINE bool is_equal(uint16_t first, uint16_t second) { return first == second; }
INLINE bool is_equal(Words<4> first, Words<4> second) {
    uint32_t difference = 0;
    FOR_PARTS difference |= first.words[part] ^ second.words[part];
    return !difference;
}

/* copy_bytes(target, source) */
KERNEL(copy_bytes, 4) {
    visit_bytes(a, [](auto &target, const auto &source) { target = source; });
}

/* compare_bytes(first, second, flag): sets the flag if any bit differs. */
KERNEL(compare_bytes, 4) {
    visit_bytes(a, [&](const auto &first, const auto &second) {
        if (!is_equal(first, second)) get_item<uint32_t>(a.arrays[2], 0, 0) = 1;
    });
}

/* gather_rows(rows, source, indices) */
KERNEL(gather_rows, 4) {
    SELECT_COLUMNS(a.arrays[0].row_count, a.arrays[0].column_count, 4);
    float values[4];
    load_values(a.arrays[1], get_item<int>(a.arrays[2], 0, row), column, values);
    store_values(a.arrays[0], row, column, values);
}

/* add_rows(target, rows, distinct target indices, their bounds in the order, order of the rows) */
KERNEL(add_rows, 4) {
    SELECT_COLUMNS(a.arrays[2].column_count, a.arrays[0].column_count, 4);
    const int target_row = get_item<int>(a.arrays[2], 0, row), *bounds = &get_item<int>(a.arrays[3], 0, row);
    float sums[4], values[4];
    load_values(a.arrays[0], target_row, column, sums);
    for (int position = bounds[0]; position < bounds[1]; position++) {
        load_values(a.arrays[1], get_item<int>(a.arrays[4], 0, position), column, values);
        FOR_PARTS sums[part] += values[part];
    }
    store_values(a.arrays[0], target_row, column, sums);
}

/* compute_cross_entropy(logits, targets, losses, scale): SUM_LANES threads take one row. */
KERNEL(compute_cross_entropy, 2) {
    const int row = (blockIdx.x * THREAD_COUNT + threadIdx.x) / SUM_LANES;
    const int count = row < a.arrays[0].row_count ? a.arrays[0].column_count : 0;
    float *logits = &get_item(a.arrays[0], row, 0), maximum = -INFINITY, sum = 0;
    auto load_logit = [&](int column) { return logits[column]; };
    visit_chain(count, load_logit, [&](float logit, int) { maximum = get_maximum(maximum, logit); });
    UNROLL for (int mask = SUM_LANES / 2; mask; mask /= 2) maximum = get_maximum(maximum, exchange_lanes(maximum, mask));
    visit_chain(count, load_logit, [&](float logit, int) { sum += compute_exp(logit - maximum); });
    sum = sum_threads(sum);
    if (!count) return;
    const int target = get_item<int>(a.arrays[1], 0, row);
    if (threadIdx.x % SUM_LANES == target % SUM_LANES)
        get_item(a.arrays[2], 0, row) = (float)compute_log(sum) + (maximum - logits[target]);
    const float factor = a.scalar / sum;
    visit_chain(count, load_logit, [&](float logit, int column) {
        logits[column] = compute_exp(logit - maximum) * factor - (column == target ? a.scalar : 0);
    });
}

/* sum_words(words, sums[1, row]): a checksum of each row, which 32 threads take. */
KERNEL(sum_words, 4) {
    const int row = (blockIdx.x * THREAD_COUNT + threadIdx.x) / 32;
    if (row >= a.arrays[0].row_count) return;
    uint32_t sum = 0;
    _Pragma("unroll 8") for (int column = threadIdx.x % 32; column < a.arrays[0].column_count; column += 32)
        sum += get_item<uint32_t>(a.arrays[0], row, column);
    UNROLL for (int mask = 16; mask; mask /= 2) sum += view_bits(exchange_lanes(view_vector(sum), mask));
    if (threadIdx.x % 32 == 0) get_item<uint32_t>(a.arrays[1], 0, row) = sum;
}

/* pack_trace(values, trace[block, words], mean squares): a thread takes one column of one block. */
KERNEL(pack_trace, 2) {
    __shared__ float inverses[TRACE_ROWS];
    const int width = a.arrays[0].column_count, column = blockIdx.x * THREAD_COUNT + threadIdx.x, block = blockIdx.y;
    const int first_row = TRACE_ROWS * block, row_count = min(TRACE_ROWS, a.arrays[0].row_count - first_row);
    float units[TRACE_ROWS], minimum = 0, maximum = 0;
    UNROLL for (int index = 0; index < TRACE_ROWS; index++)
        units[index] = get_item(a.arrays[0], first_row + min(index, row_count - 1), min(column, width - 1));
    if (threadIdx.x < TRACE_ROWS) {
        float scale = compute_trace_scale(get_item(a.arrays[2], first_row + min((int)threadIdx.x, row_count - 1), 0));
        inverses[threadIdx.x] = 1 / scale;
        if (!blockIdx.x) get_item(a.arrays[1], block, threadIdx.x) = scale;
    }
    __syncthreads();
    if (column >= width) return;
    UNROLL for (int index = 0; index < TRACE_ROWS; index++) {
        float unit = units[index] *= inverses[index];
        minimum = index ? get_minimum(minimum, unit) : unit, maximum = index ? get_maximum(maximum, unit) : unit;
    }
    uint32_t words[TRACE_PLANES] = {choose_trace_cell(minimum, maximum)};
    UNROLL for (int index = 0; index < TRACE_ROWS; index++) {
        uint32_t code = encode_trace_value(units[index], words[0]);
        words[1 + index / 8] |= (code & 15) << index % 8 * 4;
        words[5 + index / 16] |= (code >> 4 & 3) << index % 16 * 2;
    }
    UNROLL for (int plane = 0; plane < TRACE_PLANES; plane++)
        get_item<uint32_t>(a.arrays[1], block, TRACE_ROWS + plane * width + column) = words[plane];
}

/* unpack_trace(values, trace[block, words]), with the grid of pack_trace */
KERNEL(unpack_trace, 4) {
    const int width = a.arrays[0].column_count, column = blockIdx.x * THREAD_COUNT + threadIdx.x, block = blockIdx.y;
    if (column >= width) return;
    uint32_t words[TRACE_PLANES];
    float scales[TRACE_ROWS];
    UNROLL for (int plane = 0; plane < TRACE_PLANES; plane++)
        words[plane] = get_item<uint32_t>(a.arrays[1], block, TRACE_ROWS + plane * width + column);
    UNROLL for (int index = 0; index < TRACE_ROWS; index++) scales[index] = get_item(a.arrays[1], block, index);
    UNROLL for (int index = 0; index < TRACE_ROWS; index++) {
        int code = (words[1 + index / 8] >> index % 8 * 4 & 15) | (words[5 + index / 16] >> index % 16 * 2 & 3) << 4;
        if (int row = TRACE_ROWS * block + index; row < a.arrays[0].row_count)
            get_item(a.arrays[0], row, column) = decode_trace_value(code, words[0]) * scales[index];
    }
}
