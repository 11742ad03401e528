"""Disk faults, clock skew and phase triggers inside a node process. Production code has no switch for them."""

import asyncio
import contextlib
import errno
import os
import shutil
import signal
import stat
import time
import types
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any
from unittest import mock

from swarmpipe.protocol.blobs import Chunk
from swarmpipe.runlog import lab_directories as lab
from swarmpipe.runlog import stored_log
from swarmpipe.runlog.decoding import decode_entry
from swarmpipe.runlog.entries import OperatorEntry, StepSaved
from swarmpipe.runtime import events
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage import files
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.database import Database
from swarmpipe.store.base import Store
from swarmpipe.store.members import LocalMember
from swarmpipe.store.s3 import S3Store
from swarmpipe.testbed.history import append_history, get_true_time
from swarmpipe.testbed.layout import ADMIN_NAME, get_node_directory
from swarmpipe.testbed.node.conditions import Conditions
from swarmpipe.testbed.plan import REFEREE_NAME, NodePlan
from swarmpipe.transport.endpoint import Endpoint

# The sticky bit has no effect on a regular file, and a later durable write replaces it together with the file.
UNSYNCED_MODE_BIT = stat.S_ISVTX
STORE_POLL_INTERVAL_S = 0.25
PHASES_BY_MESSAGE = {"TilesAggregated": "aggregated", "StorageProof": "storage_proven"}
ENTRY_TYPES_BY_PHASE: dict[str | None, Any] = {"committed": StepSaved, "operation_committed": OperatorEntry}


class Injector:
    """Replaces the process's storage, clock and event functions with ones that obey conditions."""

    def __init__(self, directory: Path, name: str) -> None:
        self.conditions = Conditions()
        self._directory = directory
        self._name = name
        self._node_id = 0
        self._is_disk_full = False
        self._clock_offset_s = self._sync_delay_s = 0.0
        self._armed_phase: str | None = None

    def apply_conditions(self, conditions: Conditions) -> None:
        self.conditions = conditions
        self._is_disk_full = bool(conditions.find_events("fill_disk", self._name))
        self._clock_offset_s = sum(event.offset_s or 0 for event in conditions.find_events("clock_skew", self._name))
        self._sync_delay_s = sum(event.delay_s or 0 for event in conditions.find_events("slow_disk", self._name))
        self._armed_phase = None if self._name.startswith(REFEREE_NAME) else conditions.armed_phase

    def install_hooks(self) -> contextlib.ExitStack:
        """The hooks stay in place until the returned stack is closed."""
        write_file, sync_file = files.write_file, files.sync_file
        begin_write, emit = Database.begin_write, events.EventLog.emit
        register, put_records, append_entries = Endpoint.register, stored_log.put_records, Archive.append_entries

        run_in_thread = LocalMember.run_in_thread

        async def run_store_call(member: LocalMember, function: Any, *arguments: object, **options: int) -> object:
            await self._apply_store_faults(is_write=function.__name__ == "write_object")
            return await run_in_thread(member, function, *arguments, **options)

        def wrap_bucket_call(method: Any) -> Any:
            async def call_bucket(*arguments: object) -> object:
                await self._apply_store_faults(is_write=method.__name__ == "put")
                return await method(*arguments)

            return call_bucket

        def write_marked_file(path: Path, chunks: Iterable[Chunk], *, durable: bool, private: bool) -> None:
            self._start_write(path, durable)
            write_file(path, chunks, durable=durable, private=private)
            if not durable:
                with contextlib.suppress(FileNotFoundError):
                    path.chmod(path.stat().st_mode | UNSYNCED_MODE_BIT)

        def sync_marked_file(path: Path) -> None:
            self._wait_for_disk()
            sync_file(path)
            path.chmod(path.stat().st_mode & ~UNSYNCED_MODE_BIT)

        def begin_checked_write(database: Database, *, durable: bool = True) -> object:
            self._start_write(get_node_directory(self._directory, self._name), durable)
            return begin_write(database, durable=durable)

        def emit_observed(log: events.EventLog, event: str, **fields: object) -> None:
            emit(log, event, **fields)
            if log.node_id != self._node_id:
                self._node_id = log.node_id
                append_history(self._directory, "identity", name=self._name, node_id=log.node_id)
            self._hold_at_phase(event)

        def register_observed(endpoint: Endpoint, message_type: Any, handler: Any, *args: Any, **kwargs: Any) -> None:
            def handle_observed(*handler_args: object) -> Any:
                self._hold_at_phase(PHASES_BY_MESSAGE[message_type.__name__])
                return handler(*handler_args)

            is_observed = message_type.__name__ in PHASES_BY_MESSAGE
            register(endpoint, message_type, handle_observed if is_observed else handler, *args, **kwargs)

        async def put_observed_records(store: Store, records: Sequence[bytes]) -> None:
            await put_records(store, records)
            if records:
                self._hold_at_phase("records_stored")

        def append_observed_entries(archive: Archive, start: int, entries: Sequence[bytes]) -> None:
            entry_type = ENTRY_TYPES_BY_PHASE.get(phase := self._armed_phase)
            if phase and entry_type and any(isinstance(decode_entry(entry), entry_type) for entry in entries):
                self._hold_at_phase(phase)
            append_entries(archive, start, entries)

        replacements: list[tuple[object, str, object]] = [
            (files, "write_file", write_marked_file),
            (files, "sync_file", sync_marked_file),
            (Database, "begin_write", begin_checked_write),
            (events.EventLog, "emit", emit_observed),
            (Endpoint, "register", register_observed),
            (stored_log, "put_records", put_observed_records),
            (Archive, "append_entries", append_observed_entries),
            (LocalMember, "run_in_thread", run_store_call),
            *(
                (S3Store, name, wrap_bucket_call(getattr(S3Store, name)))
                for name in ("put", "get", "list_keys", "delete")
            ),
            (time, "time", lambda: get_true_time() + self._clock_offset_s),
            (events, "time", types.SimpleNamespace(time=get_true_time)),
        ]
        stack = contextlib.ExitStack()
        for owner, attribute, replacement in replacements:
            stack.enter_context(mock.patch.object(owner, attribute, replacement))
        return stack

    async def _apply_store_faults(self, is_write: bool) -> None:
        while any(event.action in ("pause", "partition") for event in self.conditions.find_store_events(self._name)):
            await asyncio.sleep(STORE_POLL_INTERVAL_S)
        for event in self.conditions.find_store_events(self._name):
            if event.action == "slow_disk":
                await asyncio.sleep(is_write * (event.delay_s or 0))
            elif is_write or event.action != "fill_disk":
                code = errno.ENOSPC if event.action == "fill_disk" else errno.EIO
                raise UnavailableError(f"the store's disk failed: {os.strerror(code)}")

    def _start_write(self, path: Path, is_durable: bool) -> None:
        if self._is_disk_full:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(path))
        if is_durable:
            self._wait_for_disk()

    def _wait_for_disk(self) -> None:
        if self._sync_delay_s:
            time.sleep(self._sync_delay_s)

    def _hold_at_phase(self, phase: str) -> None:
        """Stop the process. The launcher sees the stop, performs the armed event and then continues the process."""
        if phase == self._armed_phase:
            self._armed_phase = None
            append_history(self._directory, "phase_reached", name=self._name, phase=phase)
            signal.raise_signal(signal.SIGSTOP)


def drop_unsynced_writes(node_directory: Path) -> int:
    """Truncate each file that was written without fsync, as a power cut can. Return the number of files."""
    paths = [path for path in node_directory.rglob("*") if path.is_file() and path.stat().st_mode & UNSYNCED_MODE_BIT]
    for path in paths:
        os.truncate(path, 0)
    return len(paths)


def wipe_disk(directory: Path, node: NodePlan) -> None:
    """Delete the node's files, except its events and, on a lab node, those that an operator would install again."""
    kept_names = {events.EVENTS_FILE_NAME}
    if node.role != "worker":
        kept_names |= {lab.SECRET_FILE_NAME, lab.AUTHORITY_DIRECTORY_NAME}
        kept_names |= {path.name for path in get_node_directory(directory, ADMIN_NAME).iterdir()}
    for path in get_node_directory(directory, node.name).iterdir():
        if path.name not in kept_names:
            shutil.rmtree(path) if path.is_dir() else path.unlink()
