/* Prints one x86-64 core's peak GOP/s for each multiply-add that the kernels use. It stops at the first instruction
   that the CPU lacks.

       cc -O2 benchmarks/instruction_peaks.c -o /tmp/peaks && /tmp/peaks */
#include <stdio.h>
#include <time.h>

#define REPEAT_COUNT 20000000
#define TWELVE(STEP) STEP(0) STEP(1) STEP(2) STEP(3) STEP(4) STEP(5) STEP(6) STEP(7) STEP(8) STEP(9) STEP(10) STEP(11)
#define AVX2_FP32(sum) "vfmadd231ps %%ymm14, %%ymm15, %%ymm" #sum "\n"
#define AVX2_INT8(sum) "vpmaddubsw %%ymm14, %%ymm15, %%ymm13\n vpaddw %%ymm13, %%ymm" #sum ", %%ymm" #sum "\n"
#define AVX_VNNI_INT8(sum) "%{vex%} vpdpbusd %%ymm14, %%ymm15, %%ymm" #sum "\n"
#define AVX512_INT8(sum) "vpdpbusd %%zmm14, %%zmm15, %%zmm" #sum "\n"
#define AVX512_BF16(sum) "vdpbf16ps %%zmm14, %%zmm15, %%zmm" #sum "\n"

#define MEASURE(STEP, operation_count)                                                            \
    do {                                                                                          \
        clock_t start = clock();                                                                  \
        for (long index = 0; index < REPEAT_COUNT; index++) __asm__ volatile(TWELVE(STEP):::);    \
        double seconds = (double)(clock() - start) / CLOCKS_PER_SEC;                              \
        printf("%s %.0f\n", #STEP, 12e-9 * operation_count * REPEAT_COUNT / seconds);             \
        fflush(stdout);                                                                           \
    } while (0)

int main(void) {
    __asm__ volatile("vzeroall");
    MEASURE(AVX2_FP32, 16);
    MEASURE(AVX2_INT8, 64);
    MEASURE(AVX_VNNI_INT8, 64);
    MEASURE(AVX512_INT8, 128);
    MEASURE(AVX512_BF16, 64);
}
