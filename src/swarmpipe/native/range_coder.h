/* Range coding (rANS) of dithered Gaussian codes, raw bits and small integers, in one stream of 16-bit words.

   The writer collects the intervals of its symbols and encodes them last to first. Four states take turns, so that a
   CPU works on four symbols at once. A stream is the final states followed by the words, all little-endian. */
#pragma once
#include "reductions.h"

#define PROBABILITY_BITS 15
#define PROBABILITY_ONE (1 << PROBABILITY_BITS)
#define MIN_STATE 0x10000u
#define STATE_COUNT 4
#define STATES_SIZE (4 * STATE_COUNT)
#define SYMBOL_COUNT 32   /* for the values -16 to 15 */
#define DEVIATION_COUNT 9 /* 0.21 to 3.4 steps, half an octave apart */
#define PHASE_COUNT 8     /* ranges of the dither, which moves the cells relative to the mean */
#define BUCKET_BITS 8
#define MAX_LOW_BITS 15
#define GAUSSIAN_MODEL_COUNT (DEVIATION_COUNT + 2 * MAX_LOW_BITS) /* model m has a variance near 2^(m - 4.5) */
#define MAX_INTEGER_BITS 15

typedef struct {
    uint16_t start, frequency;
} Interval;

typedef struct {
    Interval intervals[SYMBOL_COUNT];
    uint8_t first_symbols[1 << BUCKET_BITS]; /* by the top bits of a slot */
} Distribution;

typedef struct {
    Interval *intervals;
    Size count;
} RangeWriter;

typedef struct {
    uint32_t states[STATE_COUNT]; /* the first one has the next symbol */
    const uint8_t *data;
    Size offset, size; /* offset passes size if the stream is truncated */
} RangeReader;

static Distribution distributions[DEVIATION_COUNT * PHASE_COUNT];

/* Returns about exp(-exponent). The result of exp depends on the C library. */
static double compute_decay(double exponent) {
    double result = 1 / (1 + exponent / 4096);
    for (int index = 0; index < 12; index++) result *= result;
    return result;
}

static void build_distribution(Distribution *distribution, double variance, int phase) {
    double masses[SYMBOL_COUNT] = {0}, total = 0;
    for (int index = 0; index < SYMBOL_COUNT * PHASE_COUNT; index++) {
        double value = (index + phase + 1.0) / PHASE_COUNT - (SYMBOL_COUNT + 1) / 2.0;
        double density = compute_decay(value * value / (2 * variance));
        masses[index / PHASE_COUNT] += density, total += density;
    }
    Interval *intervals = distribution->intervals;
    int remainder = PROBABILITY_ONE;
    for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++)
        remainder -= intervals[symbol].frequency = 1 + masses[symbol] / total * (PROBABILITY_ONE - SYMBOL_COUNT);
    intervals[SYMBOL_COUNT / 2 - (2 * phase >= PHASE_COUNT)].frequency += remainder;
    for (int symbol = 1; symbol < SYMBOL_COUNT; symbol++)
        intervals[symbol].start = intervals[symbol - 1].start + intervals[symbol - 1].frequency;
    for (int bucket = 0, symbol = 0; bucket < 1 << BUCKET_BITS; bucket++) {
        while (bucket << (PROBABILITY_BITS - BUCKET_BITS) >= intervals[symbol].start + intervals[symbol].frequency)
            symbol++;
        distribution->first_symbols[bucket] = symbol;
    }
}

INLINE float get_model_variance(int model) { return create_float((127 - 5 + model) << 23) * 1.4142135f; }

__attribute__((constructor)) static void build_distributions(void) {
    for (int model = 0; model < DEVIATION_COUNT; model++)
        for (int phase = 0; phase < PHASE_COUNT; phase++)
            build_distribution(&distributions[model * PHASE_COUNT + phase], get_model_variance(model), phase);
}

/* A wide model sends the low bits of each code raw, and the rest with one of the last two distributions. */
INLINE int count_low_bits(int model) { return model < DEVIATION_COUNT ? 0 : (model - DEVIATION_COUNT + 2) / 2; }

INLINE int find_gaussian_model(float variance) {
    return clamp_integer((int32_t)(get_float_bits(variance) >> 23) - (127 - 5), 0, GAUSSIAN_MODEL_COUNT - 1);
}

/* Returns the first model from `model` on that holds codes up to magnitude. */
INLINE int widen_gaussian_model(int model, float magnitude) {
    while (magnitude >= SYMBOL_COUNT / 2 << count_low_bits(model)) model++;
    return model;
}

/* Sets the index of each code's distribution, in a pass that vectorizes. */
INLINE void index_distributions(int model, const float *restrict dithers, int32_t *restrict indices, Size count) {
    int low_bits = count_low_bits(model);
    for (Size index = 0; index < count; index++)
        indices[index] = (model - 2 * low_bits) * PHASE_COUNT +
                         (low_bits ? PHASE_COUNT / 2 : (int32_t)(dithers[index] * PHASE_COUNT));
}

/* bit_count is at most PROBABILITY_BITS. */
INLINE void write_bits(RangeWriter *writer, uint32_t value, int bit_count) {
    int shift = PROBABILITY_BITS - bit_count;
    writer->intervals[writer->count++] = (Interval){(value & ((1 << bit_count) - 1)) << shift, 1 << shift};
}

/* Writes the exponential Golomb code of a value below 2^MAX_INTEGER_BITS, as up to MAX_INTEGER_BITS + 1 symbols. */
INLINE void write_integer(RangeWriter *writer, uint32_t value, int order) {
    value += 1 << order;
    for (; value >> order > 1; order++) write_bits(writer, 0, 1);
    write_bits(writer, 1, 1);
    write_bits(writer, value, order);
}

INLINE void write_signed_integer(RangeWriter *writer, int32_t value, int order) {
    write_integer(writer, value > 0 ? 2 * value - 1 : -2 * value, order);
}

/* A code is the integer nearest to a value minus its dither. indices is scratch. */
INLINE void write_gaussian_codes(RangeWriter *writer, int model, const int32_t *codes, const float *dithers,
                                 int32_t *indices, Size count) {
    index_distributions(model, dithers, indices, count);
    int low_bits = count_low_bits(model);
    Interval *restrict intervals = writer->intervals + writer->count;
    for (Size index = 0; index < count; index++)
        intervals[index] = distributions[indices[index]].intervals[(codes[index] >> low_bits) + SYMBOL_COUNT / 2];
    writer->count += count;
    if (low_bits)
        for (Size index = 0; index < count; index++) write_bits(writer, codes[index], low_bits);
}

/* Encodes the collected symbols into the bytes before `end`, at most 2 * count + STATES_SIZE. Returns their start. */
INLINE uint8_t *finish_stream(RangeWriter writer, uint8_t *end) {
    uint32_t first = MIN_STATE, second = MIN_STATE, third = MIN_STATE, fourth = MIN_STATE;
#pragma GCC unroll 4
    for (Size index = writer.count - 1; index >= 0; index--) {
        Interval interval = writer.intervals[index];
        uint32_t state = fourth, is_full = state >> (32 - PROBABILITY_BITS) >= interval.frequency;
        memcpy(end - 2, &(uint16_t){state}, 2);
        end -= 2 * is_full, state >>= 16 * is_full;
        fourth = third, third = second, second = first;
        first = (state / interval.frequency << PROBABILITY_BITS) + state % interval.frequency + interval.start;
    }
    return memcpy(end - STATES_SIZE, (uint32_t[]){first, second, third, fourth}, STATES_SIZE);
}

/* size is at least STATES_SIZE. */
INLINE RangeReader create_range_reader(const uint8_t *data, Size size) {
    RangeReader reader = {.data = data, .offset = STATES_SIZE, .size = size};
    memcpy(reader.states, data, STATES_SIZE);
    return reader;
}

INLINE bool is_stream_complete(RangeReader reader) {
    for (int index = 0; index < STATE_COUNT; index++)
        if (reader.states[index] != MIN_STATE) return false;
    return reader.offset == reader.size;
}

INLINE uint32_t get_slot(const RangeReader *reader) { return reader->states[0] & (PROBABILITY_ONE - 1); }

INLINE void consume_interval(RangeReader *reader, Interval interval) {
    uint32_t *states = reader->states;
    uint32_t state = interval.frequency * (states[0] >> PROBABILITY_BITS) + get_slot(reader) - interval.start;
    uint32_t is_empty = state < MIN_STATE;
    uint16_t word;
    memcpy(&word, reader->data + MIN(reader->offset, reader->size - 2), 2);
    reader->offset += 2 * is_empty;
    states[0] = states[1], states[1] = states[2], states[2] = states[3];
    states[3] = state << 16 * is_empty | (word & -is_empty);
}

INLINE uint32_t read_bits(RangeReader *reader, int bit_count) {
    int shift = PROBABILITY_BITS - bit_count;
    uint32_t value = get_slot(reader) >> shift;
    consume_interval(reader, (Interval){value << shift, 1 << shift});
    return value;
}

/* Returns a value below 2^(MAX_INTEGER_BITS + 1), whatever the stream holds. */
INLINE int32_t read_integer(RangeReader *reader, int order) {
    int bit_count = order;
    while (!read_bits(reader, 1) && bit_count < MAX_INTEGER_BITS) bit_count++;
    return (1 << bit_count | read_bits(reader, bit_count)) - (1 << order);
}

INLINE int32_t read_signed_integer(RangeReader *reader, int order) {
    int32_t value = read_integer(reader, order);
    return value & 1 ? (value + 1) / 2 : -value / 2;
}

INLINE void read_gaussian_codes(RangeReader *stream, int model, int32_t *codes, const float *dithers, Size count) {
    RangeReader reader = *stream;
    index_distributions(model, dithers, codes, count);
#pragma GCC unroll 4
    for (Size index = 0; index < count; index++) {
        const Distribution *distribution = &distributions[codes[index]];
        const Interval *intervals = distribution->intervals;
        uint32_t slot = get_slot(&reader);
        Size symbol = distribution->first_symbols[slot >> (PROBABILITY_BITS - BUCKET_BITS)];
        while (__builtin_expect(slot - intervals[symbol].start >= intervals[symbol].frequency, 0)) symbol++;
        consume_interval(&reader, intervals[symbol]);
        codes[index] = symbol - SYMBOL_COUNT / 2;
    }
    int low_bits = count_low_bits(model);
    if (low_bits)
        for (Size index = 0; index < count; index++)
            codes[index] = codes[index] * (1 << low_bits) + (int32_t)read_bits(&reader, low_bits);
    *stream = reader;
}
