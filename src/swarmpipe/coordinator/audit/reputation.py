"""What a supervisor knows about each node: its audit rate, and whether it may work and audit."""

from collections import defaultdict
from dataclasses import dataclass, field

from swarmpipe.coordinator.stage_context import StageContext
from swarmpipe.protocol.contact import REFEREE_ID

RISK_THRESHOLD = 3.0  # z-score above which a node is audited more often
MAX_RISK_FACTOR = 4.0
URGENT_RISK = 6.0  # z-score that samples the node's next update
# Consecutive screens with an error above both limits sample the node's next update, although each of them passed.
MIN_UNUSUAL_ERROR = 0.15
UNUSUAL_ERROR_RATIO = 2.5  # to the stage's mean
MAX_OPEN_TASKS = 3
MAX_REFUTED_WEIGHT = 2.0
REFUTED_WEIGHT_PER_REPORT = 0.05  # the allowance for the false alarms of an honest screener
MAX_EVASION_COUNT = 3
SUSPENSION_STEPS = 4
MAX_TIMEOUT_COUNT = 3
COOLDOWN_STEPS = 8
RANDOM_ATTEMPT_COUNT = 8


@dataclass
class NodeState:
    # As a subject
    sample_count: int = 0  # since probation began; each sample halves the rate
    risk: float = 0.0
    is_sample_forced: bool = False
    unusual_screen_count: int = 0  # consecutive
    required_screen_count: int = 2  # doubles with each sample that it causes
    evasion_count: int = 0  # consecutive screens and spot checks that the referee could not get answered
    penalty_count: int = 0
    joined_s: float = 0.0
    joined_step: int = -1
    latest_sequence: int = -1  # of its submitted updates
    sampled_ids: dict[int, bytes] = field(default_factory=dict)  # of its unresolved, sampled updates, by sequence
    unreleased_hop_count: int = 0  # submitted since the last RetainEvidence
    # As an auditor
    open_task_count: int = 0
    open_dispute_count: int = 0
    report_count: int = 0
    owed_recheck_count: int = 1  # a newcomer's first audit is rechecked
    refuted_weight: float = 0.0
    timeout_count: int = 0  # consecutive
    cooldown_end_s: float = 0.0

    @property
    def is_discredited(self) -> bool:
        return self.refuted_weight >= MAX_REFUTED_WEIGHT + REFUTED_WEIGHT_PER_REPORT * self.report_count


class NodeStates:
    """Only the sample count survives a failover, through the ledger's passes."""

    def __init__(self, stage: StageContext) -> None:
        self._stage = stage
        self._node_states: defaultdict[int, NodeState] = defaultdict(NodeState)
        self._mean_screen_error = MIN_UNUSUAL_ERROR / UNUSUAL_ERROR_RATIO
        self._suspension_ends_s: dict[int, float] = {}

    def __getitem__(self, node_id: int) -> NodeState:
        return self._node_states[node_id]

    @property
    def are_screens_noisy(self) -> bool:
        """Whether this stage is so sensitive to local steps that honest screeners raise false alarms too."""
        return self._mean_screen_error > MIN_UNUSUAL_ERROR

    def record_join(self, node_id: int) -> None:
        stage, node_state = self._stage, self[node_id]
        node_state.joined_s, node_state.joined_step = stage.now, stage.state.step
        if not node_state.penalty_count:
            node_state.sample_count = max(node_state.sample_count, stage.state.ledger.get_pass_count(node_id))

    def get_audit_rate(self, node_id: int) -> float:
        config, node_state = self._stage.config, self[node_id]
        if not config.audit_rate:
            return 0.0
        risk_factor = min(max(1.0, 1 + node_state.risk - RISK_THRESHOLD), MAX_RISK_FACTOR)
        return max(config.audit_rate * risk_factor, config.probation_audit_rate * 0.5**node_state.sample_count)

    def sample_update(self, node_id: int, update_id: bytes) -> bool:
        node_state, rate = self[node_id], self.get_audit_rate(node_id)
        is_sampled = bool(rate) and (
            node_state.is_sample_forced or self._stage.secret.sample("audit", update_id) < rate
        )
        node_state.is_sample_forced = False
        node_state.sample_count += is_sampled
        return is_sampled

    def sample_at_floor(self, update_id: bytes) -> bool:
        """Every supervisor samples at least these updates, so their evidence is retained across a failover."""
        return self._stage.secret.sample("audit", update_id) < self._stage.config.audit_rate

    def set_risk(self, node_id: int, risk: float) -> None:
        node_state = self[node_id]
        node_state.is_sample_forced |= risk >= URGENT_RISK > node_state.risk
        node_state.risk = risk

    def record_screen_error(self, node_id: int, error: float) -> None:
        node_state, limit = self[node_id], max(MIN_UNUSUAL_ERROR, UNUSUAL_ERROR_RATIO * self._mean_screen_error)
        self._mean_screen_error += 0.02 * ((error if 0 <= error < limit else limit) - self._mean_screen_error)
        node_state.unusual_screen_count = node_state.unusual_screen_count + 1 if error > limit else 0
        if node_state.unusual_screen_count >= node_state.required_screen_count:
            node_state.is_sample_forced, node_state.unusual_screen_count = True, 0
            node_state.required_screen_count *= 2

    def record_evasion(self, node_id: int) -> None:
        node_state = self[node_id]
        node_state.is_sample_forced = True
        node_state.evasion_count += 1
        if node_state.evasion_count >= MAX_EVASION_COUNT:
            self.apply_penalty(node_id)

    def apply_penalty(self, node_id: int) -> None:
        """Restart probation. A first penalty, which a crash can cause, does not suspend; later ones double."""
        if node_id in self.list_suspended_ids():
            return
        node_state = self[node_id]
        duration_s = (2 ** min(node_state.penalty_count, 20) - 1) * SUSPENSION_STEPS * self._stage.state.step_interval_s
        self._suspension_ends_s[node_id] = self._stage.now + duration_s
        node_state.penalty_count += 1
        node_state.sample_count = node_state.evasion_count = 0

    def record_timeout(self, auditor_id: int) -> None:
        node_state = self[auditor_id]
        node_state.timeout_count += 1
        if node_state.timeout_count >= MAX_TIMEOUT_COUNT:
            node_state.cooldown_end_s = self._stage.now + COOLDOWN_STEPS * self._stage.state.step_interval_s

    def list_suspended_ids(self) -> set[int]:
        self._suspension_ends_s = {
            key: end_s for key, end_s in self._suspension_ends_s.items() if end_s > self._stage.now
        }
        return set(self._suspension_ends_s)

    def select_auditor(self, subject_id: int, unusable_ids: set[int]) -> int:
        """Return a random idle replica on another host and account, or the referee if there is none."""
        stage = self._stage
        subject, subject_account = stage.members[subject_id], stage.state.nodes[subject_id].account

        def is_eligible(node_id: int) -> bool:
            member, node_state = stage.members[node_id], self[node_id]
            return (
                node_id not in unusable_ids
                and member.host_id != subject.host_id
                and stage.state.nodes[node_id].account != subject_account
                # Spares the relay. A "relayed" subject keeps all auditors, or it could choose the open ones.
                and (member.contact.reachability != "relayed" or subject.contact.reachability == "open")
                and member.is_accepting
                and member.step >= max(stage.state.step - 1, 0)
                and node_state.open_task_count < MAX_OPEN_TASKS
                and node_state.cooldown_end_s <= stage.now
                and not node_state.open_dispute_count
                and not node_state.is_discredited
            )

        node_ids = list(stage.members)
        for node_id in stage.random.choices(node_ids, k=RANDOM_ATTEMPT_COUNT):
            if is_eligible(node_id) and not self[node_id].open_task_count:
                return node_id
        return stage.random.choice(list(filter(is_eligible, node_ids)) or [REFEREE_ID])
