"""What the lab's referees and coordinators need at the end of a run, when they need the most."""

import math
from dataclasses import dataclass

from swarmpipe.config.run import RunConfig
from swarmpipe.model.evaluation_size import count_evaluated_sequences
from swarmpipe.model.layout import create_layout, get_published_size, get_quantized_size
from swarmpipe.planning.reference_stage import REFERENCE_STAGE
from swarmpipe.planning.requirements import count_pass_operations, count_segments
from swarmpipe.planning.roofline import Swarm
from swarmpipe.replication.retention import (
    RECENT_SNAPSHOT_COUNT,
    SNAPSHOT_SPACING,
    count_old_flags,
    list_milestones,
)
from swarmpipe.verification.memory import count_referee_replays, estimate_check_bytes
from swarmpipe.worker.memory import PROCESS_BYTES

RESIDENT_BYTES_PER_PARAMETER = 16  # of the largest stage, in fp32: a screen, two evaluations and a snapshot
NODE_MEMORY_BYTES = 800  # for each node that was ever admitted
EVALUATION_INTERVAL_S = 2700.0  # as in referee/heldout.py


@dataclass(frozen=True, kw_only=True)
class LabRequirements:
    """Several referees divide the disk and the download between them."""

    state_bytes: float  # in the memory of each coordinator and referee
    store_bytes: float  # of one copy, without the log
    referee_memory_bytes: float
    referee_disk_bytes: float
    referee_download_bytes: float  # of one step
    evaluation_core_count: int  # for an hourly held-out loss of one dataset


def estimate_lab_requirements(config: RunConfig, swarm: Swarm, step_count: int, interval_s: float) -> LabRequirements:
    layouts = [create_layout(config, index) for index in range(config.model.stage_count)]
    largest = max(layouts, key=lambda layout: layout.parameter_count)
    parameter_count = sum(layout.parameter_count for layout in layouts)
    published_bytes = sum(get_published_size(layout) for layout in layouts)
    snapshot_steps, hour_count = config.membership.snapshot_steps, step_count * interval_s / 3600

    # Recent steps, and those of the flags that can be appealed, are consecutive. A held check keeps no step.
    spacing, holding_steps = SNAPSHOT_SPACING * snapshot_steps, config.verification.holding_steps
    retained_count = max(config.retained_step_count, holding_steps if swarm.flags_per_hour else 0) + spacing
    # Each release follows a snapshot interval of growth. An old best step and open appeals would add their segments.
    old_steps = [step for step in list_milestones(step_count, snapshot_steps) if step < step_count - retained_count]
    snapshot_count = math.ceil(retained_count / spacing) + RECENT_SNAPSHOT_COUNT + 1 + len(old_steps)
    snapshot_count = min(snapshot_count, step_count // snapshot_steps + 1)
    update_count = min(step_count, retained_count + snapshot_steps)
    recent_hour_count = min(hour_count, holding_steps * interval_s / 3600)
    flag_bytes = get_quantized_size(largest, config.optimizer.update_bits)
    old_flag_count = min(swarm.flags_per_hour * (hour_count - recent_hour_count), count_old_flags(config))
    evidence_bytes = flag_bytes * (swarm.flags_per_hour * recent_hour_count + old_flag_count)
    evidence_bytes += old_flag_count * (4 * largest.parameter_count + spacing * get_published_size(largest))

    state_bytes = NODE_MEMORY_BYTES * sum(swarm.replica_counts) * (1 + swarm.churn_per_hour / 2 * hour_count)
    token_count = count_evaluated_sequences(config) * config.model.sequence_length
    activation_bytes = 3 * 4 * token_count * config.model.width
    replay_bytes = 2 * count_referee_replays(layouts) * max(map(estimate_check_bytes, layouts))  # for each urgency
    product_count = token_count * sum(map(count_pass_operations, layouts)) / (2 * config.microbatch_tokens)
    evaluation_core_s = 4 / 3 * product_count * REFERENCE_STAGE.product_core_s  # a third is for norms
    return LabRequirements(
        state_bytes=state_bytes,
        referee_memory_bytes=PROCESS_BYTES
        + state_bytes
        + activation_bytes
        + replay_bytes
        + RESIDENT_BYTES_PER_PARAMETER * largest.parameter_count,
        store_bytes=snapshot_count * 4 * parameter_count + update_count * published_bytes + evidence_bytes,
        referee_disk_bytes=count_segments(config) * (4 * parameter_count + snapshot_steps * published_bytes),
        referee_download_bytes=published_bytes,
        evaluation_core_count=math.ceil(evaluation_core_s / EVALUATION_INTERVAL_S),
    )
