"""A relay's choice of the volunteer that carries a circuit. Neither end chooses, so no cheater selects a victim."""

import random
from collections import Counter
from dataclasses import dataclass, field

OFFER_LIFETIME_S = 30.0
PERIOD_S = 600.0  # assignments and failures are remembered for one to two periods
MAX_PAIR_FAILURE_COUNT = 2  # the relay then carries that pair itself
MIN_REPORTER_COUNT = 3
MAX_REPORTER_SHARE = 0.125  # of the nodes whose circuits a forwarder was given; one end of a circuit reports
EXCLUSION_S = 3600.0
MAX_EXCLUDED_SHARE = 0.25  # more failures than this indicate a partition, and not dishonest forwarders
MAX_SAMPLE_COUNT = 16

Pair = frozenset[int]
Address = tuple[str, int]


@dataclass
class Forwarder:
    node_id: int
    address: Address
    offer_time: float

    def is_current(self, now: float) -> bool:
        return now < self.offer_time + OFFER_LIFETIME_S


@dataclass
class _Period:
    forwarder_ids: dict[tuple[Pair, Address], int] = field(default_factory=dict)
    failure_counts: Counter[Pair] = field(default_factory=Counter)
    client_ids: dict[int, set[int]] = field(default_factory=dict)  # by the forwarder's node id
    reporter_ids: dict[int, set[int]] = field(default_factory=dict)


class ForwarderTable:
    def __init__(self, generator: random.Random) -> None:
        self._generator = generator
        self._forwarders: dict[int, Forwarder] = {}
        self._excluded_until: dict[int, float] = {}  # by node id, so that it outlasts a reconnect
        self._previous, self._current = _Period(), _Period()
        self._period_end = 0.0

    def __len__(self) -> int:
        return len(self._forwarders)

    def record_offer(self, node_id: int, address: Address, now: float) -> None:
        if self._excluded_until.get(node_id, now) <= now:
            self._forwarders[node_id] = Forwarder(node_id, address, now)

    def remove_offer(self, node_id: int) -> None:
        self._forwarders.pop(node_id, None)

    def assign_forwarder(self, pair: Pair, hosts: tuple[str, str], now: float) -> Forwarder | None:
        """Return the less loaded of two random forwarders, or None if the relay must carry the circuit.

        A forwarder at one of the pair's hosts is skipped, because many routers do not loop their own address back.
        """
        if now >= self._period_end:
            self._previous, self._current, self._period_end = self._current, _Period(), now + PERIOD_S
            self._forwarders = {key: offer for key, offer in self._forwarders.items() if offer.is_current(now)}
        if self._previous.failure_counts[pair] + self._current.failure_counts[pair] >= MAX_PAIR_FAILURE_COUNT:
            return None
        sample = self._generator.sample(list(self._forwarders.values()), min(len(self), MAX_SAMPLE_COUNT))
        candidates = [
            forwarder
            for forwarder in sample
            if forwarder.is_current(now)
            and forwarder.address[0] not in hosts
            and {":" in host for host in hosts} == {":" in forwarder.address[0]}
        ]
        if not candidates:
            return None
        forwarder = min(candidates[:2], key=lambda other: len(self._current.client_ids.get(other.node_id, ())))
        self._current.forwarder_ids[pair, forwarder.address] = forwarder.node_id
        self._current.client_ids.setdefault(forwarder.node_id, set()).update(pair)
        return forwarder

    def record_failure(self, reporter_id: int, peer_id: int, address: Address, now: float) -> None:
        """Only the first report of an assigned circuit counts. A false one costs the forwarder just an unpaid duty."""
        pair = Pair((reporter_id, peer_id))
        key = pair, address
        forwarder_id = self._current.forwarder_ids.pop(key, self._previous.forwarder_ids.pop(key, None))
        if forwarder_id is None:
            return
        self._current.failure_counts[pair] += 1
        self._current.reporter_ids.setdefault(forwarder_id, set()).add(reporter_id)
        periods = self._previous, self._current
        reporter_count = len(set().union(*(period.reporter_ids.get(forwarder_id, ()) for period in periods)))
        client_count = len(set().union(*(period.client_ids.get(forwarder_id, ()) for period in periods)))
        excluded_count = sum(now < until for until in self._excluded_until.values())
        can_exclude = excluded_count < MAX_EXCLUDED_SHARE * (len(self) + excluded_count)
        if can_exclude and reporter_count >= max(MIN_REPORTER_COUNT, MAX_REPORTER_SHARE * client_count):
            self._excluded_until[forwarder_id] = now + EXCLUSION_S
            self.remove_offer(forwarder_id)
