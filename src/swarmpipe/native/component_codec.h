/* Rows of very different norms, rounded to nearly equal steps and entropy-coded (rANS) into a payload of a fixed size.

   The payload is one little-endian float32 scale a row, whose low byte selects the row's distribution; then the
   coder's states, its 16-bit words and zeros. A value is its integer code times the scale. Any words can be decoded. */
#pragma once
#include "tile_codec.h"

#define COMPONENT_MODEL_COUNT 36 /* deviations of 1/8 to 64 steps, a quarter of an octave apart */
#define MAX_COMPONENT_CODE 127
#define FREQUENCY_BITS 13
#define CODER_COUNT 4 /* states that take turns, so that a CPU works on four codes at once */

typedef struct {
    struct { uint16_t start, frequency; } ranges[2 * MAX_COMPONENT_CODE + 1];
    uint8_t symbols[1 << FREQUENCY_BITS]; /* the inverse of ranges; a symbol is a code plus MAX_COMPONENT_CODE */
    int max_code;
} ComponentModel;

static ComponentModel component_models[COMPONENT_MODEL_COUNT];
static pthread_once_t component_models_once = PTHREAD_ONCE_INIT;

/* Each model is Student's distribution with 7 degrees of freedom, since the columns of a gradient differ in norm. */
static void build_component_models(void) {
    for (int index = 0; index < COMPONENT_MODEL_COUNT; index++) {
        ComponentModel *model = component_models + index;
        double variance = create_float(((127 - 6) * 4 + 2 * index + 1) << 21), masses[MAX_COMPONENT_CODE + 1] = {0}, total = 0;
        int max_code = model->max_code = MIN(MAX_COMPONENT_CODE, 8 + 24 * sqrt(variance));
        for (int sample = 0; sample < 8 * max_code + 4; sample++) {
            double value = (sample + 0.5) / 8, base = 1 + value * value / (5 * variance);
            masses[(sample + 4) / 8] += 1 / (base * base * base * base), total += 2 / (base * base * base * base);
        }
        int frequencies[MAX_COMPONENT_CODE + 1] = {1 << FREQUENCY_BITS};
        for (int code = 1; code <= max_code; code++) {
            frequencies[code] = 1 + (int)(masses[code] / total * ((1 << FREQUENCY_BITS) - 2 * max_code));
            frequencies[0] -= 2 * frequencies[code];
        }
        for (int code = -max_code, start = 0; code <= max_code; start += frequencies[abs(code++)]) {
            model->ranges[code + MAX_COMPONENT_CODE].start = start;
            model->ranges[code + MAX_COMPONENT_CODE].frequency = frequencies[abs(code)];
            memset(model->symbols + start, code + MAX_COMPONENT_CODE, frequencies[abs(code)]);
        }
    }
}

/* A row's step follows the fourth root of its RMS. One common step would round the weakest rows to zero. */
INLINE float get_relative_step(float variance) { return sqrtf(sqrtf(sqrtf(variance + MIN_MAGNITUDE))); }

/* Sets levels to the codes, and returns the bits of their least-squares scale, with the model in the low byte. */
INLINE uint32_t quantize_component(const float *restrict values, Size count, float step, float *restrict levels) {
    float magnitude = find_magnitude(values, count), variance = sum_products(values, values, count) / count;
    float gain = 1 / MAX(step * get_relative_step(variance), magnitude / MAX_COMPONENT_CODE);
    for (Size index = 0; index < count; index++) levels[index] = rintf(values[index] * gain);
    variance = variance * gain * gain;
    int model = clamp_integer((int32_t)(get_float_bits(variance) >> 22) - (127 - 6) * 2, 0, COMPONENT_MODEL_COUNT - 1);
    while (rintf(magnitude * gain) > component_models[model].max_code) model++;
    float square_sum = sum_products(levels, levels, count);
    return (get_float_bits(sum_products(values, levels, count) / MAX(1, square_sum)) & ~0xffu) | model;
}

/* Writes the scales to payload, and the states and words so that they stop at `end`. Returns their start. */
static uint16_t *write_components(Array values, float step, uint8_t *payload, float *levels, uint16_t *end) {
    uint32_t states[CODER_COUNT] = {1 << 16, 1 << 16, 1 << 16, 1 << 16};
    for (Size row = values.row_count - 1; row >= 0; row--) {
        uint32_t scale_bits = quantize_component(get_row(values, row), values.column_count, step, levels);
        const ComponentModel *model = component_models + (scale_bits & 0xff);
        memcpy(payload + 4 * row, &scale_bits, 4);
        for (Size start = values.column_count - CODER_COUNT; start >= 0; start -= CODER_COUNT)
            UNROLL for (int lane = CODER_COUNT - 1; lane >= 0; lane--) {
                int symbol = (int)levels[start + lane] + MAX_COMPONENT_CODE;
                uint32_t state = states[lane], frequency = model->ranges[symbol].frequency;
                int is_full = state >> (32 - FREQUENCY_BITS) >= frequency;
                end[-1] = state, end -= is_full, state >>= 16 * is_full;
                states[lane] = (state / frequency << FREQUENCY_BITS) + state % frequency + model->ranges[symbol].start;
            }
    }
    return memcpy(end - 2 * CODER_COUNT, states, sizeof states);
}

/* Returns about 2^bits, the factor of the step that saves this many bits a value. exp2 depends on the C library. */
INLINE float get_step_factor(float bits) {
    float factor = 1 + MAX(bits, -2) * (0.693f / 4);
    return factor * factor * factor * factor;
}

/* Returns the step at which Gaussian rows would take `bits` a value. It overwrites variances[row_count]. */
static float estimate_component_step(Array values, float bits, float *variances) {
    float total = 0;
    for (Size row = 0; row < values.row_count; row++) {
        const float *floats = get_row(values, row);
        float variance = sum_products(floats, floats, values.column_count) / values.column_count;
        total += variances[row] = variance / get_relative_step(variance) / get_relative_step(variance);
    }
    float step = sqrtf(total / values.row_count + MIN_MAGNITUDE);
    for (int iteration = 0; iteration < 8; iteration++) {
        float logarithm_sum = 0; /* the bits of a float are close to its logarithm */
        for (Size row = 0; row < values.row_count; row++)
            logarithm_sum += get_float_bits(MAX(1, 17.08f * variances[row] / step / step + 0.6f)) * 0x1p-23f - 126.94f;
        step *= get_step_factor(logarithm_sum / 2 / values.row_count - bits);
    }
    return step;
}

INLINE bool is_component_payload(Array values, Array payload) {
    return values.row_count && values.column_count && values.column_count % 16 == 0 && payload.row_count == 1 &&
           payload.column_count >= 4 * (values.row_count + CODER_COUNT) + values.row_count * (values.column_count / 32);
}

/* encode_components(values, payload) chooses a step at which the codes nearly fill the payload, which is zero. */
KERNEL(encode_components, "fB") {
    Array values = arrays[0];
    REQUIRE(is_component_payload(values, arrays[1]));
    pthread_once(&component_models_once, build_component_models);
    Size count = values.row_count * values.column_count, capacity = (arrays[1].column_count - 4 * values.row_count) / 2;
    Size float_count = MAX(values.row_count, values.column_count), word_count = count + 2 * CODER_COUNT;
    float *floats = get_workspace(TASK_WORKSPACE, 4 * float_count + 2 * word_count), word_bits = 16.0f / count;
    REQUIRE(floats != NULL);
    uint16_t *end = (uint16_t *)(floats + float_count) + word_count;
    float step = estimate_component_step(values, (capacity - 2 * CODER_COUNT) * word_bits, floats);
    for (int attempt = 0; step <= MAX_TILE_SCALE; attempt++) {
        uint16_t *start = write_components(values, step, arrays[1].data, floats, end);
        float excess_bits = (end - start - capacity) * word_bits;
        if (excess_bits <= 0 && (attempt || excess_bits > -0.03f)) {
            memcpy((uint8_t *)arrays[1].data + 4 * values.row_count, start, 2 * (end - start));
            return has_valid_scales(arrays[1].data, values.row_count) ? NULL : OUT_OF_RANGE;
        }
        step *= get_step_factor(excess_bits + 0.015f);
    }
    return OUT_OF_RANGE;
}

/* decode_components(values, payload). The caller has validated the scales. */
KERNEL(decode_components, "Fb") {
    Array values = arrays[0];
    REQUIRE(is_component_payload(values, arrays[1]));
    pthread_once(&component_models_once, build_component_models);
    const uint8_t *payload = arrays[1].data;
    uint32_t states[CODER_COUNT];
    memcpy(states, payload + 4 * values.row_count, sizeof states);
    Size position = 4 * values.row_count + sizeof states, last_position = arrays[1].column_count - 2;
    for (Size row = 0; row < values.row_count; row++) {
        const ComponentModel *model = component_models + payload[4 * row] % COMPONENT_MODEL_COUNT;
        float scale, *target = get_row(values, row);
        memcpy(&scale, payload + 4 * row, 4);
        for (Size start = 0; start < values.column_count; start += CODER_COUNT)
            UNROLL for (int lane = 0; lane < CODER_COUNT; lane++) {
                uint32_t slot = states[lane] % (1 << FREQUENCY_BITS), symbol = model->symbols[slot];
                uint32_t state = (states[lane] >> FREQUENCY_BITS) * model->ranges[symbol].frequency + slot - model->ranges[symbol].start;
                uint16_t word;
                memcpy(&word, payload + MIN(position, last_position), 2);
                int is_empty = state < 1 << 16;
                states[lane] = state << 16 * is_empty | (word & -is_empty), position += 2 * is_empty;
                target[start + lane] = ((int)symbol - MAX_COMPONENT_CODE) * scale;
            }
    }
    return NULL;
}
