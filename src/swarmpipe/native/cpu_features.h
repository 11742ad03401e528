/* Which builds of layers.c this CPU and its operating system can run. Call the portable build. */
#pragma once
#include "binding.h"

#ifdef __x86_64__
#include <cpuid.h>
#endif

/* detect_features(flags[4]): sets whether the CPU runs avx512_bf16, avx512, avx_vnni and avx2, in this order. */
KERNEL(detect_features, "I") {
    REQUIRE(has_shape(arrays[0], 1, 4));
    int64_t *flags = memset(arrays[0].data, 0, 4 * sizeof(int64_t));
#ifdef __x86_64__
    unsigned extensions = 0, unused;
    __get_cpuid_count(7, 1, &extensions, &unused, &unused, &unused); /* older compilers do not name these features */
    flags[3] = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma");
    flags[2] = flags[3] && extensions >> 4 & 1;
    flags[1] = flags[3] && __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") &&
               __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512vnni");
    flags[0] = flags[1] && extensions >> 5 & 1;
#endif
    (void)flags;
    return NULL;
}
