"""The state machine of a task: one table from (kind, state, event) to the next state and the actions on the way.

A task starts as "queued" (any verifier may take it) or "escalated" (only the referee may), and is then with a "peer" or
the "referee". Only the referee's verdicts and the deadline cost a subject anything.
"""

import itertools
from collections.abc import Iterator, Mapping
from typing import Literal, NamedTuple

from swarmpipe.protocol.audit_messages import Outcome

# An "audit" is of a sampled update, and holds its node's credit until it is closed. The others lapse.
Kind = Literal["audit", "screen", "spot_check", "recheck", "second_opinion"]
State = Literal["queued", "peer", "escalated", "referee", "closed"]
Event = (
    Outcome
    | Literal[
        "mismatch",  # the referee found a difference that is too small to flag
        "timeout",  # the verifier left or sent no report
        "peer_selected",
        "referee_selected",
        "holder_absent",
        "holder_busy",  # its uplink serves other tasks
        "alarm",  # a screen or a statistic disputes the work
        "referee_restarted",
        "referee_late",  # a dispute has outlasted the time for which it may hold a save
        "lapsed",  # the evidence is too old, or the attempts are used up
        "invalid",  # the referee repeatedly found that the evidence is no valid task
        "unverifiable",  # the referee lacks a step, and repeatedly could not get it from the holder
        "deadline",  # the node had audit_deadline_s to answer
        "deadline_excused",  # likewise, but the referee delayed the audit, or the run's end shortened the deadline
        "dismissed",  # the holder was flagged or moved, or another result closed the audit
    ]
)
Action = Literal[
    "send_assignment",
    "wait_for_holder",
    "delay_retry",
    "retry_now",
    "exclude_verifier",
    "count_timeout",
    "count_invalid",
    "count_missing",
    "open_dispute",
    "raise_alarm",
    "request_second_opinion",
    "lift_suspicion",
    "check_screened_update",
    "record_screen",
    "record_pass",
    "record_recheck",
    "record_mismatch",
    "refute_dispute",
    "mark_overdue",
    "mark_delayed",
    "penalize_withholding",
    "penalize_overdue",
    "forfeit_credit",
    "mark_unverified",
]


class Transition(NamedTuple):
    next_state: State
    actions: tuple[Action, ...]


class Rule(NamedTuple):
    """Applies to every combination of its kinds, states and events. No next_state keeps the state."""

    kinds: tuple[Kind, ...]
    states: tuple[State, ...]
    events: tuple[Event, ...]
    next_state: State | None
    actions: tuple[Action, ...] = ()


AUDIT: tuple[Kind, ...] = ("audit",)
SCREEN: tuple[Kind, ...] = ("screen",)
RECHECK: tuple[Kind, ...] = ("recheck",)
SPOT_CHECK: tuple[Kind, ...] = ("spot_check",)
OPINION: tuple[Kind, ...] = ("second_opinion",)
UNSAMPLED = SPOT_CHECK + RECHECK
EXACT = AUDIT + UNSAMPLED
ALL = EXACT + SCREEN + OPINION

QUEUED: tuple[State, ...] = ("queued",)
PEER: tuple[State, ...] = ("peer",)
ESCALATED: tuple[State, ...] = ("escalated",)
REFEREE: tuple[State, ...] = ("referee",)
WAITING = QUEUED + ESCALATED
ASSIGNED = PEER + REFEREE
OPEN = WAITING + ASSIGNED

RULES = (
    # Assignment
    Rule(ALL, QUEUED, ("peer_selected",), "peer", ("send_assignment",)),
    Rule(EXACT + SCREEN, WAITING, ("referee_selected",), "referee", ("send_assignment",)),
    Rule(EXACT, WAITING, ("holder_absent", "holder_busy"), None, ("wait_for_holder",)),
    Rule(ALL, OPEN, ("dismissed",), "closed"),
    # A screen is approximate, and is tried once. Whatever prevents it on the subject's side brings an exact check.
    Rule(SCREEN, WAITING, ("holder_busy",), "closed"),
    Rule(SCREEN, WAITING, ("holder_absent",), "closed", ("check_screened_update",)),
    Rule(SCREEN, ASSIGNED, ("passed",), "closed", ("record_screen",)),
    Rule(SCREEN, ASSIGNED, ("failed", "mismatch", "withheld"), "closed", ("raise_alarm",)),
    Rule(SCREEN, ASSIGNED, ("unanswered", "unable", "missing_step"), "closed", ("check_screened_update",)),
    Rule(SCREEN, ASSIGNED, ("deferred", "referee_restarted"), "closed"),
    Rule(SCREEN, ASSIGNED, ("timeout",), "closed", ("count_timeout",)),
    # A peer can pass a task. Any other report of a peer only moves it to another verifier.
    Rule(EXACT, PEER, ("passed",), "closed", ("record_pass",)),
    Rule(EXACT, PEER, ("failed", "mismatch"), "escalated", ("open_dispute",)),
    Rule(EXACT, PEER, ("withheld",), "escalated"),
    Rule(EXACT, PEER, ("unanswered", "unable", "deferred", "missing_step"), "queued", ("exclude_verifier",)),
    Rule(EXACT, PEER, ("timeout",), "queued", ("exclude_verifier", "count_timeout")),
    Rule(EXACT, WAITING + PEER, ("alarm",), "escalated", ("open_dispute", "retry_now")),
    Rule(EXACT, REFEREE, ("alarm",), None, ("open_dispute",)),
    # The referee reports "failed" only once the flag is in the log.
    Rule(AUDIT + SPOT_CHECK, REFEREE, ("passed",), "closed", ("refute_dispute", "record_pass")),
    Rule(RECHECK, REFEREE, ("passed",), "closed", ("record_recheck",)),
    Rule(EXACT, REFEREE, ("failed",), "closed"),
    Rule(EXACT, REFEREE, ("mismatch",), "closed", ("record_mismatch",)),
    Rule(EXACT, REFEREE, ("unanswered",), "escalated", ("mark_overdue", "delay_retry")),
    Rule(EXACT, REFEREE, ("unable",), "escalated", ("count_invalid", "delay_retry")),
    Rule(AUDIT, REFEREE, ("withheld",), "closed", ("forfeit_credit",)),
    Rule(UNSAMPLED, REFEREE, ("withheld",), "closed", ("penalize_withholding",)),
    # Failures of the lab
    Rule(EXACT, REFEREE, ("deferred", "timeout"), "escalated", ("mark_delayed", "delay_retry")),
    Rule(EXACT, REFEREE, ("referee_restarted",), "escalated", ("mark_delayed", "retry_now")),
    Rule(EXACT, ESCALATED, ("referee_restarted",), None, ("retry_now",)),
    Rule(AUDIT, REFEREE, ("missing_step",), "escalated", ("count_missing", "mark_delayed", "delay_retry")),
    Rule(UNSAMPLED, REFEREE, ("missing_step",), "closed"),
    # While the referee is late, another peer's replay lets a suspect work again. The dispute stays open.
    Rule(EXACT, ESCALATED + REFEREE, ("referee_late",), None, ("request_second_opinion",)),
    Rule(OPINION, WAITING, ("referee_selected", "holder_absent", "holder_busy"), "closed"),
    Rule(OPINION, ASSIGNED, ("passed",), "closed", ("lift_suspicion",)),
    Rule(OPINION, ASSIGNED, ("failed", "mismatch", "unanswered", "withheld", "unable"), "closed"),
    Rule(OPINION, ASSIGNED, ("deferred", "missing_step", "timeout"), "closed"),
    # Limits
    Rule(UNSAMPLED, WAITING, ("lapsed",), "closed", ("penalize_overdue",)),
    Rule(AUDIT, WAITING, ("invalid",), "closed", ("forfeit_credit",)),
    Rule(AUDIT, OPEN, ("deadline",), "closed", ("forfeit_credit",)),
    Rule(AUDIT, OPEN, ("deadline_excused",), "closed", ("mark_unverified",)),
    Rule(AUDIT, WAITING, ("unverifiable",), "closed", ("mark_unverified",)),
)


def expand_rules() -> Iterator[tuple[tuple[Kind, State, Event], Transition]]:
    for rule in RULES:
        for kind, state, event in itertools.product(rule.kinds, rule.states, rule.events):
            yield (kind, state, event), Transition(rule.next_state or state, rule.actions)


TRANSITIONS: Mapping[tuple[Kind, State, Event], Transition] = dict(expand_rules())
