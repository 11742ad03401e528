/* integer_operands.h and integer_matmul.h for tensor cores. An operand is levels[index, depth] in int8, padded with
   zeros to a multiple of STAGE_DEPTH, and steps[block, index]. */
#pragma once
#include "device.h"

#define STAGE_DEPTH 64
#define STAGE_COUNT 5 /* model/gpu/integer_operands.py provides their shared memory */
#define STAGE_BYTES (2 * 128 * STAGE_DEPTH)
#define GROUP_COUNT (MAX_BLOCK_DEPTH / GROUP_DEPTH)

struct DepthSigns {
    uint32_t groups[GROUP_COUNT] = {}; /* a bit for each depth */

    constexpr DepthSigns() {
        uint32_t state = 1;
        for (int depth = 0; depth < MAX_BLOCK_DEPTH; depth++)
            groups[depth / GROUP_DEPTH] |= (state = ADVANCE_SIGN_STATE(state)) >> 31 << depth % GROUP_DEPTH;
    }
};

static __device__ const DepthSigns depth_signs;

/* quantize_operand(source, levels, steps, is_right). A block of threads takes 16 indices of one block of depths, and a
   thread takes one group of depths. */
KERNEL(quantize_operand, 2) {
    __shared__ float tile[16][GROUP_COUNT * (GROUP_DEPTH + 1) + 2];
    const Array &source = a.arrays[0];
    const int thread = threadIdx.x, first_index = 16 * blockIdx.x, block = blockIdx.y;
    int start = MAX_BLOCK_DEPTH * min(block, source.column_count / MAX_BLOCK_DEPTH);
    for (int other = start / MAX_BLOCK_DEPTH; other < block; other++)
        start += get_block_depth(source.column_count - start);
    const int depth = get_block_depth(source.column_count - start), value_count = min(depth, source.column_count - start);
    const bool is_right = a.numbers[0], is_row_major = source.column_stride == 1;
    const float *corner =
        (float *)source.data + (int64_t)first_index * source.row_stride + (int64_t)start * source.column_stride;
    float values[GROUP_DEPTH], squares[4] = {0}, level = 0;
    auto copy_tile = [&](auto get_row, auto get_column) {
        UNROLL for (int part = 0; part < GROUP_DEPTH; part++) {
            int row = get_row(part), column = get_column(part);
            bool is_inside = first_index + row < source.row_count && column < value_count;
            values[part] = is_inside ? corner[row * source.row_stride + column * source.column_stride] : 0;
        }
        UNROLL for (int part = 0; part < GROUP_DEPTH; part++)
            tile[get_row(part)][get_column(part) + get_column(part) / GROUP_DEPTH] = values[part];
    };
    if (is_row_major)
        copy_tile([&](int part) { return part / 2; }, [&](int part) { return part % 2 * THREAD_COUNT + thread; });
    else
        copy_tile([&](int) { return thread % 16; }, [&](int part) { return part * 16 + thread / 16; });
    __syncthreads();
    /* The two rows of a warp are 8 apart, and so use different banks. */
    const int group = thread % GROUP_COUNT, row = thread / 32 + thread / 16 % 2 * 8, index = first_index + row;
    const uint32_t signs = depth_signs.groups[group];
    UNROLL for (int part = 0; part < GROUP_DEPTH; part++)
        values[part] = view_vector(view_bits(tile[row][(GROUP_DEPTH + 1) * group + part]) ^ signs >> part << 31);
    UNROLL for (int span = 1; span < GROUP_DEPTH; span *= 2)
        UNROLL for (int part = 0; part < GROUP_DEPTH; part++)
            if (!(part & span)) {
                float low = values[part], high = values[part + span];
                values[part] = low + high, values[part + span] = low - high;
            }
    for (int span = 1; GROUP_DEPTH * span < depth; span *= 2) {
        float sign = group & span ? -1 : 1;
        UNROLL for (int part = 0; part < GROUP_DEPTH; part++)
            values[part] = multiply_add(values[part], sign, exchange_lanes(values[part], span));
    }
    UNROLL for (int part = 0; part < GROUP_DEPTH; part++)
        squares[part % 4] = multiply_add(values[part], values[part], squares[part % 4]);
    UNROLL for (int part = 0; part < GROUP_DEPTH; part += 2)
        level = get_maximum(level, compute_pair_level(values[part], values[part + 1], is_right));
    float squared_norm = get_maximum(squares[0] + squares[1], squares[2] + squares[3]);
    for (int span = 1; GROUP_DEPTH * span < depth; span *= 2) {
        level = get_maximum(level, exchange_lanes(level, span));
        squared_norm = get_maximum(squared_norm, exchange_lanes(squared_norm, span));
    }
    const float step = choose_step(level, sqrtf(squared_norm), is_right), inverse = 1 / step;
    if (index >= source.row_count || GROUP_DEPTH * group >= max(depth, STAGE_DEPTH)) return;
    Words<4> levels[2] = {};
    UNROLL for (int part = 0; part < GROUP_DEPTH; part++)
        levels[part / 16].words[part / 4 % 4] |=
            (view_bits(multiply_add(values[part], inverse, ROUNDING_BIAS)) & 255) << part % 4 * 8;
    Words<4> *target = (Words<4> *)&get_item<int8_t>(a.arrays[1], index, start + GROUP_DEPTH * group);
    target[0] = levels[0], target[1] = levels[1];
    if (!group) get_item(a.arrays[2], block, index) = step * (is_right ? 1 : 1.0f / depth);
}

/* Returns the position of 16 bytes of a row in a stage. Those of 8 adjacent rows are in different banks. */
INLINE int get_swizzled_offset(int row, int part) { return row * STAGE_DEPTH + ((part ^ (row >> 1 & 3)) << 4); }

struct Fragments {
    uint32_t left[4][4], right[2][4]; /* of 64 rows and 32 columns, and 32 depths */
};

/* The arguments are (left levels, left steps, right levels, right steps, target, depth, accumulate). A block of threads
   takes the 128 x 128 outputs from first_row and first_column on, and a warp 64 x 32. */
INLINE void multiply_tile(const Arguments &a, int first_row, int first_column) {
    const Array &target = a.arrays[4];
    const int thread = threadIdx.x, lane = thread % 32, warp_row = thread / 128 * 64, warp_column = thread / 32 % 4 * 32;
    const int depth = a.numbers[0], last_row = target.row_count - 1, last_column = target.column_count - 1;
    if (first_row > last_row) return;
    const char *sources[4]; /* A stage has 128 left rows and then 128 right rows. */
    UNROLL for (int half = 0; half < 2; half++) {
        int index = 64 * half + thread / 4;
        sources[half] = &get_item<char>(a.arrays[0], min(first_row + index, last_row), thread % 4 * 16);
        sources[2 + half] = &get_item<char>(a.arrays[2], min(first_column + index, last_column), thread % 4 * 16);
    }
    auto start_stage = [&](char *stage, int start) {
        if (start < depth) {
            UNROLL for (int part = 0; part < 4; part++)
                start_copy(stage + 64 * STAGE_DEPTH * part + get_swizzled_offset(thread / 4, thread % 4),
                           sources[part] + start);
        }
        commit_copies();
    };
    auto load_half = [&](Fragments &fragments, const char *stage, int half) {
        const char *left = stage + get_swizzled_offset(warp_row + lane % 16, 2 * half + lane / 16);
        const char *right =
            stage + get_swizzled_offset(128 + warp_column + lane / 16 * 8 + lane % 8, 2 * half + lane / 8 % 2);
        UNROLL for (int pair = 0; pair < 2; pair++) load_fragments(fragments.right[pair], right + 16 * STAGE_DEPTH * pair);
        UNROLL for (int row = 0; row < 4; row++) load_fragments(fragments.left[row], left + 16 * STAGE_DEPTH * row);
    };
    int sums[4][4][4];
    auto multiply_half = [&](const Fragments &fragments) {
        UNROLL for (int row = 0; row < 4; row++)
            UNROLL for (int column = 0; column < 4; column++)
                multiply_fragments(sums[row][column], fragments.left[row], fragments.right[column / 2] + column % 2 * 2);
    };
    auto get_row = [&](int index) { return first_row + warp_row + 8 * index + lane / 4; };
    auto get_column = [&](int pair) { return first_column + warp_column + 8 * pair + lane % 4 * 2; };

    UNROLL for (int index = 0; index < STAGE_COUNT - 1; index++)
        start_stage(dynamic_shared + index * STAGE_BYTES, index * STAGE_DEPTH);
    float totals[8][4][2] = {}, left_steps[8], right_steps[4][2];
    if (a.numbers[1]) load_tile(target, totals, get_row, get_column);
    Fragments first, second;
    char *stage = dynamic_shared, *previous_stage = dynamic_shared + (STAGE_COUNT - 1) * STAGE_BYTES;
    wait_for_copies<STAGE_COUNT - 2>();
    __syncthreads();
    load_half(first, stage, 0);
    for (int start = 0, block = 0; start < depth; block++) {
        UNROLL for (int index = 0; index < 8; index++) {
            left_steps[index] = get_item(a.arrays[1], block, min(get_row(index), last_row));
            right_steps[index / 2][index % 2] =
                get_item(a.arrays[3], block, min(get_column(index / 2) + index % 2, last_column));
        }
        /* The sums of a block are below 2^21, so one subtraction converts them to floats. */
        UNROLL for (int index = 0; index < 64; index++)
            sums[index / 16][index / 4 % 4][index % 4] = view_bits(ROUNDING_BIAS);
        const int stop = start + get_block_depth(depth - start);
        _Pragma("unroll 1") do {
            load_half(second, stage, 1);
            start_stage(previous_stage, start + (STAGE_COUNT - 1) * STAGE_DEPTH);
            multiply_half(first);
            previous_stage = stage;
            stage = stage == dynamic_shared + (STAGE_COUNT - 1) * STAGE_BYTES ? dynamic_shared : stage + STAGE_BYTES;
            wait_for_copies<STAGE_COUNT - 2>();
            __syncthreads();
            load_half(first, stage, 0);
            multiply_half(second);
        } while ((start += STAGE_DEPTH) < stop);
        UNROLL for (int row = 0; row < 8; row++)
            UNROLL for (int column = 0; column < 8; column++) {
                float sum = view_vector(sums[row / 2][column / 2][row % 2 * 2 + column % 2]) - ROUNDING_BIAS;
                float &total = totals[row][column / 2][column % 2];
                total = multiply_add(sum, right_steps[column / 2][column % 2] * left_steps[row], total);
            }
    }
    store_tile(target, totals, get_row, get_column);
}

/* The grid is [row tiles of a band, column tiles, bands], so that concurrent blocks share their operands in the cache. */
KERNEL(multiply_integers, 1) { multiply_tile(a, 128 * (gridDim.x * blockIdx.z + blockIdx.x), 128 * blockIdx.y); }

/* The last array has for each row tile its first row, the end of its group, and the addresses of that group's right
   levels and steps. The grid is [column tiles, row tiles]. */
KERNEL(multiply_groups, 1) {
    const uint64_t *tile = &get_item<uint64_t>(a.arrays[5], blockIdx.y, 0);
    Arguments group = a;
    group.arrays[4].row_count = tile[1], group.arrays[2].data = (char *)tile[2], group.arrays[3].data = (char *)tile[3];
    multiply_tile(group, tile[0], 128 * blockIdx.x);
}
