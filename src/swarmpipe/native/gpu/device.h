/* The calling convention of the GPU's kernels, and their primitives. tests/gpu/emulator.cpp defines those that need a
   GPU for a CPU. Every thread of a warp must reach the same warp operations, and of a block the same barriers. */
#pragma once
#include <math.h>
#include <stdint.h>
#include <string.h>

#define THREAD_COUNT 256 /* of every block */
#define UNROLL _Pragma("unroll")

/* Strides count items. An item of 2 bytes is a bfloat16. model/gpu/arrays.py packs these two structures. */
struct Array {
    char *data;
    int row_count, column_count, row_stride, column_stride, item_size, padding;
};

struct Arguments {
    Array arrays[6];
    int numbers[7];
    float scalar;
};

#ifdef __CUDACC__
#define INLINE static __device__ __forceinline__
#define KERNEL(name, resident_block_count) \
    extern "C" __global__ void __launch_bounds__(THREAD_COUNT, resident_block_count) name(const Arguments a)

extern __shared__ __align__(128) char dynamic_shared[];

INLINE float exchange_lanes(float value, int mask) { return __shfl_xor_sync(~0u, value, mask); }

/* Copies 16 bytes in the background. */
INLINE void start_copy(char *shared, const char *global) {
    asm volatile("cp.async.cg.shared.global [%0], [%1], 16;" ::"r"((int)__cvta_generic_to_shared(shared)),
                 "l"(__cvta_generic_to_global(global))
                 : "memory");
}

INLINE void commit_copies() { asm volatile("cp.async.commit_group;" ::: "memory"); }

/* Waits for all of this thread's committed groups of copies but the latest PENDING_COUNT. */
template <int PENDING_COUNT>
INLINE void wait_for_copies() {
    asm volatile("cp.async.wait_group %0;" ::"n"(PENDING_COUNT) : "memory");
}

/* Lane 8i + r names row r of matrix i, which has 16 bytes. words[i] becomes word lane % 4 of its row lane / 4. */
INLINE void load_fragments(uint32_t *words, const char *row) {
    asm volatile("ldmatrix.sync.aligned.m8n8.x4.shared.b16 {%0,%1,%2,%3}, [%4];"
                 : "=r"(words[0]), "=r"(words[1]), "=r"(words[2]), "=r"(words[3])
                 : "r"((int)__cvta_generic_to_shared(row))
                 : "memory");
}

/* The warp adds the product of 16 x 32 and 32 x 8 bytes to its 16 x 8 sums. */
INLINE void multiply_fragments(int *sums, const uint32_t *left, const uint32_t *right) {
    asm volatile(
        "mma.sync.aligned.m16n8k32.row.col.s32.s8.s8.s32 {%0,%1,%2,%3}, {%4,%5,%6,%7}, {%8,%9}, {%0,%1,%2,%3};"
        : "+r"(sums[0]), "+r"(sums[1]), "+r"(sums[2]), "+r"(sums[3])
        : "r"(left[0]), "r"(left[1]), "r"(left[2]), "r"(left[3]), "r"(right[0]), "r"(right[1]));
}
#endif

typedef float Vector;
typedef uint32_t Bits;
typedef int32_t Integers;

INLINE uint32_t view_bits(float value) { return __float_as_uint(value); }
INLINE float view_vector(uint32_t bits) { return __uint_as_float(bits); }
INLINE float broadcast(float value) { return value; }
INLINE float multiply_add(float a, float b, float addend) { return fmaf(a, b, addend); }
INLINE float select_lanes(bool is_set, float if_set, float if_clear) { return is_set ? if_set : if_clear; }

/* These select like the CPU's instructions. fmaxf and fminf would drop a NaN. */
INLINE float get_maximum(float a, float b) { return a > b ? a : b; }
INLINE float get_minimum(float a, float b) { return a < b ? a : b; }

#include "../formulas.h"

template <class Item = float>
INLINE Item &get_item(const Array &array, int row, int column) {
    return ((Item *)array.data)[(int64_t)row * array.row_stride + column];
}

INLINE float load_value(const Array &array, int row, int column) {
    return array.item_size == 2 ? view_vector((uint32_t)get_item<uint16_t>(array, row, column) << 16)
                                : get_item(array, row, column);
}

/* Rounds the value if the array holds bfloat16. */
INLINE void store_value(const Array &array, int row, int column, float value) {
    if (array.item_size == 2)
        get_item<uint16_t>(array, row, column) = view_bits(round_words(value)) >> 16;
    else
        get_item(array, row, column) = value;
}

template <int COUNT>
struct alignas(4 * COUNT) Words {
    uint32_t words[COUNT];
};

/* Returns the address of COUNT items of a row if one access can transfer them, and otherwise NULL. */
template <int COUNT>
INLINE char *get_aligned_items(const Array &array, int row, int column) {
    char *address = array.data + ((int64_t)row * array.row_stride + column) * array.item_size;
    return column + COUNT <= array.column_count && !((uintptr_t)address & (COUNT * array.item_size - 1)) ? address : NULL;
}

template <int COUNT>
INLINE void load_aligned(const uint16_t *items, float (&values)[COUNT]) {
    Words<COUNT / 2> pairs = *(const Words<COUNT / 2> *)items;
    UNROLL for (int part = 0; part < COUNT; part++)
        values[part] = view_vector(part % 2 ? pairs.words[part / 2] & 0xffff0000 : pairs.words[part / 2] << 16);
}

template <int COUNT>
INLINE void load_aligned(const float *items, float (&values)[COUNT]) {
    Words<COUNT> floats = *(const Words<COUNT> *)items;
    UNROLL for (int part = 0; part < COUNT; part++) values[part] = view_vector(floats.words[part]);
}

template <int COUNT>
INLINE void store_aligned(uint16_t *items, const float (&values)[COUNT]) {
    Words<COUNT / 2> pairs;
    UNROLL for (int part = 0; part < COUNT; part += 2)
        pairs.words[part / 2] = view_bits(round_words(values[part])) >> 16 | view_bits(round_words(values[part + 1]));
    *(Words<COUNT / 2> *)items = pairs;
}

template <int COUNT>
INLINE void store_aligned(float *items, const float (&values)[COUNT]) {
    Words<COUNT> floats;
    UNROLL for (int part = 0; part < COUNT; part++) floats.words[part] = view_bits(values[part]);
    *(Words<COUNT> *)items = floats;
}

/* Loads 4 values of a row. Those beyond its end are 0. */
INLINE void load_values(const Array &array, int row, int column, float (&values)[4]) {
    if (const char *address = get_aligned_items<4>(array, row, column))
        return array.item_size == 2 ? load_aligned((uint16_t *)address, values) : load_aligned((float *)address, values);
    UNROLL for (int part = 0; part < 4; part++)
        values[part] = column + part < array.column_count ? load_value(array, row, column + part) : 0;
}

INLINE void store_values(const Array &array, int row, int column, const float (&values)[4]) {
    if (char *address = get_aligned_items<4>(array, row, column))
        return array.item_size == 2 ? store_aligned((uint16_t *)address, values) : store_aligned((float *)address, values);
    UNROLL for (int part = 0; part < 4; part++)
        if (column + part < array.column_count) store_value(array, row, column + part, values[part]);
}

/* Visits a thread's part of a product, whose values[i][j] start at get_row(i) and get_column(j).
   One check of the whole part lets the compiler issue all its accesses together. */
template <int PART_COUNT, int COUNT, class Row, class Column, class Aligned, class Unaligned>
INLINE void visit_tile(const Array &array, float (&values)[8][PART_COUNT][COUNT], Row get_row, Column get_column,
                       Aligned visit_aligned, Unaligned visit_value) {
    if (get_row(7) < array.row_count && array.row_stride % COUNT == 0 &&
        get_aligned_items<COUNT>(array, 0, get_column(PART_COUNT - 1))) {
        auto visit_all = [&](auto item) {
            UNROLL for (int index = 0; index < 8 * PART_COUNT; index++)
                visit_aligned(&get_item<decltype(item)>(array, get_row(index / PART_COUNT), get_column(index % PART_COUNT)),
                              values[index / PART_COUNT][index % PART_COUNT]);
        };
        array.item_size == 2 ? visit_all(uint16_t()) : visit_all(float());
        return;
    }
    UNROLL for (int index = 0; index < 8 * PART_COUNT * COUNT; index++) {
        const int row_index = index / (PART_COUNT * COUNT), group = index / COUNT % PART_COUNT;
        const int row = get_row(row_index), column = get_column(group) + index % COUNT;
        if (row < array.row_count && column < array.column_count)
            visit_value(row, column, values[row_index][group][index % COUNT]);
    }
}

template <class Values, class Row, class Column>
INLINE void load_tile(const Array &array, Values &values, Row get_row, Column get_column) {
    visit_tile(
        array, values, get_row, get_column, [](auto *items, auto &group) { load_aligned(items, group); },
        [&](int row, int column, float &value) { value = load_value(array, row, column); });
}

template <class Values, class Row, class Column>
INLINE void store_tile(const Array &array, Values &values, Row get_row, Column get_column) {
    visit_tile(
        array, values, get_row, get_column, [](auto *items, auto &group) { store_aligned(items, group); },
        [&](int row, int column, float value) { store_value(array, row, column, value); });
}

/* Returns the columns from first_column on, of which there are column_count. */
INLINE Array slice_columns(Array array, int first_column, int column_count) {
    array.data += (int64_t)first_column * array.item_size, array.column_count = column_count;
    return array;
}

INLINE Array slice_rows(Array array, int first_row, int row_count) {
    array.data += (int64_t)first_row * array.row_stride * array.item_size, array.row_count = row_count;
    return array;
}

/* Declares the thread's row and column, in a launch of one thread for every `step` columns of every row. */
#define SELECT_COLUMNS(row_count, column_count, step) \
    const unsigned thread_index = blockIdx.x * THREAD_COUNT + threadIdx.x; \
    const unsigned row_thread_count = ((column_count) + (step) - 1) / (step); \
    const int row = thread_index / row_thread_count, column = thread_index % row_thread_count * (step); \
    if (row >= (row_count)) return
