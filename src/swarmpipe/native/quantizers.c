/* The activation and tile quantizers. They use only exactly rounded operations in a fixed order, and setup.py disables
   fused multiply-add, so their results are bit-identical on every little-endian CPU. */
#include "activation_codec.h"
#include "cholesky.h"
#include "noise_gradient.h"
#include "predictive_codec.h"
#include "tile_codec.h"

/* sum_row_squares(values, sums) */
KERNEL(sum_row_squares, "fF") {
    Array values = arrays[0];
    REQUIRE(has_shape(arrays[1], 1, values.row_count) && values.column_count % 16 == 0);
    for (Size row = 0; row < values.row_count; row++)
        get_row(arrays[1], 0)[row] = sum_products(get_row(values, row), get_row(values, row), values.column_count);
    return NULL;
}

DEFINE_MODULE(MODULE_NAME, METHOD(encode_tile), METHOD(decode_tile), METHOD(encode_activations),
              METHOD(decode_activations), METHOD(measure_excess), METHOD(encode_variable), METHOD(decode_variable),
              METHOD(measure_variable_excess), METHOD(add_noise_gradient), METHOD(sum_row_squares), METHOD(sum_tiles),
              METHOD(encode_factor), METHOD(decode_factor), METHOD(invert_factor))
