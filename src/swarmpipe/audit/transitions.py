"""The states of a check, for updates, passes, screens and tiles alike: one peer, then a referee, then held.

No timeout closes a check. It closes on a pass, on its subject's signed forfeit, or when the log flags its subject.
"""

from typing import Literal

OpenState = Literal[
    "with_peer",  # A replica of the same stage replays the statement.
    "with_referee",  # The peer gave no result.
    "unserved",  # The subject did not serve its screener, or its auditor and a timeout has passed. The referee tries.
    "disputed",  # A replay has failed. The referee decides, and the check stays here until the log has its flag.
    "held",  # The subject has not answered. The referee tries again whenever the evidence may be available.
]
State = OpenState | Literal["passed", "forfeited"]

Event = Literal[
    "peer_passed",
    "referee_passed",
    "inconclusive",  # A pass is sampled for a second replay, or local weights may explain the alarm of a screen.
    "failed",  # An alarm, an auditor's accusation, or the referee's conviction.
    "unjudged",  # No peer is eligible, a peer gave no result, or the referee was unavailable.
    "peer_found",  # No peer was eligible for a check that still waits for the referee, and now one is.
    "peer_unserved",  # A forger could otherwise continue for a second timeout, or in the referee's queue.
    "unanswered",  # The subject did not serve the referee, or was absent for the duration of an attempt.
    "forfeited",  # The subject has signed a Forfeit.
]

INITIAL_STATE: OpenState = "with_peer"
PAUSING_STATES = ("unserved", "disputed", "held")  # The subject gets no work.

# An event that a row omits leaves the state as it is, and the attempt is repeated.
TRANSITIONS: dict[OpenState, dict[Event, State]] = {
    "with_peer": {
        "peer_passed": "passed",
        "failed": "disputed",
        "unjudged": "with_referee",
        "peer_unserved": "unserved",
        "unanswered": "held",
    },
    # A slow peer's pass still counts, since the subject had no second draw.
    "with_referee": {
        "peer_passed": "passed",
        "referee_passed": "passed",
        "failed": "disputed",
        "peer_found": "with_peer",
        "peer_unserved": "unserved",
        "unanswered": "held",
    },
    "unserved": {"referee_passed": "passed", "failed": "disputed", "unanswered": "held"},
    "disputed": {"referee_passed": "passed", "unanswered": "held"},
    "held": {"referee_passed": "passed", "failed": "disputed", "forfeited": "forfeited"},
}


def get_next_state(state: OpenState, event: Event) -> State:
    return TRANSITIONS[state].get(event, state)
