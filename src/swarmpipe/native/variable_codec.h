/* The variable-rate tensor format; compression/variable_rate.py describes the method.

   A chunk holds a little-endian VariableHeader, which ends before `references` in a gradient, then the low bits and the
   two word streams of entropy_coder.h. A gradient has no center. Values are in units of 2^(exponent - 127). */
#pragma once
#include "chunk_transform.h"
#include "entropy_coder.h"

#define MIN_DEVIATION_SHARE 0.0625f /* of a row's RMS, so that equal rows do not get an arbitrarily fine step */
#define MAX_STEP_DEVIATIONS 2.0f    /* a small gradient row keeps its direction */
#define MIN_STEP 0x1p-24f           /* of the chunk's magnitude */
#define STEP_ROUNDING (1 + 0x1p-4f)
#define HALF_CELL 0.504f /* in steps, with a margin for floating-point error */
#define SEARCHED_COLUMN_COUNT 128 /* rotated columns are random projections, so a prefix ranks the references */
#define WEIGHT_LEVEL_COUNT 7

typedef struct __attribute__((packed)) {
    uint32_t first_stream_size;
    uint16_t seed; /* of the rotation and the dither */
    uint8_t exponent;
    uint8_t is_gradient;
    uint8_t steps[RECORD_COUNT]; /* see get_step */
    uint8_t models[RECORD_COUNT];
    uint8_t references[RECORD_COUNT]; /* an earlier record | its weight in 1 / WEIGHT_LEVEL_COUNT << 5 */
} VariableHeader;

typedef struct {
    Codec codec;
    bool is_gradient;
    float step_ratio; /* of a step to the deviation that it follows */
    float *decoded; /* [RECORD_COUNT][width]; a row excludes the center */
    uint8_t *bytes; /* [2 * get_max_chunk_size] */
} VariableCodec;

INLINE Size get_max_stream_size(Size width) { return RECORD_COUNT * width / 4 * MAX_WORD_BITS / 8 + 16; }
INLINE Size get_max_chunk_size(Size width) { return 256 + RECORD_COUNT * width * (MAX_SHIFT + MAX_WORD_BITS / 2) / 8; }
INLINE Size get_header_size(bool is_gradient) { return sizeof(VariableHeader) - is_gradient * RECORD_COUNT; }

/* Steps are floats with 3 bits of mantissa, from 4 downwards. */
INLINE float get_step(uint8_t stored) { return create_float(((129 << 3) - stored) << 20); }
INLINE uint8_t store_step(float step) { return (129 << 3) - ((get_float_bits(step) + (1 << 19)) >> 20); }

/* Returns a cell's center in steps, less its code: uniform in [0, 1), and known to both ends. */
INLINE float get_dither(uint32_t offset, int32_t column) {
    return (int32_t)(mix_bits(offset + column) >> 8) * 0x1p-24f;
}

INLINE uint32_t get_dither_offset(uint16_t seed, int index) { return mix_bits(seed | (1 + index) << 16); }

INLINE float get_mean_square(const float *values, Size count) { return sum_products(values, values, count) / count; }

/* Fills codec.records with the rotated rows, scaled by a power of 2 to a magnitude in [1, 2). Returns their former
   magnitude. Nothing is scaled unless that is in [MIN_MAGNITUDE, MAX_ACTIVATION_SCALE]. */
INLINE float normalize_rows(Codec codec, const float *values, uint16_t seed) {
    rotate_rows(codec, values, seed);
    float *rows = codec.records + codec.width, magnitude = find_magnitude(rows, CHUNK_ROWS * codec.width);
    if (!(magnitude >= MIN_MAGNITUDE && magnitude <= MAX_ACTIVATION_SCALE)) return magnitude;
    float inverse = create_float((254 - (get_float_bits(magnitude) >> 23)) << 23);
    for (Size index = 0; index < CHUNK_ROWS * codec.width; index++) rows[index] *= inverse;
    return magnitude;
}

/* Computes each record's step as a continuous function of the normalized rows, so that an audit can justify it.

   The next stage normalizes each activation row, so its step follows the row's distance from the center. Gradient rows
   are summed, so they share a step. */
INLINE void compute_steps(VariableCodec variable, float *steps) {
    Codec codec = variable.codec;
    float square_sum = 0, minimum = INFINITY;
    float floor = MIN_STEP * find_magnitude(codec.records + codec.width, CHUNK_ROWS * codec.width);
    if (!variable.is_gradient) compute_center(codec);
    for (int index = 1; index < RECORD_COUNT; index++) {
        const float *record = codec.records + index * codec.width;
        float square = get_mean_square(record, codec.width);
        if (!variable.is_gradient) {
            for (Size column = 0; column < codec.width; column++)
                codec.scratch[column] = record[column] - codec.records[column];
            square = get_mean_square(codec.scratch, codec.width) + square * (MIN_DEVIATION_SHARE * MIN_DEVIATION_SHARE);
        }
        steps[index] = sqrtf(square);
        square_sum += square;
        minimum = MIN(minimum, steps[index]);
    }
    steps[0] = minimum / 2 + floor;
    float shared_step = sqrtf(square_sum / CHUNK_ROWS) * variable.step_ratio;
    for (int index = 1; index < RECORD_COUNT; index++)
        steps[index] = floor + (variable.is_gradient ? MIN(shared_step, MAX_STEP_DEVIATIONS * steps[index])
                                                     : variable.step_ratio * steps[index]);
}

/* Returns the stored reference that best predicts a row from the decoded rows before it. norms are their squared
   norms in the searched columns. */
INLINE uint8_t select_reference(VariableCodec variable, int index, const float *norms) {
    Size width = variable.codec.width, count = MIN(width, SEARCHED_COLUMN_COUNT);
    const float *record = variable.codec.records + index * width;
    int best = 0;
    float best_gain = 0;
    for (int candidate = 1; candidate < index; candidate++) {
        float product = sum_products(record, variable.decoded + candidate * width, count);
        float gain = product * fabsf(product) / norms[candidate];
        if (gain > best_gain) best = candidate, best_gain = gain;
    }
    if (!best) return 0;
    const float *reference = variable.decoded + best * width;
    float weight = sum_products(record, reference, width) / (sum_products(reference, reference, width) + MIN_MAGNITUDE);
    return best | clamp_integer(WEIGHT_LEVEL_COUNT * MIN(weight, 1) + 0.5f, 0, WEIGHT_LEVEL_COUNT) << 5;
}

/* Sets the decoded record to its prediction. */
INLINE float *predict_record(VariableCodec variable, const VariableHeader *header, int index) {
    Size width = variable.codec.width;
    float *restrict decoded = variable.decoded + index * width;
    float weight = (header->references[index] >> 5) * (1.0f / WEIGHT_LEVEL_COUNT);
    const float *reference = variable.decoded + (header->references[index] & 31) * width;
    if (weight)
        for (Size column = 0; column < width; column++) decoded[column] = weight * reference[column];
    else
        memset(decoded, 0, 4 * width);
    return decoded;
}

/* Writes one record, and leaves what the receiver will decode in variable.decoded. */
INLINE void encode_variable_record(VariableCodec variable, VariableHeader *header, int index, CodeStreams *streams) {
    Codec codec = variable.codec;
    float *restrict decoded = predict_record(variable, header, index), *restrict levels = codec.scratch;
    const float *restrict record = codec.records + index * codec.width;
    float step = get_step(header->steps[index]), inverse = 1 / step;
    uint32_t offset = get_dither_offset(header->seed, index);
    int32_t *restrict codes = codec.codes;
    for (int32_t column = 0; column < codec.width; column++) {
        float dither = get_dither(offset, column), code = rintf((record[column] - decoded[column]) * inverse - dither);
        code = code > MAX_CODE ? MAX_CODE : code < -MAX_CODE ? -MAX_CODE : code;
        codes[column] = code;
        levels[column] = code + 0.5f;
        decoded[column] += (code + dither) * step;
    }
    header->models[index] = select_model(get_mean_square(levels, codec.width), find_magnitude(levels, codec.width));
    write_row(streams, header->models[index], codes, codec.width, (uint8_t *)codec.scratch);
}

/* Returns the size of the chunk, or 0 if a value is out of range. */
DISPATCHED Size encode_variable_chunk(VariableCodec variable, const float *values, uint8_t *chunk) {
    Codec codec = variable.codec;
    VariableHeader header = {.seed = derive_seed(values, codec.width), .is_gradient = variable.is_gradient};
    Size header_size = get_header_size(variable.is_gradient);
    float magnitude = normalize_rows(codec, values, header.seed), steps[RECORD_COUNT], norms[RECORD_COUNT];
    if (!(magnitude <= MAX_ACTIVATION_SCALE)) return 0;
    uint8_t *second_stream = variable.bytes + get_max_stream_size(codec.width);
    CodeStreams streams = {{chunk + header_size}, {{variable.bytes}, {second_stream}}};
    if (magnitude >= MIN_MAGNITUDE) { /* otherwise the exponent is 0, and the header is the whole chunk */
        header.exponent = get_float_bits(magnitude) >> 23;
        compute_steps(variable, steps);
        for (int index = variable.is_gradient; index < RECORD_COUNT; index++) {
            bool is_predicted = index && !variable.is_gradient;
            header.steps[index] = store_step(steps[index]);
            if (is_predicted) {
                subtract_center(codec, codec.records + index * codec.width);
                header.references[index] = select_reference(variable, index, norms);
            }
            encode_variable_record(variable, &header, index, &streams);
            const float *decoded = variable.decoded + index * codec.width;
            if (is_predicted)
                norms[index] = sum_products(decoded, decoded, MIN(codec.width, SEARCHED_COLUMN_COUNT)) + MIN_MAGNITUDE;
        }
    }
    flush_low_bits(&streams.low_bits);
    uint8_t *end = streams.low_bits.position;
    for (int stream = 0; stream < 2; stream++) {
        memcpy(end, streams.words[stream].data, get_stream_size(streams.words[stream]));
        end += get_stream_size(streams.words[stream]);
    }
    header.first_stream_size = get_stream_size(streams.words[0]);
    memcpy(chunk, &header, header_size);
    return end - chunk;
}

/* Fills variable.decoded, or returns false if the chunk is malformed. A stream that overruns its end stays within
   variable.bytes, and fails the final comparison of sizes. */
INLINE bool decode_records(VariableCodec variable, const uint8_t *chunk, Size size, VariableHeader *header) {
    Codec codec = variable.codec;
    if (size < get_header_size(true) || size > get_max_chunk_size(codec.width)) return false;
    memcpy(variable.bytes, chunk, size);
    *header = (VariableHeader){0};
    Size header_size = get_header_size(chunk[offsetof(VariableHeader, is_gradient)]), low_bit_count = 0;
    if (size < header_size) return false;
    memcpy(header, chunk, header_size);
    if (header->is_gradient > 1 || header->exponent > get_float_bits(MAX_ACTIVATION_SCALE) >> 23) return false;
    memset(variable.decoded, 0, 4 * codec.width * (header->exponent ? 1 : RECORD_COUNT));
    if (!header->exponent) return size == header_size;
    for (int index = header->is_gradient; index < RECORD_COUNT; index++) {
        int reference = header->references[index];
        if (header->models[index] >= MODEL_COUNT || (reference && (reference & 31) >= index)) return false;
        low_bit_count += get_shift(header->models[index]) * codec.width;
    }
    Size first_start = header_size + round_up(low_bit_count, 16 * STREAM_COUNT) / 8;
    Size second_start = first_start + header->first_stream_size;
    if (second_start > size) return false;
    uint8_t *bytes = variable.bytes;
    CodeStreams streams = {{bytes + header_size}, {{bytes + first_start}, {bytes + second_start}}};
    for (int index = header->is_gradient; index < RECORD_COUNT; index++) {
        read_row(&streams, header->models[index], codec.codes, codec.width, (uint8_t *)codec.scratch);
        float *restrict decoded = predict_record(variable, header, index), step = get_step(header->steps[index]);
        uint32_t offset = get_dither_offset(header->seed, index);
        for (int32_t column = 0; column < codec.width; column++)
            decoded[column] += (codec.codes[column] + get_dither(offset, column)) * step;
    }
    return get_stream_size(streams.words[0]) == header->first_stream_size &&
           get_stream_size(streams.words[1]) == size - second_start;
}

/* Turns variable.decoded into the rows of a chunk. */
INLINE void restore_decoded_rows(VariableCodec variable, const VariableHeader *header, float *values) {
    Codec codec = variable.codec;
    seed_rotation(codec.rotation, header->seed);
    float unit = create_float(header->exponent << 23);
    for (int index = 1; index < RECORD_COUNT; index++) {
        float *restrict row = codec.records;
        const float *decoded = variable.decoded + index * codec.width;
        for (Size column = 0; column < codec.width; column++)
            row[column] = (decoded[column] + codec.center[column]) * unit;
        invert_rotation(codec.rotation, row);
        memcpy(values + (index - 1) * codec.width, row, 4 * codec.width);
    }
}

/* A decoded value is within half a step of the exact one, whatever its prediction. So only the step needs a check:
   a cell is as wide as the declared step, and at most as wide as the step that `exact` justifies. */
INLINE void measure_decoded_rows(VariableCodec variable, const VariableHeader *header, const float *exact,
                                 float *excesses) {
    Codec codec = variable.codec;
    float magnitude = normalize_rows(codec, exact, header->seed), steps[RECORD_COUNT] = {0}, unit = 1;
    if (magnitude >= MIN_MAGNITUDE && magnitude <= MAX_ACTIVATION_SCALE) {
        unit = create_float(get_float_bits(magnitude) >> 23 << 23);
        compute_steps(variable, steps);
    }
    float ratio = create_float(header->exponent << 23) / unit;
    for (int index = 1; index < RECORD_COUNT; index++) {
        const float *record = codec.records + index * codec.width, *decoded = variable.decoded + index * codec.width;
        float bound = HALF_CELL * MIN(get_step(header->steps[index]) * ratio, steps[index] * STEP_ROUNDING);
        for (Size column = 0; column < codec.width; column++) {
            float excess = fabsf(record[column] - (decoded[column] + codec.center[column]) * ratio) - bound;
            codec.scratch[column] = excess < 0 ? 0 : excess;
        }
        float excess = sqrtf(sum_products(codec.scratch, codec.scratch, codec.width)) * unit;
        excesses[index - 1] = isnan(excess) ? INFINITY : excess;
    }
}

/* Decodes into values, or with excesses measures against them. */
DISPATCHED bool read_variable_chunk(VariableCodec variable, const uint8_t *chunk, Size size, float *values,
                                    float *excesses) {
    VariableHeader header;
    if (!decode_records(variable, chunk, size, &header)) return false;
    if (excesses)
        measure_decoded_rows(variable, &header, values, excesses);
    else
        restore_decoded_rows(variable, &header, values);
    return true;
}

/* arrays are values, payload, offsets and, to MEASURE, excesses. */
static const char *check_chunk_arrays(Action action, const Array *arrays, Size max_chunk_size, float step_ratio) {
    Array values = arrays[0], payload = arrays[1];
    const int64_t *offsets = arrays[2].data;
    Size width = values.column_count, chunk_count = values.row_count / CHUNK_ROWS;
    REQUIRE(width > 0 && width % 16 == 0 && values.row_count % CHUNK_ROWS == 0 && payload.row_count == 1);
    REQUIRE(has_shape(arrays[2], 1, chunk_count + 1) && offsets[0] == 0 && step_ratio >= 0 && step_ratio <= 1.1f);
    REQUIRE(action != MEASURE || has_shape(arrays[3], 1, values.row_count));
    if (action == ENCODE) {
        REQUIRE(payload.column_count >= chunk_count * max_chunk_size);
    } else {
        for (Size index = 0; index < chunk_count; index++)
            REQUIRE(offsets[index] <= offsets[index + 1] && offsets[index + 1] <= payload.column_count);
    }
    return NULL;
}

/* Chunk i occupies payload[offsets[i] : offsets[i + 1]]. ENCODE writes offsets. */
static const char *process_variable_chunks(Action action, const Array *arrays, float step_ratio, bool is_gradient) {
    Array values = arrays[0], payload = arrays[1];
    int64_t *offsets = arrays[2].data;
    Size width = values.column_count, chunk_count = values.row_count / CHUNK_ROWS, max_size = get_max_chunk_size(width);
    const char *error = check_chunk_arrays(action, arrays, max_size, step_ratio);
    if (error) return error;
    void *allocation = malloc(64 + 4 * width * (CODEC_ROW_COUNT + RECORD_COUNT) + round_up(2 * max_size, 64));
    REQUIRE(allocation != NULL);
    float *buffer = align_allocation(allocation);
    float *decoded = buffer + CODEC_ROW_COUNT * width;
    uint8_t *bytes = (uint8_t *)(decoded + RECORD_COUNT * width);
    VariableCodec variable = {create_codec(width, 0, buffer), is_gradient, step_ratio, decoded, bytes};
    variable.codec.center = decoded;
    bool is_valid = true;
    for (Size index = 0; index < chunk_count && is_valid; index++) {
        uint8_t *chunk = (uint8_t *)payload.data + offsets[index];
        float *rows = get_row(values, index * CHUNK_ROWS);
        float *excesses = action == MEASURE ? (float *)arrays[3].data + index * CHUNK_ROWS : NULL;
        if (action == ENCODE) offsets[index + 1] = offsets[index] + encode_variable_chunk(variable, rows, chunk);
        Size size = offsets[index + 1] - offsets[index];
        is_valid = action == ENCODE ? size > 0 : read_variable_chunk(variable, chunk, size, rows, excesses);
    }
    free(allocation);
    return is_valid ? NULL : OUT_OF_RANGE;
}
