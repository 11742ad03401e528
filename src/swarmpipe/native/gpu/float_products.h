/* matmul.h on the float32 units, since tensor cores round differently: each output is one chain of fused multiply-adds
   in the order of the depth. A block of threads takes 128 x 128 outputs, a warp 32 x 64, and a thread 8 x 8. */
#pragma once
#include "device.h"

#define STEP_DEPTH 16
#define HALF_STEP_SIZE (8 * 128 + 16) /* the floats of 8 depths; the padding spreads a warp's stores over the banks */

typedef float StepBuffers[2][2][2 * HALF_STEP_SIZE]; /* [buffer][left or right][depth, index] */

/* The operand of one step: up to 128 indices and STEP_DEPTH depths. */
struct StepOperand {
    const char *corner;
    int stride; /* of the dimension that is not contiguous */
    int index_count, depth_count;
};

/* A thread's 8 contiguous items of a step, on their way from global to shared memory. */
template <class Item, bool IS_DEPTH_CONTIGUOUS>
struct StepItems {
    Words<4> parts[sizeof(Item) / 2];

    /* Items beyond the operand become `padding`. */
    __device__ __forceinline__ void load_items(StepOperand operand, float padding) {
        const int line = threadIdx.x / (IS_DEPTH_CONTIGUOUS ? 2 : 16);
        const int first = threadIdx.x % (IS_DEPTH_CONTIGUOUS ? 2 : 16) * 8;
        const int line_count = IS_DEPTH_CONTIGUOUS ? operand.index_count : operand.depth_count;
        const int count = line < line_count ? (IS_DEPTH_CONTIGUOUS ? operand.depth_count : operand.index_count) - first : 0;
        const Item *items = (const Item *)operand.corner + (line * operand.stride + first);
        if (count >= 8 && (uintptr_t)items % 16 == 0) {
            UNROLL for (int part = 0; part < (int)sizeof(Item) / 2; part++) parts[part] = ((const Words<4> *)items)[part];
            return;
        }
        UNROLL for (int index = 0; index < 8; index++) {
            uint32_t bits = index < count ? (uint32_t)items[index] << (32 - 8 * sizeof(Item)) : view_bits(padding);
            uint32_t &word = get_word(index);
            word = sizeof(Item) == 4 ? bits : index % 2 ? word | bits : bits >> 16;
        }
    }

    __device__ __forceinline__ void store_items(float *buffer) {
        Words<4> floats[2];
        UNROLL for (int index = 0; index < 8; index++) {
            uint32_t word = get_word(index);
            floats[index / 4].words[index % 4] = sizeof(Item) == 4 ? word : index % 2 ? word & 0xffff0000 : word << 16;
        }
        if (IS_DEPTH_CONTIGUOUS) {
            float *target = buffer + threadIdx.x % 2 * HALF_STEP_SIZE + threadIdx.x / 2;
            UNROLL for (int index = 0; index < 8; index++)
                target[128 * index] = view_vector(floats[index / 4].words[index % 4]);
        } else {
            Words<4> *target = (Words<4> *)(buffer + threadIdx.x / 128 * HALF_STEP_SIZE + threadIdx.x % 128 * 8);
            target[0] = floats[0], target[1] = floats[1];
        }
    }

    __device__ __forceinline__ uint32_t &get_word(int index) {
        const int word = index * (int)sizeof(Item) / 4;
        return parts[word / 4].words[word % 4];
    }
};

/* Returns the step of source[index, depth], or of source[depth, index], that starts at first_index and first_depth. */
template <bool IS_DEPTH_CONTIGUOUS>
INLINE StepOperand get_step(const Array &source, int first_index, int first_depth) {
    const int row = IS_DEPTH_CONTIGUOUS ? first_index : first_depth, column = IS_DEPTH_CONTIGUOUS ? first_depth : first_index;
    const int row_count = source.row_count - row, column_count = source.column_count - column;
    return {source.data + ((int64_t)row * source.row_stride + column) * source.item_size, source.row_stride,
            IS_DEPTH_CONTIGUOUS ? row_count : column_count, IS_DEPTH_CONTIGUOUS ? column_count : row_count};
}

/* The first of the 32 rows of this thread's warp. */
INLINE int get_warp_row() { return 128 * blockIdx.x + threadIdx.x / 64 * 32; }

/* target (+)= the products of the operands get_left(step) and get_right(step), for the block's tile. A warp omits the
   steps for which is_needed(step) is false. Item is uint16_t for bfloat16 and uint32_t for float32. */
template <class Item, bool IS_LEFT_CONTIGUOUS, bool IS_RIGHT_CONTIGUOUS, class Left, class Right, class Needed>
INLINE void multiply_items(StepBuffers &buffers, const Array &target, bool accumulate, int step_count, Left get_left,
                           Right get_right, Needed is_needed) {
    const int row = threadIdx.x / 64 * 32 + threadIdx.x / 8 % 4 * 4, column = (threadIdx.x & 32) * 2 + threadIdx.x % 8 * 4;
    auto get_row = [&](int index) { return 128 * (int)blockIdx.x + row + index / 4 * 16 + index % 4; };
    auto get_column = [&](int half) { return 128 * (int)blockIdx.y + column + 32 * half; };
    float sums[8][2][4] = {};
    if (accumulate) load_tile(target, sums, get_row, get_column);
    StepItems<Item, IS_LEFT_CONTIGUOUS> left;
    StepItems<Item, IS_RIGHT_CONTIGUOUS> right;
    /* The product of the two paddings is -0, which changes no sum. */
    auto load_step = [&](int step) { left.load_items(get_left(step), -0.0f), right.load_items(get_right(step), 0); };
    load_step(0);
    _Pragma("unroll 1") for (int step = 0; step < step_count; step++) {
        auto &buffer = buffers[step & 1];
        left.store_items(buffer[0]), right.store_items(buffer[1]);
        __syncthreads();
        if (step + 1 < step_count) load_step(step + 1);
        if (!is_needed(step)) continue;
        UNROLL for (int depth = 0; depth < STEP_DEPTH; depth++) {
            const int offset = depth / 8 * HALF_STEP_SIZE + depth % 8 * 128;
            Words<4> lefts[2], rights[2];
            UNROLL for (int half = 0; half < 2; half++) {
                lefts[half] = *(Words<4> *)(buffer[0] + offset + row + 16 * half);
                rights[half] = *(Words<4> *)(buffer[1] + offset + column + 32 * half);
            }
            UNROLL for (int index = 0; index < 64; index++) {
                float &sum = sums[index / 8][index / 4 % 2][index % 4];
                sum = multiply_add(view_vector(lefts[index / 32].words[index / 8 % 4]),
                                   view_vector(rights[index / 4 % 2].words[index % 4]), sum);
            }
        }
    }
    store_tile(target, sums, get_row, get_column);
}

/* Declares name_16 and name_32, for operands in bfloat16 and in float32. The grid is [row tiles, column tiles, any]. */
#define PRODUCT_KERNELS(name, ...) \
    KERNEL(name##_16, 2) { \
        typedef uint16_t Item; \
        alignas(16) __shared__ StepBuffers buffers; \
        __VA_ARGS__(buffers, a); \
    } \
    KERNEL(name##_32, 1) { \
        typedef uint32_t Item; \
        alignas(16) __shared__ StepBuffers buffers; \
        __VA_ARGS__(buffers, a); \
    }

template <bool IS_LEFT_CONTIGUOUS, bool IS_RIGHT_CONTIGUOUS, class Item>
INLINE void multiply_arrays(StepBuffers &buffers, const Arguments &a) {
    const int depth = IS_LEFT_CONTIGUOUS ? a.arrays[0].column_count : a.arrays[0].row_count;
    multiply_items<Item, IS_LEFT_CONTIGUOUS, IS_RIGHT_CONTIGUOUS>(
        buffers, a.arrays[2], a.numbers[0], (depth + STEP_DEPTH - 1) / STEP_DEPTH,
        [&](int step) { return get_step<IS_LEFT_CONTIGUOUS>(a.arrays[0], 128 * blockIdx.x, STEP_DEPTH * step); },
        [&](int step) { return get_step<IS_RIGHT_CONTIGUOUS>(a.arrays[1], 128 * blockIdx.y, STEP_DEPTH * step); },
        [&](int) { return get_warp_row() < a.arrays[2].row_count; });
}

/* (left, right, target, accumulate): target (+)= left @ right.T, left @ right and left.T @ right */
PRODUCT_KERNELS(multiply_by_transpose, multiply_arrays<true, true, Item>)
PRODUCT_KERNELS(multiply, multiply_arrays<true, false, Item>)
PRODUCT_KERNELS(multiply_transpose, multiply_arrays<false, false, Item>)
