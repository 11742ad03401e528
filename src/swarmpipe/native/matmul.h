/* Matrix multiplication with float32 sums and output.

   Both operands are viewed as [index, depth], where depth is the reduced dimension, and are packed into panels of
   LEFT_WIDTH or RIGHT_WIDTH indices, laid out [word][index] and padded with zeros. Each output is one chain of fused
   multiply-adds in the order of the depth, starting from the target. Its bits therefore depend neither on the block
   sizes nor on how a caller splits the rows, the columns or the depth. */
#pragma once
#include "words.h"

#define LEFT_WIDTH (LANES / 2)
#define RIGHT_WIDTH (2 * LANES)
#define BLOCK_WORDS 256     /* a right panel is 32 KiB and stays in L1 */
#define BLOCK_ROWS 256      /* the left block is 256 KiB and stays in L2 */
#define BLOCK_COLUMNS 1024  /* the right block is 1 MiB */

/* With AVX2, the 8 sums of one panel barely cover the latency of a multiply-add, so two tiles span three panels. Their
   12 sums leave no register for unrolling. With AVX-512, taller tiles are slower; journal/stage-compute.md. */
enum { TILE_ROWS = LANES == 8 ? 6 : LEFT_WIDTH, WORD_UNROLL = LANES == 8 ? 1 : 2 };

typedef struct {
    float *words;
    Size word_count; /* of each index, padded to a multiple of LANES */
} Panels;

INLINE Size count_words(Size depth) { return (depth + WORD_DEPTH - 1) / WORD_DEPTH; }

INLINE Size count_packed_words(Size index_count, Size depth) {
    return round_up(index_count, RIGHT_WIDTH) * round_up(count_words(depth), LANES);
}

INLINE Array transpose_array(Array a) {
    return (Array){a.data, a.column_count, a.row_count, a.column_stride, a.row_stride, a.item_size};
}

INLINE Array slice_array(Array a, Size row, Size row_count, Size column, Size column_count) {
    a.data = (char *)a.data + (row * a.row_stride + column * a.column_stride) * a.item_size;
    a.row_count = MIN(row_count, a.row_count - row);
    a.column_count = MIN(column_count, a.column_count - column);
    return a;
}

INLINE void store_words(Panels panels, Size width, Size index, Size word, Vector value) {
    if (width == RIGHT_WIDTH) {
        VECTOR_AT(panels.words + (index & -width) * panels.word_count + word * width + (index & LANES)) = value;
    } else {
        float *target = panels.words + index * panels.word_count + word * width;
        memcpy(target, &value, sizeof value / 2);
        memcpy(target + width * panels.word_count, (float *)&value + width, sizeof value / 2);
    }
}

/* Packs a source whose depth is contiguous. */
INLINE void pack_transposing(Array source, Format format, Size width, Panels panels) {
    Size item_size = get_item_size(format);
    for (Size index = 0; index < round_up(source.row_count, width); index += LANES)
        for (Size word = 0; word < panels.word_count; word += LANES) {
            const char *corner = (char *)source.data + (index * source.row_stride + word * WORD_DEPTH) * item_size;
            Size depth = source.column_count - word * WORD_DEPTH;
            Vector block[LANES];
            if (depth >= LANES * WORD_DEPTH && index + LANES <= source.row_count) {
#pragma GCC unroll 16
                for (int row = 0; row < LANES; row++)
                    block[row] = load_words(corner + row * source.row_stride * item_size, format, 2 * LANES);
            } else {
#pragma GCC unroll 16
                for (int row = 0; row < LANES; row++)
                    block[row] = load_words(corner + row * source.row_stride * item_size, format,
                                            index + row < source.row_count ? depth : 0);
            }
            transpose_block(block);
#pragma GCC unroll 16
            for (int row = 0; row < LANES; row++) store_words(panels, width, index, word + row, block[row]);
        }
}

/* Packs a source whose index is contiguous, in bands of 4 words so that each store fills its cache lines. */
INLINE void pack_copying(Array source, Format format, Size width, Panels panels) {
    Size item_size = get_item_size(format);
    Size word_count = count_words(source.column_count), stride = source.column_stride;
    for (Size band = 0; band < word_count; band += 4)
        for (Size index = 0; index < source.row_count; index += RIGHT_WIDTH)
            for (Size word = band; word < MIN(band + 4, word_count); word++) {
                const char *row = (char *)source.data + (word * WORD_DEPTH * stride + index) * item_size;
                Size count = source.row_count - index, depth = source.column_count - word * WORD_DEPTH;
                Vector words[2];
                if (count >= RIGHT_WIDTH && depth >= WORD_DEPTH)
                    load_word_row(row, format, stride, RIGHT_WIDTH, WORD_DEPTH, words);
                else
                    load_word_row(row, format, stride, count, depth, words);
                store_words(panels, width, index, word, words[0]);
                store_words(panels, width, index + LANES, word, words[1]);
            }
}

INLINE Panels pack_format(Array source, Format format, Size width, float *buffer) {
    Panels panels = {buffer, round_up(count_words(source.column_count), LANES)};
    if (source.column_stride == 1)
        pack_transposing(source, format, width, panels);
    else
        pack_copying(source, format, width, panels);
    return panels;
}

INLINE Panels pack_panels(Array source, bool is_bfloat16, Size width, float *buffer) {
    if (source.item_size == 2) return pack_format(source, BFLOAT16, width, buffer);
    if (is_bfloat16 || WORD_DEPTH == 2) return pack_format(source, ROUNDED_FLOAT32, width, buffer);
    return pack_format(source, FLOAT32, width, buffer);
}

/* `buffer` holds count_packed_words(source.row_count, source.column_count) words. */
static Panels pack_left(Array source, bool is_bfloat16, float *buffer) {
    return pack_panels(source, is_bfloat16, LEFT_WIDTH, buffer);
}

static Panels pack_right(Array source, bool is_bfloat16, float *buffer) {
    return pack_panels(source, is_bfloat16, RIGHT_WIDTH, buffer);
}

/* Computes tile_rows x RIGHT_WIDTH sums in registers, and writes the first row_count x column_count of them. The rows
   start at index first_row of the panel at `left`, and may continue in the next, which is panel_size words further. */
INLINE void multiply_tile(const float *left, Size panel_size, int first_row, int tile_rows, const float *right,
                          Size word_count, float *target, Size stride, Size row_count, Size column_count,
                          bool accumulate) {
    Vector sums[TILE_ROWS][2];
#pragma GCC unroll 8
    for (int row = 0; row < tile_rows; row++) {
        UNROLL for (int half = 0; half < 2; half++) {
            Size count = accumulate && row < row_count ? column_count - half * LANES : 0;
            sums[row][half] = count > 0 ? load_prefix(target + row * stride + half * LANES, count) : broadcast(0);
        }
        if (word_count >= 64) /* the next tile */
            for (int column = 0; column <= RIGHT_WIDTH; column += 16)
                __builtin_prefetch(target + (row + tile_rows) * stride + column);
    }
#pragma GCC unroll WORD_UNROLL
    for (Size word = 0; word < word_count; word++, left += LEFT_WIDTH, right += RIGHT_WIDTH) {
        Vector low = VECTOR_AT(right), high = VECTOR_AT(right + LANES);
#pragma GCC unroll 8
        for (int row = 0; row < tile_rows; row++) {
            int index = first_row + row;
            Vector factor = broadcast(left[index / LEFT_WIDTH * panel_size + index % LEFT_WIDTH]);
            sums[row][0] = multiply_add_words(sums[row][0], factor, low);
            sums[row][1] = multiply_add_words(sums[row][1], factor, high);
        }
    }
#pragma GCC unroll 8
    for (int row = 0; row < tile_rows; row++)
#pragma GCC unroll 2
        for (int half = 0; half < 2; half++) {
            float *values = target + row * stride + half * LANES;
            Size count = row < row_count ? column_count - half * LANES : 0;
            Vector sum = sums[row][half];
            if (count >= LANES)
                VECTOR_AT(values) = sum;
            else if (count > 0)
                store_prefix(values, count, sum);
        }
}

/* target (+)= left @ right.T over the first `depth` values of the reduced dimension. */
static void multiply_panels(Panels left, Panels right, Size depth, Array target, bool accumulate) {
    Size word_count = count_words(depth), stride = target.row_stride, panel_size = LEFT_WIDTH * left.word_count;
    for (Size column = 0; column < target.column_count; column += RIGHT_WIDTH) {
        const float *b = right.words + column * right.word_count;
        Size column_count = target.column_count - column, row = 0;
        for (; column_count >= RIGHT_WIDTH && row + 2 * TILE_ROWS <= target.row_count; row += 2 * TILE_ROWS)
#pragma GCC unroll 2
            for (int first_row = 0; first_row <= TILE_ROWS; first_row += TILE_ROWS)
                multiply_tile(left.words + row * left.word_count, panel_size, first_row, TILE_ROWS, b, word_count,
                              get_row(target, row + first_row) + column, stride, TILE_ROWS, RIGHT_WIDTH, accumulate);
        for (; row < target.row_count; row += LEFT_WIDTH)
            multiply_tile(left.words + row * left.word_count, panel_size, 0, LEFT_WIDTH, b, word_count,
                          get_row(target, row) + column, stride, target.row_count - row, column_count, accumulate);
    }
}

/* Returns the size of the fewest, nearly equal blocks of at most `limit` that cover `size`. */
INLINE Size get_block_size(Size size, Size limit) {
    Size block_count = (size + limit - 1) / limit;
    return round_up((size + block_count - 1) / block_count, RIGHT_WIDTH);
}

INLINE bool is_operand(Array a) { return a.row_count && a.column_count && (a.row_stride == 1 || a.column_stride == 1); }

/* multiply(left[m, k], right[k, n], target[m, n], accumulate, is_bfloat16) */
KERNEL(multiply, "ssRnn") {
    bool is_bfloat16 = numbers[1];
    REQUIRE(is_bfloat16 || WORD_DEPTH == 1);
    Array left = arrays[0], right = transpose_array(arrays[1]), target = arrays[2];
    REQUIRE(is_operand(left) && is_operand(right) && left.column_count == right.column_count);
    REQUIRE(has_shape(target, left.row_count, right.row_count));
    Size block_rows = get_block_size(target.row_count, BLOCK_ROWS);
    Size block_columns = get_block_size(target.column_count, BLOCK_COLUMNS);
    Size block_depth = get_block_size(left.column_count, BLOCK_WORDS * WORD_DEPTH);
    Size left_size = count_packed_words(block_rows, block_depth);
    void *workspace = get_workspace(TASK_WORKSPACE, 4 * (left_size + count_packed_words(block_columns, block_depth)));
    REQUIRE(workspace != NULL);
    float *buffer = workspace;
    for (Size column = 0; column < target.column_count; column += block_columns)
        for (Size depth = 0; depth < left.column_count; depth += block_depth) {
            Array right_block = slice_array(right, column, block_columns, depth, block_depth);
            Panels right_panels = pack_right(right_block, is_bfloat16, buffer + left_size);
            for (Size row = 0; row < target.row_count; row += block_rows)
                multiply_panels(pack_left(slice_array(left, row, block_rows, depth, block_depth), is_bfloat16, buffer),
                                right_panels, right_block.column_count,
                                slice_array(target, row, block_rows, column, block_columns), numbers[0] || depth);
        }
    return NULL;
}
