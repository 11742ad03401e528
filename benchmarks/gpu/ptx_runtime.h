/* What the C++ from translated_ptx.py needs besides tests/gpu/emulator.cpp. Every register holds raw bits. */
#include <math.h>

struct Array {
    char *data;
    int row_count, column_count, row_stride, column_stride, item_size, padding;
};

struct Arguments {
    Array arrays[6];
    int numbers[7];
    float scalar;
};

typedef uint16_t u16;
typedef uint32_t u32, b32;
typedef uint64_t u64, b64;
typedef int16_t s16;
typedef int32_t s32;
typedef int64_t s64;
typedef float f32;
typedef double f64;
typedef bool pred;

#define read_f32(bits) __builtin_bit_cast(float, (u32)(bits))
#define read_f64(bits) __builtin_bit_cast(double, (u64)(bits))
#define write_f64(value) __builtin_bit_cast(u64, (double)(value))

/* A GPU's arithmetic has one NaN. */
INLINE u32 write_f32(float value) { return value != value ? 0x7fffffff : __builtin_bit_cast(u32, value); }

INLINE char *get_global(u64 address, int size) { return REQUIRE(address % size == 0), (char *)address; }

INLINE char *get_shared(u32 offset, int size, u32 limit) {
    return REQUIRE(offset % size == 0 && offset + size <= limit), dynamic_shared + offset;
}

INLINE u32 permute_bytes(u32 low, u32 high, u32 selectors) {
    u32 result = 0;
    for (int index = 0; index < 4; index++) {
        u32 selector = selectors >> 4 * index, byte = ((u64)high << 32 | low) >> 8 * (selector & 7) & 255;
        result |= (selector & 8 ? (byte >> 7) * 255 : byte) << 8 * index;
    }
    return result;
}

INLINE u32 insert_bits(u32 field, u32 base, u32 start, u32 count) {
    u32 mask = ((1ull << count) - 1) << start;
    return (base & ~mask) | (field << start & mask);
}
