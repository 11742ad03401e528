/* The fixed-rate tensor format; compression/activations.py describes the method.

   A chunk has 1 + CHUNK_ROWS records: the center, then each row's residual. It holds a little-endian Header, then
   the records' codes as bit_streams.h packs them. */
#pragma once
#include "bit_streams.h"
#include "chunk_transform.h"

#define CENTER_BITS 4
#define MAX_BITS_BELOW 2 /* a row gets from bits - MAX_BITS_BELOW to bits + MAX_BITS_ABOVE bits a value */
#define MAX_BITS_ABOVE 4
#define SCALE_ROUNDING (1 + 0x1p-7f) /* a scale is the record's magnitude, rounded up to bfloat16 */
#define CURVATURE 1.7f               /* of the compander; fits a Gaussian whose magnitude is 3 to 4 deviations */

typedef struct {
    uint16_t scales[RECORD_COUNT]; /* bfloat16 */
    uint16_t seed;                 /* of the rotation */
    int8_t gains[CHUNK_ROWS];      /* see get_gain */
} Header;

INLINE Size get_chunk_size(Size width, int bits) { return sizeof(Header) + CHUNK_ROWS * width * bits / 8; }

INLINE float get_scale(uint16_t stored) { return create_float((uint32_t)stored << 16); }

/* Maps [-1, 1] onto itself, from uniformly spaced levels to values. compress_value is its inverse. */
INLINE float expand_level(float level) { return level / sqrtf(1 + CURVATURE - CURVATURE * level * level); }
INLINE float compress_value(float value) { return value * sqrtf((1 + CURVATURE) / (1 + CURVATURE * value * value)); }

/* position counts cells from the lower bound: code + 0.5 is the decoded value, code and code + 1 bound its cell. */
INLINE float get_value(float position, int bits, float scale) {
    return expand_level(position * (2.0f / (1 << bits)) - 1) * scale;
}

/* A decoded residual is multiplied by a gain near 1, stored in units that shrink with its quantization error. */
INLINE float get_gain(float stored, int bits) { return 1 + stored / (64 << bits); }

/* Shares the chunk's bits among the records: a row gets one more bit for each doubling of its scale.

   A stored scale rises by 128 an octave. Appending the row index makes the keys distinct modulo an octave, so the sum
   changes by at most 1 as the threshold does, and the bisection meets the budget exactly. */
INLINE void allocate_bits(const uint16_t *scales, int bits, int32_t *record_bits) {
    int32_t keys[CHUNK_ROWS], threshold = -(1 << 20);
    for (int row = 0; row < CHUNK_ROWS; row++) keys[row] = scales[1 + row] * CHUNK_ROWS + row;
    record_bits[0] = CENTER_BITS;
    for (int32_t stride = 1 << 20;; stride /= 2) {
        int32_t sum = CENTER_BITS;
        for (int row = 0; row < CHUNK_ROWS; row++)
            sum += record_bits[1 + row] =
                clamp_integer((keys[row] - threshold - stride) >> 12, bits - MAX_BITS_BELOW, bits + MAX_BITS_ABOVE);
        if (sum == CHUNK_ROWS * bits) return;
        if (sum > CHUNK_ROWS * bits) threshold += stride;
    }
}

INLINE void quantize_record(Codec codec, const float *record, int bits, float scale) {
    float inverse = scale ? 1 / scale : 0, half = 1 << (bits - 1);
    for (Size column = 0; column < codec.width; column++)
        codec.codes[column] =
            clamp_integer((int32_t)(compress_value(record[column] * inverse) * half + half), 0, (1 << bits) - 1);
}

INLINE void decode_record(Codec codec, int bits, float scale, float *restrict record) {
    for (Size column = 0; column < codec.width; column++)
        record[column] = get_value(codec.codes[column] + 0.5f, bits, scale);
}

/* Returns the unrounded stored gain that makes <record, decoded> = <record, record>. Under a random rotation this
   makes the decoded row unbiased. Overwrites record. */
INLINE float fit_gain(Codec codec, float *record, int bits, float scale) {
    float inverse = scale ? 1 / scale : 0;
    for (Size column = 0; column < codec.width; column++) record[column] *= inverse;
    decode_record(codec, bits, 1, codec.scratch);
    float gain = sum_products(record, record, codec.width) / sum_products(record, codec.scratch, codec.width);
    float stored = (gain - 1) * (64 << bits);
    return stored > 127 ? 127 : stored > -127 ? stored : -127;
}

DISPATCHED bool encode_chunk(Codec codec, const float *values, uint8_t *chunk) {
    Header header = {.seed = derive_seed(values, codec.width)};
    int32_t record_bits[RECORD_COUNT];
    Streams streams = {chunk + sizeof header};
    rotate_rows(codec, values, header.seed);
    compute_center(codec);
    for (int index = 0; index < RECORD_COUNT; index++) {
        float *record = codec.records + index * codec.width;
        if (index) subtract_center(codec, record);
        float magnitude = find_magnitude(record, codec.width);
        if (!(magnitude <= MAX_ACTIVATION_SCALE)) return false;
        header.scales[index] = magnitude < MIN_MAGNITUDE ? 0 : (get_float_bits(magnitude) + 0xffff) >> 16;
        if (index) continue;
        quantize_record(codec, record, CENTER_BITS, get_scale(header.scales[0]));
        write_codes(&streams, codec.codes, codec.width, CENTER_BITS);
        decode_record(codec, CENTER_BITS, get_scale(header.scales[0]), codec.center);
    }
    allocate_bits(header.scales, codec.bits, record_bits);
    for (int index = 1; index < RECORD_COUNT; index++) {
        float *record = codec.records + index * codec.width, scale = get_scale(header.scales[index]);
        quantize_record(codec, record, record_bits[index], scale);
        write_codes(&streams, codec.codes, codec.width, record_bits[index]);
        header.gains[index - 1] = rintf(fit_gain(codec, record, record_bits[index], scale));
    }
    memcpy(chunk, &header, sizeof header);
    return true;
}

/* Validates the header and decodes the center, leaving `streams` at the first row. */
INLINE bool open_chunk(Codec codec, uint8_t *chunk, Header *header, int32_t *record_bits, Streams *streams) {
    memcpy(header, chunk, sizeof *header);
    for (int index = 0; index < RECORD_COUNT; index++)
        if (header->scales[index] > get_float_bits(MAX_ACTIVATION_SCALE) >> 16) return false;
    allocate_bits(header->scales, codec.bits, record_bits);
    *streams = (Streams){chunk + sizeof *header};
    read_codes(streams, codec.codes, codec.width, CENTER_BITS);
    decode_record(codec, CENTER_BITS, get_scale(header->scales[0]), codec.center);
    return true;
}

DISPATCHED bool decode_chunk(Codec codec, uint8_t *chunk, float *values) {
    Header header;
    int32_t record_bits[RECORD_COUNT];
    Streams streams;
    if (!open_chunk(codec, chunk, &header, record_bits, &streams)) return false;
    seed_rotation(codec.rotation, header.seed);
    for (int index = 1; index < RECORD_COUNT; index++) {
        float *row = codec.records;
        int bits = record_bits[index];
        read_codes(&streams, codec.codes, codec.width, bits);
        decode_record(codec, bits, get_scale(header.scales[index]) * get_gain(header.gains[index - 1], bits), row);
        for (Size column = 0; column < codec.width; column++) row[column] += codec.center[column];
        invert_rotation(codec.rotation, row);
        memcpy(values + (index - 1) * codec.width, row, 4 * codec.width);
    }
    return true;
}

/* Returns the squared distance from `record` to the cells of codec.codes, plus the squared excess of `scale`. The
   cells of an inflated scale shrink to the size that the honest scale gives them. */
INLINE float measure_record(Codec codec, const float *record, int bits, float scale) {
    float honest_scale = MIN(find_magnitude(record, codec.width) * SCALE_ROUNDING, scale);
    float shrinkage = scale ? honest_scale / scale : 0, rounding_error = 4e-6f * honest_scale;
    for (Size column = 0; column < codec.width; column++) {
        float code = codec.codes[column], decoded = get_value(code + 0.5f, bits, scale);
        float error = record[column] - decoded, bound = get_value(code + (error > 0 ? 1 : 0), bits, scale) - decoded;
        float excess = fabsf(error) - fabsf(bound) * shrinkage - rounding_error;
        codec.scratch[column] = excess < 0 ? 0 : excess;
    }
    return sum_products(codec.scratch, codec.scratch, codec.width) + (scale - honest_scale) * (scale - honest_scale);
}

/* Returns the squared change of the decoded row that is due to the error of its stored gain beyond rounding. */
INLINE float measure_gain(Codec codec, float *record, int bits, float scale, float stored) {
    float excess = fabsf(stored - fit_gain(codec, record, bits, scale)) - 0.5f;
    float change = excess > 0 ? (get_gain(excess, bits) - 1) * scale : 0;
    return change * change * sum_products(codec.scratch, codec.scratch, codec.width);
}

/* A false center would inflate every residual's scale, so its excess counts against every row. */
DISPATCHED bool measure_chunk(Codec codec, uint8_t *chunk, const float *exact, float *excesses) {
    Header header;
    int32_t record_bits[RECORD_COUNT];
    Streams streams;
    if (!open_chunk(codec, chunk, &header, record_bits, &streams)) return false;
    rotate_rows(codec, exact, header.seed);
    compute_center(codec);
    float center_excess = measure_record(codec, codec.records, CENTER_BITS, get_scale(header.scales[0]));
    for (int index = 1; index < RECORD_COUNT; index++) {
        float *record = codec.records + index * codec.width, scale = get_scale(header.scales[index]);
        subtract_center(codec, record);
        read_codes(&streams, codec.codes, codec.width, record_bits[index]);
        float excess = center_excess + measure_record(codec, record, record_bits[index], scale);
        excess += measure_gain(codec, record, record_bits[index], scale, header.gains[index - 1]);
        excesses[index - 1] = isnan(excess) ? INFINITY : sqrtf(excess);
    }
    return true;
}

static const char *process_chunks(Action action, Array values, Array payload, int bits, float *excesses) {
    Size width = values.column_count, chunk_size = get_chunk_size(width, bits);
    REQUIRE(bits >= 3 && bits <= 8 && width > 0 && width % 16 == 0 && values.row_count % CHUNK_ROWS == 0);
    REQUIRE(has_shape(payload, 1, values.row_count / CHUNK_ROWS * chunk_size));
    void *allocation = malloc(64 + 4 * width * CODEC_ROW_COUNT);
    REQUIRE(allocation != NULL);
    float *buffer = align_allocation(allocation);
    Codec codec = create_codec(width, bits, buffer);
    bool is_valid = true;
    for (Size row = 0; row < values.row_count && is_valid; row += CHUNK_ROWS) {
        uint8_t *chunk = (uint8_t *)payload.data + row / CHUNK_ROWS * chunk_size;
        is_valid = action == ENCODE   ? encode_chunk(codec, get_row(values, row), chunk)
                   : action == DECODE ? decode_chunk(codec, chunk, get_row(values, row))
                                      : measure_chunk(codec, chunk, get_row(values, row), excesses + row);
    }
    free(allocation);
    return is_valid ? NULL : OUT_OF_RANGE;
}

/* Each takes (values[rows, width], the concatenated chunks, ..., bits). */
KERNEL(encode_activations, "fBn") { return process_chunks(ENCODE, arrays[0], arrays[1], numbers[0], NULL); }
KERNEL(decode_activations, "Fbn") { return process_chunks(DECODE, arrays[0], arrays[1], numbers[0], NULL); }

KERNEL(measure_excess, "fbFn") {
    REQUIRE(has_shape(arrays[2], 1, arrays[0].row_count));
    return process_chunks(MEASURE, arrays[0], arrays[1], numbers[0], arrays[2].data);
}
