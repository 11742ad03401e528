"""Follows the log, and checks at each commit what the run directory does not show afterwards."""

from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path

from swarmpipe.checker.findings import Findings, Promise
from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.replication.checkpoints import get_checkpoint_directory
from swarmpipe.replication.stored_steps import StepFile
from swarmpipe.runlog import entries
from swarmpipe.runlog.decoding import decode_entry, decode_record
from swarmpipe.runlog.entries import StageRecord
from swarmpipe.runlog.replica import advance_state
from swarmpipe.runlog.state import RunState
from swarmpipe.runlog.stored_log import create_entry_key, get_record_key
from swarmpipe.store.base import extract_data
from swarmpipe.store.blobs import get_part_key
from swarmpipe.store.directory import OBJECTS_DIRECTORY_NAME, STORE_DIRECTORY_NAME
from swarmpipe.testbed.node.injection import UNSYNCED_MODE_BIT
from swarmpipe.testbed.simulation.world import World


class Oracle:
    def __init__(self, world: World) -> None:
        self.findings = Findings()
        self.state: RunState | None = None
        self.entry_counts: Counter[str] = Counter()
        self.save_times: list[float] = []
        self.listeners: list[Callable[[entries.Entry, Sequence[StageRecord]], None]] = []
        self._world = world
        self._position, self._previous_key = LogPosition(), ""
        world.log.listeners.append(self._handle_commit)

    @property
    def step(self) -> int:
        return self.state.step if self.state else -1

    def _handle_commit(self, writer_index: int, data: bytes) -> None:
        entry, world = decode_entry(data), self._world
        name = type(entry).__name__
        self.entry_counts[name] += 1
        self._check_previous_entry(data)
        if self.state and not isinstance(entry, entries.RolesAssigned) and writer_index != self.state.leader_index:
            self.findings.add_violation(
                Promise.PARTITIONS, f"coordinator {writer_index} appended {name} under leader {self.state.leader_index}"
            )
        if self.state and isinstance(entry, entries.BatchesLeased):
            # Closing a repeated lease raises KeyError, which would end the seed before the checker runs.
            for batch_id in sorted(self.state.batches.stage_masks.keys() & entry.batch_ids)[:1]:
                self.findings.add_violation(Promise.AT_MOST_ONCE, f"batch {batch_id} has two open leases")
        records = []
        if isinstance(entry, entries.StepSaved):
            self.save_times.append(world.scheduler.now)
            records = self._read_records(entry)
        self.state = advance_state(self.state, entry, records)
        for record in records:
            self._check_holders(record)
            self._check_store(record.stage_index)
        for listener in self.listeners:
            listener(entry, records)
        world.reach_phase(f"{name} committed", world.coordinators[writer_index])

    def _check_holders(self, record: StageRecord) -> None:
        """A holder that fetches the step only after its commit would pass the checker, which sees the final disks."""
        assert self.state is not None
        file_name = f"{(record.update_root or record.weights_root).hex()}.blob"
        copy_count = 0
        for holder in record.holders:
            machine = self._world.machines[self.state.nodes[holder.node_id].account]
            paths = get_checkpoint_directory(machine.directory, record.stage_index).glob(f"*/{file_name}")
            copy_count += machine.is_wiped or any(not path.stat().st_mode & UNSYNCED_MODE_BIT for path in paths)
        if copy_count < MIN_HOLDER_COUNT:
            message = f"step {record.step} of stage {record.stage_index} is on the disks of only {copy_count} holders"
            self.findings.add_violation(Promise.DURABILITY, message)

    def _check_store(self, stage_index: int) -> None:
        """At its commit, a majority of the store's directories must have each file that rebuilds a step."""
        assert self.state is not None
        history, machines = self.state.stages[stage_index].history, self._world.coordinators

        def is_stored(file: StepFile) -> bool:
            path = Path(STORE_DIRECTORY_NAME, OBJECTS_DIRECTORY_NAME, get_part_key(file.name, 0))
            return 2 * sum(item.is_wiped or (item.directory / path).exists() for item in machines) > len(machines)

        for summary in reversed(history):
            if is_stored(StepFile.for_snapshot(stage_index, summary)):
                return
            if not is_stored(StepFile.for_update(stage_index, summary)):
                break
        message = f"the store does not rebuild step {history[-1].step} of stage {stage_index} at its commit"
        self.findings.add_violation(Promise.DURABILITY, message)

    def _read_records(self, entry: entries.StepSaved) -> list[StageRecord]:
        paths = [self._find_copies(get_record_key(digest)) for digest in entry.record_digests]
        assert all(paths), f"a record of the committed step {entry.step} is on no machine of the store"
        return [decode_record(copies[0]) for copies in paths]

    def _check_previous_entry(self, data: bytes) -> None:
        """The writer of data has acted on the entry before it."""
        if self._previous_key:
            self._find_copies(self._previous_key)
        self._previous_key = create_entry_key(0, self._position, data).format()
        self._position = self._position.add_entry(data)

    def _find_copies(self, key: str) -> list[bytes]:
        """Require a majority. A wiped machine may have had a copy."""
        machines, name = self._world.coordinators, f"{STORE_DIRECTORY_NAME}/{OBJECTS_DIRECTORY_NAME}/{key}"
        paths = {machine: path for machine in machines if (path := machine.directory / name).exists()}
        copies = {machine: data for machine, path in paths.items() if (data := extract_data(key, path.read_bytes()))}
        if 2 * sum(machine in copies or machine.is_wiped for machine in machines) <= len(machines):
            self.findings.add_violation(Promise.DURABILITY, f"{key} is on only {len(copies)} machines of the store")
        return list(copies.values())
