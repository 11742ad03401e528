"""Runs the benchmark in virtual time, as if each replica of `20b` had its own machine.

    python -m benchmarks.averaging.simulated --replica-count 167

The production round runs on tiles with 1/64 of the values. The simulator's uplinks charge each payload at its size in
`20b`, with the packet headers, and the side threads charge each computation at the duration that it has on a real
tile on this machine. Downlinks, the event loop and disks cost nothing.
"""

import argparse
import asyncio
import contextlib
import json
import tempfile
import time
import timeit
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest import mock

import msgspec
import numpy as np

from benchmarks.averaging import coordinator, replica
from benchmarks.averaging.memoization import memoize_computations
from benchmarks.averaging.protocol import STAGE_INDEX, issue_credentials
from swarmpipe.compression.tiles import encode_tile
from swarmpipe.config.defaults import create_config
from swarmpipe.model.hardware import configure_process
from swarmpipe.model.layout import StageLayout, Tile, create_layout, get_published_tile_size
from swarmpipe.optimization import outer
from swarmpipe.optimization.contribution_format import get_tile_contribution_size
from swarmpipe.optimization.contributions import encode_contribution
from swarmpipe.optimization.proof_format import get_sum_size
from swarmpipe.optimization.state import get_state_size
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, FIRST_WORKER_ID, Contact
from swarmpipe.protocol.encoding import decode
from swarmpipe.protocol.work import AggregateInput, ContributionStatement
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.testbed.scenario import Scenario, SwarmTable
from swarmpipe.testbed.simulation.environment import replace_environment
from swarmpipe.testbed.simulation.network import SimulatedEndpoint
from swarmpipe.testbed.simulation.settings import SimulationSettings
from swarmpipe.testbed.simulation.uplink import SharedUplink
from swarmpipe.testbed.simulation.world import NodeMachine, World
from swarmpipe.transport.certificates import CertificateAuthority
from swarmpipe.transport.link import PACKET_HEADER_BYTES, SEGMENT_BYTES
from swarmpipe.verification import aggregates
from swarmpipe.verification.sum_proofs import SumChecker
from swarmpipe.worker import compute
from swarmpipe.worker.averaging import averager, sender
from swarmpipe.worker.process import SIDE_THREAD_COUNT

SIZE_RATIO = 64
SMALL_SHAPE = {"width": 736, "feed_forward_width": 1968, "head_width": 16, "tile_rows": 16}
PORT = 7400
MAX_DURATION_S = 3600


class PayloadWeights:
    """Has the part of EmulatedLink that the simulated network uses. A payload's size identifies its format."""

    def __init__(self, small: StageLayout, real: StageLayout) -> None:
        def list_sizes(layout: StageLayout, tile: Tile) -> list[int]:
            sizes = [
                get_size(layout.config, tile) for get_size in (get_tile_contribution_size, get_published_tile_size)
            ]
            return [*sizes, get_sum_size(tile), get_state_size(tile)]

        self._extra_bytes = {
            size: real_size - size
            for tile, real_tile in zip(small.tiles, real.tiles, strict=True)
            if tile.kind == "block"
            for size, real_size in zip(list_sizes(small, tile), list_sizes(real, real_tile), strict=True)
        }

    def count_extra_bytes(self, value: object) -> float:
        if isinstance(value, msgspec.Struct):
            fields = (getattr(value, name, None) for name in ("payload", "chunks"))
            return sum(map(self.count_extra_bytes, fields))
        if isinstance(value, list):
            return sum(map(self.count_extra_bytes, value))
        if not isinstance(value, bytes | memoryview):
            return 0
        if len(value) not in self._extra_bytes:
            with contextlib.suppress(ProtocolError):
                return self.count_extra_bytes(decode(value, AggregateInput))
        return self._extra_bytes.get(len(value), 0)


def measure_costs(layout: StageLayout) -> dict[str, float]:
    """Return the CPU seconds of each computation for one value of a typical tile."""
    config, tile = layout.config, next(tile for tile in layout.tiles if tile.kind == "block")
    values = np.random.default_rng(0).standard_normal((tile.row_count, tile.column_count), np.float32)
    arguments = config, tile, [encode_tile(values, config.optimizer.update_bits)] * 2, [4, 4]
    payload, checker = encode_contribution(*arguments), SumChecker(config, tile, b"")
    functions = {
        "encode": lambda: encode_contribution(*arguments),
        "add": lambda: outer.sum_contributions(config, tile, [(payload, [4, 4])]),
        "sketch": lambda: checker.add_sketch(ContributionStatement(b"", 0, [], b""), payload),
        "optimize": lambda: outer.apply_sum(config, tile, values, [[4, 4]], None),
    }
    return {
        name: min(timeit.repeat(function, timer=time.thread_time, number=1, repeat=9)) / tile.size
        for name, function in functions.items()
    }


def create_compute_class(costs: dict[str, float], core_count: float) -> type[compute.ComputeThread]:
    """Also makes the computations of this process charge their costs, so call it once."""
    charges: list[float] = []

    def charge(owner: object, name: str, kind: str, count_values: Callable[..., int]) -> None:
        function = getattr(owner, name)

        def call_function(*arguments: Any) -> Any:
            charges.append(costs[kind] * SIZE_RATIO * count_values(*arguments))
            return function(*arguments)

        setattr(owner, name, call_function)

    charge(averager, "encode_contribution", "encode", lambda _, tile, *others: tile.size)
    charge(SumChecker, "add_sketch", "sketch", lambda checker, *others: checker._tile.size)
    for module in (averager, aggregates):
        charge(module, "sum_contributions", "add", lambda _, tile, inputs: tile.size * len(inputs))
        charge(module, "apply_sum", "optimize", lambda _, tile, *others: tile.size)

    class ChargedComputeThread(compute.ComputeThread):
        """A job's speed follows from the jobs that run when it begins."""

        def __init__(self) -> None:
            super().__init__()
            self._threads, self._running_count = asyncio.Semaphore(SIDE_THREAD_COUNT), 0

        async def run_beside(self, kind: str, function: Callable[..., Any], *arguments: Any) -> Any:
            async with self._threads:
                charges.clear()
                result, cpu_s = function(*arguments), sum(charges)
                self.cpu_seconds[kind] += cpu_s
                self._running_count += 1
                try:
                    await asyncio.sleep(cpu_s * max(1, self._running_count / core_count))
                finally:
                    self._running_count -= 1
                return result

    return ChargedComputeThread


def run_rounds(arguments: argparse.Namespace, directory: Path) -> None:
    values = {"model": "20b", "stage_count": 24, "audit_rate": 0, "state_backup_steps": 1}
    config = create_config(values | SMALL_SHAPE | {"emulated_size_ratio": SIZE_RATIO})
    small, real = (create_layout(item, STAGE_INDEX) for item in (config, create_config(values)))
    link, costs = PayloadWeights(small, real), measure_costs(real)
    memoize_computations(0.0)
    compute_class = create_compute_class(costs, arguments.core_count)
    CertificateAuthority.create("averaging benchmark").save(authority := directory / "authority")
    experiment = coordinator.Experiment(config=config, replica_count=arguments.replica_count, seed=arguments.seed)

    async def run_node(world: World, machine: NodeMachine) -> None:
        lab = Contact(FIRST_COORDINATOR_ID, world.network.interfaces[world.coordinators[0]].address, PORT)
        is_lab = machine is world.coordinators[0]
        node_id, role = (lab.node_id, "coordinator") if is_lab else (FIRST_WORKER_ID + machine.node.index, "worker")
        endpoint: Any = SimulatedEndpoint(world.network, issue_credentials(authority, machine.directory, node_id, role))
        await endpoint.listen("", PORT)
        if is_lab:
            await coordinator.Driver(experiment, endpoint).run()
            machine.has_departed = True
        else:
            setup = await replica.request_setup(endpoint, lab, PORT)
            await replica.serve_rounds(endpoint, setup, lab, machine.directory, compute_class())

    swarm = SwarmTable(replicas_per_stage=arguments.replica_count)
    scenario = Scenario(seed=arguments.seed, duration_s=1, run={"model": "tiny", "stage_count": 2}, swarm=swarm)
    constants: dict[tuple[str, str], object] = {(sender.__name__, "MIN_WINDOW_BYTES"): 0}
    world = World(SimulationSettings(scenario=scenario, constants=constants), directory, run_node)
    workers = world.workers[: arguments.replica_count]
    for interface in map(world.network.interfaces.get, workers):
        interface.uplink, interface.link, interface.tensor_weight = SharedUplink(world.scheduler), link, SIZE_RATIO
        interface.upload_rate *= SEGMENT_BYTES / (SEGMENT_BYTES + PACKET_HEADER_BYTES)
    with replace_environment(world), mock.patch.object(coordinator, "time", compute.time):
        for machine in (world.coordinators[0], *workers):
            world.start_machine(machine)
        while not world.coordinators[0].has_departed and world.scheduler.now < MAX_DURATION_S:
            world.scheduler.run_until(world.scheduler.now + 1)
        world.scheduler.release_processes()
    print(
        json.dumps({"ms_per_tile": {key: round(1e3 * value * real.tiles[1].size, 1) for key, value in costs.items()}})
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--replica-count", type=int, default=167)
    parser.add_argument("--core-count", type=float, default=3.0, help="that a replica's passes leave to its round")
    parser.add_argument("--seed", type=int, default=0)
    configure_process()
    with tempfile.TemporaryDirectory() as directory:
        run_rounds(parser.parse_args(), Path(directory))


if __name__ == "__main__":
    main()
