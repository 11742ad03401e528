"""Runs a testbed scenario with each worker in its own home, and the lab and a relay on the Topology's internet.

The kernel translates addresses. The testbed's shaper supplies the rates and delays, end to end on every connection.
"""

import asyncio
import contextlib
import multiprocessing
import os
import time
from collections import Counter, deque
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from benchmarks.nat.nodes import RELAY_CONTACT, NamespaceLoop
from benchmarks.nat.topology import INTERNET_ADDRESS, Home, Topology
from swarmpipe.reports.statements import require_state
from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.testbed import layout
from swarmpipe.testbed.completion import report_run
from swarmpipe.testbed.history import ScenarioClock, append_history, iterate_records, read_history
from swarmpipe.testbed.launch import preparation
from swarmpipe.testbed.launch.launcher import Launcher
from swarmpipe.testbed.node.namespaces import enter_namespace
from swarmpipe.testbed.report.saved_work import open_longest_archive
from swarmpipe.testbed.scenario import Scenario
from swarmpipe.testbed.shaper import LinkSettings, ShapedLink
from swarmpipe.transport.certificates import Credentials
from swarmpipe.transport.relay import Relay

START_TIMEOUT_S = 120


@dataclass(frozen=True, kw_only=True)
class NatRun:
    directory: Path
    scenario: Scenario
    kinds: dict[str, str]  # of each worker's home, by worker name
    relay_mbps: float | None = None
    address_change_s: dict[str, float] = field(default_factory=dict)  # scenario time, by worker name


class DelayedTransport:
    """Delays each write of a transport by delay_s."""

    def __init__(self, transport, delay_s: float) -> None:
        self._transport = transport
        self._delay_s = delay_s
        self._writes: deque[bytes] = deque()

    def __getattr__(self, name: str):
        return getattr(self._transport, name)

    def write(self, data: bytes) -> None:
        self._writes.append(data)
        asyncio.get_running_loop().call_later(self._delay_s, self._release_write)

    def _release_write(self) -> None:
        data = self._writes.popleft()
        if not self._transport.is_closing():
            self._transport.write(data)


class DistantRelay(Relay):
    """A relay in the lab. The detour through it adds rtt_ms to a circuit's round trip, which the shaper omits."""

    def __init__(self, credentials: Credentials, rate_mbps: float | None, rtt_ms: float) -> None:
        super().__init__(credentials, rate_mbps, ShapedLink(LinkSettings("relay-0", None, None, rtt_ms, is_lab=True)))
        join_circuit = self.switch.join_circuit
        self.switch.join_circuit = lambda token, transport, early_data: join_circuit(
            token, DelayedTransport(transport, rtt_ms / 2000), early_data
        )


def run_swarm(run: NatRun) -> dict:
    """Return the testbed's report, with the extra keys "relay" and "workers". The caller's namespace is unchanged."""
    with Topology(f"swarmpipe-{os.getpid()}") as topology:
        homes = {name: topology.add_home(kind) for name, kind in run.kinds.items()}
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
            return executor.submit(_run_in_topology, run, topology, homes).result()


def _run_in_topology(run: NatRun, topology: Topology, homes: dict[str, Home]) -> dict:
    enter_namespace(topology.internet)
    directory, relay_address = run.directory, (RELAY_CONTACT.host, RELAY_CONTACT.port)
    manifest = preparation.prepare_lab(directory, run.scenario, [INTERNET_ADDRESS], None, [relay_address])
    namespaces = {name: home.namespace for name, home in homes.items()}
    layout.save_manifest(directory, msgspec.structs.replace(manifest, network_namespaces=namespaces))
    preparation.prepare_dataset(directory, manifest)
    credentials = Credentials.load(directory / layout.LAB_DIRECTORY_NAME / "relay-0")
    relay = DistantRelay(credentials, run.relay_mbps, min(profile.rtt_ms[0] for profile in run.scenario.profiles))

    async def run_scenario() -> None:
        changes = [_change_address(run, topology, name, homes[name]) for name in run.address_change_s]
        await asyncio.gather(Launcher(directory, START_TIMEOUT_S).run_scenario(), *changes)

    with (
        contextlib.closing(NamespaceLoop(topology.internet)) as relay_loop,
        (directory / "launcher.log").open("w") as log,
        contextlib.redirect_stdout(log),
    ):
        relay_loop.run(relay.listen(*relay_address))
        asyncio.run(run_scenario())
        relay_loop.run(relay.endpoint.close())
        report = report_run(directory)
    relay_counts = {
        "byte_count": relay.switch.forwarded_bytes.total(),
        "introductions": dict(relay.introduction_counts),
    }
    return report | {"relay": relay_counts, "workers": _summarize_workers(run, relay)}


async def _change_address(run: NatRun, topology: Topology, name: str, home: Home) -> None:
    while not (clock := ScenarioClock(read_history(run.directory))).is_started:
        await asyncio.sleep(0.2)
    await asyncio.sleep(run.address_change_s[name] - clock.convert_time(time.time()))
    topology.change_address(home)
    append_history(run.directory, "address_changed", name=name)


def read_events(directory: Path, name: str, event: str) -> list[dict]:
    records = iterate_records(layout.get_node_directory(directory, name) / EVENTS_FILE_NAME)
    return [record for record in records if record["event"] == event]


def _summarize_workers(run: NatRun, relay: Relay) -> dict[str, dict]:
    with open_longest_archive(run.directory) as archive:
        state = require_state(archive)
    verdicts = read_events(run.directory, "coordinator-0", "audit_verdict")
    workers = {}
    for node_id, node in state.nodes.items():
        usage = read_events(run.directory, node.account, "usage")[-1]
        credit = state.ledger.get_credit(node_id)
        workers[node.account] = {
            "node_id": node_id,
            "kind": run.kinds[node.account],
            "credit": credit.final + credit.pending,
            "void_credit": credit.void,
            "relayed_byte_count": relay.switch.forwarded_bytes[node_id],
            "forwarded_byte_count": usage["sent_bytes"].get("Forwarded", 0),
            "circuit_byte_count": usage["relayed_byte_count"],
            "repair_count": len(read_events(run.directory, node.account, "repaired")),
            "verdicts": Counter(verdict["outcome"] for verdict in verdicts if verdict["subject_id"] == node_id),
        }
    return workers
