/* The predictive tensor format; compression/variable_rate.py describes the method. Its rotation, steps and cells are
   those of variable_codec.h.

   A chunk is a little-endian PredictiveHeader and, unless its exponent is 0, one stream of ans_coder.h. For each row
   that holds, in order: the change of its stored step and of its model, its reference count, the model that scales
   the weights, each reference's index and weight, and its codes. */
#pragma once
#include "ans_coder.h"
#include "reference_search.h"
#include "variable_codec.h"

#define WEIGHT_STEP 6.0f /* in deviations of the residual, along a reference */
#define MAX_WEIGHT_CODE 8191
#define MAX_RESIDUAL 0x1p18f /* in steps; a row of up to 65,536 columns cannot exceed it */
#define MAX_ROW_HEADER_SIZE (6 * (4 + MAX_REFERENCE_COUNT))

typedef struct __attribute__((packed)) {
    uint16_t seed; /* the same in all chunks of a context */
    uint8_t exponent;
    uint8_t position; /* the number of chunks before this one in its context */
} PredictiveHeader;

typedef struct {
    int model, weight_model, count;
    int indices[MAX_REFERENCE_COUNT], weight_codes[MAX_REFERENCE_COUNT];
} RowHeader;

typedef struct {
    VariableCodec variable;
    ReferenceSearch search; /* of the encoder, as is symbols */
    uint16_t *symbols;      /* [CHUNK_ROWS][width] */
    float *context;       /* [context_rows][width]: the decoded rows, each in units of its step */
    float *inverse_norms; /* [context_rows] */
    float *dithers;       /* [width] */
} PredictiveCodec;

/* Includes the header, the states and the padding. */
INLINE Size get_max_predictive_size(Size width) {
    return 64 + CHUNK_ROWS * (width * (STATE_BITS + MAX_LOW_BITS) / 8 + MAX_ROW_HEADER_SIZE);
}

/* A weight scales a unit vector, so a chain of references cannot grow without bound. */
INLINE float get_weight_step(PredictiveCodec predictive, int weight_model, int index) {
    return WEIGHT_STEP * sqrtf(get_model_variance(weight_model)) * predictive.inverse_norms[index];
}

/* Sets a row of the context to its prediction, and fills predictive.dithers. */
INLINE float *predict_row(PredictiveCodec predictive, const RowHeader *row, uint16_t seed, int row_index) {
    Size width = predictive.variable.codec.width;
    float *restrict decoded = memset(predictive.context + row_index * width, 0, 4 * width);
    for (int rank = 0; rank < row->count; rank++) {
        const float *restrict reference = predictive.context + row->indices[rank] * width;
        float weight = row->weight_codes[rank] * get_weight_step(predictive, row->weight_model, row->indices[rank]);
        for (Size column = 0; column < width; column++) decoded[column] += weight * reference[column];
    }
    uint32_t offset = get_dither_offset(seed, row_index);
    for (int32_t column = 0; column < width; column++) predictive.dithers[column] = get_dither(offset, column);
    return decoded;
}

/* Adds the codes to the prediction. */
INLINE void complete_row(PredictiveCodec predictive, int row_index) {
    Codec codec = predictive.variable.codec;
    float *restrict decoded = predictive.context + row_index * codec.width;
    for (Size column = 0; column < codec.width; column++)
        decoded[column] += codec.codes[column] + predictive.dithers[column];
    predictive.inverse_norms[row_index] = 1 / sqrtf(sum_products(decoded, decoded, codec.width) + NOISE_VARIANCE);
}

INLINE void clear_chunk(PredictiveCodec predictive, int start) {
    Size width = predictive.variable.codec.width;
    memset(predictive.context + start * width, 0, 4 * CHUNK_ROWS * width);
    memset(predictive.inverse_norms + start, 0, 4 * CHUNK_ROWS);
}

/* Rounds the weights last to first, so that each one offsets the rounding errors of the later ones. */
INLINE void choose_references(PredictiveCodec predictive, int row_index, RowHeader *row) {
    References references;
    float weights[MAX_REFERENCE_COUNT];
    select_references(predictive.search, row_index, &references);
    row->weight_model = find_gaussian_model(references.residual_variance), row->count = 0;
    for (int rank = references.count - 1; rank >= 0; rank--) {
        float step = get_weight_step(predictive, row->weight_model, references.indices[rank]);
        float code = rintf(solve_weight(predictive.search, &references, weights, rank) / step);
        if (!(fabsf(code) <= MAX_WEIGHT_CODE)) code = 0;
        weights[rank] = code * step;
        if (code) row->indices[row->count] = references.indices[rank], row->weight_codes[row->count++] = code;
    }
}

/* Fills the row's references, model and codes. record is in steps. */
INLINE void quantize_row(PredictiveCodec predictive, const float *record, uint16_t seed, int row_index, RowHeader *row) {
    Codec codec = predictive.variable.codec;
    float *restrict residual = codec.scratch, magnitude;
    for (;; row->count = 0) {
        const float *decoded = predict_row(predictive, row, seed, row_index);
        for (Size column = 0; column < codec.width; column++) residual[column] = record[column] - decoded[column];
        magnitude = find_magnitude(residual, codec.width);
        if (magnitude <= MAX_RESIDUAL || !row->count) break;
    }
    for (Size column = 0; column < codec.width; column++)
        codec.codes[column] = rintf(residual[column] - predictive.dithers[column]);
    row->model = widen_gaussian_model(find_gaussian_model(get_mean_square(residual, codec.width)), magnitude);
    complete_row(predictive, row_index);
}

INLINE void write_row_header(StreamWriter *writer, const RowHeader *row, int previous_model, int row_index) {
    write_signed_integer(writer, row->model - previous_model, 1);
    write_integer(writer, row->count, 1);
    if (row->count) write_signed_integer(writer, row->weight_model - row->model, 0);
    for (int rank = 0; rank < row->count; rank++) {
        write_bits(writer, row->indices[rank] << 1 | (row->weight_codes[rank] < 0), count_index_bits(row_index) + 1);
        write_integer(writer, abs(row->weight_codes[rank]) - 1, 2);
    }
}

/* row holds the previous row's model. Returns false if a field is out of range. */
INLINE bool read_row_header(StreamReader *reader, RowHeader *row, int row_index) {
    row->model += read_signed_integer(reader, 1);
    row->count = read_integer(reader, 1);
    row->weight_model = row->model + (row->count ? read_signed_integer(reader, 0) : 0);
    if ((unsigned)row->model >= GAUSSIAN_MODEL_COUNT || (unsigned)row->weight_model >= GAUSSIAN_MODEL_COUNT ||
        row->count > MAX_REFERENCE_COUNT)
        return false;
    for (int rank = 0; rank < row->count; rank++) {
        int field = read_bits(reader, count_index_bits(row_index) + 1), magnitude = read_integer(reader, 2) + 1;
        row->indices[rank] = field >> 1, row->weight_codes[rank] = field & 1 ? -magnitude : magnitude;
        if (row->indices[rank] >= row_index) return false;
    }
    return true;
}

/* Returns the size of the chunk, or 0 if a value is out of range. */
DISPATCHED Size encode_predictive_chunk(PredictiveCodec predictive, const float *values, PredictiveHeader header,
                                        uint8_t *chunk) {
    Codec codec = predictive.variable.codec;
    int start = header.position * CHUNK_ROWS, stored_steps[RECORD_COUNT] = {0};
    float magnitude = normalize_rows(codec, values, header.seed), steps[RECORD_COUNT];
    if (!(magnitude <= MAX_ACTIVATION_SCALE)) return 0;
    header.exponent = magnitude >= MIN_MAGNITUDE ? get_float_bits(magnitude) >> 23 : 0;
    memcpy(chunk, &header, sizeof header);
    if (!header.exponent) {
        clear_chunk(predictive, start);
        add_search_chunk(predictive.search, predictive.context + start * codec.width, start);
        return sizeof header;
    }
    compute_steps(predictive.variable, steps);
    for (int index = 1; index < RECORD_COUNT; index++) {
        float inverse = 1 / get_step(stored_steps[index] = store_step(steps[index]));
        for (Size column = 0; column < codec.width; column++) codec.records[index * codec.width + column] *= inverse;
    }
    add_search_chunk(predictive.search, codec.records + codec.width, start);
    StreamWriter writer = {.data = chunk + sizeof header, .symbols = predictive.symbols};
    RowHeader row = {0};
    for (int index = 1; index < RECORD_COUNT; index++) {
        int row_index = start + index - 1, previous_model = row.model;
        choose_references(predictive, row_index, &row);
        quantize_row(predictive, codec.records + index * codec.width, header.seed, row_index, &row);
        write_signed_integer(&writer, stored_steps[index] - stored_steps[index - 1], 1);
        write_row_header(&writer, &row, previous_model, row_index);
        write_gaussian_codes(&writer, row.model, codec.codes, predictive.dithers, codec.width);
    }
    return sizeof header + finish_stream(writer);
}

/* Fills variable.decoded and `cells` as decode_records does, or returns false if the chunk is malformed. On entry,
   cells->seed is that of the previous chunk. */
INLINE bool decode_context_rows(PredictiveCodec predictive, const uint8_t *chunk, Size size, int position,
                                VariableHeader *cells) {
    Codec codec = predictive.variable.codec;
    PredictiveHeader header;
    if (size < (Size)sizeof header) return false;
    memcpy(&header, chunk, sizeof header);
    if (header.position != position || (position && header.seed != cells->seed) ||
        header.exponent > get_float_bits(MAX_ACTIVATION_SCALE) >> 23)
        return false;
    *cells = (VariableHeader){.seed = header.seed, .exponent = header.exponent};
    memset(predictive.variable.decoded, 0, 4 * codec.width * (header.exponent ? 1 : RECORD_COUNT));
    if (!header.exponent) {
        clear_chunk(predictive, position * CHUNK_ROWS);
        return size == sizeof header;
    }
    if (size == sizeof header || size > get_max_predictive_size(codec.width) || !chunk[size - 1]) return false;
    uint8_t *stream = memcpy(predictive.variable.bytes + STREAM_PADDING, chunk + sizeof header, size - sizeof header);
    StreamReader reader = create_stream_reader(stream, size - sizeof header);
    RowHeader row = {0};
    for (int index = 1; index < RECORD_COUNT; index++) {
        int row_index = position * CHUNK_ROWS + index - 1;
        int stored_step = cells->steps[index - 1] + read_signed_integer(&reader, 1);
        if ((unsigned)stored_step > UINT8_MAX || !read_row_header(&reader, &row, row_index)) return false;
        const float *in_steps = predict_row(predictive, &row, header.seed, row_index);
        read_gaussian_codes(&reader, row.model, codec.codes, predictive.dithers, codec.width);
        complete_row(predictive, row_index);
        if (!(find_magnitude(in_steps, codec.width) <= 2 * MAX_RESIDUAL)) return false;
        float *restrict decoded = predictive.variable.decoded + index * codec.width;
        float step = get_step(cells->steps[index] = stored_step);
        for (Size column = 0; column < codec.width; column++) decoded[column] = in_steps[column] * step;
    }
    return is_stream_complete(reader);
}

/* Decodes into values, or with excesses measures against them. */
DISPATCHED bool read_predictive_chunk(PredictiveCodec predictive, const uint8_t *chunk, Size size, int position,
                                      VariableHeader *cells, float *values, float *excesses) {
    if (!decode_context_rows(predictive, chunk, size, position, cells)) return false;
    if (excesses)
        measure_decoded_rows(predictive.variable, cells, values, excesses);
    else
        restore_decoded_rows(predictive.variable, cells, values);
    return true;
}

/* As process_variable_chunks. Every context_rows rows form a context, and the last one may be incomplete. */
static const char *process_predictive_chunks(Action action, const Array *arrays, Size context_rows, float step_ratio,
                                             bool is_gradient) {
    Array values = arrays[0];
    int64_t *offsets = arrays[2].data;
    Size width = values.column_count, max_size = get_max_predictive_size(width);
    const char *error = check_chunk_arrays(action, arrays, max_size, step_ratio);
    if (error) return error;
    REQUIRE(context_rows > 0 && context_rows <= MAX_CONTEXT_ROWS && context_rows % CHUNK_ROWS == 0 && width <= 65536);
    REQUIRE(action != ENCODE || step_ratio >= 0x1p-6f);
    Size shared_count = width * (CODEC_ROW_COUNT + RECORD_COUNT + 1 + context_rows) + context_rows;
    Size search_count = count_search_floats(width, context_rows);
    Size extra_size = action == ENCODE ? 4 * search_count + 2 * CHUNK_ROWS * width : max_size + 2 * STREAM_PADDING;
    void *allocation = malloc(64 + 4 * shared_count + extra_size);
    REQUIRE(allocation != NULL);
    float *buffer = align_allocation(allocation), *decoded = buffer + CODEC_ROW_COUNT * width;
    PredictiveCodec predictive = {{create_codec(width, 0, buffer), is_gradient, step_ratio, decoded}};
    predictive.variable.codec.center = decoded;
    predictive.dithers = decoded + RECORD_COUNT * width;
    predictive.context = predictive.dithers + width;
    predictive.inverse_norms = predictive.context + context_rows * width;
    if (action == ENCODE) {
        predictive.search = create_reference_search(width, context_rows, buffer + shared_count);
        predictive.symbols = (uint16_t *)(buffer + shared_count + search_count);
    } else {
        predictive.variable.bytes = (uint8_t *)(buffer + shared_count);
    }
    bool is_valid = true;
    VariableHeader cells = {0};
    for (Size index = 0; index < values.row_count / CHUNK_ROWS && is_valid; index++) {
        uint8_t *chunk = (uint8_t *)arrays[1].data + offsets[index];
        float *rows = get_row(values, index * CHUNK_ROWS);
        int position = index % (context_rows / CHUNK_ROWS);
        if (action == ENCODE) {
            if (!position) cells.seed = derive_seed(rows, width);
            Size size = encode_predictive_chunk(predictive, rows, (PredictiveHeader){cells.seed, 0, position}, chunk);
            offsets[index + 1] = offsets[index] + size, is_valid = size > 0;
        } else {
            float *excesses = action == MEASURE ? (float *)arrays[3].data + index * CHUNK_ROWS : NULL;
            Size size = offsets[index + 1] - offsets[index];
            is_valid = read_predictive_chunk(predictive, chunk, size, position, &cells, rows, excesses);
        }
    }
    free(allocation);
    return is_valid ? NULL : OUT_OF_RANGE;
}

/* context_rows = 0 selects the format of variable_codec.h. */
static const char *process_coded_chunks(Action action, const Array *arrays, const double *numbers) {
    float step_ratio = action == DECODE ? 0 : numbers[1];
    bool is_gradient = action != DECODE && numbers[2];
    return numbers[0] ? process_predictive_chunks(action, arrays, numbers[0], step_ratio, is_gradient)
                      : process_variable_chunks(action, arrays, step_ratio, is_gradient);
}

/* Each takes (values[rows, width], the concatenated chunks, offsets, ..., context_rows, step_ratio, is_gradient). */
KERNEL(encode_variable, "fBInnn") { return process_coded_chunks(ENCODE, arrays, numbers); }
KERNEL(decode_variable, "Fbin") { return process_coded_chunks(DECODE, arrays, numbers); }
KERNEL(measure_variable_excess, "fbiFnnn") { return process_coded_chunks(MEASURE, arrays, numbers); }
