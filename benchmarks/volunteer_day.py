"""Simulate part-time volunteers in a middle stage of `20b`, and compare their pay with that of always-on replicas.

    TMPDIR=/dev/shm python -m benchmarks.volunteer_day --hours 6

Newcomers start at different phases of a step, and drain after --hours. Other replicas sleep once. The production
worker and lab run on simulated time and emulated sizes.
The download of a snapshot is not simulated, and takes --snapshot-s.
"""

import argparse
import asyncio
import json
import resource
import statistics
import tempfile
from collections import defaultdict
from pathlib import Path
from unittest import mock

from swarmpipe.protocol.blobs import Blob
from swarmpipe.replication.snapshot_download import SnapshotDownload
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.testbed.history import iterate_records
from swarmpipe.testbed.scenario import EmulationTable, Scenario, SwarmTable
from swarmpipe.testbed.simulation.environment import START_UNIX_TIME
from swarmpipe.testbed.simulation.network import Partition
from swarmpipe.testbed.simulation.run import Simulation
from swarmpipe.testbed.simulation.search import create_pool
from swarmpipe.testbed.simulation.settings import SimulationSettings

STAGE_INDEX, VOLUNTEER_COUNT = 1, 6
START_GAP_S = 190  # a little more than a step
SLEEP_DURATIONS_S = (600, 2400)  # The second exceeds the history of SNAPSHOT_STEPS, as a night exceeds that of 20b.
SNAPSHOT_STEPS = 4


class Day:
    """Follows the saved hops of one stage."""

    def __init__(self, simulation: Simulation) -> None:
        self.simulation, self.world = simulation, simulation.world
        self.saves = defaultdict(dict)  # the time of the save, by machine name and batch id
        simulation.oracle.listeners.remove(simulation.boundary.check_entry)
        simulation.oracle.listeners.append(self.record_save)

    @property
    def now(self) -> float:
        return self.world.scheduler.now

    def record_save(self, entry, records) -> None:
        for work in records[STAGE_INDEX].work if records else ():
            saves = self.saves[self.simulation.oracle.state.nodes[work.node_id].account]
            saves.update((batch_id, self.now) for update in work.updates for batch_id in update.batch_ids)

    def list_paid_hops(self, machine, start_time: float) -> list[tuple[float, float]]:
        """Return the end of each saved hop since start_time, and the time of its save."""
        saves, records = self.saves[machine.name], iterate_records(machine.directory / EVENTS_FILE_NAME)
        times = {
            record["batch_id"]: (record["time"] - START_UNIX_TIME)
            for record in records
            if record["event"] == "backward"
        }
        return sorted((time, saves[key]) for key, time in times.items() if key in saves and time >= start_time)

    async def report_start(self, machine, **fields) -> None:
        start_time = self.now
        while not (hops := self.list_paid_hops(machine, start_time)):
            await asyncio.sleep(60)
        save_count = sum(start_time < time < hops[0][1] for time in self.simulation.oracle.save_times)
        fields |= {"first_paid_hop_s": round(hops[0][0] - start_time), "its_save_s": round(hops[0][1] - start_time)}
        print(json.dumps({"name": machine.name, **fields, "saves_without_work": save_count}), flush=True)

    async def run_newcomer(self, machine, delay_s: float, hours: float, references) -> None:
        await asyncio.sleep(delay_s)
        start_time, machine.has_departed = self.now, False
        self.world.start_machine(machine)
        await self.report_start(machine)
        await asyncio.sleep(start_time + 3600 * hours - self.now)
        stop_time, worker, machine.has_departed = self.now, machine.worker, True
        machine.process.call_soon(worker.leave, True)
        while machine.process:
            await asyncio.sleep(5)
        drain_s = self.now - stop_time
        await asyncio.sleep(3 * START_GAP_S)
        expected_count = statistics.fmean(
            sum(time < stop_time for time, _ in self.list_paid_hops(other, start_time)) for other in references
        )
        hops = self.list_paid_hops(machine, start_time)
        saved_share = len(hops) / machine.event_counts["backward"]
        result = {
            "paid_time_share": saved_share * (stop_time - hops[0][0]) / (stop_time - start_time),
            "hops_to_always_on": len(hops) / expected_count,
            "drain_s": drain_s,
            "void_credit": self.simulation.oracle.state.ledger.get_credit(worker.node_id).void,
        }
        print(json.dumps({"name": machine.name} | {key: round(value, 3) for key, value in result.items()}), flush=True)

    async def run_sleeper(self, machine, delay_s: float, sleep_s: float) -> None:
        await asyncio.sleep(delay_s)
        machines = list(self.world.machines.values())
        self.world.network.partitions += (cuts := [Partition([machine], machines), Partition(machines, [machine])])
        machine.process.is_frozen = True
        await asyncio.sleep(sleep_s)
        for cut in cuts:
            self.world.network.partitions.remove(cut)
        machine.process.clock_offset_s -= sleep_s
        machine.process.resume()
        await self.report_start(machine, sleep_s=sleep_s)


def replace_snapshot_download(sources, duration_s: float):
    """The few replicas and tiles of the simulated stage could not fill a downlink."""

    async def fetch_snapshot(download, report_fraction=None):
        saved = (machine.worker.replica.saver.checkpoints.get_blob(download._download._root) for machine in sources)
        if (blob := next(filter(None, saved), None)) is None:
            raise UnavailableError("no source holds the snapshot")
        snapshot = Blob(list(map(bytes, blob.chunks)), blob.digests)
        await asyncio.sleep(duration_s)
        return snapshot

    return mock.patch.object(SnapshotDownload, "fetch_snapshot", fetch_snapshot)


def simulate_day(arguments: argparse.Namespace, directory: Path) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    run = {"model": "tiny", "stage_count": 3, "tile_rows": 48, "microbatch_size": 1, "snapshot_steps": SNAPSHOT_STEPS}
    scenario = Scenario(
        seed=arguments.seed,
        duration_s=1e5,
        run=run | {"critical_batch_tokens": 1_125_000, "rebalance_after_s": 1e6, "start_worker_count": 0},
        emulation=EmulationTable(model="20b", hop_s=14),
        swarm=SwarmTable(replicas_per_stage=arguments.replica_counts),
    )
    simulation = Simulation(
        SimulationSettings(scenario=scenario, has_real_text=True, recovery_timeout_s=3600), directory
    )
    day, world = Day(simulation), simulation.world
    replicas = [machine for machine in world.workers if machine.node.stage_index == STAGE_INDEX]
    volunteers, references = replicas[: 2 * VOLUNTEER_COUNT], replicas[2 * VOLUNTEER_COUNT :]
    for machine in volunteers[::2]:
        machine.has_departed = True

    async def run_volunteers() -> None:
        async with asyncio.TaskGroup() as tasks:
            for index in range(VOLUNTEER_COUNT):
                newcomer, sleeper = volunteers[2 * index : 2 * index + 2]
                tasks.create_task(day.run_newcomer(newcomer, index * START_GAP_S, arguments.hours, references))
                tasks.create_task(day.run_sleeper(sleeper, index * START_GAP_S, SLEEP_DURATIONS_S[index % 2]))

    with (
        mock.patch("swarmpipe.worker.session.get_boot_time", lambda: world.scheduler.now),
        replace_snapshot_download(references, arguments.snapshot_s),
        mock.patch("swarmpipe.replication.download.REQUEST_BYTES", 1),
        simulation.enter_environment(),
    ):
        simulation.start_swarm()
        simulation.wait_until(lambda: simulation.oracle.step > SNAPSHOT_STEPS, lambda: "a snapshot")
        task = world.scheduler.environment.create_task(run_volunteers())
        simulation.wait_until(task.done, lambda: "the volunteers", scenario.duration_s)
        task.result()
        print(json.dumps({"mean_step_s": round(day.now / simulation.oracle.step)}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hours", type=float, default=6)
    parser.add_argument("--replica-counts", type=int, nargs=3, default=[10, 18, 16], help="with the volunteers")
    parser.add_argument("--snapshot-s", type=float, default=180, help="as benchmarks/join_download.py measures it")
    parser.add_argument("--seed", type=int, default=1)
    with tempfile.TemporaryDirectory() as directory, create_pool(1) as pool:
        pool.apply(simulate_day, (parser.parse_args(), Path(directory)))


if __name__ == "__main__":
    main()
