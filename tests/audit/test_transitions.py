"""Every pair of a state and an event, and the properties of every sequence of events."""

import itertools
from typing import get_args

import pytest

from swarmpipe.audit.transitions import INITIAL_STATE, PAUSING_STATES, Event, OpenState, get_next_state

STATES, EVENTS = get_args(OpenState), get_args(Event)
EXPECTED_TABLE = """
.              with_peer    with_referee unserved disputed held
peer_passed    passed       passed       unserved disputed held
referee_passed with_peer    passed       passed   passed   passed
inconclusive   with_peer    with_referee unserved disputed held
failed         disputed     disputed     disputed disputed disputed
unjudged       with_referee with_referee unserved disputed held
peer_unserved  unserved     unserved     unserved disputed held
unanswered     held         held         held     held     held
forfeited      with_peer    with_referee unserved disputed forfeited
peer_found     with_peer    with_peer    unserved disputed held
"""


def run_events(events):
    """Return the state before each event that applies, and the last state."""
    states = [INITIAL_STATE]
    for event in events:
        if states[-1] in STATES:
            states.append(get_next_state(states[-1], event))
    return states


@pytest.mark.parametrize(("state", "event"), list(itertools.product(STATES, EVENTS)))
def test_each_event_in_each_state(state, event):
    header, *rows = map(str.split, EXPECTED_TABLE.strip().splitlines())
    (row,) = (row for row in rows if row[0] == event)
    assert get_next_state(state, event) == row[header.index(state)]


def test_properties_of_every_sequence_of_events():
    """A longer sequence would repeat a state before its last event, so it shows nothing new."""
    for events in itertools.product(EVENTS, repeat=len(STATES)):
        states = run_events(events)
        last_event, was_paused = events[len(states) - 2], not set(states).isdisjoint(PAUSING_STATES)
        if states[-1] == "forfeited":
            assert (states[-2], last_event) == ("held", "forfeited"), "only a signed forfeit voids credit"
        if states[-1] == "passed":
            assert last_event in ("peer_passed", "referee_passed"), "no timeout closes a check"
            assert last_event == "referee_passed" or not was_paused, "a late answer goes to a referee"
        for state, event, next_state in zip(states, events, states[1:], strict=False):
            if next_state == "with_peer" != state:
                assert (state, event) == ("with_referee", "peer_found"), "a subject gets one peer"
        if states[-1] in STATES:
            assert (states[-1] in PAUSING_STATES) == was_paused, "only a result ends a pause"
            assert run_events([*events, "unjudged", "referee_passed"])[-1] == "passed", "an answer always releases"
