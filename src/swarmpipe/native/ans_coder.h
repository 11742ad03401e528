/* Table-based entropy coding (tANS) of dithered Gaussian codes, with raw bits and small integers in the same stream.

   A stream is a little-endian bit string: the raw bits, the bits of the codes from the last code to the first, the
   states, and a 1 bit. The reader takes raw bits from the front and codes from the back, and the two positions must
   meet. Four states take turns, so that a CPU works on four codes at once. */
#pragma once
#include "reductions.h"

#define STATE_BITS 10
#define TABLE_SIZE (1 << STATE_BITS)
#define STATE_COUNT 4
#define SYMBOL_COUNT 32   /* for the values -16 to 15 */
#define DEVIATION_COUNT 9 /* 0.21 to 3.4 steps, half an octave apart */
#define PHASE_COUNT 4     /* ranges of the dither, which moves the cells relative to the mean */
#define DISTRIBUTION_COUNT (DEVIATION_COUNT * PHASE_COUNT)
#define MAX_LOW_BITS 14 /* those of STATE_COUNT codes are written together */
#define GAUSSIAN_MODEL_COUNT (DEVIATION_COUNT + 2 * MAX_LOW_BITS) /* model m has a variance near 2^(m - 4.5) */
#define MAX_INTEGER_BITS 15
#define STREAM_PADDING 8 /* bytes before and after a stream that reading and writing may touch */

/* A distribution holds the values from -radius to radius - 1, each of which takes at least one state. */
static const int RADII[DEVIATION_COUNT] = {2, 2, 3, 4, 5, 7, 9, 13, 16};

typedef struct {
    uint16_t base; /* the next state, less the bits that are read */
    int8_t value;
    uint8_t bit_count;
} DecodingEntry;

/* For a state in [TABLE_SIZE, 2 * TABLE_SIZE), bit_count is (state + bit_offset) >> 16. */
typedef struct {
    int32_t bit_offset, state_offset;
} EncodingEntry;

typedef struct {
    uint8_t *data;
    Size bit_count;
    uint64_t pending;  /* the bits of the incomplete byte */
    uint16_t *symbols; /* indices of encoding_entries, which finish_stream encodes */
    Size symbol_count;
    int fetched_models; /* see prefetch_tables */
} StreamWriter;

typedef struct {
    uint32_t states[STATE_COUNT];
    const uint8_t *data;
    Size size, front, back; /* bit positions, which leave the stream if it is malformed */
    int fetched_models;
} StreamReader;

static DecodingEntry decoding_entries[DISTRIBUTION_COUNT * TABLE_SIZE];
static EncodingEntry encoding_entries[DISTRIBUTION_COUNT * SYMBOL_COUNT];
static uint16_t next_states[DISTRIBUTION_COUNT * TABLE_SIZE];

/* Returns about exp(-exponent). The result of exp depends on the C library. */
static double compute_decay(double exponent) {
    double result = 1 / (1 + exponent / 4096);
    for (int index = 0; index < 12; index++) result *= result;
    return result;
}

INLINE float get_model_variance(int model) { return create_float((127 - 5 + model) << 23) * 1.4142135f; }

/* Fills frequencies[SYMBOL_COUNT], which is zero on entry, so that it sums to TABLE_SIZE. */
static void compute_frequencies(int model, int phase, int *frequencies) {
    double masses[SYMBOL_COUNT] = {0};
    int first = SYMBOL_COUNT / 2 - RADII[model], end = SYMBOL_COUNT - first;
    for (int index = first * PHASE_COUNT; index < end * PHASE_COUNT; index++) {
        double value = (index + phase + 1.0) / PHASE_COUNT - (SYMBOL_COUNT + 1) / 2.0;
        masses[index / PHASE_COUNT] += compute_decay(value * value / (2 * get_model_variance(model)));
        frequencies[index / PHASE_COUNT] = 1;
    }
    for (int total = end - first; total < TABLE_SIZE; total++) {
        int best = first;
        for (int symbol = first; symbol < end; symbol++)
            if (masses[symbol] * (frequencies[best] + 0.5) > masses[best] * (frequencies[symbol] + 0.5)) best = symbol;
        frequencies[best]++;
    }
}

INLINE int count_state_shift(int value) { return __builtin_clz(value) - (31 - STATE_BITS); }

/* Each state goes to the symbol that is furthest behind its frequency. */
static void build_tables(int distribution, const int *frequencies) {
    EncodingEntry *entries = encoding_entries + distribution * SYMBOL_COUNT;
    int counts[SYMBOL_COUNT] = {0};
    for (int symbol = 0, start = distribution * TABLE_SIZE; symbol < SYMBOL_COUNT; start += frequencies[symbol++]) {
        if (!frequencies[symbol]) continue;
        int shift = count_state_shift(frequencies[symbol]);
        entries[symbol] = (EncodingEntry){(shift << 16) - (frequencies[symbol] << shift), start - frequencies[symbol]};
    }
    for (int state = 0; state < TABLE_SIZE; state++) {
        int best = SYMBOL_COUNT / 2;
        for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++)
            if ((2 * counts[symbol] + 1) * frequencies[best] < (2 * counts[best] + 1) * frequencies[symbol]) best = symbol;
        int reduced = frequencies[best] + counts[best]++, shift = count_state_shift(reduced);
        next_states[entries[best].state_offset + reduced] = TABLE_SIZE + state;
        decoding_entries[distribution * TABLE_SIZE + state] =
            (DecodingEntry){(reduced << shift) - TABLE_SIZE, best - SYMBOL_COUNT / 2, shift};
    }
}

__attribute__((constructor)) static void build_distributions(void) {
    for (int distribution = 0; distribution < DISTRIBUTION_COUNT; distribution++) {
        int frequencies[SYMBOL_COUNT] = {0};
        compute_frequencies(distribution / PHASE_COUNT, distribution % PHASE_COUNT, frequencies);
        build_tables(distribution, frequencies);
    }
}

/* A wide model sends the low bits of each code raw, and the rest with one of the last two distributions. */
INLINE int count_low_bits(int model) { return model < DEVIATION_COUNT ? 0 : (model - DEVIATION_COUNT + 2) / 2; }

INLINE int find_gaussian_model(float variance) {
    return clamp_integer((int32_t)(get_float_bits(variance) >> 23) - (127 - 5), 0, GAUSSIAN_MODEL_COUNT - 1);
}

/* Returns the first model from `model` on that holds the codes of values up to magnitude. */
INLINE int widen_gaussian_model(int model, float magnitude) {
    while (magnitude + 0.625f >= RADII[model - 2 * count_low_bits(model)] << count_low_bits(model)) model++;
    return model;
}

INLINE int32_t get_distribution(int model, float dither) {
    int low_bits = count_low_bits(model);
    return (model - 2 * low_bits) * PHASE_COUNT + (low_bits ? PHASE_COUNT / 2 : (int32_t)(dither * PHASE_COUNT));
}

/* Prefetches a model's part of a table of DISTRIBUTION_COUNT * TABLE_SIZE entries, unless its bit in fetched_models is
   set. Each lookup depends on the previous one, so a small tensor would otherwise spend most of its time on misses. */
INLINE void prefetch_tables(int *fetched_models, int model, const void *table, Size entry_size) {
    Size index = model - 2 * count_low_bits(model), size = PHASE_COUNT * TABLE_SIZE * entry_size;
    for (Size offset = 0; !(*fetched_models >> index & 1) && offset < size; offset += 64)
        __builtin_prefetch((const char *)table + index * size + offset, 0, 2);
    *fetched_models |= 1 << index;
}

/* value is below 2^bit_count, and bit_count is at most 56. */
INLINE void append_bits(StreamWriter *writer, uint64_t value, int bit_count) {
    int offset = writer->bit_count & 7;
    uint64_t word = writer->pending | value << offset;
    memcpy(writer->data + (writer->bit_count >> 3), &word, 8);
    writer->pending = word >> ((offset + bit_count) & ~7);
    writer->bit_count += bit_count;
}

INLINE void write_bits(StreamWriter *writer, uint32_t value, int bit_count) {
    append_bits(writer, value & ((1 << bit_count) - 1), bit_count);
}

/* Writes the exponential Golomb code of a value below 2^MAX_INTEGER_BITS. */
INLINE void write_integer(StreamWriter *writer, uint32_t value, int order) {
    value += 1 << order;
    int bit_count = 31 - __builtin_clz(value);
    append_bits(writer, 1 << (bit_count - order), bit_count - order + 1);
    write_bits(writer, value, bit_count);
}

INLINE void write_signed_integer(StreamWriter *writer, int32_t value, int order) {
    write_integer(writer, value > 0 ? 2 * value - 1 : -2 * value, order);
}

/* A code is the integer nearest to a value minus its dither. count is a multiple of STATE_COUNT. */
INLINE void write_gaussian_codes(StreamWriter *stream, int model, const int32_t *codes, const float *dithers, Size count) {
    StreamWriter writer = *stream;
    prefetch_tables(&writer.fetched_models, model, next_states, sizeof *next_states);
    int low_bits = count_low_bits(model);
    uint16_t *restrict symbols = writer.symbols + writer.symbol_count;
    for (Size index = 0; index < count; index++)
        symbols[index] =
            get_distribution(model, dithers[index]) * SYMBOL_COUNT + (codes[index] >> low_bits) + SYMBOL_COUNT / 2;
    writer.symbol_count += count;
    if (low_bits)
        for (Size start = 0; start < count; start += STATE_COUNT) {
            uint64_t word = 0;
            UNROLL for (int lane = STATE_COUNT - 1; lane >= 0; lane--)
                word = word << low_bits | (codes[start + lane] & ((1 << low_bits) - 1));
            append_bits(&writer, word, STATE_COUNT * low_bits);
        }
    *stream = writer;
}

/* Encodes the collected symbols, and returns the size of the stream in bytes. */
INLINE Size finish_stream(StreamWriter writer) {
    uint32_t states[STATE_COUNT] = {TABLE_SIZE, TABLE_SIZE, TABLE_SIZE, TABLE_SIZE};
    for (Size start = writer.symbol_count - STATE_COUNT; start >= 0; start -= STATE_COUNT) {
        uint64_t word = 0;
        int word_bits = 0;
#pragma GCC unroll 4
        for (int lane = 0; lane < STATE_COUNT; lane++) {
            const EncodingEntry *entry = encoding_entries + writer.symbols[start + lane];
            uint32_t bit_count = (states[lane] + entry->bit_offset) >> 16, reduced = states[lane] >> bit_count;
            word = word << bit_count | (states[lane] & ((1u << bit_count) - 1)), word_bits += bit_count;
            states[lane] = next_states[(int32_t)reduced + entry->state_offset];
        }
        append_bits(&writer, word, word_bits);
    }
    for (int lane = 0; lane < STATE_COUNT; lane++) write_bits(&writer, states[lane], STATE_BITS);
    write_bits(&writer, 1, 1);
    return (writer.bit_count + 7) / 8;
}

/* Returns at least 57 bits from `position` on. They are arbitrary if position is outside the padded stream. */
INLINE uint64_t peek_bits(const StreamReader *reader, Size position) {
    uint64_t word;
    size_t offset = (position >> 3) + STREAM_PADDING;
    memcpy(&word, reader->data - STREAM_PADDING + MIN(offset, (size_t)reader->size + STREAM_PADDING), 8);
    return word >> (position & 7);
}

/* data has STREAM_PADDING on both sides, and data[size - 1] is not zero. */
INLINE StreamReader create_stream_reader(const uint8_t *data, Size size) {
    Size back = 8 * (size - 1) + 31 - __builtin_clz(data[size - 1]) - STATE_COUNT * STATE_BITS;
    StreamReader reader = {.data = data, .size = size, .back = back};
    for (int lane = 0; lane < STATE_COUNT; lane++)
        reader.states[lane] = peek_bits(&reader, back + lane * STATE_BITS) & (TABLE_SIZE - 1);
    return reader;
}

INLINE bool is_stream_complete(StreamReader reader) {
    for (int lane = 0; lane < STATE_COUNT; lane++)
        if (reader.states[lane]) return false;
    return reader.front == reader.back;
}

INLINE uint32_t read_bits(StreamReader *reader, int bit_count) {
    reader->front += bit_count;
    return peek_bits(reader, reader->front - bit_count) & ((1 << bit_count) - 1);
}

/* Returns a value below 2^(MAX_INTEGER_BITS + 1), whatever the stream holds. */
INLINE int32_t read_integer(StreamReader *reader, int order) {
    int zero_count = __builtin_ctzll(peek_bits(reader, reader->front) | 1 << (MAX_INTEGER_BITS - order));
    reader->front += zero_count + 1;
    return (1 << (order + zero_count) | read_bits(reader, order + zero_count)) - (1 << order);
}

INLINE int32_t read_signed_integer(StreamReader *reader, int order) {
    int32_t value = read_integer(reader, order);
    return value & 1 ? (value + 1) / 2 : -value / 2;
}

INLINE void read_gaussian_codes(StreamReader *stream, int model, int32_t *codes, const float *dithers, Size count) {
    StreamReader reader = *stream;
    prefetch_tables(&reader.fetched_models, model, decoding_entries, sizeof *decoding_entries);
    for (Size index = 0; index < count; index++) codes[index] = get_distribution(model, dithers[index]) * TABLE_SIZE;
    for (Size start = 0; start < count; start += STATE_COUNT) {
        uint64_t word = peek_bits(&reader, reader.back - STATE_COUNT * STATE_BITS);
        uint32_t unread_count = STATE_COUNT * STATE_BITS;
#pragma GCC unroll 4
        for (int lane = 0; lane < STATE_COUNT; lane++) {
            const DecodingEntry *entry = decoding_entries + (codes[start + lane] + reader.states[lane]);
            unread_count -= entry->bit_count;
            reader.states[lane] = entry->base + ((uint32_t)(word >> unread_count) & ((1u << entry->bit_count) - 1));
            codes[start + lane] = entry->value;
        }
        reader.back -= STATE_COUNT * STATE_BITS - unread_count;
    }
    int low_bits = count_low_bits(model);
    if (low_bits)
        for (Size start = 0; start < count; start += STATE_COUNT, reader.front += STATE_COUNT * low_bits) {
            uint64_t word = peek_bits(&reader, reader.front);
            UNROLL for (int lane = 0; lane < STATE_COUNT; lane++, word >>= low_bits)
                codes[start + lane] = (uint32_t)codes[start + lane] << low_bits | (word & ((1 << low_bits) - 1));
        }
    *stream = reader;
}
