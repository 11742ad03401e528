"""What a supervisor has observed of each node since it started, and the choice of auditors.

Nothing here lowers an audit rate or lifts a penalty, so losing it in a failover gains a node nothing that lasts.
"""

from collections import defaultdict
from dataclasses import dataclass, field

from swarmpipe.coordinator.stage_context import StageContext
from swarmpipe.protocol.contact import REFEREE_ID

# Consecutive screens with an error above both limits sample the node's next update, although each of them passed.
MIN_UNUSUAL_ERROR = 0.15
UNUSUAL_ERROR_RATIO = 2.5  # to the stage's mean
MAX_OPEN_TASKS = 3
REFUTED_SCREEN_WEIGHT = 0.5
MAX_REFUTED_WEIGHT = 2.0  # also the weight of a refuted exact replay
REFUTED_WEIGHT_PER_REPORT = 0.05  # the allowance for the false alarms of an honest screener
MAX_EVASION_COUNT = 3
MAX_TIMEOUT_COUNT = 3
RANDOM_ATTEMPT_COUNT = 8
SLOW_SERVICE_RATIO = 3.0  # to the stage's median. A save waits for its screens, so such replicas are a last choice


@dataclass
class NodeState:
    # As a subject
    is_sample_forced: bool = False
    unusual_screen_count: int = 0  # consecutive
    required_screen_count: int = 2  # doubles with each sample that it causes
    evasion_count: int = 0  # consecutive receipts whose evidence it did not serve
    latest_sequence: int = -1  # the highest that it submitted
    screened_id: bytes = b""  # the update of its latest screen at a cutoff
    screened_step: int | None = None  # the saved step at that screen
    unscreened_hop_count: int = 0  # submitted since then
    clearances: dict[bytes, bytes] = field(default_factory=dict)  # for the next RetainEvidence
    unreleased_hop_count: int = 0  # submitted since the last RetainEvidence
    # As an auditor
    open_task_count: int = 0
    open_dispute_count: int = 0
    report_count: int = 0
    owed_recheck_count: int = 0
    refuted_weight: float = 0.0
    timeout_count: int = 0  # consecutive


class NodeStates:
    def __init__(self, stage: StageContext) -> None:
        self.alarmed_ids: set[int] = set()  # by the referee's latest scores
        self._stage = stage
        self._node_states: defaultdict[int, NodeState] = defaultdict(NodeState)
        self._mean_screen_error = MIN_UNUSUAL_ERROR / UNUSUAL_ERROR_RATIO

    def __getitem__(self, node_id: int) -> NodeState:
        return self._node_states[node_id]

    def record_screen_error(self, node_id: int, error: float) -> None:
        node_state, limit = self[node_id], max(MIN_UNUSUAL_ERROR, UNUSUAL_ERROR_RATIO * self._mean_screen_error)
        self._mean_screen_error += 0.02 * ((error if 0 <= error < limit else limit) - self._mean_screen_error)
        node_state.unusual_screen_count = node_state.unusual_screen_count + 1 if error > limit else 0
        if node_state.unusual_screen_count >= node_state.required_screen_count:
            node_state.is_sample_forced, node_state.unusual_screen_count = True, 0
            node_state.required_screen_count *= 2

    def record_evasion(self, node_id: int) -> None:
        """A peer chose the receipt, and its pass may be one that the node has released, so only a series counts."""
        node_state = self[node_id]
        node_state.is_sample_forced = True
        node_state.evasion_count += 1
        if node_state.evasion_count >= MAX_EVASION_COUNT:
            node_state.evasion_count = 0
            self._stage.offenses.record_offense("withheld_evidence", node_id, "it served none of its sampled receipts")

    def record_timeout(self, auditor_id: int) -> None:
        node_state = self[auditor_id]
        node_state.timeout_count += 1
        if node_state.timeout_count >= MAX_TIMEOUT_COUNT:
            node_state.timeout_count = 0
            self._stage.offenses.record_offense("missed_audit", auditor_id, f"{MAX_TIMEOUT_COUNT} tasks timed out")

    def record_refutation(self, reporter_id: int, is_alarm: bool) -> None:
        """An alarm is excused in a stage so sensitive to local steps that honest screeners raise false ones too."""
        if is_alarm and self._mean_screen_error > MIN_UNUSUAL_ERROR:
            return
        node_state = self[reporter_id]
        node_state.refuted_weight += REFUTED_SCREEN_WEIGHT if is_alarm else MAX_REFUTED_WEIGHT
        limit = MAX_REFUTED_WEIGHT + REFUTED_WEIGHT_PER_REPORT * node_state.report_count
        is_discredited = node_state.refuted_weight >= limit
        self._stage.emit("accusation_refuted", reporter_id=reporter_id, is_discredited=is_discredited)
        if is_discredited:
            self._stage.offenses.record_offense("false_dispute", reporter_id, "the referee refuted its disputes")

    def select_auditor(self, subject_id: int, unusable_ids: set[int]) -> int:
        """Return a random idle replica on another host and account, or the referee if there is none."""
        stage = self._stage
        subject, subject_account = stage.members[subject_id], stage.state.nodes[subject_id].account

        def is_eligible(node_id: int) -> bool:
            member, node_state = stage.members[node_id], self[node_id]
            return (
                node_state.open_task_count < MAX_OPEN_TASKS
                and node_id not in unusable_ids
                and member.host_id != subject.host_id
                and stage.state.nodes[node_id].account != subject_account
                # Spares the relay. A "relayed" subject keeps all auditors, or it could choose the open ones.
                and (member.contact.reachability != "relayed" or subject.contact.reachability == "open")
                and (member.is_accepting or stage.state.has_training_ended)
                and member.step >= max(stage.state.step - 1, 0)
                and not node_state.open_dispute_count
                and stage.offenses.is_allowed(node_id, "audit")
            )

        def get_rank(node_id: int) -> tuple[bool, bool]:
            """A replica that overstates its service time to avoid tasks also loses its share of the paid hops."""
            is_slow = 0 < SLOW_SERVICE_RATIO * stage.typical_service_s < stage.members[node_id].service_s
            return is_slow, self[node_id].open_task_count > 0

        node_ids = list(stage.members)
        if sampled_ids := list(filter(is_eligible, stage.random.choices(node_ids, k=RANDOM_ATTEMPT_COUNT))):
            return min(sampled_ids, key=get_rank)
        return stage.random.choice(list(filter(is_eligible, node_ids)) or [REFEREE_ID])
