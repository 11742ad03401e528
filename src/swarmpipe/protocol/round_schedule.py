"""The deadlines of a round, and how its replicas relay the plan, the published tiles and the result."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from swarmpipe.protocol.contact import Contact

GRACE_S = 0.5  # added to each deadline: a new connection and one message, at a round trip of 200 ms
QUORUM_FRACTION = 0.6  # of a stage's replicas or parameters: the majority that a round needs, and spares
MARGIN_RATIO = 1.2  # of a deadline to the projected duration of its phase
SKETCH_WAIT_SHARE = 1 / 3  # of a contribution's time; the longest wait of a proof for a minority's sketches
# Every replica has a connection to each aggregator. This leaves 40 for its other peers behind a router that allows 200.
MAX_AGGREGATOR_COUNT = 160
MIN_SEED_COUNT = 3
MAX_SEEDED_BYTES = 200_000  # the supervisor's upload for one document, unless MIN_SEED_COUNT copies are larger
RELAY_FANOUT = 6


@dataclass
class Deadline:
    """When a phase stops waiting for the nodes that are late.

    The phase lasts expected_s, which follows from its bytes and the uplinks. It lasts longer only if most of its
    messages are late, and never longer than timeout_s. A minority of the nodes therefore cannot move the deadline.
    """

    start_time: float
    expected_s: float
    timeout_s: float
    projected_s: float = math.inf  # the phase's duration at the best pace that its messages have had

    def record_progress(self, now: float, arrived_count: int, awaited_count: int, own_count: int = 0) -> None:
        """The counts are of messages or bytes. own_count of those that arrived crossed no link, and set no pace."""
        if arrived_count > max(own_count, awaited_count):  # A minority can neither set the pace nor withhold it.
            duration_s = (now - self.start_time) * (1 + awaited_count / (arrived_count - own_count))
            self.projected_s = min(self.projected_s, duration_s)

    def get_time(self, margin_ratio: float = MARGIN_RATIO) -> float:
        duration_s = max(self.expected_s, margin_ratio * self.projected_s)
        return self.start_time + min(self.timeout_s, duration_s) + GRACE_S


def list_publication_groups(replicas: Sequence[Contact]) -> list[Sequence[Contact]]:
    """Divide a plan's replicas into groups. An aggregator publishes to one member of each, which relays to the others.

    Only replicas beyond the aggregators share a group, since their uplinks are idle; journal/scheduled-saves.md.
    """
    others = [contact for contact in replicas[MAX_AGGREGATOR_COUNT:] if contact.reachability != "relayed"]
    grouped = set(others)
    groups: list[Sequence[Contact]] = [[contact] for contact in replicas if contact not in grouped]
    return groups + [others[start : start + RELAY_FANOUT] for start in range(0, len(others), RELAY_FANOUT)]


def select_first_receiver(group: Sequence[Contact], aggregator_id: int) -> Contact:
    return group[aggregator_id % len(group)]


def count_seeds(document_size: int) -> int:
    """Return how many of the plan's first replicas get a document of this many bytes from the supervisor."""
    return max(MIN_SEED_COUNT, MAX_SEEDED_BYTES // document_size)


def list_child_indices(replica_index: int, replica_count: int, document_size: int) -> list[int]:
    """Return the indices of the replicas to which this one relays a document. Each has a second parent too."""
    seed_count = count_seeds(document_size)
    sibling_index = replica_index - replica_index % seed_count + (replica_index + 1) % seed_count
    starts = (seed_count + RELAY_FANOUT * index for index in (replica_index, sibling_index))
    return [index for start in starts for index in range(start, min(replica_count, start + RELAY_FANOUT))]
