// The timeline of ../timeline.py. Every thread follows it, and executes the events of its own stages.
#include <condition_variable>
#include <fstream>
#include <mutex>
#include <queue>
#include <thread>

#include "links.h"
#include "stage.h"

enum EventKind { UPDATE, CUT, SAVE, FORWARD, BACKWARD };
constexpr int CURVE_POINT_COUNT = 20;

struct Event {
    double time;
    int64_t order;
    EventKind kind;
    int index, stage_index, replica_index;  // index is a step or a batch
    bool operator<(const Event &other) const { return std::tie(time, order) > std::tie(other.time, other.order); }
};

struct Mailbox {
    std::mutex mutex;
    std::condition_variable condition;
    std::map<std::pair<EventKind, int>, Floats> messages;

    void send_message(EventKind kind, int batch, Floats values) {
        std::lock_guard lock(mutex);
        messages[{kind, batch}] = std::move(values), condition.notify_one();
    }
    Floats receive_message(EventKind kind, int batch) {
        std::unique_lock lock(mutex);
        condition.wait(lock, [&] { return messages.count({kind, batch}); });
        return std::move(messages.extract({kind, batch}).mapped());
    }
};

struct OpenHop {
    Floats inputs;
    std::vector<Traces> traces;  // by sequence; empty if the backward pass recomputes them
};

struct Swarm {
    const Settings &s;
    const uint16_t *corpus;
    const int32_t *sequence_indices;
    std::deque<Stage> stages;
    std::vector<Mailbox> mailboxes = std::vector<Mailbox>(s.stage_count);
    std::vector<float> losses;

    void run_hop(const Event &event, Link &link, std::map<std::pair<int, int>, OpenHop> &open_hops) {
        thread_local std::vector<std::vector<Traces>> free_traces;
        Stage &stage = stages[event.stage_index];
        Replica &replica = stage.replicas[event.replica_index];
        const Executor &executor = stage.load_executor(replica);
        const int size = s.width * T, total_size = size * s.microbatch_size;
        const bool is_new = event.kind == FORWARD || executor.is_last;
        const int patch_size = (int64_t)event.index * T * s.microbatch_size < s.patch_fraction * s.total_steps * s.step_tokens ? s.patch_size : 1;
        auto &[inputs, traces] = open_hops[{event.index, stage.index}];
        if (event.kind == FORWARD && event.replica_index >= s.recomputing_replica_count) {
            if (free_traces.empty()) traces.assign(s.microbatch_size, Traces(s.blocks_per_stage, Trace(s)));
            else traces = std::move(free_traces.back()), free_traces.pop_back();
        }
        if (is_new && stage.index) inputs = mailboxes[stage.index].receive_message(FORWARD, event.index);
        Floats values = is_new ? Floats(total_size) : mailboxes[stage.index].receive_message(BACKWARD, event.index);
        if (!is_new && s.normalizes_hops) scale_values(&values[0], 1 / measure_rms(&values[0], total_size), total_size);
        FOR(i, s.microbatch_size) {
            const uint16_t *tokens = corpus + (int64_t)T * s.patch_size * sequence_indices[event.index * s.microbatch_size + i];
            if (event.kind == FORWARD) {
                executor.run_forward(inputs.data() + i * size, tokens, &values[i * size], traces.empty() ? Executor::get_traces(s) : traces[i], patch_size);
                link.transmit_activations(&values[i * size]);
            } else {
                const float loss = executor.run_backward(inputs.data() + i * size, tokens, &values[i * size], &replica.accumulator[0], traces.empty() ? nullptr : &traces[i], patch_size);
                if (executor.is_last) losses.push_back(loss);
                if (stage.index) link.transmit_gradient(&values[i * size], &inputs[i * size]);
            }
        }
        const int receiver = stage.index + (event.kind == FORWARD ? 1 : -1);
        if (receiver >= 0) mailboxes[receiver].send_message(event.kind, event.index, std::move(values));
        if (event.kind == FORWARD) return;
        if (!traces.empty()) free_traces.push_back(std::move(traces));
        replica.hop_count++, open_hops.erase({event.index, stage.index});
    }

    void run_thread(int rank) {
        configure_thread();
        std::mt19937 generator(s.seed);
        std::uniform_real_distribution<double> distribution(0.5, 1.5);
        std::priority_queue<Event> events;
        std::map<std::pair<int, int>, OpenHop> open_hops;
        Link link(s, s.seed * 100 + rank);
        auto is_own = [&](int index) { return index * s.thread_count / s.stage_count == rank; };
        const int last = s.stage_count - 1, batch_count = s.step_tokens / (T * s.microbatch_size);
        int64_t order = 0;
        for (int step = 1; step <= s.total_steps; step++) {
            FOR(i, s.local_steps) events.push({step - 1 + (i + 1.0) / s.local_steps, order++, UPDATE, step});
            events.push({(double)step, order++, CUT, step}), events.push({step + s.save_steps, order++, SAVE, step});
            FOR(batch, batch_count) {
                double time = step - 1 + (batch + 0.5) / batch_count;
                int path[s.stage_count];
                for (int &replica_index : path) replica_index = generator() % s.replica_count;
                FOR(hop, 2 * last + 1) {
                    const int index = last - abs(last - hop);
                    if (is_own(index)) events.push({time, order++, hop < last ? FORWARD : BACKWARD, (step - 1) * batch_count + batch, index, path[index]});
                    time += distribution(generator) * s.round_trip_steps / (2 * last);
                }
            }
            for (; !events.empty() && (events.top().time <= step || step == s.total_steps); events.pop()) {
                const Event &event = events.top();
                if (event.kind >= FORWARD && event.time <= step) run_hop(event, link, open_hops);
                for (Stage &stage : stages) {
                    if (!is_own(stage.index)) continue;
                    if (event.kind == UPDATE) stage.submit_updates(event.index);
                    if (event.kind == CUT) stage.publish_tiles(event.index);
                    if (event.kind == SAVE) stage.save_step(event.index);
                }
            }
        }
    }

    // Adds the held-out loss, and the selections of each expert of each stage's first block.
    void evaluate_model(const uint16_t *heldout, int sequence_count, double *loss, double *loads) {
        configure_thread();
        Floats values(s.width * T);
        FOR(sequence, sequence_count) for (Stage &stage : stages) {
            const Executor &executor = stage.load_executor(stage.replicas[0]);
            executor.run_forward(&values[0], heldout + sequence * (T + 1), &values[0], Executor::get_traces(s));
            FOR(i, s.expert_count * T) loads[stage.index * s.expert_count + i / T] += Executor::get_traces(s)[0].shares[i] > 0;
            if (executor.is_last) *loss += executor.head.compute_loss(&values[0], heldout + sequence * (T + 1) + 1, nullptr) / sequence_count;
        }
    }
};

// `results` is zero. It receives the held-out loss, the training curve and the experts' loads. A path may be null.
extern "C" void run_swarm(int setting_count, const char **names, const double *numbers, const uint16_t *corpus, const int32_t *sequence_indices,
                          int heldout_count, const uint16_t *heldout, const char *input_path, const char *output_path, double *results) {
    std::map<std::string, double> values;
    FOR(i, setting_count) values[names[i]] = numbers[i];
    const Settings settings{values};
    Swarm swarm{settings, corpus, sequence_indices};
    FOR(index, settings.stage_count) swarm.stages.emplace_back(settings, index);
    if (input_path) {
        std::ifstream file(input_path, std::ios::binary);
        for (Stage &stage : swarm.stages) file.read((char *)&stage.saved[0], 4 * stage.saved.size());
        if (!file || file.peek() != EOF) throw std::runtime_error(std::string("input_path=") + input_path + " is missing, or has the size of another model");
    }
    std::vector<std::jthread> threads;
    FOR(rank, settings.thread_count) threads.emplace_back([&, rank] { swarm.run_thread(rank); });
    threads.clear();
    if (output_path) {
        std::ofstream file(output_path, std::ios::binary);
        for (Stage &stage : swarm.stages) file.write((char *)&stage.saved[0], 4 * stage.saved.size());
    }
    std::jthread([&] { swarm.evaluate_model(heldout, heldout_count, results, results + 1 + CURVE_POINT_COUNT); }).join();
    const size_t part_size = swarm.losses.size() / CURVE_POINT_COUNT;
    FOR(part, CURVE_POINT_COUNT) FOR(i, part_size) results[1 + part] += swarm.losses[part * part_size + i] / part_size;
}
