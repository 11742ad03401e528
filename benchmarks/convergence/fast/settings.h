// The numeric keys of a run, and those of a study. runner.py describes the latter.
#pragma once
#include <map>
#include <string>

#include "products.h"

#define SETTING(type, name) type name = values.at(#name)

struct Settings {
    std::map<std::string, double> values;
    SETTING(int, seed); SETTING(int, stage_count); SETTING(int, blocks_per_stage); SETTING(int, width); SETTING(int, feed_forward_width);
    SETTING(int, vocabulary_size); SETTING(int, tile_rows); SETTING(int, microbatch_size); SETTING(int, total_steps);
    SETTING(int, expert_count); SETTING(int, active_expert_count); SETTING(float, expert_output_scale); SETTING(float, balance_weight);
    SETTING(float, router_rate_ratio); SETTING(float, initial_router_scale); SETTING(float, expert_rate_ratio); SETTING(bool, transposes_down);
    SETTING(float, initial_embedding_rms); SETTING(float, initial_input_scale); SETTING(float, initial_residual_scale); SETTING(float, initial_head_scale);
    SETTING(float, activation_bits); SETTING(float, gradient_bits); SETTING(float, noise_gradient_gain); SETTING(float, update_bits);
    SETTING(float, offset_bits); SETTING(float, contribution_bits); SETTING(bool, whiten_contributions); SETTING(float, published_bits);
    SETTING(float, published_vocabulary_bits); SETTING(int, local_steps); SETTING(float, local_learning_rate); SETTING(float, learning_rate);
    SETTING(float, embedding_rate_ratio); SETTING(float, head_rate_ratio); SETTING(float, query_key_rate_ratio); SETTING(float, residual_rate_ratio);
    SETTING(float, depth_rate_ratio); SETTING(float, momentum); SETTING(float, gradient_weight); SETTING(float, weight_decay);
    SETTING(int, warmup_steps); SETTING(float, decay_fraction); SETTING(int, step_tokens); SETTING(int, replica_count); SETTING(int, thread_count);
    SETTING(double, round_trip_steps); SETTING(double, save_steps); SETTING(float, flag_rate); SETTING(float, crash_rate);
    SETTING(bool, normalizes_hops); SETTING(bool, preconditions_all_outputs); SETTING(float, lookahead); SETTING(float, min_rate_factor);
    SETTING(float, decay_exponent); SETTING(float, local_rate_exponent); SETTING(float, second_moment_decay); SETTING(int, cohort_count);
    SETTING(int, restart_warmup_steps); SETTING(int, kept_state); SETTING(float, slow_momentum); SETTING(float, slow_weight);
    SETTING(float, head_floor); SETTING(float, embedding_floor); SETTING(float, prior_steps);
    SETTING(float, gain_rate_ratio); SETTING(float, embedding_decay_ratio); SETTING(float, gain_decay_ratio); SETTING(float, head_decay_ratio);
    SETTING(int, momentum_root_count); SETTING(int, final_root_count); SETTING(float, opposed_factor); SETTING(float, weight_decay_exponent);
    SETTING(float, final_weight_ratio); SETTING(float, vocabulary_momentum); SETTING(float, vocabulary_gradient_weight); SETTING(bool, preconditions_head);
    SETTING(float, expert_contribution_bits); SETTING(int, patch_size); SETTING(float, patch_fraction);
    SETTING(int, recomputing_replica_count); SETTING(bool, query_key_norm); SETTING(bool, norm_gains);
    SETTING(int, feedback_steps); SETTING(float, feedback_bits); SETTING(bool, update_feedback); SETTING(int, replica_momentum_kinds);

    int get_router_rows() const { return (expert_count + 31) / 32 * 32; }
    int get_expert_width() const { return feed_forward_width / expert_count; }

    float get_rate_factor(int step) const {
        float decay = powf(std::min(1.0f, (total_steps + 1 - step) / (decay_fraction * total_steps)), decay_exponent);
        return std::min(step / (warmup_steps + 1.0f), std::max(decay, min_rate_factor));
    }
};
