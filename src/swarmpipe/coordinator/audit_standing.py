"""What a supervisor knows about each node's conduct: its audit rate, and whether it may work and audit."""

from collections import defaultdict
from dataclasses import dataclass

from swarmpipe.coordinator.stage_context import StageContext
from swarmpipe.protocol.contact import REFEREE_ID

RISK_THRESHOLD = 3.0  # z-score above which a node is audited more often
MAX_RISK_FACTOR = 4.0
URGENT_RISK = 6.0  # z-score that draws the node's next update
MAX_OPEN_TASKS = 3
MAX_REFUTED_WEIGHT = 2.0
REFUTED_WEIGHT_PER_REPORT = 0.05  # the allowance for the false alarms of an honest screener
MAX_EVASION_COUNT = 3
SUSPENSION_STEPS = 4
MAX_TIMEOUT_COUNT = 3
TIMEOUT_REST_STEPS = 8
RANDOM_ATTEMPT_COUNT = 8


@dataclass
class Standing:
    # As a subject
    draw_count: int = 0  # since probation began; each draw halves the rate
    risk: float = 0.0
    is_draw_forced: bool = False
    evasion_count: int = 0  # consecutive screens and spot checks that the referee could not get answered
    penalty_count: int = 0
    joined_s: float = 0.0
    joined_step: int = -1
    latest_sequence: int = -1  # of its lodged updates
    unreleased_hop_count: int = 0  # lodged since the last RetainEvidence
    # As an auditor
    open_task_count: int = 0
    open_accusation_count: int = 0
    report_count: int = 0
    attestation_count: int = 0
    refuted_weight: float = 0.0
    timeout_count: int = 0  # consecutive
    resting_until_s: float = 0.0

    @property
    def is_discredited(self) -> bool:
        return self.refuted_weight >= MAX_REFUTED_WEIGHT + REFUTED_WEIGHT_PER_REPORT * self.report_count


class Standings:
    """Only the draw count survives a failover, through the ledger's passes."""

    def __init__(self, stage: StageContext) -> None:
        self._stage = stage
        self._standings: defaultdict[int, Standing] = defaultdict(Standing)
        self._suspension_ends_s: dict[int, float] = {}

    def __getitem__(self, node_id: int) -> Standing:
        return self._standings[node_id]

    def record_join(self, node_id: int) -> None:
        stage, standing = self._stage, self[node_id]
        standing.joined_s, standing.joined_step = stage.now, stage.state.step
        if not standing.penalty_count:
            standing.draw_count = max(standing.draw_count, stage.state.ledger.get_pass_count(node_id))

    def get_audit_rate(self, node_id: int) -> float:
        config, standing = self._stage.config, self[node_id]
        if not config.audit_rate:
            return 0.0
        risk_factor = min(max(1.0, 1 + standing.risk - RISK_THRESHOLD), MAX_RISK_FACTOR)
        return max(config.audit_rate * risk_factor, config.probation_audit_rate * 0.5**standing.draw_count)

    def draw_update(self, node_id: int, update_id: bytes) -> bool:
        standing, rate = self[node_id], self.get_audit_rate(node_id)
        is_drawn = bool(rate) and (standing.is_draw_forced or self._stage.secret.draw("audit", update_id) < rate)
        standing.is_draw_forced = False
        standing.draw_count += is_drawn
        return is_drawn

    def redraw_update(self, update_id: bytes) -> bool:
        """Repeat an earlier session's draw at the floor rate, which selects only evidence that was retained then."""
        return self._stage.secret.draw("audit", update_id) < self._stage.config.audit_rate

    def set_risk(self, node_id: int, risk: float) -> None:
        standing = self[node_id]
        standing.is_draw_forced |= risk >= URGENT_RISK > standing.risk
        standing.risk = risk

    def record_evasion(self, node_id: int) -> None:
        standing = self[node_id]
        standing.is_draw_forced = True
        standing.evasion_count += 1
        if standing.evasion_count >= MAX_EVASION_COUNT:
            self.apply_penalty(node_id)

    def apply_penalty(self, node_id: int) -> None:
        """Restart probation. A first penalty, which a crash can cause, does not suspend; later ones double."""
        if node_id in self.list_suspended_ids():
            return
        standing = self[node_id]
        duration_s = (2 ** min(standing.penalty_count, 20) - 1) * SUSPENSION_STEPS * self._stage.state.step_interval_s
        self._suspension_ends_s[node_id] = self._stage.now + duration_s
        standing.penalty_count += 1
        standing.draw_count = standing.evasion_count = 0

    def record_timeout(self, auditor_id: int) -> None:
        standing = self[auditor_id]
        standing.timeout_count += 1
        if standing.timeout_count >= MAX_TIMEOUT_COUNT:
            standing.resting_until_s = self._stage.now + TIMEOUT_REST_STEPS * self._stage.state.step_interval_s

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
            member, standing = stage.members[node_id], self[node_id]
            return (
                node_id not in unusable_ids
                and member.host_id != subject.host_id
                and stage.state.nodes[node_id].account != subject_account
                # Spares the relay. A "relayed" subject keeps all auditors, or it could choose the open ones.
                and (member.contact.reachability != "relayed" or subject.contact.reachability == "open")
                and member.is_accepting
                and member.step >= max(stage.state.step - 1, 0)
                and standing.open_task_count < MAX_OPEN_TASKS
                and standing.resting_until_s <= stage.now
                and not standing.open_accusation_count
                and not standing.is_discredited
            )

        node_ids = list(stage.members)
        for node_id in stage.random.choices(node_ids, k=RANDOM_ATTEMPT_COUNT):
            if is_eligible(node_id) and not self[node_id].open_task_count:
                return node_id
        return stage.random.choice(list(filter(is_eligible, node_ids)) or [REFEREE_ID])
