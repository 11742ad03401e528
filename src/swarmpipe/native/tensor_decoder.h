/* Reads the format of tensor_format.h. */
#pragma once
#include "tensor_format.h"

/* Returns false if a field is out of range. */
INLINE bool read_row_header(StreamReader *reader, RowHeader *row, const RowHeader *previous, int row_index) {
    row->stored_step = previous->stored_step + read_signed_integer(reader, 1);
    row->norm_model = previous->norm_model + read_signed_integer(reader, 0);
    row->code_model = previous->code_model + read_signed_integer(reader, 1);
    row->count = read_integer(reader, 1);
    row->weight_model = row->code_model + (row->count ? read_signed_integer(reader, 0) : 0);
    unsigned max_model = MAX(MAX((unsigned)row->norm_model, (unsigned)row->code_model), (unsigned)row->weight_model);
    if ((unsigned)row->stored_step > UINT8_MAX || max_model >= GAUSSIAN_MODEL_COUNT || row->count > MAX_REFERENCE_COUNT)
        return false;
    for (int rank = 0; rank < row->count; rank++) {
        int field = read_bits(reader, count_index_bits(row_index) + 1), magnitude = read_integer(reader, 2) + 1;
        row->indices[rank] = field >> 1, row->weight_codes[rank] = field & 1 ? -magnitude : magnitude;
        if (row->indices[rank] >= row_index) return false;
    }
    return true;
}

/* Fills the chunk's row headers and quantized residuals, or returns false if it is malformed. */
INLINE bool read_stream(Context *context, int position) {
    Size width = context->width, size = context->sizes[position] - sizeof(ChunkHeader);
    const uint8_t *payload = context->chunks[position] + sizeof(ChunkHeader);
    if (!context->headers[position].exponent) {
        memset(context->rows + position * CHUNK_ROWS, 0, CHUNK_ROWS * sizeof(RowHeader));
        memset(context->levels + position * CHUNK_ROWS * width, 0, 4 * CHUNK_ROWS * width);
        return !size;
    }
    if (!size || size > get_max_chunk_size(width) || !payload[size - 1]) return false;
    int32_t *codes = (int32_t *)get_scratch(context, position);
    uint8_t *stream = memcpy((uint8_t *)(codes + width) + STREAM_PADDING, payload, size);
    StreamReader reader = create_stream_reader(stream, size);
    const RowHeader *previous = &FIRST_PREVIOUS_ROW;
    for (int row_index = position * CHUNK_ROWS; row_index < (position + 1) * CHUNK_ROWS; row_index++) {
        RowHeader *row = context->rows + row_index;
        float *levels = context->levels + row_index * width;
        if (!read_row_header(&reader, row, previous, row_index)) return false;
        fill_dithers(context, row_index, levels);
        read_gaussian_codes(&reader, row->code_model, codes, levels, width);
        for (Size column = 0; column < width; column += LANES)
            VECTOR_AT(levels + column) += __builtin_convertvector(*(Integers *)(codes + column), Vector);
        previous = row;
    }
    return is_stream_complete(reader);
}

static void read_chunk(void *context, int position) {
    if (!read_stream(context, position)) ((Context *)context)->is_invalid = true;
}

static void add_predictions(void *context, int band_index) { apply_predictions(context, band_index, false); }

INLINE void restore_chunk(Context *context, int position) {
    float unit = create_float(context->headers[position].exponent << 23);
    for (Size row = position * CHUNK_ROWS; row < (position + 1) * CHUNK_ROWS; row++) {
        float *values = context->values + row * context->width, *levels = context->levels + row * context->width;
        float step = get_step(context->rows[row].stored_step);
        for (Size column = 0; column < context->width; column += LANES)
            VECTOR_AT(values + column) = VECTOR_AT(levels + column) * step * unit;
        invert_rotation(get_rotation(context, position), values);
    }
}

static void finish_chunk(void *argument, int position) {
    Context *context = argument;
    Size count = CHUNK_ROWS * context->width;
    if (!(find_magnitude(context->levels + position * count, count) <= 4 * MAX_RESIDUAL))
        context->is_invalid = true; /* forged references can grow without bound */
    else
        restore_chunk(context, position);
}

static void decode_context(Context *context) {
    for (int position = 0; position < context->chunk_count && !context->is_invalid; position++) {
        ChunkHeader *header = context->headers + position;
        bool has_header = context->sizes[position] >= (Size)sizeof *header;
        if (has_header) memcpy(header, context->chunks[position], sizeof *header);
        context->is_invalid = !has_header || header->position != position || header->seed != context->headers[0].seed ||
                              header->exponent > get_float_bits(MAX_ACTIVATION_SCALE) >> 23;
    }
    run_phase(context, read_chunk, context->chunk_count);
    if (context->is_invalid) return;
    for (RowHeader *row = context->rows; row < context->rows + context->chunk_count * CHUNK_ROWS; row++)
        for (int rank = 0; rank < row->count; rank++)
            row->weights[rank] = row->weight_codes[rank] * get_weight_step(context, row->weight_model, row->indices[rank]);
    seed_rotation(get_rotation(context, 0), context->headers[0].seed);
    run_phase(context, add_predictions, count_bands(context));
    run_phase(context, finish_chunk, context->chunk_count);
}

/* See process_contexts. Its step_ratio and is_gradient are unused. */
KERNEL(decode_tensor, "Fbinnnn") {
    Size width = arrays[0].column_count, stream_size = round_up(get_max_chunk_size(width) + 2 * STREAM_PADDING, 64);
    Context context = {.scratch_size = MAX((2 + CHUNK_ROWS) * width, width + stream_size / 4)};
    return process_contexts(&context, decode_context, arrays, numbers);
}
