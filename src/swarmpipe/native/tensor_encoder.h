/* Writes the format of tensor_format.h. */
#pragma once
#include "reference_search.h"

#define MAX_WEIGHT_CODE 8191

typedef struct {
    Context context; /* first, so that a phase can take either type */
    ReferenceSearch search;
} Encoder;

/* Fills the chunk's levels, steps and panel. */
static void prepare_chunk(void *argument, int position) {
    Context *context = argument;
    Size width = context->width, start = position * CHUNK_ROWS;
    float *levels = context->levels + start * width, steps[CHUNK_ROWS];
    float magnitude = normalize_chunk(get_rotation(context, position), context->values + start * width, levels);
    if (!(magnitude <= MAX_ACTIVATION_SCALE)) {
        context->is_invalid = true;
    } else if (magnitude < MIN_MAGNITUDE) {
        memset(levels, 0, 4 * CHUNK_ROWS * width);
    } else {
        context->headers[position].exponent = get_float_bits(magnitude) >> 23;
        compute_steps(levels, width, context->is_gradient, context->step_ratio, get_scratch(context, position), steps);
        for (int row = 0; row < CHUNK_ROWS; row++) {
            float inverse = 1 / get_step(context->rows[start + row].stored_step = store_step(steps[row]));
            for (Size column = 0; column < width; column += LANES) VECTOR_AT(levels + row * width + column) *= inverse;
        }
    }
    transpose_chunk(levels, width, width, ((Encoder *)argument)->search.panels + start * width, CHUNK_ROWS);
}

/* Later chunks take longer, so this phase and the next begin with them. */
static void correlate_chunk(void *argument, int task_index) {
    Context *context = argument;
    ReferenceSearch search = ((Encoder *)argument)->search;
    int start = (context->chunk_count - 1 - task_index) * CHUNK_ROWS;
    extend_gram_matrix(search, start);
    for (int row = start; row < start + CHUNK_ROWS; row++)
        context->rows[row].norm_model = find_gaussian_model(search.norms[row] / context->width);
}

/* Rounds each row's weights last to first, so that each one offsets the rounding errors of the later ones. */
static void choose_references(void *argument, int task_index) {
    Context *context = argument;
    ReferenceSearch search = ((Encoder *)argument)->search;
    int position = context->chunk_count - 1 - task_index;
    search.factors = get_scratch(context, position);
    for (int row_index = position * CHUNK_ROWS; row_index < (position + 1) * CHUNK_ROWS; row_index++) {
        RowHeader *row = context->rows + row_index;
        References references;
        float weights[MAX_REFERENCE_COUNT];
        select_references(search, row_index, &references);
        row->weight_model = find_gaussian_model(references.residual_variance), row->count = 0;
        for (int rank = references.count - 1; rank >= 0; rank--) {
            float step = get_weight_step(context, row->weight_model, references.indices[rank]);
            float code = rintf(solve_weight(search, &references, weights, rank) / step);
            if (!(fabsf(code) <= MAX_WEIGHT_CODE)) code = 0;
            weights[rank] = row->weights[row->count] = code * step;
            if (code) row->indices[row->count] = references.indices[rank], row->weight_codes[row->count++] = code;
        }
    }
}

static void subtract_predictions(void *context, int band_index) { apply_predictions(context, band_index, true); }

INLINE void write_row_header(StreamWriter *writer, const RowHeader *row, const RowHeader *previous, int row_index) {
    write_signed_integer(writer, row->stored_step - previous->stored_step, 1);
    write_signed_integer(writer, row->norm_model - previous->norm_model, 0);
    write_signed_integer(writer, row->code_model - previous->code_model, 1);
    write_integer(writer, row->count, 1);
    if (row->count) write_signed_integer(writer, row->weight_model - row->code_model, 0);
    for (int rank = 0; rank < row->count; rank++) {
        write_bits(writer, row->indices[rank] << 1 | (row->weight_codes[rank] < 0), count_index_bits(row_index) + 1);
        write_integer(writer, abs(row->weight_codes[rank]) - 1, 2);
    }
}

/* Writes the chunk from its start in the payload, and sets its size. */
static void write_chunk(void *argument, int position) {
    Context *context = argument;
    Size width = context->width, size = sizeof(ChunkHeader);
    uint8_t *chunk = memcpy(context->chunks[position], context->headers + position, size);
    float *dithers = get_scratch(context, position);
    int32_t *codes = (int32_t *)(dithers + width);
    StreamWriter writer = {.data = chunk + size, .symbols = (uint16_t *)(codes + width)};
    const RowHeader *previous = &FIRST_PREVIOUS_ROW;
    for (int offset = 0; context->headers[position].exponent && offset < CHUNK_ROWS; offset++) {
        int row_index = position * CHUNK_ROWS + offset;
        RowHeader *row = context->rows + row_index;
        float *residuals = context->levels + row_index * width, magnitude = find_magnitude(residuals, width);
        if (!(magnitude <= MAX_RESIDUAL)) {
            context->is_invalid = true;
            return;
        }
        fill_dithers(context, row_index, dithers);
        for (Size column = 0; column < width; column += LANES) {
            Vector rounded = round_to_integers(VECTOR_AT(residuals + column) - VECTOR_AT(dithers + column));
            *(Integers *)(codes + column) = __builtin_convertvector(rounded, Integers);
        }
        row->code_model = widen_gaussian_model(find_gaussian_model(get_mean_square(residuals, width)), magnitude);
        write_row_header(&writer, row, previous, row_index);
        write_gaussian_codes(&writer, row->code_model, codes, dithers, width);
        previous = row;
    }
    if (writer.symbol_count) size += finish_stream(writer);
    context->sizes[position] = size;
}

static void encode_context(Context *context) {
    uint16_t seed = derive_seed(context->values, context->width);
    for (int position = 0; position < context->chunk_count; position++)
        context->headers[position] = (ChunkHeader){seed, 0, position};
    seed_rotation(get_rotation(context, 0), seed);
    run_phase(context, prepare_chunk, context->chunk_count);
    run_phase(context, correlate_chunk, context->chunk_count);
    run_phase(context, choose_references, context->chunk_count);
    run_phase(context, subtract_predictions, count_bands(context));
    run_phase(context, write_chunk, context->chunk_count);
}

/* See process_contexts. On entry, sizes gives each chunk room for get_max_chunk_size bytes. */
KERNEL(encode_tensor, "fBInnnn") {
    Size width = arrays[0].column_count, context_rows = numbers[0];
    const int64_t *sizes = arrays[2].data;
    REQUIRE(numbers[2] >= 0x1p-6 && numbers[2] <= 1.1 && arrays[2].row_count == 1);
    REQUIRE(context_rows > 0 && context_rows <= MAX_CONTEXT_ROWS);
    for (Size index = 0; index < arrays[2].column_count; index++) REQUIRE(sizes[index] >= get_max_chunk_size(width));
    void *workspace = get_workspace(SEARCH_WORKSPACE, 4 * count_search_floats(width, context_rows));
    REQUIRE(workspace != NULL);
    Encoder encoder = {.search = create_reference_search(width, context_rows, workspace)};
    encoder.context.scratch_size = MAX((2 + CHUNK_ROWS / 2) * width, FACTOR_ROW_COUNT * encoder.search.stride);
    return process_contexts(&encoder.context, encode_context, arrays, numbers);
}
