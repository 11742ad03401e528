/* The constants and the elementwise formulas that define the arithmetics, for the CPU and the GPU.

   simd.h or gpu/device.h first defines Vector, Bits and the primitives on them. On a GPU, a Vector is one float. */
#pragma once

#define SUM_LANES 16     /* the chains of a sum along a row */
#define QUERY_BLOCK 32   /* the queries of attention that see the same keys */
#define GAIN_SUM_ROWS 32 /* the rows of one partial sum of the gradient of a norm's gains */
#define ROUNDING_BIAS 0x1.8p23f /* Added to a magnitude below 2^22, it leaves the nearest integer in the low bits. */
#define MIN_BFLOAT16_BITS ((127 - 50) << 7) /* see words.h */

/* Returns the nearest bfloat16 values, or 0 below 2^-50. As in vcvtne2ps2bf16, a NaN is made quiet and truncated. */
INLINE Vector round_words(Vector values) {
    Bits bits = view_bits(values), incremented = bits + 0x7fff + (bits >> 16 & 1);
    bits = view_bits(select_lanes(values != values, view_vector(bits | 0x400000), view_vector(incremented)));
    Integers magnitudes = (Integers)(bits & 0x7fff0000);
    return select_lanes(magnitudes > (MIN_BFLOAT16_BITS << 16) - 1, view_vector(bits & 0xffff0000), broadcast(0));
}

/* exp(x) within 2e-7. It saturates above x = 60 and is 0 below -60, which avoids subnormal products. NaN propagates. */
INLINE Vector compute_exp(Vector x) {
    const float coefficients[] = {4.189794e-2f, 0.16667636f, 0.4999915f, 0.9999997f, 1};
    Vector clamped = get_minimum(broadcast(60), x);
    Vector biased = multiply_add(clamped, broadcast(1.44269504f), broadcast(ROUNDING_BIAS));
    Vector exponent = biased - ROUNDING_BIAS, series = broadcast(8.29031e-3f);
    Vector remainder = multiply_add(exponent, broadcast(-0.693359375f), clamped);
    remainder = multiply_add(exponent, broadcast(2.12194440e-4f), remainder);
    UNROLL for (int index = 0; index < 5; index++)
        series = multiply_add(series, remainder, broadcast(coefficients[index]));
    return select_lanes(x < -60, broadcast(0), series * view_vector((view_bits(biased) + 127) << 23));
}

/* log(x) within 1e-10 for x > 0. The C library's result differs between platforms. */
INLINE double compute_log(double x) {
    int exponent = 0;
    double mantissa = frexp(x, &exponent), ratio = (mantissa - 1) / (mantissa + 1), series = 0;
    for (int order = 19; order > 0; order -= 2) series = series * ratio * ratio + 1.0 / order;
    return 2 * ratio * series + exponent * 0.6931471805599453;
}

INLINE Vector compute_sigmoid(Vector x) { return 1 / (1 + compute_exp(-x)); }

typedef struct {
    Vector hidden, gate_gradient, up_gradient;
} GateTerms;

/* `gradient` is that of hidden = silu(gate) * up. */
INLINE GateTerms compute_gate_terms(Vector gate, Vector up, Vector gradient) {
    Vector sigmoid = compute_sigmoid(gate), silu = gate * sigmoid;
    GateTerms terms = {silu * up, gradient * up * (sigmoid + silu * (1 - sigmoid)), gradient * silu};
    return terms;
}

/* The operands of int8 products; see integer_operands.h. */
#define GROUP_DEPTH 32
#define MAX_BLOCK_DEPTH 512
#define LEFT_NORM 196.9f /* rounding 16 values adds at most 2 */
#define RIGHT_NORM 161.9f
#define MAX_LEVEL 126.9f  /* of a left value or a right pair, before rounding */
#define MIN_STEP 0x1p-50f /* keeps the product of two steps normal */
/* From a state of 1, the highest bit of each next state is the sign of one depth of a block. */
#define ADVANCE_SIGN_STATE(state) ((state) * 1664525u + 1013904223u)

INLINE int get_block_depth(int remaining_depth) {
    int depth = MAX_BLOCK_DEPTH;
    while (depth >= remaining_depth + GROUP_DEPTH) depth /= 2;
    return depth;
}

INLINE Vector get_magnitude(Vector value) { return view_vector(view_bits(value) & 0x7fffffff); }

INLINE Vector compute_pair_level(Vector first, Vector second, bool is_right) {
    first = get_magnitude(first), second = get_magnitude(second);
    if (is_right) return first + second;
    return get_maximum(first, second);
}

/* level and norm are the largest of the block's pairs and groups. */
INLINE Vector choose_step(Vector level, Vector norm, bool is_right) {
    Vector step = get_maximum(level * (1 / MAX_LEVEL), norm * (is_right ? 1 / RIGHT_NORM : 1 / LEFT_NORM));
    return get_maximum(broadcast(MIN_STEP), step); /* a NaN fills its block, and is the second operand throughout */
}

/* Traces; see traces.h. A cell is a center and a step in bfloat16. */
#define TRACE_ROWS 32
#define TRACE_PLANES 7
#define MAX_TRACE_LEVEL 31.5f

INLINE float compute_trace_scale(float mean_square) { return sqrtf(mean_square + 0x1p-100f); }

INLINE Bits choose_trace_cell(Vector minimum, Vector maximum) {
    Vector center = view_vector(view_bits((minimum + maximum) * 0.5f) & 0xffff0000);
    Vector step = get_maximum(maximum - center, center - minimum) * (1 / MAX_TRACE_LEVEL) + 0x1p-40f;
    return view_bits(center) | ((view_bits(step) >> 16) + 1); /* rounds the step up */
}

/* The code is in the low 6 bits. */
INLINE Bits encode_trace_value(Vector unit, Bits cell) {
    Vector deviation = unit - view_vector(cell & 0xffff0000);
    return view_bits((deviation / view_vector(cell << 16) + MAX_TRACE_LEVEL) + ROUNDING_BIAS);
}

INLINE Vector decode_trace_value(Vector code, Bits cell) {
    return (code - MAX_TRACE_LEVEL) * view_vector(cell << 16) + view_vector(cell & 0xffff0000);
}
