/* The int8 products of all the experts of a matrix in one call, with the bits of one product for each expert.

   `bounds` and `indices` are those of group_slots: the rows of an expert are indices[bounds[e] : bounds[e + 1]]. A call
   covers the experts from first_expert to end_expert. */
#pragma once
#include "integer_matmul.h"

#define GRADIENT_BAND_SIZE 128 /* columns of the weight gradient's operands that are gathered together */

typedef struct {
    const int64_t *indices;
    Size count;
} ExpertRows;

INLINE ExpertRows get_expert_rows(Array bounds, Array indices, Size expert) {
    const int64_t *pair = (int64_t *)bounds.data + expert;
    return (ExpertRows){(int64_t *)indices.data + pair[0], pair[1] - pair[0]};
}

static bool are_valid_groups(Array bounds, Array indices, Size row_count, Size first_expert, Size end_expert) {
    const int64_t *positions = bounds.data, *rows = indices.data;
    if (first_expert < 0 || first_expert > end_expert || end_expert >= bounds.column_count) return false;
    if (positions[0]) return false;
    for (Size expert = 0; expert < end_expert; expert++)
        if (positions[expert] > positions[expert + 1] || positions[expert + 1] > indices.column_count) return false;
    bool is_valid = true;
    for (Size position = positions[first_expert]; position < positions[end_expert]; position++)
        is_valid &= (uint64_t)rows[position] < (uint64_t)row_count;
    return is_valid;
}

/* The left operands of the experts follow each other. Returns the panels before that of `expert`. */
INLINE Size count_group_panels(Array bounds, Size expert) {
    Size count = 0;
    for (const int64_t *pair = bounds.data; expert--; pair++) count += count_panels(pair[1] - pair[0]);
    return count;
}

static void quantize_panel(Vector *values, Size depth, bool is_right, Integers *record) {
    if (is_right)
        quantize_block(values, depth, true, record);
    else
        quantize_block(values, depth, false, record);
}

/* Fills `records` with the left operand [group's rows, source's columns]. `values` holds MAX_BLOCK_DEPTH vectors. */
static void quantize_group_rows(Array source, ExpertRows group, Vector *values, Integers *records) {
    Size panel_count = count_panels(group.count);
    for (Size panel = 0; panel < panel_count; panel++) {
        const float *rows[LANES], *next_rows[LANES]; /* a partial panel repeats its last row, which no product stores */
        for (int lane = 0; lane < LANES; lane++) {
            rows[lane] = get_row(source, group.indices[MIN(panel * LANES + lane, group.count - 1)]);
            next_rows[lane] = get_row(source, group.indices[MIN((panel + 1) * LANES + lane, group.count - 1)]);
        }
        Integers *block_records = records;
        for (Size start = 0, depth; start < source.column_count; start += depth) {
            depth = get_block_depth(source.column_count - start);
            for (Size offset = 0; offset < depth; offset += LANES) {
                Size column = start + offset, count = source.column_count - column, ahead = column + MAX_BLOCK_DEPTH;
                Vector block[LANES], signs = VECTOR_AT(depth_signs + offset);
                const float **ahead_rows = ahead < source.column_count ? rows : next_rows;
                if (ahead >= source.column_count) ahead = offset;
                UNROLL for (int lane = 0; lane < LANES; lane++) {
                    block[lane] = load_prefix(rows[lane] + column, count) * signs;
                    __builtin_prefetch(ahead_rows[lane] + ahead, 0, 2);
                }
                transpose_block(block);
                UNROLL for (int lane = 0; lane < LANES; lane++) values[offset + lane] = block[lane];
            }
            quantize_panel(values, depth, false, block_records + panel * get_record_size(depth));
            block_records += panel_count * get_record_size(depth);
        }
    }
}

/* quantize_groups(source, bounds, indices, operand bytes, first_expert, end_expert) */
KERNEL(quantize_groups, "fiiBnn") {
    Array source = arrays[0], bounds = arrays[1];
    Size panel_vectors = count_panel_vectors(source.column_count);
    REQUIRE(are_valid_groups(bounds, arrays[2], source.row_count, numbers[0], numbers[1]));
    REQUIRE(arrays[3].column_count >= 4 * LANES * panel_vectors * count_group_panels(bounds, numbers[1]));
    Vector *values = get_workspace(TASK_WORKSPACE, sizeof(Vector) * MAX_BLOCK_DEPTH);
    REQUIRE(values != NULL);
    Integers *records = (Integers *)arrays[3].data + panel_vectors * count_group_panels(bounds, numbers[0]);
    for (Size expert = numbers[0]; expert < numbers[1]; expert++) {
        ExpertRows group = get_expert_rows(bounds, arrays[2], expert);
        quantize_group_rows(source, group, values, records);
        records += panel_vectors * count_panels(group.count);
    }
    return NULL;
}

/* multiply_groups(left bytes, bounds, indices, target, depth, weight_index_count, first_column, first_expert,
   accumulate, *weights): target[indices] (+)= left @ weights.T from first_column on, for one expert after the other. */
KERNEL(multiply_groups, "biiRnnnnn*") {
    Array bounds = arrays[1], target = arrays[3];
    const Array *weights = arrays + 4;
    Size depth = numbers[0], first_column = numbers[2], first_expert = numbers[3], expert_count = 0;
    Size panel_vectors = count_panel_vectors(depth), right_panel_count = count_panels(numbers[1]);
    for (; weights[expert_count].item_size; expert_count++)
        REQUIRE(has_shape(weights[expert_count], 1, 4 * LANES * right_panel_count * panel_vectors));
    REQUIRE(depth > 0 && first_column >= 0 && first_column % LANES == 0);
    REQUIRE(first_column + target.column_count <= numbers[1]);
    REQUIRE(are_valid_groups(bounds, arrays[2], target.row_count, first_expert, first_expert + expert_count));
    Size left_panel_count = count_group_panels(bounds, first_expert + expert_count);
    REQUIRE(arrays[0].column_count >= 4 * LANES * panel_vectors * left_panel_count);
    float *sums = get_workspace(TASK_WORKSPACE, 4 * SUM_ROWS * SUM_COLUMNS);
    REQUIRE(sums != NULL);
    const Integers *records = (Integers *)arrays[0].data + panel_vectors * count_group_panels(bounds, first_expert);
    for (Size index = 0; index < expert_count; index++) {
        ExpertRows group = get_expert_rows(bounds, arrays[2], first_expert + index);
        Operand left = {records, count_panels(group.count), 0};
        Operand right = {weights[index].data, right_panel_count, first_column / LANES}, next_right = right;
        next_right.records = weights[MIN(index + 1, expert_count - 1)].data;
        Target rows = {target, group.indices, numbers[4] ? ADD : ASSIGN};
        rows.array.row_count = group.count;
        multiply_operands(left, right, depth, rows, next_right, sums);
        records += panel_vectors * count_panels(group.count);
    }
    return NULL;
}

/* Fills `records` with the operand [bfloat16 source's columns, group's rows]. */
static void quantize_group_columns(Array source, ExpertRows group, bool is_right, Vector *values, Integers *records) {
    for (Size start = 0, depth; start < group.count; start += depth) {
        depth = get_block_depth(group.count - start);
        for (Size column = 0; column < source.column_count; column += GRADIENT_BAND_SIZE) {
            Size panel_count = count_panels(MIN(GRADIENT_BAND_SIZE, source.column_count - column));
            for (Size offset = 0; offset < depth; offset++) {
                Size position = MIN(start + offset, group.count - 1);
                Size count = position == start + offset ? source.column_count - column : 0;
                const uint16_t *row = (uint16_t *)source.data + group.indices[position] * source.row_stride + column;
                UNROLL for (int ahead = 0; ahead < GRADIENT_BAND_SIZE; ahead += 32)
                    __builtin_prefetch(row + GRADIENT_BAND_SIZE + ahead, 0, 2);
                for (Size panel = 0; panel < panel_count; panel++)
                    values[panel * (depth + 1) + offset] =
                        load_bfloat16(row + panel * LANES, count - panel * LANES) * depth_signs[offset];
            }
            for (Size panel = 0; panel < panel_count; panel++, records += get_record_size(depth))
                quantize_panel(values + panel * (depth + 1), depth, is_right, records);
        }
    }
}

/* accumulate_groups(slot_rows, token_rows, bounds, slots, tokens, target, first_expert, end_expert): adds
   slot_rows[slots].T @ token_rows[tokens] to each expert's band of target's rows. Both sources are in bfloat16. */
KERNEL(accumulate_groups, "ssiiiSnn") {
    Array bounds = arrays[2], target = arrays[5];
    Size band_rows = arrays[0].column_count;
    for (int side = 0; side < 2; side++) {
        REQUIRE(arrays[side].item_size == 2 && arrays[side].column_stride == 1);
        REQUIRE(are_valid_groups(bounds, arrays[3 + side], arrays[side].row_count, numbers[0], numbers[1]));
    }
    REQUIRE(has_shape(target, band_rows * (bounds.column_count - 1), arrays[1].column_count));
    float *sums = get_workspace(TASK_WORKSPACE, 4 * SUM_ROWS * SUM_COLUMNS);
    REQUIRE(sums != NULL && SUM_ROWS * SUM_COLUMNS >= GRADIENT_BAND_SIZE * (MAX_BLOCK_DEPTH + 1));
    for (Size expert = numbers[0]; expert < numbers[1]; expert++) {
        Size depth = get_expert_rows(bounds, arrays[3], expert).count, panel_vectors = count_panel_vectors(depth);
        if (!depth) continue;
        Operand left = {NULL, count_panels(band_rows), 0}, right = {NULL, count_panels(target.column_count), 0};
        Integers *records =
            get_workspace(CONTEXT_WORKSPACE, 4 * LANES * panel_vectors * (left.panel_count + right.panel_count));
        REQUIRE(records != NULL);
        quantize_group_columns(arrays[0], get_expert_rows(bounds, arrays[3], expert), false, (Vector *)sums, records);
        left.records = records, records += left.panel_count * panel_vectors, right.records = records;
        quantize_group_columns(arrays[1], get_expert_rows(bounds, arrays[4], expert), true, (Vector *)sums, records);
        Array band = slice_array(target, expert * band_rows, band_rows, 0, target.column_count);
        multiply_operands(left, right, depth, (Target){band, NULL, ACCUMULATE}, right, sums);
    }
    return NULL;
}
