"""Drives a worker's pacer and its subflow dialer from one timer."""

import asyncio
import random
import time

from swarmpipe.transport.connection import NodeState
from swarmpipe.transport.pacing import INITIAL_RATE, MIN_RATE, PROBES_PER_TICK, SAMPLE_COUNT, TICK_S, Pacer
from swarmpipe.transport.parallel import Subflow
from swarmpipe.transport.subflow_dialer import SubflowDialer

LOOPBACK_PREFIXES = ("127.", "::1")


async def control_uplink(node: NodeState, dialer: SubflowDialer) -> None:
    scheduler = node.scheduler
    while True:
        start_time, start_byte_count = time.perf_counter(), scheduler.written_bytes
        await asyncio.sleep(TICK_S)
        now = time.perf_counter()
        dialer.count_stalls(TICK_S)
        sent_rate = (scheduler.written_bytes - start_byte_count) / (now - start_time)
        if sent_rate > MIN_RATE / 2 and (subflows := _select_probe_subflows(node, dialer)):
            scheduler.pacer = scheduler.pacer or Pacer(scheduler.cap or INITIAL_RATE)
            for subflow in subflows:
                subflow.probe_delay(scheduler.pacer.add_sample)
        if scheduler.pacer:
            scheduler.pacer.update_rate(now, sent_rate)
            scheduler.pacer.rate = scheduler.get_rate_limit() or INITIAL_RATE  # It does not rise above the cap.


def _select_probe_subflows(node: NodeState, dialer: SubflowDialer) -> list[Subflow]:
    """Choose among the workers that this node has addressed itself, and request another subflow while few have one."""
    subflows, other_connections = {}, []
    for connection in node.connections:
        stream, peer = connection.stream, connection.peer
        if connection.contacts and peer.role == "worker" and not stream.remote_host.startswith(LOOPBACK_PREFIXES):
            if stream.subflow_group and stream.subflow_group.probe_subflow:
                subflows[peer.node_id] = stream.subflow_group.probe_subflow
            elif not stream.subflow_count:
                other_connections.append(connection)
    if other_connections and len(subflows) < SAMPLE_COUNT:
        dialer.request_subflows(random.choice(other_connections))
    return random.sample(list(subflows.values()), min(len(subflows), PROBES_PER_TICK))
