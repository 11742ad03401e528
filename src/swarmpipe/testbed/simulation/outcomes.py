"""What a simulation achieved and what it paid, and the damage of its cheaters against a control without them."""

import dataclasses
import math
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from swarmpipe.checker.events import iterate_events
from swarmpipe.checker.findings import Findings, Rule
from swarmpipe.runlog import entries
from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.testbed.simulation.oracle import Oracle
from swarmpipe.testbed.simulation.settings import SimulationSettings
from swarmpipe.testbed.simulation.world import NodeMachine, World

MIN_GOODPUT_RATIO = 0.85
MAX_LOSS_EXCESS = 0.02  # In nats, at equal tokens.
COMPARED_TOKEN_SHARES = np.linspace(0.6, 1.0, 20)


class Outcome(NamedTuple):
    goodput: float  # In tokens a second.
    losses: list[tuple[float, float]]  # The saved tokens and the held-out loss of each evaluated step.
    cheater_credit: float  # For hops, final and pending, unless a check is overdue.
    fair_credit: float  # What their stages paid honest workers for as many hops as the cheaters computed honestly.


class OutcomeMeter:
    def __init__(self, world: World, oracle: Oracle) -> None:
        self._world = world
        self._oracle = oracle
        self._token_counts: dict[int, float] = {}  # By step.
        self._losses: list[tuple[float, float]] = []
        oracle.listeners.append(self._follow_entry)

    def measure_outcome(self) -> Outcome:
        state, save_times = self._oracle.state, self._oracle.save_times
        assert state is not None
        credits: Counter[tuple[int | None, bool]] = Counter()  # By stage, and whether they are of cheaters.
        hop_counts: Counter[tuple[int | None, bool]] = Counter()
        for node_id, record in state.nodes.items():
            node, balance = self._world.machines[record.account].node, state.ledger.read_balance(node_id)
            lots = () if balance.has_overdue_check else balance.escrow.lots
            credit = balance.totals.final - balance.totals.final_audits + sum(lot.hop_credit for lot in lots)
            credits[node.stage_index, bool(node.cheat)] += credit
        for machine in self._world.workers:
            hop_counts[machine.node.stage_index, bool(machine.node.cheat)] += _count_honest_hops(machine)
        stage_indices = [stage_index for stage_index, is_cheater in hop_counts if is_cheater]
        return Outcome(
            state.token_count / (save_times[-1] - save_times[0] or math.inf),
            sorted(self._losses),
            sum(credits[index, True] for index in stage_indices),
            sum(hop_counts[i, True] * credits[i, False] / max(1, hop_counts[i, False]) for i in stage_indices),
        )

    def _follow_entry(self, entry: entries.Entry, records: Sequence[entries.StageRecord]) -> None:
        if isinstance(entry, entries.StepSaved) and self._oracle.state:
            self._token_counts[entry.step] = self._oracle.state.token_count
        elif isinstance(entry, entries.HeldoutMeasured):
            self._losses.append((self._token_counts[entry.step], entry.loss))


def create_control(settings: SimulationSettings) -> SimulationSettings:
    """Return the same swarm without its cheaters, since no protocol can make them work."""
    return dataclasses.replace(settings, has_control=False, are_cheaters_absent=True)


def compute_loss_excess(outcome: Outcome, control: Outcome) -> float:
    """Return the mean difference at equal tokens, toward the end of the shorter run.

    A cheater that works adds tokens to each step, which makes each one worth less. Such runs compare at equal times.
    """
    (token_counts, losses), (control_counts, control_losses) = (
        np.transpose(outcome.losses),
        np.transpose(control.losses),
    )
    token_counts /= max(1.0, outcome.goodput / control.goodput)
    points = COMPARED_TOKEN_SHARES * min(token_counts[-1], control_counts[-1])
    return float(np.mean(np.interp(points, token_counts, losses) - np.interp(points, control_counts, control_losses)))


def check_damage(outcome: Outcome, control: Outcome, findings: Findings) -> None:
    if (ratio := outcome.goodput / control.goodput) < MIN_GOODPUT_RATIO:
        findings.add_violation(Rule.BOUNDED_DAMAGE, f"the goodput is {ratio:.0%} of that without cheaters")
    if (excess := compute_loss_excess(outcome, control)) > MAX_LOSS_EXCESS:
        findings.add_violation(Rule.BOUNDED_DAMAGE, f"the loss at equal tokens is {excess:.3f} above the control's")


def _count_honest_hops(machine: NodeMachine) -> int:
    if not machine.node.cheat:
        return machine.event_counts["backward"]
    events = list(iterate_events(machine.directory / EVENTS_FILE_NAME))
    forged_ids = {event.batch_id for event in events if event.value}
    forged_updates = {(event.node_id, event.sequence) for event in events if event.value}
    # A true hop of a refused update can be repeated in a true one, so a hop's latest update decides.
    updates = (event for event in events if event.event == "update_lodged")
    update_keys = {batch_id: (event.node_id, event.sequence) for event in updates for batch_id in event.batch_ids}
    forged_ids.update(batch_id for batch_id, key in update_keys.items() if key in forged_updates)
    return sum(event.event == "backward" and event.batch_id not in forged_ids for event in events)
