/* Lossless coding of rows of integers that are nearly Gaussian around -0.5.

   A row's model names a shift and a table. The bits below the shift are nearly uniform and go to bit_streams.h. What
   remains of a value is in [-8, 7], and each pair of these takes one word of a static prefix code. The words alternate
   between two streams, which a CPU decodes in parallel. */
#pragma once
#include "bit_streams.h"
#include "reductions.h"

#define TABLE_COUNT 4 /* for deviations of 0.6, 0.84, 1.2 and 1.7; a shifted row uses one of the last two */
#define PAIR_COUNT 256
#define MAX_WORD_BITS 12
#define MAX_SHIFT 15
#define MODEL_COUNT (TABLE_COUNT + 2 * MAX_SHIFT) /* each is half an octave wider than the one before */
#define MAX_CODE ((8 << MAX_SHIFT) - 1)

typedef struct {
    uint16_t words[PAIR_COUNT], word_bits[PAIR_COUNT];
    uint16_t entries[1 << MAX_WORD_BITS]; /* by the next bits of a stream: pair << 8 | word_bits */
} PrefixCode;

/* Starts at the low bit of data[0]. Writing and reading touch up to 8 bytes beyond the last bit. */
typedef struct {
    uint8_t *data;
    Size bit_count;
    uint64_t pending; /* the bits of the incomplete byte, while writing */
} WordStream;

typedef struct {
    Streams low_bits;
    WordStream words[2];
} CodeStreams;

static PrefixCode prefix_codes[TABLE_COUNT];

INLINE int get_shift(int model) { return model < TABLE_COUNT ? 0 : (model - 2) / 2; }
INLINE const PrefixCode *get_prefix_code(int model) { return &prefix_codes[model - 2 * get_shift(model)]; }

/* Starts from the longest words, and halves whichever saves the most bits for the code space that it takes. */
static void assign_word_bits(const float *weights, uint16_t *word_bits) {
    for (int pair = 0; pair < PAIR_COUNT; pair++) word_bits[pair] = MAX_WORD_BITS;
    for (int free_count = (1 << MAX_WORD_BITS) - PAIR_COUNT; free_count;) {
        int best = 0;
        float best_gain = -1;
        for (int pair = 0; pair < PAIR_COUNT; pair++) {
            float gain = weights[pair] * (1 << word_bits[pair]);
            if (gain > best_gain && 1 << (MAX_WORD_BITS - word_bits[pair]) <= free_count) best = pair, best_gain = gain;
        }
        free_count -= 1 << (MAX_WORD_BITS - word_bits[best]--);
    }
}

/* decay is exp(-1 / deviation^2). Products replace exp, whose result depends on the C library. */
static void build_prefix_code(PrefixCode *code, float decay) {
    float densities[16], weights[PAIR_COUNT], density = 1, ratio = 1;
    for (int distance = 0; distance < 8; distance++, ratio *= decay, density *= ratio)
        densities[8 + distance] = densities[7 - distance] = density + 0x1p-30f;
    for (int pair = 0; pair < PAIR_COUNT; pair++) weights[pair] = densities[pair & 15] * densities[pair >> 4];
    assign_word_bits(weights, code->word_bits);
    int start = 0; /* the next canonical word, aligned to the top of MAX_WORD_BITS */
    for (int bits = 1; bits <= MAX_WORD_BITS; bits++)
        for (int pair = 0; pair < PAIR_COUNT; pair++) {
            if (code->word_bits[pair] != bits) continue;
            int word = 0;
            for (int bit = 0; bit < bits; bit++) word |= (start >> (MAX_WORD_BITS - 1 - bit) & 1) << bit;
            for (int index = word; index < 1 << MAX_WORD_BITS; index += 1 << bits)
                code->entries[index] = pair << 8 | bits;
            code->words[pair] = word;
            start += 1 << (MAX_WORD_BITS - bits);
        }
}

__attribute__((constructor)) static void build_prefix_codes(void) {
    const float decays[TABLE_COUNT] = {0.09f, 0.243f, 0.493f, 0.702f};
    for (int table = 0; table < TABLE_COUNT; table++) build_prefix_code(&prefix_codes[table], decays[table]);
}

/* Returns the model for the mean of (code + 0.5)^2, or the first wider one that holds the largest code. */
INLINE int select_model(float mean_square, float magnitude) {
    int model = clamp_integer((int32_t)(get_float_bits(mean_square) >> 23) - 125, 0, MODEL_COUNT - 1);
    while (magnitude > 8 << get_shift(model)) model++;
    return model;
}

INLINE void write_words(WordStream *stream, const PrefixCode *code, const uint8_t *pairs) {
    uint64_t words = 0;
    int bit_count = 0, offset = stream->bit_count & 7;
    for (int index = 0; index < 4; index++) {
        words |= (uint64_t)code->words[pairs[index]] << bit_count;
        bit_count += code->word_bits[pairs[index]];
    }
    words = stream->pending | words << offset;
    memcpy(stream->data + (stream->bit_count >> 3), &words, 8);
    stream->pending = words >> ((offset + bit_count) & ~7);
    stream->bit_count += bit_count;
}

INLINE void read_words(WordStream *stream, const PrefixCode *code, uint8_t *pairs) {
    uint64_t words;
    memcpy(&words, stream->data + (stream->bit_count >> 3), 8);
    words >>= stream->bit_count & 7;
    uint32_t decoded = 0, sum = 0;
    for (int index = 0; index < 4; index++) {
        uint32_t entry = code->entries[words & ((1 << MAX_WORD_BITS) - 1)];
        decoded |= entry >> 8 << 8 * index;
        words >>= entry & 63;
        sum += entry;
    }
    memcpy(pairs, &decoded, 4);
    stream->bit_count += sum & 255;
}

/* Column c pairs with column c + count / 2. count is a multiple of 16, and pairs is scratch. Overwrites codes. */
INLINE void write_row(CodeStreams *streams, int model, int32_t *restrict codes, Size count, uint8_t *restrict pairs) {
    int shift = get_shift(model);
    const PrefixCode *code = get_prefix_code(model);
    for (Size index = 0; index < count / 2; index++)
        pairs[index] = ((codes[index] >> shift) + 8) | ((codes[index + count / 2] >> shift) + 8) << 4;
    WordStream first = streams->words[0], second = streams->words[1];
    for (Size index = 0; index < count / 2; index += 8) {
        write_words(&first, code, pairs + index);
        write_words(&second, code, pairs + index + 4);
    }
    streams->words[0] = first, streams->words[1] = second;
    if (!shift) return;
    for (Size index = 0; index < count; index++) codes[index] &= (1 << shift) - 1;
    write_codes(&streams->low_bits, codes, count, shift);
}

INLINE void read_row(CodeStreams *streams, int model, int32_t *restrict codes, Size count, uint8_t *restrict pairs) {
    int shift = get_shift(model);
    const PrefixCode *code = get_prefix_code(model);
    WordStream first = streams->words[0], second = streams->words[1];
    for (Size index = 0; index < count / 2; index += 8) {
        read_words(&first, code, pairs + index);
        read_words(&second, code, pairs + index + 4);
    }
    streams->words[0] = first, streams->words[1] = second;
    read_codes(&streams->low_bits, codes, count, shift);
    for (Size index = 0; index < count / 2; index++) codes[index] += ((pairs[index] & 15) - 8) * (1 << shift);
    codes += count / 2;
    for (Size index = 0; index < count / 2; index++) codes[index] += ((pairs[index] >> 4) - 8) * (1 << shift);
}

/* Writes the incomplete words of the low bits. */
INLINE void flush_low_bits(Streams *streams) {
    const int32_t zeros[STREAM_COUNT] = {0};
    if (streams->pending_bits) write_codes(streams, zeros, STREAM_COUNT, 16 - streams->pending_bits);
}

INLINE Size get_stream_size(WordStream stream) { return (stream.bit_count + 7) / 8; }
