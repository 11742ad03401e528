"""What a simulation runs: the swarm's shape, its timing and its faults."""

import random
from dataclasses import dataclass

from swarmpipe.config.run import RunConfig, create_config


@dataclass(frozen=True, kw_only=True)
class SimulationSettings:
    seed: int
    config: RunConfig
    replica_counts: list[int]
    host_count: int
    coordinator_count: int
    duration_s: float  # of the faults and the churn, from step 0
    recovery_timeout_s: float  # for step 0, and for progress after the faults
    service_s: float  # of a forward and a backward pass on a typical worker
    utilization: float = 0.7  # the first stage starts microbatches at this share of its capacity
    round_trip_s: tuple[float, float] = (0.05, 0.2)
    upload_rate: float = 5e6  # bytes a second
    download_rate: float = 25e6
    fault_interval_s: float | None = None  # the mean; None injects no faults
    message_fault_rate: float = 0.0  # of duplicates, of reordered messages and of lost log replies
    message_loss_rate: float = 0.0
    churn_per_hour: float = 0.0
    cheater_fraction: float = 0.0
    # False makes workers keep and submit stale, duplicate and flagged work, so that only admission keeps it out.
    has_worker_filters: bool = True
    tick_interval_s: float = 0.25  # replaces the coordinators' polling intervals, which dominate an idle simulation
    heartbeat_interval_s: float = 1.0  # also the interval of stage statuses
    retained_entry_count: int = 1000  # before the log is compacted, and between snapshots of the state


def sample_settings(seed: int) -> SimulationSettings:
    """Return a small swarm under frequent faults. Small swarms have no spare copies, so they expose the most."""
    generator = random.Random(seed)
    stage_count = generator.choice([2, 2, 3])
    replica_counts = [generator.choice([3, 4, 4, 6]) for _ in range(stage_count)]
    config = create_config(
        {
            "model": "tiny",
            "stage_count": stage_count,
            "max_staleness": generator.choice([1, 2, 2, 3]),
            "local_steps": generator.choice([1, 2]),
            "start_worker_count": sum(replica_counts),
            "rebalance_after_s": generator.choice([0.0, 1e6]),
            "audit_rate": generator.choice([0.02, 0.5, 1.0]),
            "audit_deadline_s": generator.choice([10.0, 1e6]),
            "holding_steps": generator.choice([3, 432]),
            "screening": generator.random() < 0.5,
            "probe_rate": 0.05,
        }
    )
    return SimulationSettings(
        seed=seed,
        config=config,
        replica_counts=replica_counts,
        host_count=generator.choice([3, 4, 20]),
        coordinator_count=generator.choice([1, 3, 3, 3, 5]),
        duration_s=20.0,
        recovery_timeout_s=120.0,
        service_s=generator.choice([0.4, 0.8]),
        fault_interval_s=generator.choice([1.5, 3.0, 6.0]),
        message_fault_rate=generator.choice([0.0, 0.02, 0.1]),
        message_loss_rate=generator.choice([0.0, 0.0, 0.005]),
        has_worker_filters=generator.random() < 0.3,
        retained_entry_count=generator.choice([4, 1000]),
    )
