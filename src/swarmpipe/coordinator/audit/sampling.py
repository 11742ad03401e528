"""The rates at which updates, tiles and audits are checked. They follow from the log and from others' observations."""

import hmac

from swarmpipe.coordinator.audit.outcomes import UnsavedOutcomes
from swarmpipe.coordinator.audit.reputation import NodeStates
from swarmpipe.coordinator.stage_context import StageContext, SubmittedUpdate
from swarmpipe.ledger.prices import compute_hop_price
from swarmpipe.runlog.credit.escrow import get_deterrent_rate, get_stake
from swarmpipe.runlog.entries import PRICE_SCALE, AuditSample

ALARM_RATE = 0.5  # while the referee's scores name the node
SUSPECT_RATE = 0.25  # after an offense that costs the base rate, and at most for a newcomer's tiles
RECHECK_RATE = 0.05
CLEARANCE_SIZE = 16


class Sampler:
    def __init__(self, stage: StageContext, node_states: NodeStates, unsaved: UnsavedOutcomes) -> None:
        self._stage = stage
        self._node_states = node_states
        self._unsaved = unsaved

    @property
    def hop_price(self) -> int:
        return compute_hop_price(self._stage.state, self._stage.stage_index)

    def get_update_rate(self, node_id: int, hop_count: int) -> float:
        rate = self._get_rate(
            node_id, self._get_deterrent_rate(node_id, hop_count, self._stage.config.verification.audit_rate)
        )
        return 1.0 if rate and self._node_states[node_id].is_sample_forced else rate

    def sample_update(self, update: SubmittedUpdate) -> bool:
        rate = self.get_update_rate(update.node_id, len(update.header.batch_ids))
        self._node_states[update.node_id].is_sample_forced = False
        return self._stage.secret.sample("audit", update.update_id) < rate

    def sample_tile(self, aggregator_id: int, statement: bytes) -> bool:
        """Aggregation is unpaid, so a newcomer's rate follows the number of its updates instead of a price."""
        state = self._stage.state
        update_count = state.ledger.get_balance(aggregator_id).update_count
        has_withheld = state.penalties.count_offenses(aggregator_id, "withheld_aggregate", state.step)
        rate = self._get_rate(aggregator_id, min(SUSPECT_RATE, has_withheld or get_deterrent_rate(update_count, 1)))
        return self._stage.secret.sample("tile", statement) < rate

    def sample_recheck(self, auditor_id: int, update: AuditSample) -> bool:
        """An audit is paid like the hops that it replays, so a false one is deterred in the same way."""
        rate = max(RECHECK_RATE, self._get_deterrent_rate(auditor_id, update.hop_count, RECHECK_RATE))
        return self._stage.secret.sample("recheck", update.update_id) < rate

    def create_clearance(self, update_id: bytes) -> bytes:
        """Return the proof that update_id was not sampled. With it, no later supervisor asks for its evidence."""
        return self._stage.secret.derive("clearance", update_id)[:CLEARANCE_SIZE]

    def is_cleared(self, update_id: bytes, clearance: bytes) -> bool:
        return bool(clearance) and hmac.compare_digest(clearance, self.create_clearance(update_id))

    def _get_rate(self, node_id: int, probation_rate: float) -> float:
        config = self._stage.config
        if not config.verification.audit_rate:
            return 0.0
        alarm_rate = ALARM_RATE if node_id in self._node_states.alarmed_ids else 0.0
        suspect_rate = 0.0 if self._stage.offenses.is_allowed(node_id, "base_rate") else SUSPECT_RATE
        return max(
            config.verification.audit_rate,
            alarm_rate,
            suspect_rate,
            min(probation_rate, config.verification.probation_audit_rate),
        )

    def _get_deterrent_rate(self, node_id: int, hop_count: int, min_rate: float) -> float:
        """The result is exact only above min_rate."""
        state, hop_credit = self._stage.state, self.hop_price / PRICE_SCALE
        if node_id in self._unsaved.last_sequences:
            return 1.0
        stake = get_stake(state.config, state.ledger.get_balance(node_id), state.step)
        if (rate := get_deterrent_rate(stake, hop_count * hop_credit)) <= min_rate:
            return rate
        return get_deterrent_rate(stake + self._count_unsaved_hops(node_id) * hop_credit, hop_count * hop_credit)

    def _count_unsaved_hops(self, node_id: int) -> int:
        """Count the submitted hops that the next step may credit, since a forfeiture would void them too."""
        stage, batch_ids = self._stage, set[int]()
        balance = stage.state.ledger.get_balance(node_id)
        member = stage.members.get(node_id)  # an auditor's report can arrive after its session has ended
        for sequence, update in member.submitted.items() if member else ():
            header = update.header
            if not balance.is_forfeited(sequence) and not stage.state.find_refusal(
                stage.stage_index, header.version, header.batch_ids, batch_ids
            ):
                batch_ids.update(header.batch_ids)
        return len(batch_ids)
