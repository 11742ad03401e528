/* The format of activations and their gradients; compression/variable_rate.py describes the method.

   A chunk is a little-endian ChunkHeader and, unless its exponent is 0, one stream of ans_coder.h. For each row, the
   stream holds the changes of its stored step, norm model and code model, its reference count, the model that scales
   the weights, each reference's index and weight, and its codes. Values are in units of 2^(exponent - 127).

   The headers alone determine the weights of a prediction. Each phase of the encoder and the decoder therefore splits
   into independent chunks or bands of columns, and no bit depends on the thread count. */
#pragma once
#include "ans_coder.h"
#include "chunk_transform.h"

#define CONTEXT_INDEX_BITS 9
#define MAX_CONTEXT_ROWS (1 << CONTEXT_INDEX_BITS)
#define MAX_REFERENCE_COUNT 64
#define WEIGHT_STEP 6.0f     /* in deviations of the residual, along a reference */
#define MAX_RESIDUAL 0x1p17f /* in steps; a row's RMS is at most 2^10 */
#define MAX_TENSOR_WIDTH 32768
#define MAX_ROW_HEADER_SIZE (6 * (4 + MAX_REFERENCE_COUNT))
#define BAND_COLUMNS 64 /* a prediction of this many columns stays in registers */

typedef struct __attribute__((packed)) {
    uint16_t seed; /* of the rotation and the dither; the same in all chunks of a context */
    uint8_t exponent;
    uint8_t position; /* the number of chunks before this one in its context */
} ChunkHeader;

typedef struct {
    int stored_step, norm_model, code_model, weight_model, count;
    int indices[MAX_REFERENCE_COUNT], weight_codes[MAX_REFERENCE_COUNT];
    float weights[MAX_REFERENCE_COUNT];
} RowHeader;

/* Chunks whose rows predict each other. Chunk i occupies sizes[i] bytes from chunks[i] on. */
typedef struct {
    Size width, chunk_count, scratch_size;
    int thread_count;
    bool is_gradient;
    float step_ratio;
    uint8_t *chunks[MAX_CONTEXT_ROWS / CHUNK_ROWS];
    int64_t *sizes;
    float *values;  /* [row][width], of the caller */
    float *levels;  /* [row][width], rotated and in units of each row's step */
    float *signs;   /* [width] */
    float *scratch; /* [chunk][scratch_size] */
    RowHeader *rows;
    ChunkHeader headers[MAX_CONTEXT_ROWS / CHUNK_ROWS];
    atomic_bool is_invalid;
} Context;

static const RowHeader FIRST_PREVIOUS_ROW; /* from which the first row of a chunk states its changes */

INLINE int count_index_bits(int row_index) { return row_index > 1 ? 32 - __builtin_clz(row_index - 1) : 0; }

/* Includes the header, the states and the padding. */
INLINE Size get_max_chunk_size(Size width) {
    return 64 + CHUNK_ROWS * (width * (STATE_BITS + MAX_LOW_BITS) / 8 + MAX_ROW_HEADER_SIZE);
}

/* Steps are floats with 3 bits of mantissa, from 4 downwards. */
INLINE float get_step(uint8_t stored) { return create_float(((129 << 3) - stored) << 20); }
INLINE uint8_t store_step(float step) { return (129 << 3) - ((get_float_bits(step) + (1 << 19)) >> 20); }

INLINE float get_weight_step(const Context *context, int weight_model, int index) {
    float squared_norm = context->width * get_model_variance(context->rows[index].norm_model);
    return WEIGHT_STEP * sqrtf(get_model_variance(weight_model) / squared_norm);
}

/* Returns the centers of the cells from `column` on, in steps and less their codes: uniform in [0, 1). */
INLINE Vector get_dithers(const Context *context, int row_index, Size column) {
    uint32_t offset = mix_bits(context->headers[0].seed | (1 + row_index) << 16) + column;
    Bits bits = (Bits)get_lane_indices() + offset;
    MIX_BITS(bits);
    return __builtin_convertvector((Integers)(bits >> 8), Vector) * 0x1p-24f;
}

INLINE void fill_dithers(const Context *context, int row_index, float *dithers) {
    for (Size column = 0; column < context->width; column += LANES)
        VECTOR_AT(dithers + column) = get_dithers(context, row_index, column);
}

/* band is [row][BAND_COLUMNS], and holds the decoded rows before this one. */
INLINE void predict_band(const RowHeader *row, const float *band, Vector *prediction) {
    UNROLL for (int part = 0; part < BAND_COLUMNS / LANES; part++) prediction[part] = broadcast(0);
    for (int rank = 0; rank < row->count; rank++) {
        const float *reference = band + row->indices[rank] * BAND_COLUMNS;
        Vector weight = broadcast(row->weights[rank]);
        UNROLL for (int part = 0; part < BAND_COLUMNS / LANES; part++)
            prediction[part] = multiply_add(weight, VECTOR_AT(reference + part * LANES), prediction[part]);
    }
}

/* The encoder replaces one band of the levels by their residuals. The decoder adds the predictions to quantized ones. */
INLINE void apply_predictions(Context *context, int band_index, bool is_encoder) {
    Size first_column = band_index * BAND_COLUMNS, row_count = context->chunk_count * CHUNK_ROWS;
    void *workspace = get_workspace(TASK_WORKSPACE, 4 * row_count * BAND_COLUMNS);
    if (workspace == NULL) context->is_invalid = true;
    for (int row_index = 0; workspace && row_index < row_count; row_index++) {
        float *band = workspace, *levels = context->levels + row_index * context->width;
        Vector decoded[BAND_COLUMNS / LANES];
        predict_band(context->rows + row_index, band, decoded);
        UNROLL for (int part = 0; part < BAND_COLUMNS / LANES; part++) {
            Size column = first_column + part * LANES;
            if (column < context->width) {
                __builtin_prefetch(levels + 4 * context->width + column);
                Vector level = VECTOR_AT(levels + column);
                if (is_encoder) {
                    Vector dithers = get_dithers(context, row_index, column);
                    VECTOR_AT(levels + column) = level -= decoded[part];
                    level = round_to_integers(level - dithers) + dithers;
                }
                decoded[part] += level;
                if (!is_encoder) VECTOR_AT(levels + column) = decoded[part];
            }
            VECTOR_AT(band + row_index * BAND_COLUMNS + part * LANES) = decoded[part];
        }
    }
}

INLINE float *get_scratch(const Context *context, int position) {
    return context->scratch + position * context->scratch_size;
}

INLINE Rotation get_rotation(const Context *context, int position) {
    return create_rotation(context->width, context->signs, get_scratch(context, position));
}

INLINE Size count_bands(const Context *context) { return (context->width + BAND_COLUMNS - 1) / BAND_COLUMNS; }

/* Skips the phase if an earlier one has failed. */
INLINE void run_phase(Context *context, TaskFunction function, Size task_count) {
    if (!context->is_invalid) run_tasks(function, context, task_count, context->thread_count);
}

/* Calls `process` for each context of the kernel arguments (values[rows, width], payload, sizes[chunks], ...,
   context_rows, thread_count, step_ratio, is_gradient). The last context may be incomplete. The caller has set
   context->scratch_size, which counts floats and is a multiple of 16. */
static const char *process_contexts(Context *context, void (*process)(Context *), const Array *arrays,
                                    const double *numbers) {
    Array values = arrays[0];
    Size width = values.column_count, context_rows = numbers[0], chunk_count = values.row_count / CHUNK_ROWS;
    int64_t *sizes = arrays[2].data, offset = 0;
    REQUIRE(width > 0 && width % 16 == 0 && width <= MAX_TENSOR_WIDTH && values.row_count % CHUNK_ROWS == 0);
    REQUIRE(context_rows > 0 && context_rows <= MAX_CONTEXT_ROWS && context_rows % CHUNK_ROWS == 0);
    REQUIRE(arrays[1].row_count == 1 && has_shape(arrays[2], 1, chunk_count));
    Size float_count = (context_rows + 1) * width + context_rows / CHUNK_ROWS * context->scratch_size;
    void *workspace = get_workspace(CONTEXT_WORKSPACE, 4 * float_count + context_rows * sizeof(RowHeader));
    REQUIRE(workspace != NULL);
    context->width = width;
    context->thread_count = numbers[1], context->step_ratio = numbers[2], context->is_gradient = numbers[3];
    context->levels = workspace;
    context->signs = context->levels + context_rows * width;
    context->scratch = context->signs + width;
    context->rows = (RowHeader *)(context->levels + float_count);
    for (Size row = 0; row < values.row_count && !context->is_invalid; row += context_rows) {
        context->chunk_count = MIN(context_rows, values.row_count - row) / CHUNK_ROWS;
        context->values = get_row(values, row), context->sizes = sizes + row / CHUNK_ROWS;
        for (int position = 0; position < context->chunk_count; offset += context->sizes[position++]) {
            REQUIRE(context->sizes[position] >= 0 && context->sizes[position] <= arrays[1].column_count - offset);
            context->chunks[position] = (uint8_t *)arrays[1].data + offset;
        }
        process(context);
    }
    return context->is_invalid ? OUT_OF_RANGE : NULL;
}
