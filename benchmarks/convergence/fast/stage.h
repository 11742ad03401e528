// One stage with its replicas, as in ../stage.py. A backward pass differentiates its traces with the current weights.
#pragma once
#include <deque>
#include <random>

#include "optimizer.h"
#include "passes.h"

using Traces = std::vector<Trace>;  // of one sequence, by block

struct Executor {
    const Settings &s;
    bool is_first, is_last;
    const float *embedding = nullptr;
    std::vector<Block> blocks = std::vector(s.blocks_per_stage, Block{s});
    Head head{s};

    // For passes that keep no traces. The last one is the scratch memory of every backward pass.
    static Traces &get_traces(const Settings &s) {
        thread_local Traces traces(s.blocks_per_stage + 1, Trace(s));
        return traces;
    }

    void load_weights(const float *parameters, const float *saved) {
        int start = is_first ? s.vocabulary_size * s.width : 0;
        embedding = saved;
        for (Block &block : blocks) start = block.load_weights(parameters, start);
        if (is_last) head.load_weights(parameters, start);
    }

    void run_forward(const float *inputs, const uint16_t *tokens, float *outputs, Traces &traces, int patch_size = 1) const {
        const float scale = 1 / sqrtf(patch_size);
        if (is_first) FOR(i, patch_size) FOR(t, T) FOR(row, s.width)
            traces[0].inputs[row * T + t] = (i ? traces[0].inputs[row * T + t] : 0) + scale * embedding[tokens[t * patch_size + i] * s.width + row];
        else memcpy(&traces[0].inputs[0], inputs, 4 * s.width * T);
        FOR(i, blocks.size()) blocks[i].run_forward(traces[i], i + 1 < (int)blocks.size() ? &traces[i + 1].inputs[0] : outputs);
    }

    // Recomputes the forward pass if `kept_traces` is null.
    float run_backward(const float *inputs, const uint16_t *tokens, float *gradient, float *accumulator, Traces *kept_traces, int patch_size) const {
        Traces &traces = kept_traces ? *kept_traces : get_traces(s);
        if (!kept_traces) run_forward(inputs, tokens, is_last ? gradient : nullptr, traces, patch_size);
        const float loss = is_last ? head.compute_loss(gradient, tokens + patch_size, accumulator, patch_size) : 0;
        for (int i = blocks.size() - 1; i >= 0; i--) blocks[i].run_backward(traces[i], gradient, accumulator, get_traces(s).back());
        if (is_first) FOR(i, patch_size) FOR(t, T) FOR(row, s.width) accumulator[tokens[t * patch_size + i] * s.width + row] += gradient[row * T + t];
        return loss;
    }
};

struct Update {
    int step, hop_count;
    Floats values, offset;
};

struct Replica {
    Executor executor;
    Floats accumulator;
    std::deque<Update> updates;
    int hop_count = 0;
    bool is_loaded = false;
    Floats residual = Floats(accumulator.size());  // the quantization error of the last contribution
    Floats momentum = residual;

    void discard_state(int last_step) {
        drop_updates(last_step), std::ranges::fill(residual, 0), std::ranges::fill(momentum, 0);
        if (executor.s.update_feedback) std::ranges::fill(accumulator, 0);
    }

    void drop_updates(int last_step) {
        while (!updates.empty() && updates[0].step <= last_step) updates.pop_front();
        is_loaded = false;
    }
};

struct Stage {
    const Settings &s;
    int index, step = 0;
    std::mt19937 generator{uint32_t(s.seed * 1000 + index)};
    std::vector<Tile> matrices, tiles;
    Floats saved, scratch;
    std::vector<Replica> replicas;
    std::map<int, std::vector<Matrix>> published;

    Stage(const Settings &settings, int stage_index) : s(settings), index(stage_index) {
        const int width = s.width, hidden_width = s.feed_forward_width;
        const bool is_last = index == s.stage_count - 1;
        const float expert_ratio = s.expert_count ? s.expert_rate_ratio : 1;
        if (!index) add_matrix(EMBEDDING, s.vocabulary_size, width, s.embedding_rate_ratio, s.initial_embedding_rms * sqrtf(3 * width));
        FOR(block, s.blocks_per_stage) {
            FOR(i, 2) add_matrix(BLOCK, width, width, s.query_key_rate_ratio, 1);
            add_matrix(BLOCK, width, width, 1, s.initial_input_scale);
            add_matrix(BLOCK, width, width, s.residual_rate_ratio, s.initial_residual_scale);
            const size_t first_expert_tile = tiles.size();
            FOR(i, 2) add_matrix(BLOCK, hidden_width, width, expert_ratio, s.initial_input_scale);
            const float active_width = s.expert_count ? s.active_expert_count * s.get_expert_width() : hidden_width;
            const int column_count = s.transposes_down ? width : hidden_width;
            add_matrix(BLOCK, width * hidden_width / column_count, column_count, s.residual_rate_ratio * expert_ratio, s.initial_residual_scale * sqrtf(column_count / active_width));
            for (size_t i = first_expert_tile; i < tiles.size(); i++) tiles[i].is_expert = true;
            if (s.expert_count) add_matrix(BLOCK, s.expert_count, width, s.router_rate_ratio, s.initial_router_scale);
            saved.resize(saved.size() + (s.get_router_rows() - s.expert_count) * width);
            for (int count : {width, width, HEAD_WIDTH, HEAD_WIDTH}) add_matrix(GAIN, 1, count, s.norm_gains * s.gain_rate_ratio, 0);
        }
        if (is_last) add_matrix(GAIN, 1, width, s.norm_gains * s.gain_rate_ratio, 0), add_matrix(HEAD, s.vocabulary_size, width, s.head_rate_ratio, s.initial_head_scale);
        scratch.resize(saved.size());
        FOR(i, s.replica_count) replicas.push_back({{s, !index, is_last}, scratch});
    }

    void add_matrix(Kind kind, int row_count, int column_count, float rate_ratio, float scale) {
        const int start = saved.size(), band_count = (row_count + s.tile_rows - 1) / s.tile_rows;
        std::uniform_real_distribution<float> distribution(-1, 1);
        FOR(i, row_count * column_count) saved.push_back(distribution(generator) * scale / sqrtf(column_count));
        matrices.push_back({kind, start, row_count, column_count, rate_ratio});
        FOR(band, band_count) {
            const int first = row_count * band / band_count;
            tiles.push_back({kind, start + first * column_count, row_count * (band + 1) / band_count - first, column_count, rate_ratio});
        }
    }

    Executor &load_executor(Replica &replica) {
        if (replica.is_loaded) return replica.executor;
        const bool has_offset = !replica.updates.empty() && s.local_learning_rate;
        const float delay = 1 - index / (s.stage_count - 1.0f) / 2;
        const float rate = s.local_learning_rate / s.local_steps * powf(s.get_rate_factor(step + 1), s.local_rate_exponent) / delay;
        if (has_offset) for (const Tile &matrix : matrices) {
            if (matrix.kind == EMBEDDING) continue;
            const int count = matrix.row_count * matrix.column_count;
            float *values = &scratch[matrix.start];
            memcpy(values, &replica.updates[0].offset[matrix.start], 4 * count);
            FOR(i, replica.updates.size() - 1) add_scaled(values, &replica.updates[i + 1].offset[matrix.start], 1, count);
            const float factor = -2 * rate * matrix.rate_ratio * (matrix.kind == HEAD ? powf(std::min(1.0f, 256.0f / s.vocabulary_size), 0.75f) : 1);
            FOR(i, count) values[i] = saved[matrix.start + i] + factor * values[i];
        }
        replica.executor.load_weights(has_offset ? &scratch[0] : &saved[0], &saved[0]), replica.is_loaded = true;
        return replica.executor;
    }

    void submit_updates(int next_step) {
        for (Replica &replica : replicas) {
            if (!replica.hop_count) continue;
            Floats errors(saved.size());
            for (const Tile &matrix : matrices) {
                float *values = &replica.accumulator[matrix.start];
                const int count = matrix.row_count * matrix.column_count;
                const float rms = s.normalizes_hops ? std::max(measure_rms(values, count), 1e-20f) : 1;
                if (s.update_feedback) std::copy_n(values, count, &errors[matrix.start]);
                scale_values(values, 1 / rms, count), quantize_rows(values, matrix.row_count, matrix.column_count, s.update_bits);
                if (s.update_feedback) add_scaled(&errors[matrix.start], values, -rms, count);
            }
            Floats offset = replica.accumulator;
            for (const Tile &matrix : matrices) quantize_rows(&offset[matrix.start], matrix.row_count, matrix.column_count, s.offset_bits);
            replica.updates.push_back({next_step, replica.hop_count, std::move(replica.accumulator), std::move(offset)});
            replica.accumulator = std::move(errors), replica.hop_count = 0, replica.is_loaded = false;
        }
    }

    void publish_tiles(int next_step) {
        std::uniform_real_distribution<float> distribution;
        for (Replica &replica : replicas) if (distribution(generator) < s.crash_rate) replica.discard_state(next_step);
        if (int flagged = generator() % s.replica_count; distribution(generator) < s.flag_rate) {
            replicas[flagged].discard_state(next_step);
            for (Tile &tile : tiles) tile.discard_state(s, flagged % s.cohort_count);
        }
        for (Tile &tile : tiles) {
            std::vector gradients(s.cohort_count, Matrix(tile.row_count, tile.column_count));
            FOR(i, s.replica_count) {
                Matrix total(tile.row_count, tile.column_count);
                float weight = 0;
                for (Update &update : replicas[i].updates)
                    if (update.step == next_step) add_scaled(total[0], &update.values[tile.start], weight = sqrtf(update.hop_count), total.values.size());
                if (!weight) continue;
                float *residual = &replicas[i].residual[tile.start], *momentum = &replicas[i].momentum[tile.start];
                if (tile.has_replica_momentum(s)) {
                    scale_values(momentum, s.momentum, total.values.size()), add_scaled(momentum, total[0], 1 - s.momentum, total.values.size());
                    add_scaled(total.scale(s.gradient_weight)[0], momentum, 1 - s.gradient_weight, total.values.size());
                }
                if (s.feedback_steps && (next_step + i) % s.feedback_steps) add_scaled(total[0], residual, 1, total.values.size());
                if (s.feedback_steps) std::ranges::copy(total.values, residual);
                if (!s.whiten_contributions) quantize_rows(total[0], tile.row_count, tile.column_count, s.contribution_bits);
                else if (tile.kind == BLOCK && tile.row_count <= tile.column_count) total = quantize_components(total, tile.is_expert && s.expert_contribution_bits ? s.expert_contribution_bits : s.contribution_bits);
                else quantize_rows(total[0], tile.row_count, tile.column_count, std::max(4.0f, s.contribution_bits));
                if (s.feedback_steps) add_scaled(residual, total[0], -1, total.values.size()), quantize_rows(residual, tile.row_count, tile.column_count, s.feedback_bits);
                gradients[i % s.cohort_count].add(total, 1);
            }
            published[next_step].push_back(tile.publish_update(s, gradients, s.get_rate_factor(next_step)));
        }
    }

    void save_step(int next_step) {
        const float rate = s.learning_rate * s.get_rate_factor(step = next_step), slope = (s.depth_rate_ratio - 1) / (s.depth_rate_ratio + 1);
        const float decay = s.weight_decay * powf(s.get_rate_factor(step), s.weight_decay_exponent);
        const float decay_ratios[] = {1, s.embedding_decay_ratio, s.head_decay_ratio, s.gain_decay_ratio};
        FOR(i, tiles.size()) {
            const Tile &tile = tiles[i];
            const float depth_ratio = tile.kind == BLOCK ? 1 + slope * (2 * index / (s.stage_count - 1.0f) - 1) : 1;
            add_scaled(&saved[tile.start], published[step][i][0], -rate * tile.rate_ratio * depth_ratio, tile.row_count * tile.column_count);
            scale_values(&saved[tile.start], 1 / (1 + rate * decay * decay_ratios[tile.kind]), tile.row_count * tile.column_count);
        }
        published.erase(step);
        for (Replica &replica : replicas) replica.drop_updates(step);
    }
};
