/* attention.h for one chunk of one sequence. Scores and weights are [head and key, query of the chunk], and have values
   only for the keys up to the end of each block of queries. Weights are scores that are ready for a product.

   The numbers of every kernel are the chunk's first token, its end, head_width and the query heads of a key head. */
#pragma once
#include "float_products.h"

#define ATTENTION_NUMBERS \
    [[maybe_unused]] const int start = a.numbers[0], key_count = a.numbers[1], width = a.numbers[2], \
                               group_size = a.numbers[3]

/* (scores, keys or values, queries or output gradients) */
template <class Item>
INLINE void compute_scores(StepBuffers &buffers, const Arguments &a) {
    ATTENTION_NUMBERS;
    const int head = blockIdx.z, first_key = 128 * blockIdx.x, first_query = 128 * blockIdx.y;
    if (first_key >= start + first_query + 128) return;
    const Array keys = slice_columns(a.arrays[1], head / group_size * width, width);
    const Array queries = slice_columns(a.arrays[2], head * width, width);
    multiply_items<Item, true, true>(
        buffers, slice_rows(a.arrays[0], head * key_count, key_count), false, (width + STEP_DEPTH - 1) / STEP_DEPTH,
        [&](int step) { return get_step<true>(keys, first_key, STEP_DEPTH * step); },
        [&](int step) { return get_step<true>(queries, first_query, STEP_DEPTH * step); },
        [&](int) { return get_warp_row() < min(key_count, start + first_query + ((int)threadIdx.x & 32) * 2 + 64); });
}

/* (weights, rows[key], target[query]): target = weights.T @ rows */
template <class Item>
INLINE void combine_rows(StepBuffers &buffers, const Arguments &a) {
    ATTENTION_NUMBERS;
    const int head = blockIdx.z, first_query = 128 * blockIdx.x;
    const Array weights = slice_rows(a.arrays[0], head * key_count, key_count);
    const Array rows = slice_columns(a.arrays[1], head / group_size * width, width);
    multiply_items<Item, false, false>(
        buffers, slice_columns(a.arrays[2], head * width, width), false,
        (min(key_count, start + first_query + 128) + STEP_DEPTH - 1) / STEP_DEPTH,
        [&](int step) { return get_step<false>(weights, first_query, STEP_DEPTH * step); },
        [&](int step) { return get_step<false>(rows, 128 * blockIdx.y, STEP_DEPTH * step); },
        [&](int step) { return STEP_DEPTH * step < start + get_warp_row() + QUERY_BLOCK; });
}

/* (weights, rows[query], target[key]): target += weights @ rows. It adds the blocks of queries from the last to the
   first, and within a block the heads of the group in order. */
template <class Item>
INLINE void distribute_rows(StepBuffers &buffers, const Arguments &a) {
    ATTENTION_NUMBERS;
    const int group = blockIdx.z, first_key = 128 * blockIdx.x, last_block = (key_count - start - 1) / QUERY_BLOCK;
    const unsigned block_step_count = QUERY_BLOCK / STEP_DEPTH;
    auto get_head = [&](unsigned step) { return group * group_size + (int)(step / block_step_count % group_size); };
    auto get_query = [&](unsigned step) {
        return QUERY_BLOCK * (last_block - (int)(step / block_step_count / group_size)) +
               STEP_DEPTH * (int)(step % block_step_count);
    };
    multiply_items<Item, true, false>(
        buffers, slice_columns(a.arrays[2], group * width, width), true,
        (last_block + 1 - max(0, first_key - start) / QUERY_BLOCK) * group_size * block_step_count,
        [&](int step) {
            return get_step<true>(slice_rows(a.arrays[0], get_head(step) * key_count, key_count), first_key, get_query(step));
        },
        [&](int step) {
            return get_step<false>(slice_columns(a.arrays[1], get_head(step) * width, width), 128 * blockIdx.y, get_query(step));
        },
        [&](int step) { return get_warp_row() <= start + get_query(step); });
}

PRODUCT_KERNELS(compute_scores, compute_scores<Item>)
PRODUCT_KERNELS(combine_rows, combine_rows<Item>)
PRODUCT_KERNELS(distribute_rows, distribute_rows<Item>)

#define WARP_COUNT (THREAD_COUNT / 32)
#define WARP_KEYS 8 /* whose loads a thread has in flight */
#define TILE_KEYS (WARP_COUNT * WARP_KEYS)

/* apply_softmax(scores, weights, scale), or apply_softmax(scores, weights, gradient of the probabilities, weights of
   the gradient of the unscaled scores, scale). A block of threads takes one block of queries, and a lane one query.
   All warps compute the terms of its sums, and the first adds them in the order of the keys. */
KERNEL(apply_softmax, 4) {
    alignas(8) __shared__ float terms[2][TILE_KEYS][QUERY_BLOCK][2], results[WARP_COUNT][QUERY_BLOCK];
    ATTENTION_NUMBERS;
    const int lane = threadIdx.x % 32, warp = threadIdx.x / 32, first_row = blockIdx.y * key_count;
    const int first_query = QUERY_BLOCK * (gridDim.x - 1 - blockIdx.x); /* the longest blocks start first */
    const int query = min(first_query + lane, key_count - start - 1), stride = a.arrays[0].row_stride;
    const int count = min(key_count, start + first_query + QUERY_BLOCK);
    const float *scores = &get_item(a.arrays[0], first_row, query);
    const float *gradient = a.arrays[2].data ? &get_item(a.arrays[2], first_row, query) : NULL;
    /* Calls visit(key, score, gradient) for this warp's keys of a tile. A key beyond count repeats the last one. */
    auto visit_keys = [&](int first_key, bool has_gradient, auto visit) {
        float values[WARP_KEYS][2];
        UNROLL for (int index = 0; index < WARP_KEYS; index++) {
            int offset = min(first_key + WARP_KEYS * warp + index, count - 1) * stride;
            values[index][0] = scores[offset], values[index][1] = has_gradient ? gradient[offset] : 1;
        }
        UNROLL for (int index = 0; index < WARP_KEYS; index++) {
            int key = first_key + WARP_KEYS * warp + index;
            visit(key, key > start + query ? -INFINITY : values[index][0], values[index][1]);
        }
    };
    /* Returns the chain of get_weight(score) times the gradient, or times 1. */
    auto sum_keys = [&](bool has_gradient, auto get_weight) {
        float sum = 0;
        for (int first_key = 0; first_key < count; first_key += TILE_KEYS) {
            auto &tile = terms[first_key / TILE_KEYS & 1];
            visit_keys(first_key, has_gradient, [&](int key, float score, float factor) {
                *(Words<2> *)tile[key - first_key][lane] = {view_bits(get_weight(score)), view_bits(factor)};
            });
            __syncthreads();
            if (warp) continue;
            _Pragma("unroll 16") for (int key = 0; key < min(TILE_KEYS, count - first_key); key++) {
                Words<2> pair = *(Words<2> *)tile[key][lane];
                sum = multiply_add(view_vector(pair.words[0]), view_vector(pair.words[1]), sum);
            }
        }
        if (!warp) results[0][lane] = sum;
        __syncthreads();
        return results[0][lane];
    };

    float maximum = -INFINITY;
    for (int first_key = 0; first_key < count; first_key += TILE_KEYS)
        visit_keys(first_key, false, [&](int, float score, float) { maximum = get_maximum(maximum, score); });
    results[warp][lane] = maximum;
    __syncthreads();
    UNROLL for (int other = 0; other < WARP_COUNT; other++) maximum = get_maximum(maximum, results[other][lane]);
    auto exponentiate = [&](float score) { return compute_exp((score - maximum) * a.scalar); };
    const float inverse = 1 / sum_keys(false, exponentiate);
    auto get_probability = [&](float score) { return exponentiate(score) * inverse; };
    const float mean = gradient ? sum_keys(true, get_probability) : 0;
    for (int first_key = 0; first_key < count && query == first_query + lane; first_key += TILE_KEYS)
        visit_keys(first_key, gradient, [&](int key, float score, float value) {
            if (key >= count) return;
            float probability = get_probability(score);
            store_value(a.arrays[1], first_row + key, query, probability);
            if (gradient) store_value(a.arrays[3], first_row + key, query, (value - mean) * probability * a.scalar);
        });
}

/* rotate_heads(rows, rotary, direction) */
KERNEL(rotate_heads, 4) {
    const int half = a.arrays[1].column_count / 2, padded_half = (half + 3) & ~3;
    SELECT_COLUMNS(a.arrays[0].row_count, a.arrays[0].column_count / (2 * half) * padded_half, 4);
    const int offset = column % padded_half, first_column = column / padded_half * 2 * half;
    const int token = row % a.arrays[1].row_count;
    float angles[2][4], values[2][4], rotated[2][4];
    UNROLL for (int side = 0; side < 2; side++) {
        load_values(slice_columns(a.arrays[1], side * half, half), token, offset, angles[side]);
        load_values(slice_columns(a.arrays[0], first_column + side * half, half), row, offset, values[side]);
    }
    UNROLL for (int part = 0; part < 4; part++) {
        float cosine = angles[0][part], sine = angles[1][part] * a.numbers[0];
        rotated[0][part] = values[0][part] * cosine - values[1][part] * sine;
        rotated[1][part] = values[1][part] * cosine + values[0][part] * sine;
    }
    UNROLL for (int side = 0; side < 2; side++)
        store_values(slice_columns(a.arrays[0], first_column + side * half, half), row, offset, rotated[side]);
}
