/* Which builds of kernels.c this CPU and its operating system can run. Call the portable build. */
#pragma once
#include "binding.h"

#ifdef __x86_64__
#include <cpuid.h>
#elif defined __aarch64__ && defined __linux__
#include <sys/auxv.h>
#endif

enum { HAS_AVX512_BF16, HAS_AVX512, HAS_AVX_VNNI, HAS_AVX2, HAS_ARM_DOT, IS_INTEL, FEATURE_COUNT }; /* kernels.py */

/* detect_features(flags[FEATURE_COUNT]) */
KERNEL(detect_features, "I") {
    REQUIRE(has_shape(arrays[0], 1, FEATURE_COUNT));
    int64_t *flags = memset(arrays[0].data, 0, FEATURE_COUNT * sizeof(int64_t));
#ifdef __x86_64__
    unsigned extensions = 0, unused;
    __get_cpuid_count(7, 1, &extensions, &unused, &unused, &unused); /* older compilers do not name these features */
    flags[HAS_AVX2] = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma") && __builtin_cpu_supports("bmi2");
    flags[HAS_AVX_VNNI] = flags[HAS_AVX2] && extensions >> 4 & 1;
    flags[HAS_AVX512] = flags[HAS_AVX2] && __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") &&
                        __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512vnni");
    flags[HAS_AVX512_BF16] = flags[HAS_AVX512] && extensions >> 5 & 1;
    flags[IS_INTEL] = __builtin_cpu_is("intel") != 0;
#elif defined __aarch64__ && defined __linux__
    flags[HAS_ARM_DOT] = (getauxval(AT_HWCAP) & HWCAP_ASIMDDP) != 0;
#elif defined __aarch64__ && defined __APPLE__
    flags[HAS_ARM_DOT] = true;
#endif
    (void)flags;
    return NULL;
}
