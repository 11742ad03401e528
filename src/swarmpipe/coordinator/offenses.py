"""Attributed offenses and the duties that they cost. An offense never costs credit and never flags a node."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from typing import Literal, cast

from swarmpipe.coordinator.outcome_table import OutcomeTable, Pair
from swarmpipe.runlog.entries import Duty, Penalty
from swarmpipe.runlog.penalties import PenaltyHistory, PenaltyTable
from swarmpipe.runlog.state import RunState

Activity = Literal[
    "sending", "receiving", "contributing", "aggregating", "storing", "auditing", "registering", "serving_evidence"
]
OffenseKind = Literal[
    "proven",
    Activity,
    "wasted_work",
    "unsubmitted_update",
    "missed_aggregate",
    "withheld_tiles",
    "missed_storage",
    "false_root",
    "false_storage",
    "withheld_evidence",
    "withheld_aggregate",
    "abandoned_audit",
    "mismatch",
    "missed_audit",
    "false_dispute",
]

ALL_DUTIES: tuple[Duty, ...] = ("aggregate", "hold", "audit", "wire")
MAX_LEVEL = 8


@dataclass(frozen=True)
class OffenseRule:
    duties: tuple[Duty, ...]
    step_count: int  # of the first penalty; each repetition multiplies it by growth_factor
    # From this level on, the penalty covers all nodes of the account, and before it only those admitted later.
    # None suits what a slow link or a crash causes, so that an account is not penalized for its size.
    account_level: int | None = None
    growth_factor: int = 2

    def count_steps(self, level: int) -> int:
        return int(self.step_count * self.growth_factor**level)


OFFENSE_RULES: dict[OffenseKind, OffenseRule] = {
    "proven": OffenseRule(ALL_DUTIES, 16, account_level=2),
    "sending": OffenseRule(("wire",), 2),
    "receiving": OffenseRule(("wire",), 2),
    "contributing": OffenseRule(("wire",), 2),
    "aggregating": OffenseRule(("aggregate",), 10),
    "storing": OffenseRule(("hold",), 10),
    "auditing": OffenseRule(("audit",), 10),
    "registering": OffenseRule(("aggregate", "hold", "wire"), 2),
    "serving_evidence": OffenseRule(ALL_DUTIES, 2, account_level=2),
    "wasted_work": OffenseRule(("wire",), 2),  # dropped or late microbatches, or a false notice
    "unsubmitted_update": OffenseRule(("wire",), 2),  # its local weights include an update that cannot be replayed
    "missed_aggregate": OffenseRule(("aggregate",), 10),
    "withheld_tiles": OffenseRule(("aggregate",), 32, account_level=1),
    "missed_storage": OffenseRule(("hold",), 4),
    "false_root": OffenseRule(("aggregate", "hold"), 32, account_level=2),  # faulty memory causes it too
    "false_storage": OffenseRule(ALL_DUTIES, 100, account_level=1),
    # A restart, which loses the evidence in memory, can cause the next three once.
    "withheld_evidence": OffenseRule(("aggregate", "audit", "base_rate"), 8),  # of a spot check
    "withheld_aggregate": OffenseRule(("aggregate",), 10, growth_factor=4),  # the evidence of its published tile
    "abandoned_audit": OffenseRule(("aggregate", "audit", "wire"), 2, account_level=3),
    "mismatch": OffenseRule(("aggregate", "audit", "base_rate"), 64),  # as small as a memory fault's
    "missed_audit": OffenseRule(("audit",), 8),
    "false_dispute": OffenseRule(("audit",), 256, account_level=1),
}


def _get_offense_step(penalty: Penalty) -> int:
    return penalty.until_step - OFFENSE_RULES[cast(OffenseKind, penalty.kind)].count_steps(penalty.level)


class OffenseTracker:
    """One supervisor's view of the penalties: those in the log, and its own until the log has them.

    Penalties end at a saved step, so a caller that cannot save without a barred node must use it anyway.
    """

    def __init__(self, state: RunState, emit: Callable[..., None]) -> None:
        self.unsaved: list[Penalty] = []
        self._state = state
        self._emit = emit
        self._unsaved_table = PenaltyTable()
        self._outcomes: defaultdict[Activity, OutcomeTable] = defaultdict(OutcomeTable)

    def is_allowed(self, node_id: int, duty: Duty) -> bool:
        """node_id may belong to any stage."""
        state = self._state
        arguments = node_id, state.nodes[node_id].account, duty, state.step
        return not (state.penalties.is_barred(*arguments) or self._unsaved_table.is_barred(*arguments))

    def list_barred_ids(self, node_ids: Iterable[int], duty: Duty) -> set[int]:
        return {node_id for node_id in node_ids if not self.is_allowed(node_id, duty)}

    def is_on_probation(self, node_id: int) -> bool:
        """Return whether the node abandoned an audit, or replaces one that did, and has not passed one since."""
        state = self._state
        histories = state.penalties.nodes.get(node_id), state.penalties.accounts.get(state.nodes[node_id].account)
        if not any(histories):
            return False
        penalties = (history.latest.get("abandoned_audit") for history in histories if history)
        pass_step = state.ledger.get_balance(node_id).last_pass_step
        return any(
            (node_id == penalty.node_id or node_id >= penalty.first_covered_id)
            and (pass_step is None or pass_step <= _get_offense_step(penalty))
            for penalty in penalties
            if penalty
        )

    def has_offended(self, kind: OffenseKind, node_id: int, first_step: int) -> bool:
        """Return whether an offense of this kind was recorded at first_step or later."""
        histories = (table.nodes.get(node_id) for table in (self._state.penalties, self._unsaved_table))
        penalties = (history.latest.get(kind) for history in histories if history)
        return any(_get_offense_step(penalty) >= first_step for penalty in penalties if penalty)

    def penalize_node(self, node_id: int, reason: str) -> None:
        """Bar a node from all duties for a statement or message that no correct node can produce."""
        self.record_offense("proven", node_id, reason)

    def suspend_node(self, activity: Activity, node_id: int, reason: str) -> None:
        """Give the duties of an activity to other nodes, without any claim that this one is dishonest."""
        self.record_offense(activity, node_id, reason)

    def record_outcome(self, activity: Activity, node_id: int, has_failed: bool, partner_id: int | None = None) -> None:
        """partner_id is the other party or the reporter, which may lie. None means that the supervisor observed it."""
        self._outcomes[activity].add_outcome((node_id, partner_id), has_failed)

    def record_edge(self, sender_id: int, receiver_id: int, has_failed: bool) -> None:
        """Count a microbatch for both ends of an edge. A node that this log lacks so far is skipped."""
        if sender_id in self._state.nodes and receiver_id in self._state.nodes:
            self.record_outcome("sending", sender_id, has_failed, receiver_id)
            self.record_outcome("receiving", receiver_id, has_failed, sender_id)

    def list_failing_pairs(self, activity: Activity) -> set[Pair]:
        return self._outcomes[activity].list_failing_pairs()

    def handle_step_saved(self) -> None:
        state = self._state
        for activity, table in self._outcomes.items():
            table.close_step(state.step)
            for node_id in table.list_unreliable_ids(lambda partner_id: state.nodes[partner_id].account):
                table.remove_node(node_id)
                self.suspend_node(activity, node_id, "it failed more often than the other nodes")

    def record_offense(self, kind: OffenseKind, node_id: int, reason: str = "") -> None:
        """Penalize what the supervisor observed or verified itself. One kind counts once a step for each node."""
        state, rule, account = self._state, OFFENSE_RULES[kind], self._state.nodes[node_id].account
        is_unsaved = any((penalty.node_id, penalty.kind) == (node_id, kind) for penalty in self.unsaved)
        if is_unsaved or self.has_offended(kind, node_id, state.step):
            return
        tables = state.penalties, self._unsaved_table
        histories: list[PenaltyHistory | None] = [table.nodes.get(node_id) for table in tables]
        if rule.account_level is not None:
            histories += [table.accounts.get(account) for table in tables]
        levels = [history.get_next_level(kind, state.step) for history in histories if history]
        level = min(max(levels, default=0), MAX_LEVEL)
        is_account_wide = rule.account_level is not None and level >= rule.account_level
        until_step = state.step + rule.count_steps(level)
        penalty = Penalty(node_id, kind, rule.duties, level, until_step, 0 if is_account_wide else state.next_node_id)
        self.unsaved.append(penalty)
        self._unsaved_table.add_penalty(penalty, account)
        self._emit("offense_recorded", offender_id=node_id, kind=kind, until_step=until_step, reason=reason)

    def handle_recorded(self, saved: Collection[Penalty]) -> None:
        state = self._state
        self.unsaved = [penalty for penalty in self.unsaved if penalty not in saved]
        self._unsaved_table = PenaltyTable()
        for penalty in self.unsaved:
            self._unsaved_table.add_penalty(penalty, state.nodes[penalty.node_id].account)
