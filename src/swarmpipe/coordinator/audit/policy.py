"""The limits of the audit policy. Durations count steps, with a minimum in seconds where round trips dominate."""

from swarmpipe.config.run import RunConfig
from swarmpipe.coordinator.audit.open_task import OpenTask
from swarmpipe.coordinator.stage_context import StageContext

# Tasks
MIN_TIMEOUT_S = 15.0
TIMEOUT_STEPS = 3
AUDITED_PARAMETERS_PER_S = 1.5e6  # an audit downloads about 3 bits a parameter, at what training leaves of an uplink
MAX_TIMEOUT_DOUBLINGS = 4
SCREEN_TIMEOUT_SHARE = 0.3
REPORT_DELAY_S = 3.0
RETRY_DELAY_S = 2.0
MAX_RETRY_DOUBLINGS = 8
QUEUE_DELAY_S = 0.2
PEER_ATTEMPT_COUNT = 2
REFEREE_ATTEMPT_COUNT = 5
# By kind: its group, and how many tasks of that group one holder serves at a time.
UPLINK_GROUPS = {
    "audit": ("audit", 2),
    "recheck": ("audit", 2),
    "spot_check": ("spot", 2),
    "screen": ("screen", 4),
    "second_opinion": ("screen", 4),
}
MAX_SCREEN_FOLLOW_UPS = 2  # open spot checks of one holder, beyond which an unanswered screen adds none
MAX_TASK_COUNT = 1024  # beyond it, only audits and disputes are opened
UNPINNED_EVIDENCE_STEPS = 3  # for how long a worker certainly keeps evidence that no RetainEvidence lists

# Deadlines
PROGRESS_SHARE = 1 / 16  # of audit_deadline_s: the most that a failover adds to a deadline
SETTLEMENT_STEPS = 20
MIN_SETTLEMENT_S = 60.0
MAX_OVERDUE_SHARE = 0.34  # if more nodes seem unreachable, the referee is; their credit stays frozen, but they work

# Saves
MIN_SCREEN_WAIT_S = 1.0
SCREEN_WAIT_SHARE = 0.25  # of the step interval
MIN_HOLD_S = 4.0
HOLD_STEPS = 1.0
MAX_HOLDS_PER_STEP = 3
MAX_HELD_STEPS = 2  # by one dispute. A hold lengthens the step interval, which lengthens the next hold.


def get_timeout_s(entry: OpenTask, step_interval_s: float, parameter_count: int) -> float:
    timeout_s = max(MIN_TIMEOUT_S, TIMEOUT_STEPS * step_interval_s)
    if entry.kind == "screen":
        return SCREEN_TIMEOUT_SHARE * timeout_s
    if entry.update:
        timeout_s = max(timeout_s, parameter_count / AUDITED_PARAMETERS_PER_S)
    return timeout_s * (1 << min(len(entry.tried_ids) + entry.referee_attempt_count, MAX_TIMEOUT_DOUBLINGS))


def get_retry_delay_s(entry: OpenTask) -> float:
    return RETRY_DELAY_S * (1 << min(entry.referee_attempt_count, MAX_RETRY_DOUBLINGS))


def get_hold_s(stage: StageContext) -> float:
    """Return how long a dispute may wait for a referee before its subject is excluded and a peer replays it."""
    return max(MIN_HOLD_S, HOLD_STEPS * stage.state.step_interval_s) if stage.is_referee_available else 0.0


def get_settlement_deadline_s(step_interval_s: float) -> float:
    return max(MIN_SETTLEMENT_S, SETTLEMENT_STEPS * step_interval_s)


def has_lapsed(entry: OpenTask, config: RunConfig, step: int, is_holder_present: bool) -> bool:
    """Return whether a waiting spot check or recheck can no longer give a result."""
    if entry.referee_attempt_count >= REFEREE_ATTEMPT_COUNT:
        return True
    age_steps = step - entry.opened_step
    if not is_holder_present:
        return entry.kind == "recheck" or age_steps > config.revertible_step_count
    return not entry.pins_evidence and not entry.disputed_id and age_steps > UNPINNED_EVIDENCE_STEPS
