// bfloat16 products with AMX or AVX-512, on operands that are packed into tiles of 16 rows or columns and a depth of 32.
#pragma once
#include <immintrin.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <stdexcept>
#include <vector>

#define FOR(index, count) for (int index = 0; index < (int)(count); index++)

template <class T> struct AlignedAllocator {
    using value_type = T;
    AlignedAllocator() = default;
    template <class U> AlignedAllocator(AlignedAllocator<U>) {}
    T *allocate(size_t count) {  // glibc caches the blocks of malloc, but not those of aligned_alloc
        char *block = (char *)malloc(count * sizeof(T) + 64), *start = (char *)(((size_t)block + 64) & ~(size_t)63);
        ((char **)start)[-1] = block;
        return (T *)start;
    }
    void deallocate(T *start, size_t) { free(((char **)start)[-1]); }
    bool operator==(AlignedAllocator) const { return true; }
};
using Floats = std::vector<float, AlignedAllocator<float>>;

inline void configure_thread() {
#ifdef __AMX_BF16__
    if (syscall(SYS_arch_prctl, 0x1023, 18)) throw std::runtime_error("the kernel refused the AMX state");
    alignas(64) volatile uint8_t config[64] = {1};
    FOR(tile, 8) { config[16 + 2 * tile] = 64; config[48 + tile] = 16; }
    _tile_loadconfig((const void *)config);
#endif
    _mm_setcsr(_mm_getcsr() | 0x8040);  // denormal values become zero
}

inline __attribute__((always_inline)) void transpose_words(__m512 *rows) {
    __m512 other[16];
#pragma GCC unroll 8
    FOR(i, 8) other[2 * i] = _mm512_unpacklo_ps(rows[2 * i], rows[2 * i + 1]), other[2 * i + 1] = _mm512_unpackhi_ps(rows[2 * i], rows[2 * i + 1]);
#pragma GCC unroll 8
    FOR(i, 8) {
        int first = i / 2 * 4 + i % 2;
        rows[2 * i] = _mm512_shuffle_ps(other[first], other[first + 2], 0x44), rows[2 * i + 1] = _mm512_shuffle_ps(other[first], other[first + 2], 0xee);
    }
#pragma GCC unroll 8
    FOR(i, 8) {
        int first = i / 4 * 8 + i % 4;
        other[first] = _mm512_shuffle_f32x4(rows[first], rows[first + 4], 0x88), other[first + 4] = _mm512_shuffle_f32x4(rows[first], rows[first + 4], 0xdd);
    }
#pragma GCC unroll 8
    FOR(i, 8) rows[i] = _mm512_shuffle_f32x4(other[i], other[i + 8], 0x88), rows[i + 8] = _mm512_shuffle_f32x4(other[i], other[i + 8], 0xdd);
}

enum Side { LEFT, RIGHT };
enum Triangle { FULL, UPPER_RESULT, UPPER_RIGHT, LOWER_RIGHT };  // the blocks of 32 by 32 that a causal product needs

struct Operand {
    int length = 0, depth = 0;
    Floats words;

    // Both sizes are multiples of 32. With is_upper, the blocks of `values` below its diagonal are skipped.
    template <Side side, bool is_transposed> Operand &pack(const float *values, int row_count, int column_count, bool is_upper = false) {
        constexpr bool pairs_rows = (side == RIGHT) != is_transposed;
        length = pairs_rows ? column_count : row_count, depth = pairs_rows ? row_count : column_count;
        if ((int)words.size() < length * depth / 2) words.resize(length * depth / 2);
        const __m512i order = _mm512_set_epi16(31, 15, 30, 14, 29, 13, 28, 12, 27, 11, 26, 10, 25, 9, 24, 8, 23, 7, 22, 6, 21, 5, 20, 4, 19, 3, 18, 2, 17, 1, 16, 0);
        for (int row = 0; row < row_count; row += pairs_rows ? 32 : 16)
            for (int column = is_upper ? row & ~31 : 0; column < column_count; column += pairs_rows ? 16 : 32) {
                __m512 tile[16];
#pragma GCC unroll 16
                FOR(i, 16) {
                    const float *source = values + (row + (pairs_rows ? 2 * i : i)) * column_count + column;
                    auto pair = (__m512i)_mm512_cvtne2ps_pbh(_mm512_loadu_ps(source + (pairs_rows ? column_count : 16)), _mm512_loadu_ps(source));
                    tile[i] = (__m512)(pairs_rows ? _mm512_permutexvar_epi16(order, pair) : pair);
                }
                if (is_transposed) transpose_words(tile);
                float *target = words.data() + (pairs_rows ? get_offset(column, row) : get_offset(row, column));
#pragma GCC unroll 16
                FOR(i, 16) _mm512_store_ps(target + 16 * i, tile[i]);
            }
        return *this;
    }
    int get_offset(int position, int level) const { return (position / 16 * (depth / 32) + level / 32) * 256; }
};

inline void multiply_operands(const Operand &left, const Operand &right, float *result, bool accumulates = false, Triangle triangle = FULL) {
    asm volatile("" ::: "memory");  // The tile intrinsics declare no memory operands.
    const int count = right.length, stride = 4 * count;
    for (int row = 0; row < left.length; row += 32)
        for (int column = triangle == UPPER_RESULT ? row : 0; column < count; column += 32) {
            float *top = result + row * count + column, *bottom = top + 16 * count;
            const int first = triangle == LOWER_RIGHT ? column : 0, stop = triangle == UPPER_RIGHT ? column + 32 : left.depth;
#ifdef __AMX_BF16__
            if (accumulates) {
                _tile_loadd(0, top, stride); _tile_loadd(1, top + 16, stride); _tile_loadd(2, bottom, stride); _tile_loadd(3, bottom + 16, stride);
            } else {
                _tile_zero(0); _tile_zero(1); _tile_zero(2); _tile_zero(3);
            }
            for (int level = first; level < stop; level += 32) {
                _tile_loadd(4, left.words.data() + left.get_offset(row, level), 64);
                _tile_loadd(6, right.words.data() + right.get_offset(column, level), 64);
                _tile_dpbf16ps(0, 4, 6);
                _tile_loadd(7, right.words.data() + right.get_offset(column + 16, level), 64);
                _tile_dpbf16ps(1, 4, 7);
                _tile_loadd(5, left.words.data() + left.get_offset(row + 16, level), 64);
                _tile_dpbf16ps(2, 5, 6);
                _tile_dpbf16ps(3, 5, 7);
            }
            _tile_stored(0, top, stride); _tile_stored(1, top + 16, stride); _tile_stored(2, bottom, stride); _tile_stored(3, bottom + 16, stride);
#else
            FOR(part, 4) {
                __m512 sums[8][2];
                float *target = top + 8 * part * count;
                const float *rows = left.words.data() + left.get_offset(row + 8 * part, first) + part % 2 * 128;
                const float *low = right.words.data() + right.get_offset(column, first), *high = right.words.data() + right.get_offset(column + 16, first);
#pragma GCC unroll 16
                FOR(i, 16) sums[i / 2][i % 2] = accumulates ? _mm512_loadu_ps(target + i / 2 * count + i % 2 * 16) : _mm512_setzero_ps();
                for (int level = first; level < stop; level += 32, rows += 256)
#pragma GCC unroll 2
                    for (int pair = 0; pair < 16; pair++, low += 16, high += 16) {
                        const __m512bh columns[] = {(__m512bh)_mm512_load_ps(low), (__m512bh)_mm512_load_ps(high)};
#pragma GCC unroll 16
                        FOR(i, 16) sums[i / 2][i % 2] = _mm512_dpbf16_ps(sums[i / 2][i % 2], (__m512bh)_mm512_set1_ps(rows[i / 2 * 16 + pair]), columns[i % 2]);
                    }
#pragma GCC unroll 16
                FOR(i, 16) _mm512_storeu_ps(target + i / 2 * count + i % 2 * 16, sums[i / 2][i % 2]);
            }
#endif
        }
    asm volatile("" ::: "memory");
}
