"""Penalties for proven offenses and suspensions for unreliability. Both cost duties, and never credit."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from typing import Literal, cast

from swarmpipe.coordinator.delivery_table import DeliveryTable
from swarmpipe.coordinator.outcome_table import OutcomeTable, Pair
from swarmpipe.runlog.entries import Duty, OutcomeScore, Penalty
from swarmpipe.runlog.penalties import PenaltyHistory, PenaltyTable
from swarmpipe.runlog.state import RunState

Activity = Literal[
    "sending",
    "receiving",
    "contributing",
    "aggregating",
    "storing",
    "auditing",
    "registering",
    "keeping_tiles",
    "serving_evidence",
    "serving_screens",
]
OffenseKind = Literal["proven", Activity]

ALL_DUTIES: tuple[Duty, ...] = ("aggregate", "hold", "audit", "wire")
MAX_LEVEL = 8
EDGE_SAMPLE_COUNT = 2  # One stall of a node delays the microbatches of all its partners, so they are not independent.


@dataclass(frozen=True)
class OffenseRule:
    duties: tuple[Duty, ...]
    step_count: int  # The first penalty lasts this many steps.
    # From this level on, the penalty covers all nodes of the account, and before it only those admitted later.
    # None suits what a slow link or a crash causes, so that an account is not penalized for its size.
    account_level: int | None = None

    def count_steps(self, level: int) -> int:
        return self.step_count << level


OFFENSE_RULES: dict[OffenseKind, OffenseRule] = {
    "proven": OffenseRule(ALL_DUTIES, 16, account_level=2),
    "sending": OffenseRule(("wire",), 10),  # Finding a node that loses microbatches takes about six steps.
    "receiving": OffenseRule(("wire",), 10),
    "contributing": OffenseRule(("wire",), 2),
    "aggregating": OffenseRule(("aggregate",), 10),
    "storing": OffenseRule(("hold",), 10),
    "auditing": OffenseRule(("audit",), 10),
    "registering": OffenseRule(("aggregate", "hold", "wire"), 2),
    "keeping_tiles": OffenseRule(("aggregate",), 10),
    "serving_evidence": OffenseRule(ALL_DUTIES, 10, account_level=2),
    "serving_screens": OffenseRule(("wire",), 10),  # Each unserved screen occupies a referee.
}


class OffenseTracker:
    """One supervisor's view of the penalties: those in the log, and its own until the log has them.

    Penalties end at a saved step, so a caller that cannot save without a barred node must use it anyway.
    """

    def __init__(self, state: RunState, emit: Callable[..., None], stage_index: int) -> None:
        self.unsaved: list[Penalty] = []
        self.scores = state.stages[stage_index].scores  # Each record includes them, so that they outlast a failover.
        self.sender_deliveries, self.receiver_deliveries = DeliveryTable(), DeliveryTable()
        self._state = state
        self._emit = emit
        self._unsaved_table = PenaltyTable()
        self._outcomes: defaultdict[Activity, OutcomeTable] = defaultdict(OutcomeTable)
        if stage_index < len(state.stages) - 1:  # The last stage scores only forks, which no stall causes so often.
            self._outcomes["sending"], self._outcomes["receiving"] = map(OutcomeTable, [EDGE_SAMPLE_COUNT] * 2)
        for item in self.scores:
            self._outcomes[cast(Activity, item.activity)].restore_score(item.node_id, item.percent / 100, state.step)

    def is_allowed(self, node_id: int, duty: Duty) -> bool:
        """node_id may belong to any stage."""
        state = self._state
        arguments = node_id, state.nodes[node_id].account, duty, state.step, state.is_revoked
        is_barred = state.penalties.is_barred(*arguments) or self._unsaved_table.is_barred(*arguments)
        return not (is_barred or state.is_suspended(node_id))

    def list_barred_ids(self, node_ids: Iterable[int], duty: Duty) -> set[int]:
        return {node_id for node_id in node_ids if not self.is_allowed(node_id, duty)}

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
        if (sender := self._state.nodes.get(sender_id)) and (receiver := self._state.nodes.get(receiver_id)):
            self.sender_deliveries.add_outcome(sender_id, receiver.account, has_failed)
            self.receiver_deliveries.add_outcome(receiver_id, sender.account, has_failed)
            self.record_outcome("sending", sender_id, has_failed, receiver_id)
            self.record_outcome("receiving", receiver_id, has_failed, sender_id)

    def list_failing_pairs(self, activity: Activity) -> set[Pair]:
        return self._outcomes[activity].list_failing_pairs()

    def handle_step_saved(self) -> None:
        state, self.scores = self._state, []
        self.sender_deliveries.close_step()
        self.receiver_deliveries.close_step()
        for activity, table in self._outcomes.items():
            table.close_step(state.step)
            for node_id, score in table.compute_scores(lambda partner_id: state.nodes[partner_id].account).items():
                if score >= 1:
                    table.remove_node(node_id)
                    self.suspend_node(activity, node_id, "it failed more often than the other nodes")
                else:
                    self.scores.append(OutcomeScore(activity, node_id, int(100 * score)))

    def record_offense(self, kind: OffenseKind, node_id: int, reason: str = "", step: int | None = None) -> None:
        """step is that of the cause, by default the latest. A penalty covers all causes of its kind up to its start.

        An excluded node has no duties left to lose.
        """
        if self._state.get_rejection(node_id):
            return
        state, rule, account = self._state, OFFENSE_RULES[kind], self._state.nodes[node_id].account
        tables = state.penalties, self._unsaved_table
        step = state.step if step is None else step
        histories: list[PenaltyHistory | None] = [table.nodes.get(node_id) for table in tables]
        for latest in filter(None, (history.latest.get(kind) for history in histories if history)):
            if latest in self.unsaved or latest.until_step - rule.count_steps(latest.level) >= step:
                return
        if rule.account_level is not None:
            histories += [table.get_account_history(account) for table in tables]
        levels = [
            history.get_next_level(kind, state.step)
            for history in histories
            if history and kind in history.latest and not state.is_revoked(history.latest[kind].node_id)
        ]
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
