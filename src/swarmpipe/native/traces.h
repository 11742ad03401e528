/* The 6-bit form in which int8 passes keep their intermediate values; journal/kept-activations.md compares others.

   Each row is divided by its RMS, so that a token of extreme norm costs its neighbours nothing. Each column of a block
   of TRACE_ROWS rows then gets a center and a step, so neither does an outlier channel. A block holds the rows' scales
   and TRACE_PLANES words for each column: center | step in bfloat16, the codes' low 4 bits, and their high 2 bits. */
#pragma once
#include "layers.h"

#define BITS_AT(pointer) (*(Bits *)(pointer))

typedef struct {
    float *values, *scale;
    uint32_t *cells, *low_bits, *high_bits;
    int low_shift, high_shift;
} TraceRow;

INLINE bool is_trace(Array values, Array trace) {
    Size block_size = 4 * (TRACE_ROWS + TRACE_PLANES * values.column_count);
    return values.column_count > 0 && values.column_count % SUM_LANES == 0 &&
           has_shape(trace, round_up(values.row_count, TRACE_ROWS) / TRACE_ROWS, block_size);
}

INLINE TraceRow get_trace_row(Array values, Array trace, Size row) {
    Size width = values.column_count, index = row % TRACE_ROWS;
    float *scales = (float *)((char *)trace.data + row / TRACE_ROWS * trace.row_stride);
    uint32_t *cells = (uint32_t *)(scales + TRACE_ROWS);
    return (TraceRow){get_row(values, row), scales + index, cells, cells + (1 + index / 8) * width,
                      cells + (5 + index / 16) * width, index % 8 * 4, index % 16 * 2};
}

/* Sets the scales and cells of the block that starts at first_row. Its planes of codes serve as scratch, and end as 0. */
INLINE void choose_trace_cells(Array values, Array trace, Size first_row, Size end_row) {
    Size width = values.column_count;
    TraceRow first = get_trace_row(values, trace, first_row);
    float *minima = (float *)first.low_bits, *maxima = minima + width;
    for (Size index = first_row; index < end_row; index++) {
        TraceRow row = get_trace_row(values, trace, index);
        float inverse = 1 / (*row.scale = compute_trace_scale(compute_mean_product(row.values, row.values, width)));
        for (Size column = 0; column < width; column += LANES) {
            Vector unit = VECTOR_AT(row.values + column) * inverse;
            VECTOR_AT(minima + column) = index == first_row ? unit : get_minimum(VECTOR_AT(minima + column), unit);
            VECTOR_AT(maxima + column) = index == first_row ? unit : get_maximum(VECTOR_AT(maxima + column), unit);
        }
    }
    for (Size column = 0; column < width; column += LANES)
        BITS_AT(first.cells + column) = choose_trace_cell(VECTOR_AT(minima + column), VECTOR_AT(maxima + column));
    memset(first.low_bits, 0, 4 * (TRACE_PLANES - 1) * width);
}

/* pack_trace(values, trace[block, bytes]) */
KERNEL(pack_trace, "fB") {
    Array values = arrays[0], trace = arrays[1];
    REQUIRE(is_trace(values, trace));
    for (Size index = 0; index < values.row_count; index++) {
        if (index % TRACE_ROWS == 0) choose_trace_cells(values, trace, index, MIN(index + TRACE_ROWS, values.row_count));
        TraceRow row = get_trace_row(values, trace, index);
        float inverse = 1 / *row.scale;
        for (Size column = 0; column < values.column_count; column += LANES) {
            Bits code = encode_trace_value(VECTOR_AT(row.values + column) * inverse, BITS_AT(row.cells + column));
            BITS_AT(row.low_bits + column) |= (code & 15) << row.low_shift;
            BITS_AT(row.high_bits + column) |= (code >> 4 & 3) << row.high_shift;
        }
    }
    return NULL;
}

/* unpack_trace(values, trace[block, bytes]) */
KERNEL(unpack_trace, "Fb") {
    Array values = arrays[0], trace = arrays[1];
    REQUIRE(is_trace(values, trace));
    for (Size index = 0; index < values.row_count; index++) {
        TraceRow row = get_trace_row(values, trace, index);
        float scale = *row.scale;
        for (Size column = 0; column < values.column_count; column += LANES) {
            Bits cell = BITS_AT(row.cells + column), code = BITS_AT(row.low_bits + column) >> row.low_shift & 15;
            code |= (BITS_AT(row.high_bits + column) >> row.high_shift & 3) << 4;
            Vector unit = decode_trace_value(__builtin_convertvector((Integers)code, Vector), cell);
            VECTOR_AT(row.values + column) = unit * scale;
        }
    }
    return NULL;
}
