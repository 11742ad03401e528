"""What the lab's referees and coordinators need at the end of a run, when they need the most."""

import math
from dataclasses import dataclass

from swarmpipe.config.run import RunConfig
from swarmpipe.model.evaluation_size import count_evaluated_sequences
from swarmpipe.model.layout import create_layout, get_published_size, get_quantized_size
from swarmpipe.planning.reference_stage import REFERENCE_STAGE
from swarmpipe.planning.requirements import RETAINED_SEGMENT_COUNT
from swarmpipe.planning.roofline import Swarm
from swarmpipe.replication.retention import MAX_OLD_EVIDENCE_BYTES, list_milestones
from swarmpipe.worker.memory import PROCESS_BYTES

REPLAY_BYTES_PER_PARAMETER = 20  # of the largest stage: concurrent replays in fp32, and an evaluation's weights
NODE_MEMORY_BYTES = 800  # for each node that was ever admitted
EVALUATION_INTERVAL_S = 2700.0  # as in referee/heldout.py


@dataclass(frozen=True, kw_only=True)
class LabRequirements:
    """Several referees divide the disk and the download between them."""

    state_bytes: float  # in the memory of each coordinator and referee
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

    # The open checks of departed nodes keep their steps until the deadline.
    pinned_steps = config.verification.audit_deadline_s / interval_s if swarm.churn_per_hour else 0
    segment_count = RETAINED_SEGMENT_COUNT + max(config.referee_retained_steps, pinned_steps) / snapshot_steps
    segment_count += len(list_milestones(step_count, snapshot_steps)) + 4  # as in list_return_steps
    segment_count = min(segment_count, step_count / snapshot_steps + 1)
    flag_bytes = 4 * largest.parameter_count + get_quantized_size(largest, config.optimizer.update_bits)
    recent_hour_count = min(hour_count, config.verification.holding_steps * interval_s / 3600)
    evidence_bytes = flag_bytes * swarm.flags_per_hour * recent_hour_count
    evidence_bytes += min(MAX_OLD_EVIDENCE_BYTES, flag_bytes * swarm.flags_per_hour * (hour_count - recent_hour_count))

    state_bytes = NODE_MEMORY_BYTES * sum(swarm.replica_counts) * (1 + swarm.churn_per_hour / 2 * hour_count)
    token_count = count_evaluated_sequences(config) * config.model.sequence_length
    activation_bytes = 3 * 4 * token_count * config.model.width
    evaluation_core_s = 4 / 3 * token_count * parameter_count * REFERENCE_STAGE.product_core_s  # a third is for norms
    return LabRequirements(
        state_bytes=state_bytes,
        referee_memory_bytes=PROCESS_BYTES
        + state_bytes
        + activation_bytes
        + REPLAY_BYTES_PER_PARAMETER * largest.parameter_count,
        referee_disk_bytes=segment_count * (4 * parameter_count + snapshot_steps * published_bytes) + evidence_bytes,
        referee_download_bytes=published_bytes,
        evaluation_core_count=math.ceil(evaluation_core_s / EVALUATION_INTERVAL_S),
    )
