"""The order of events in an emulated swarm. It depends on the seed and the delays, never on tensor values."""

from collections.abc import Iterator
from typing import Literal, NamedTuple

import numpy as np

from benchmarks.convergence.experiment import Experiment
from swarmpipe.config.run import RunConfig


class Event(NamedTuple):
    time_s: float
    kind: Literal["forward", "backward", "update", "cut", "save"]
    index: int  # the batch id of a hop, or the step that the event contributes to
    stage_index: int = 0
    path: tuple[int, ...] = ()  # the replica index in each stage
    is_final: bool = False  # forward: this stage runs no backward hop; backward: no earlier stage does


def generate_timeline(experiment: Experiment, config: RunConfig) -> Iterator[Event]:
    """Yield all events by time. Backward hops that exceed max_staleness or follow the last cut are omitted."""
    optimizer, generator = config.optimizer, np.random.default_rng(config.model.seed)
    capacities = np.ones(experiment.replica_count)
    capacities[: round(experiment.slow_fraction * experiment.replica_count)] = 0.25
    batch_interval_s = config.microbatch_tokens / experiment.tokens_per_s
    link_count = 2 * (config.model.stage_count - 1)
    events: list[Event] = []
    batch_id = 0
    for step in range(1, optimizer.total_steps + 1):
        cutoff_s = step * optimizer.step_interval_s
        update_times_s = np.linspace(cutoff_s - optimizer.step_interval_s, cutoff_s, optimizer.local_steps + 1)
        events += [Event(time_s, "update", step) for time_s in update_times_s[1:].tolist()]
        events += [Event(cutoff_s, "cut", step), Event(cutoff_s + experiment.averaging_delay_s, "save", step)]
        while (start_s := batch_id * batch_interval_s) < cutoff_s:
            path = generator.choice(experiment.replica_count, config.model.stage_count, p=capacities / capacities.sum())
            delays_s = generator.uniform(0.5, 1.5, link_count) * experiment.round_trip_s / link_count
            times_s = start_s + np.concatenate([[0], np.cumsum(delays_s)])
            events += _create_hops(experiment, config, batch_id, tuple(path.tolist()), times_s.tolist())
            batch_id += 1
        events.sort(key=lambda event: event.time_s)
        yield from (event for event in events if event.time_s <= cutoff_s)
        events = [event for event in events if event.time_s > cutoff_s]
    yield from events


def _create_hops(
    experiment: Experiment, config: RunConfig, batch_id: int, path: tuple[int, ...], times_s: list[float]
) -> list[Event]:
    last_index = config.model.stage_count - 1
    version = max(0, int((times_s[0] - experiment.averaging_delay_s) / config.optimizer.step_interval_s))
    deadline_s = (
        min(version + config.pipeline.max_staleness + 1, config.optimizer.total_steps)
        * config.optimizer.step_interval_s
    )
    backward_hops = [
        Event(time_s, "backward", batch_id, last_index - distance, path)
        for distance, time_s in enumerate(times_s[last_index:])
        if time_s < deadline_s
    ]
    if not backward_hops:
        return []
    backward_hops[-1] = backward_hops[-1]._replace(is_final=True)
    final_stage_index = backward_hops[-1].stage_index
    forward_hops = [
        Event(times_s[stage_index], "forward", batch_id, stage_index, path, stage_index < final_stage_index)
        for stage_index in range(last_index)
    ]
    return forward_hops + backward_hops
