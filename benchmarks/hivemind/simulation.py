"""Simulate the baseline's training on one core, to compare many settings at once. Run it in swarmpipe's environment.

It reproduces the gradient delay, the replicas' separate AdamW states, weight averaging and 8-bit outlier clipping.
It omits RMSNorm gains, 8-bit rounding and timing noise, and takes the throughput from a measured run.
"""

import argparse
import json
import random

import numpy as np
import torch
from settings import MODEL_CONFIG, REPLICA_COUNT, STAGE_COUNT, Settings, parse_settings

from swarmpipe.data.dataset import Dataset
from swarmpipe.model.evaluation import compute_heldout_loss
from swarmpipe.model.layout import create_initial_weights, create_layout
from swarmpipe.model.stage import StageExecutor, configure_process

HOP_COUNT = 2 * STAGE_COUNT
CLIP_STANDARD_DEVIATIONS = 3  # half of Uniform8BitQuantization.RANGE_IN_SIGMAS


class Replica:
    def __init__(self, stage_index: int, settings: Settings):
        layout = create_layout(MODEL_CONFIG, stage_index)
        self.weights, self.executor = create_initial_weights(layout), StageExecutor(layout, settings.precision)
        self.gradient, self.sequence_count, self.settings = np.zeros_like(self.weights), 0, settings
        parameter = torch.from_numpy(self.weights)
        parameter.grad = torch.from_numpy(self.gradient)
        self.optimizer = torch.optim.AdamW([parameter], betas=(settings.momentum, 0.95), fused=True)
        self.executor.load_weights(self.weights)

    def finish_backward(self, elapsed_s: float) -> None:
        self.sequence_count += self.settings.microbatch_size
        if self.sequence_count >= self.settings.step_size:
            self.optimizer.param_groups[0]["lr"] = self.settings.get_learning_rate(elapsed_s)
            self.optimizer.step()
            self.gradient[:], self.sequence_count = 0, 0
            self.executor.load_weights(self.weights)


def clip_outliers(values: np.ndarray) -> np.ndarray:
    """Replace the values beyond each end of the 8-bit range with their mean, as hivemind's codebook does."""
    flat_values = values.reshape(-1)
    limit = CLIP_STANDARD_DEVIATIONS * np.linalg.norm(flat_values) / flat_values.size**0.5
    for indices in (np.flatnonzero(flat_values > limit), np.flatnonzero(flat_values < -limit)):
        if indices.size:
            flat_values[indices] = flat_values[indices].mean()
    return values


def train_microbatch(stages: list[list[Replica]], tokens: np.ndarray):
    """Run one hop on a random replica at each send(elapsed_s)."""
    inputs = [tokens[:, :-1]]
    for replicas in stages[:-1]:
        yield
        inputs.append(clip_outliers(random.choice(replicas).executor.forward(inputs[-1])))
    yield  # The last stage's forward hop only returns the loss.
    elapsed_s, replica = (yield), random.choice(stages[-1])
    gradient, _ = replica.executor.backward_loss(inputs.pop(), tokens[:, 1:], replica.gradient)
    replica.finish_backward(elapsed_s)
    for replicas in reversed(stages[:-1]):
        elapsed_s, replica = (yield), random.choice(replicas)
        gradient = replica.executor.backward(inputs.pop(), clip_outliers(gradient), replica.gradient)
        replica.finish_backward(elapsed_s)
    yield


def average_replicas(stages: list[list[Replica]]) -> None:
    for replicas in stages:
        mean_weights = sum(replica.weights for replica in replicas) / REPLICA_COUNT
        for replica in replicas:
            replica.weights[:] = mean_weights
            replica.executor.load_weights(mean_weights)


def simulate_training(settings: Settings, dataset: Dataset, tokens_per_s: float) -> float:
    """Start one microbatch on each tick, and spread its hops evenly over in_flight_count ticks. Return the loss."""
    config = MODEL_CONFIG.replace_values(microbatch_size=settings.microbatch_size, seed=settings.seed)
    stages = [[Replica(index, settings) for _ in range(REPLICA_COUNT)] for index in range(STAGE_COUNT)]
    tick_s, microbatches = config.microbatch_tokens / tokens_per_s, {}
    hop_ages = [hop_index * settings.in_flight_count // HOP_COUNT for hop_index in range(HOP_COUNT)]
    for tick in range(round(settings.duration_s / tick_s)):
        microbatches[tick] = train_microbatch(stages, dataset.read_batch(config, tick))
        next(microbatches[tick])
        for age in hop_ages:
            if age <= tick:
                microbatches[tick - age].send(tick * tick_s)
        microbatches.pop(tick - hop_ages[-1], None)
        if tick % round(settings.averaging_period_s / tick_s) == 0:
            average_replicas(stages)
    average_replicas(stages)
    tokens = dataset.read_heldout(config, "report", 256)
    return compute_heldout_loss(config, lambda index: stages[index][0].weights, tokens, settings.precision)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", help="a directory that prepare_stdlib_corpus wrote")
    parser.add_argument("--tokens-per-s", type=float, required=True, help="measured with the same in-flight settings")
    options, settings = parse_settings(parser)
    configure_process(thread_count=1)
    torch.set_num_threads(1)
    random.seed(settings.seed)
    loss = simulate_training(settings, Dataset.open(options.dataset), options.tokens_per_s)
    print(json.dumps({**vars(options), "heldout_loss": round(loss, 4)}))


if __name__ == "__main__":
    main()
