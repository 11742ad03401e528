/* Packs codes of 0 to 16 bits into 16 interleaved streams of 16-bit words. Column c belongs to stream c % 16. */
#pragma once
#include "binding.h"

#define STREAM_COUNT 16

typedef struct {
    uint8_t *position;
    uint32_t pending[STREAM_COUNT];
    int pending_bits;
} Streams;

/* Lane loops are not unrolled, so that the compiler vectorizes them. */
INLINE void write_codes(Streams *streams, const int32_t *restrict codes, Size count, int bits) {
    for (Size start = 0; start < count; start += STREAM_COUNT) {
#pragma GCC unroll 1
        for (int lane = 0; lane < STREAM_COUNT; lane++)
            streams->pending[lane] |= (uint32_t)codes[start + lane] << streams->pending_bits;
        streams->pending_bits += bits;
        if (streams->pending_bits < 16) continue;
        uint16_t words[STREAM_COUNT];
#pragma GCC unroll 1
        for (int lane = 0; lane < STREAM_COUNT; lane++) {
            words[lane] = streams->pending[lane];
            streams->pending[lane] >>= 16;
        }
        memcpy(streams->position, words, sizeof words);
        streams->position += sizeof words;
        streams->pending_bits -= 16;
    }
}

INLINE void read_codes(Streams *streams, int32_t *restrict codes, Size count, int bits) {
    for (Size start = 0; start < count; start += STREAM_COUNT) {
        if (streams->pending_bits < bits) {
            uint16_t words[STREAM_COUNT];
            memcpy(words, streams->position, sizeof words);
#pragma GCC unroll 1
            for (int lane = 0; lane < STREAM_COUNT; lane++)
                streams->pending[lane] |= (uint32_t)words[lane] << streams->pending_bits;
            streams->position += sizeof words;
            streams->pending_bits += 16;
        }
#pragma GCC unroll 1
        for (int lane = 0; lane < STREAM_COUNT; lane++) {
            codes[start + lane] = streams->pending[lane] & ((1 << bits) - 1);
            streams->pending[lane] >>= bits;
        }
        streams->pending_bits -= bits;
    }
}
