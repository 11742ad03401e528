/* The activation and tile quantizers. They use only exactly rounded operations in a fixed order, and setup.py disables
   fused multiply-add, so their results are bit-identical on every little-endian CPU. */
#include "activation_codec.h"
#include "tile_codec.h"
#include "variable_codec.h"

DEFINE_MODULE(MODULE_NAME, METHOD(encode_tile), METHOD(decode_tile), METHOD(encode_activations),
              METHOD(decode_activations), METHOD(measure_excess), METHOD(encode_variable), METHOD(decode_variable),
              METHOD(measure_variable_excess))
