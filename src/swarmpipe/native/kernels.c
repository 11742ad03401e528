/* Every native kernel. setup.py compiles this file once for each instruction set, as MODULE_NAME. */
#include "attention.h"
#include "cholesky.h"
#include "component_codec.h"
#include "cpu_features.h"
#include "expert_products.h"
#include "experts.h"
#include "leaf_hashes.h"
#include "noise_gradient.h"
#include "programs.h"
#include "tensor_decoder.h"
#include "tensor_encoder.h"
#include "tile_codec.h"
#include "traces.h"

DEFINE_MODULE(MODULE_NAME, METHOD(multiply), METHOD(attend), METHOD(differentiate_attention), METHOD(rotate_heads),
              METHOD(normalize), METHOD(differentiate_norm), METHOD(apply_gate), METHOD(differentiate_gate),
              METHOD(compute_cross_entropy), METHOD(add_rows), METHOD(compact_values), METHOD(detect_features),
              METHOD(measure_operand), METHOD(quantize_operand), METHOD(multiply_integers), METHOD(copy_values),
              METHOD(clear_values), METHOD(expand_values), METHOD(encode_tile), METHOD(decode_tile), METHOD(sum_tiles),
              METHOD(encode_tensor), METHOD(decode_tensor), METHOD(add_noise_gradient),
              METHOD(sum_row_squares), METHOD(encode_factor), METHOD(decode_factor), METHOD(invert_factor),
              METHOD(find_principal_axes), METHOD(encode_components), METHOD(decode_components),
              METHOD(pack_trace), METHOD(unpack_trace), METHOD(gather_rows), METHOD(normalize_gradient),
              METHOD(route_tokens), METHOD(differentiate_routing), METHOD(group_slots), METHOD(apply_expert_gate),
              METHOD(differentiate_expert_gate), METHOD(quantize_groups), METHOD(multiply_groups),
              METHOD(accumulate_groups), METHOD(hash_leaves), METHOD(run_program))
