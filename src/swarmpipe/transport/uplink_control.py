"""Drives a worker's pacers and its subflow dialer from one timer."""

import asyncio
import random
import time
from collections import Counter

from swarmpipe.transport.connection import Connection, NodeState
from swarmpipe.transport.pacing import (
    INITIAL_DOWNLOAD_RATE,
    INITIAL_RATE,
    MIN_RATE,
    PROBES_PER_TICK,
    SAMPLE_COUNT,
    TICK_S,
    Pacer,
)
from swarmpipe.transport.subflow_dialer import SubflowDialer

LOOPBACK_PREFIXES = ("127.", "::1")
TICK_DECAY = 0.85  # of a source's counted bytes, and of the event loop's peak lag
SELECTION_INTERVAL_S = 0.5  # between two visits of every connection


async def control_uplink(node: NodeState, dialer: SubflowDialer) -> None:
    scheduler, download_pacer = node.scheduler, Pacer(INITIAL_DOWNLOAD_RATE)
    peers: list[Connection] = []
    selection_time = lag_s = 0.0
    while True:
        start_time, sent_bytes, received_bytes = time.perf_counter(), scheduler.written_bytes, node.received_byte_count
        await asyncio.sleep(TICK_S)
        now = time.perf_counter()
        sent_rate = (scheduler.written_bytes - sent_bytes) / (now - start_time)
        received_rate = (node.received_byte_count - received_bytes) / (now - start_time)
        lag_s = max(TICK_DECAY * lag_s, now - start_time - TICK_S)
        is_active = scheduler.queued_bytes > 0 or max(sent_rate, received_rate) > MIN_RATE / 2
        if is_active and now >= selection_time:
            connections = list(filter(_may_have_subflows, node.connections))
            dialer.follow_traffic(connections)
            peers, selection_time = _select_probed_peers(connections, dialer), now + SELECTION_INTERVAL_S
        if peers and scheduler.pacer is None:
            scheduler.pacer = Pacer(scheduler.cap or INITIAL_RATE)
        if scheduler.pacer is None:
            continue
        if is_active:
            _probe_peers(peers, scheduler.pacer, download_pacer)
        scheduler.pacer.update_rate(now, sent_rate)
        scheduler.pacer.rate = scheduler.get_rate_limit() or INITIAL_RATE  # It does not rise above the cap.
        if node.fetched_bytes:
            download_pacer.update_rate(now, received_rate, lag_s)
            _limit_sources(node, download_pacer.rate)


def _limit_sources(node: NodeState, rate: float) -> None:
    """The fastest sources share what the others leave of rate, so slow ones cannot lower their limit."""
    source_rate = rate * max(node.fetched_bytes.values()) / node.fetched_bytes.total()
    for source in node.fetched_bytes:
        source.limit_peer_rate(source_rate)
    node.fetched_bytes = +Counter({key: int(TICK_DECAY * count) for key, count in node.fetched_bytes.items()})


def _may_have_subflows(connection: Connection) -> bool:
    return connection.stream.supports_subflows and not connection.stream.remote_host.startswith(LOOPBACK_PREFIXES)


def _select_probed_peers(connections: list[Connection], dialer: SubflowDialer) -> list[Connection]:
    """Choose among the workers that this node has addressed itself, and request subflows while few have one."""
    candidates = {
        item.peer.node_id: item for item in connections if item.contacts and item.peer.role == "worker"
    }.values()
    peers = [connection for connection in candidates if connection.stream.subflow_count]
    others = [connection for connection in candidates if not connection.stream.subflow_count]
    for connection in random.sample(others, len(others))[: max(0, SAMPLE_COUNT - len(peers))]:
        dialer.request_subflows(connection)
        peers.append(connection)
    return peers


def _probe_peers(peers: list[Connection], upload_pacer: Pacer, download_pacer: Pacer) -> None:
    """Without a peer that can measure the queues, they count as empty."""
    groups = [group for peer in peers if (group := peer.stream.subflow_group) and group.probe_subflow]
    for group in random.sample(groups, min(len(groups), PROBES_PER_TICK)):
        group.probe_delays(upload_pacer, download_pacer)
    for pacer in () if groups else (upload_pacer, download_pacer):
        pacer.add_sample(time.perf_counter(), 0.0)
