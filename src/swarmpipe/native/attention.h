/* Causal attention, one head and one block of RIGHT_WIDTH queries at a time.

   Scores are stored [key][query], so the softmax runs down the columns and needs no reduction across lanes. */
#pragma once
#include "matmul.h"

#define SCRATCH_BUFFER_COUNT 9

typedef struct {
    Array query, key, value, output; /* [token, head_width] */
    float scale;
    float *buffers[SCRATCH_BUFFER_COUNT];
} Head;

INLINE Array view_floats(float *data, Size row_count, Size column_count) {
    return (Array){data, row_count, column_count, column_count, 1, 4};
}

static void copy_transposed(Array source, Array target) {
    for (Size row = 0; row < target.row_count; row += LANES)
        for (Size column = 0; column < target.column_count; column += LANES) {
            Vector block[LANES];
#pragma GCC unroll 16
            for (int lane = 0; lane < LANES; lane++)
                block[lane] = load_prefix(get_row(source, column + lane) + row,
                                          column + lane < source.row_count ? LANES : 0);
            transpose_block(block);
#pragma GCC unroll 16
            for (int lane = 0; lane < LANES; lane++)
                if (row + lane < target.row_count)
                    store_prefix(get_row(target, row + lane) + column, target.column_count - column, block[lane]);
        }
}

/* Returns the probabilities [key][query] of the queries from index `start` on, in buffers[1]. */
static Array compute_probabilities(const Head *head, Panels keys, Size start) {
    Array queries = slice_array(head->query, start, RIGHT_WIDTH, 0, head->query.column_count);
    Array scores = view_floats(head->buffers[1], start + queries.row_count, RIGHT_WIDTH);
    multiply_panels(keys, pack_right(queries, head->buffers[0]), queries.column_count, scores, false);
    Vector *rows = scores.data, maximum[2] = {rows[0], rows[1]}, sum[2] = {{0}, {0}};
    for (Size key = start; key < scores.row_count; key++)
        for (int half = 0; half < 2; half++) {
            Integers is_future = get_lane_indices() < (int32_t)(key - start - half * LANES);
            rows[2 * key + half] = select_lanes(is_future, broadcast(-INFINITY), rows[2 * key + half]);
        }
    for (Size index = 0; index < 2 * scores.row_count; index += 2)
        for (int half = 0; half < 2; half++) maximum[half] = get_maximum(maximum[half], rows[index + half]);
    float scale = head->scale;
    for (Size index = 0; index < 2 * scores.row_count; index += 2)
        for (int half = 0; half < 2; half++)
            sum[half] += rows[index + half] = compute_exp((rows[index + half] - maximum[half]) * scale);
    Vector inverse[2] = {1 / sum[0], 1 / sum[1]};
    for (Size index = 0; index < 2 * scores.row_count; index += 2)
        for (int half = 0; half < 2; half++) rows[index + half] *= inverse[half];
    return scores;
}

/* target[query, :] = sum over keys of weights[key][query] * rows[key, :], where `columns` is rows.T, packed. */
static void combine_rows(const Head *head, Panels columns, Array weights, Array target) {
    Array sums = view_floats(head->buffers[2], target.column_count, RIGHT_WIDTH);
    multiply_panels(columns, pack_right(transpose_array(weights), head->buffers[0]), weights.row_count, sums, false);
    copy_transposed(sums, target);
}

/* target[key, :] += sum over queries of weights[key][query] * rows[query, :] */
static void distribute_rows(const Head *head, Array weights, Array rows, Array target) {
    weights.column_count = rows.row_count;
    target.row_count = weights.row_count;
    multiply_panels(pack_left(weights, head->buffers[0]), pack_right(transpose_array(rows), head->buffers[2]),
                    rows.row_count, target, true);
}

static void attend_head(const Head *head) {
    Panels keys = pack_left(head->key, head->buffers[3]);
    Panels value_columns = pack_left(transpose_array(head->value), head->buffers[4]);
    for (Size start = 0; start < head->query.row_count; start += RIGHT_WIDTH)
        combine_rows(head, value_columns, compute_probabilities(head, keys, start),
                     slice_array(head->output, start, RIGHT_WIDTH, 0, head->output.column_count));
}

/* Replaces the gradient of the probabilities by the gradient of the unscaled scores. */
static void differentiate_softmax(Array probabilities, Array gradient, float scale) {
    Vector *p = probabilities.data, *g = gradient.data, mean[2] = {{0}, {0}};
    for (Size index = 0; index < 2 * gradient.row_count; index += 2)
        for (int half = 0; half < 2; half++) mean[half] += p[index + half] * g[index + half];
    for (Size index = 0; index < 2 * gradient.row_count; index += 2)
        for (int half = 0; half < 2; half++) g[index + half] = (g[index + half] - mean[half]) * p[index + half] * scale;
}

/* head->output holds the output's gradient. Replaces query, key and value by their gradients. */
static void differentiate_head(const Head *head) {
    Size token_count = head->query.row_count, width = head->query.column_count;
    Panels keys = pack_left(head->key, head->buffers[3]), values = pack_left(head->value, head->buffers[4]);
    Panels key_columns = pack_left(transpose_array(head->key), head->buffers[5]);
    Array key_gradient = view_floats(memset(head->buffers[6], 0, 4 * token_count * width), token_count, width);
    Array value_gradient = view_floats(memset(head->buffers[7], 0, 4 * token_count * width), token_count, width);
    for (Size start = 0; start < token_count; start += RIGHT_WIDTH) {
        Array queries = slice_array(head->query, start, RIGHT_WIDTH, 0, width);
        Array output_gradient = slice_array(head->output, start, RIGHT_WIDTH, 0, width);
        Array probabilities = compute_probabilities(head, keys, start);
        Array score_gradient = view_floats(head->buffers[8], probabilities.row_count, RIGHT_WIDTH);
        multiply_panels(values, pack_right(output_gradient, head->buffers[0]), width, score_gradient, false);
        differentiate_softmax(probabilities, score_gradient, head->scale);
        distribute_rows(head, probabilities, output_gradient, value_gradient);
        distribute_rows(head, score_gradient, queries, key_gradient);
        combine_rows(head, key_columns, score_gradient, queries);
    }
    for (Size token = 0; token < token_count; token++)
        for (Size column = 0; column < width; column += LANES) {
            Size count = width - column;
            store_prefix(get_row(head->key, token) + column, count,
                         load_prefix(get_row(key_gradient, token) + column, count));
            store_prefix(get_row(head->value, token) + column, count,
                         load_prefix(get_row(value_gradient, token) + column, count));
        }
}

/* Applies the rotary embedding in place (direction 1) or its transpose (-1). rotary is [token, cosines | sines]. */
static void rotate_rows(Array rows, Array rotary, float direction) {
    Size half = rows.column_count / 2;
    for (Size token = 0; token < rows.row_count; token++)
        for (Size column = 0; column < half; column += LANES) {
            float *row = get_row(rows, token) + column, *angles = get_row(rotary, token) + column;
            Size count = half - column;
            Vector a = load_prefix(row, count), b = load_prefix(row + half, count);
            Vector cosine = load_prefix(angles, count), sine = load_prefix(angles + half, count) * direction;
            store_prefix(row, count, a * cosine - b * sine);
            store_prefix(row + half, count, b * cosine + a * sine);
        }
}

static const char *process_heads(Array projections, Array rotary, Array output, bool is_backward) {
    Size token_count = rotary.row_count, head_width = rotary.column_count, width = output.column_count;
    REQUIRE(token_count > 0 && head_width > 0 && head_width % 2 == 0 && width % head_width == 0);
    REQUIRE(has_shape(projections, output.row_count, 3 * width) && output.row_count % token_count == 0);
    Size buffer_size = round_up(token_count, RIGHT_WIDTH) * round_up(head_width, RIGHT_WIDTH);
    float *scratch = aligned_alloc(64, 4 * buffer_size * SCRATCH_BUFFER_COUNT);
    REQUIRE(scratch != NULL);
    Head head = {.scale = 1 / sqrtf(head_width)};
    for (int index = 0; index < SCRATCH_BUFFER_COUNT; index++) head.buffers[index] = scratch + index * buffer_size;
    for (Size row = 0; row < output.row_count; row += token_count)
        for (Size column = 0; column < width; column += head_width) {
            head.query = slice_array(projections, row, token_count, column, head_width);
            head.key = slice_array(projections, row, token_count, width + column, head_width);
            head.value = slice_array(projections, row, token_count, 2 * width + column, head_width);
            head.output = slice_array(output, row, token_count, column, head_width);
            if (is_backward) differentiate_head(&head);
            rotate_rows(head.query, rotary, is_backward ? -1 : 1);
            rotate_rows(head.key, rotary, is_backward ? -1 : 1);
            if (!is_backward) attend_head(&head);
        }
    free(scratch);
    return NULL;
}

/* attend(projections[rows, q | k | v], rotary[tokens, head_width], output[rows, width]); rotates q and k in place. */
KERNEL(attend, "FfF") { return process_heads(arrays[0], arrays[1], arrays[2], false); }

/* differentiate_attention(projections, rotary, output_gradient); replaces the rotated projections by the gradient. */
KERNEL(differentiate_attention, "Fff") { return process_heads(arrays[0], arrays[1], arrays[2], true); }
