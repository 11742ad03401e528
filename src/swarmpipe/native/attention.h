/* Causal grouped-query attention, one key head and one block of QUERY_BLOCK queries at a time.

   Scores are stored [key][query], so the softmax runs down the columns and needs no reduction across lanes. The
   gradient of a key sums over query blocks from the last to the first, so sequence chunks do not change its bits. */
#pragma once
#include "matmul.h"

#define BLOCK_VECTORS (QUERY_BLOCK / LANES)

enum { OPERAND, SCORES, PRODUCT, KEYS, VALUE_COLUMNS, KEY_COLUMNS, KEY_SUMS, VALUE_SUMS, SCORE_SUMS, BUFFER_COUNT };

/* One key head of one sequence. Row 0 of each array is token 0, except in `output`, where it is token `start`. */
typedef struct {
    Array queries, output; /* [token, query heads of the group] */
    Array key, value;      /* [token, head_width] */
    Size start;
    bool is_bfloat16;
    float scale;
    float *buffers[BUFFER_COUNT];
} Group;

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

static void copy_rows(Array source, Array target) {
    for (Size row = 0; row < target.row_count; row++)
        for (Size column = 0; column < target.column_count; column += LANES) {
            Size count = target.column_count - column;
            store_prefix(get_row(target, row) + column, count, load_prefix(get_row(source, row) + column, count));
        }
}

/* Returns rows @ queries.T as [key_count][QUERY_BLOCK] in `buffer`. The columns beyond the queries are zero. */
static Array multiply_queries(const Group *group, Panels rows, Size key_count, Array queries, float *buffer) {
    Array product = view_floats(buffer, key_count, QUERY_BLOCK);
    if (queries.row_count < QUERY_BLOCK) memset(buffer, 0, 4 * key_count * QUERY_BLOCK);
    product.column_count = queries.row_count;
    Panels columns = pack_right(queries, group->is_bfloat16, group->buffers[OPERAND]);
    multiply_panels(rows, columns, queries.column_count, product, false);
    return product;
}

/* Returns the probabilities [key][query] of `queries`, the first of which is token `start`. */
static Array compute_probabilities(const Group *group, Panels keys, Array queries, Size start) {
    Array scores = multiply_queries(group, keys, start + queries.row_count, queries, group->buffers[SCORES]);
    Vector *rows = scores.data, maximum[BLOCK_VECTORS], sum[BLOCK_VECTORS];
    Size vector_count = BLOCK_VECTORS * scores.row_count;
    UNROLL for (int part = 0; part < BLOCK_VECTORS; part++) maximum[part] = rows[part], sum[part] = broadcast(0);
    for (Size key = start; key < scores.row_count; key++)
        UNROLL for (int part = 0; part < BLOCK_VECTORS; part++) {
            Integers is_future = get_lane_indices() < (int32_t)(key - start - part * LANES);
            Vector *score = rows + BLOCK_VECTORS * key + part;
            *score = select_lanes(is_future, broadcast(-INFINITY), *score);
        }
    for (Size index = 0; index < vector_count; index += BLOCK_VECTORS)
        UNROLL for (int part = 0; part < BLOCK_VECTORS; part++)
            maximum[part] = get_maximum(maximum[part], rows[index + part]);
    float scale = group->scale;
    for (Size index = 0; index < vector_count; index += BLOCK_VECTORS)
        UNROLL for (int part = 0; part < BLOCK_VECTORS; part++)
            sum[part] += rows[index + part] = compute_exp((rows[index + part] - maximum[part]) * scale);
    UNROLL for (int part = 0; part < BLOCK_VECTORS; part++) sum[part] = 1 / sum[part];
    for (Size index = 0; index < vector_count; index += BLOCK_VECTORS)
        UNROLL for (int part = 0; part < BLOCK_VECTORS; part++) rows[index + part] *= sum[part];
    return scores;
}

/* target[query, :] = sum over keys of weights[key][query] * rows[key, :], where `columns` is rows.T, packed. */
static void combine_rows(const Group *group, Panels columns, Array weights, Array target) {
    Array sums = view_floats(group->buffers[PRODUCT], target.column_count, QUERY_BLOCK);
    sums.column_count = round_up(weights.column_count, RIGHT_WIDTH);
    Panels right = pack_right(transpose_array(weights), group->is_bfloat16, group->buffers[OPERAND]);
    multiply_panels(columns, right, weights.row_count, sums, false);
    copy_transposed(sums, target);
}

/* target[key, :] += sum over queries of weights[key][query] * rows[query, :] */
static void distribute_rows(const Group *group, Array weights, Array rows, Array target) {
    target.row_count = weights.row_count;
    Panels left = pack_left(weights, group->is_bfloat16, group->buffers[OPERAND]);
    Panels right = pack_right(transpose_array(rows), group->is_bfloat16, group->buffers[PRODUCT]);
    multiply_panels(left, right, rows.row_count, target, true);
}

static void attend_group(const Group *group) {
    Size width = group->key.column_count;
    Panels keys = pack_left(group->key, group->is_bfloat16, group->buffers[KEYS]);
    Panels value_columns = pack_left(transpose_array(group->value), group->is_bfloat16, group->buffers[VALUE_COLUMNS]);
    for (Size start = group->start; start < group->key.row_count; start += QUERY_BLOCK)
        for (Size column = 0; column < group->queries.column_count; column += width) {
            Array queries = slice_array(group->queries, start, QUERY_BLOCK, column, width);
            combine_rows(group, value_columns, compute_probabilities(group, keys, queries, start),
                         slice_array(group->output, start - group->start, QUERY_BLOCK, column, width));
        }
}

/* Replaces the gradient of the probabilities by the gradient of the unscaled scores. */
static void differentiate_softmax(Array probabilities, Array gradient, float scale) {
    Vector *weights = probabilities.data, *values = gradient.data, mean[BLOCK_VECTORS] = {{0}};
    Size vector_count = BLOCK_VECTORS * gradient.row_count;
    for (Size index = 0; index < vector_count; index += BLOCK_VECTORS)
        UNROLL for (int part = 0; part < BLOCK_VECTORS; part++)
            mean[part] = multiply_add(weights[index + part], values[index + part], mean[part]);
    for (Size index = 0; index < vector_count; index += BLOCK_VECTORS)
        UNROLL for (int part = 0; part < BLOCK_VECTORS; part++)
            values[index + part] = (values[index + part] - mean[part]) * weights[index + part] * scale;
}

/* group->output holds the output's gradient. Sets gradient->queries, and adds to gradient->key and ->value. */
static void differentiate_group(const Group *group, const Group *gradient) {
    Size key_count = group->key.row_count, width = group->key.column_count;
    float *const *buffers = group->buffers;
    Panels keys = pack_left(group->key, group->is_bfloat16, buffers[KEYS]);
    Panels values = pack_left(group->value, group->is_bfloat16, buffers[VALUE_COLUMNS]);
    Panels key_columns = pack_left(transpose_array(group->key), group->is_bfloat16, buffers[KEY_COLUMNS]);
    Array key_sums = view_floats(buffers[KEY_SUMS], key_count, width);
    Array value_sums = view_floats(buffers[VALUE_SUMS], key_count, width);
    copy_rows(gradient->key, key_sums);
    copy_rows(gradient->value, value_sums);
    for (Size start = round_up(key_count, QUERY_BLOCK) - QUERY_BLOCK; start >= group->start; start -= QUERY_BLOCK)
        for (Size column = 0; column < group->queries.column_count; column += width) {
            Array queries = slice_array(group->queries, start, QUERY_BLOCK, column, width);
            Array output_gradient = slice_array(group->output, start - group->start, QUERY_BLOCK, column, width);
            Array probabilities = compute_probabilities(group, keys, queries, start);
            Array score_gradient =
                multiply_queries(group, values, probabilities.row_count, output_gradient, buffers[SCORE_SUMS]);
            differentiate_softmax(probabilities, score_gradient, group->scale);
            distribute_rows(group, probabilities, output_gradient, value_sums);
            distribute_rows(group, score_gradient, queries, key_sums);
            combine_rows(group, key_columns, score_gradient,
                         slice_array(gradient->queries, start, QUERY_BLOCK, column, width));
        }
    copy_rows(key_sums, gradient->key);
    copy_rows(value_sums, gradient->value);
}

/* See attend. `gradient` is NULL in the forward pass. */
static const char *process_groups(Array heads, Array output, const Array *gradient, const double *numbers) {
    Size sequence_count = numbers[0], start = numbers[1], width = numbers[2], query_width = output.column_count;
    Size key_width = (heads.column_count - query_width) / 2, first_group = numbers[4], end_group = numbers[5];
    bool is_bfloat16 = numbers[3];
    REQUIRE((is_bfloat16 || WORD_DEPTH == 1) && sequence_count > 0 && width > 0 && key_width > 0);
    REQUIRE(heads.column_stride == 1 && key_width % width == 0 && query_width > 0 && query_width % key_width == 0);
    REQUIRE(heads.row_count % sequence_count == 0 && output.row_count % sequence_count == 0);
    REQUIRE(!gradient || has_shape(*gradient, heads.row_count, heads.column_count));
    Size token_count = heads.row_count / sequence_count, chunk_size = output.row_count / sequence_count;
    Size stop = start + chunk_size, key_head_count = key_width / width, group_width = query_width / key_head_count;
    REQUIRE(start >= 0 && start % QUERY_BLOCK == 0 && chunk_size > 0 && stop <= token_count);
    REQUIRE(first_group >= 0 && end_group <= sequence_count * key_head_count);
    Size buffer_size = round_up(stop, QUERY_BLOCK) * round_up(width, QUERY_BLOCK);
    void *workspace = get_workspace(TASK_WORKSPACE, 4 * buffer_size * BUFFER_COUNT);
    REQUIRE(workspace != NULL);
    Group groups[2] = {{.start = start, .is_bfloat16 = is_bfloat16, .scale = 1 / sqrtf(width)}};
    for (int index = 0; index < BUFFER_COUNT; index++)
        groups[0].buffers[index] = (float *)workspace + index * buffer_size;
    for (Size index = first_group; index < end_group; index++) {
        Size sequence = index / key_head_count, head = index % key_head_count, row = sequence * token_count;
        for (int side = 0; side < (gradient ? 2 : 1); side++) {
            Array source = side ? *gradient : heads;
            groups[side].queries = slice_array(source, row, stop, head * group_width, group_width);
            groups[side].key = slice_array(source, row, stop, query_width + head * width, width);
            groups[side].value = slice_array(source, row, stop, query_width + key_width + head * width, width);
        }
        groups[0].output = slice_array(output, sequence * chunk_size, chunk_size, head * group_width, group_width);
        gradient ? differentiate_group(groups, groups + 1) : attend_group(groups);
    }
    return NULL;
}

/* attend(heads[sequence and token, q | k | v], output[sequence and token of the chunk, q], sequence_count, start,
   head_width, is_bfloat16, first_group, end_group): the chunk begins at token `start`. Groups are numbered by
   sequence, then by key head. */
KERNEL(attend, "sFnnnnnn") { return process_groups(arrays[0], arrays[1], NULL, numbers); }

/* differentiate_attention(heads, output_gradient, head_gradient, ...): sets the gradient of the chunk's queries, and
   adds to that of the keys and values up to its end. */
KERNEL(differentiate_attention, "sfFnnnnnn") { return process_groups(arrays[0], arrays[1], arrays + 2, numbers); }

/* rotate_heads(rows, rotary[token, cosines | sines], first_row, direction): applies the rotary embedding (direction 1)
   or its transpose (-1) to every head in place. Row i is token (first_row + i) modulo the rows of rotary. */
KERNEL(rotate_heads, "Rfnn") {
    Array rows = arrays[0], rotary = arrays[1];
    Size half = rotary.column_count / 2, first_row = numbers[0];
    REQUIRE(half > 0 && rows.column_count % (2 * half) == 0 && rotary.row_count > 0 && first_row >= 0);
    for (Size row = 0; row < rows.row_count; row++)
        for (Size column = 0; column < half; column += LANES) {
            float *angles = get_row(rotary, (first_row + row) % rotary.row_count) + column;
            Size count = half - column;
            Vector cosine = load_prefix(angles, count), sine = load_prefix(angles + half, count) * (float)numbers[1];
            for (Size head = 0; head < rows.column_count; head += 2 * half) {
                float *values = get_row(rows, row) + head + column;
                Vector first = load_prefix(values, count), second = load_prefix(values + half, count);
                store_prefix(values, count, first * cosine - second * sine);
                store_prefix(values + half, count, second * cosine + first * sine);
            }
        }
    return NULL;
}
