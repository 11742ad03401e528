"""Writes an earlier release's log, weights and evidence into a new store."""

import contextlib
import itertools
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from pathlib import Path

from swarmpipe.model.layout import StageLayout, create_layout
from swarmpipe.operations.upgrade.converter import LogConverter
from swarmpipe.operations.upgrade.source_log import SourceLog
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.stored_steps import MissingStepError, list_stored_steps, load_step, put_snapshot, put_update
from swarmpipe.runlog.decoding import decode_entry
from swarmpipe.runlog.entries import SettingsChanged, list_flags
from swarmpipe.runlog.reducers.entry import apply_entry
from swarmpipe.runlog.replica import READ_LIMIT, Replay, read_saves, read_summaries
from swarmpipe.runlog.state import RunState
from swarmpipe.runlog.stored_log import fetch_entries, put_entry, put_records, write_marker
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.tasks import map_concurrently
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.blob_directory import BlobDirectory, delete_blob_files
from swarmpipe.storage.checked_blobs import DamagedFileError
from swarmpipe.store.base import Store
from swarmpipe.store.blobs import PART_BYTES, put_file
from swarmpipe.verification.evidence_format import is_evidence_intact, read_evidence_id
from swarmpipe.verification.evidence_keys import get_evidence_name

MAX_BATCH_BYTES = 32 << 20
REPORT_INTERVAL_S = 60.0
Report = Callable[[str], None]


async def write_log(store: Store, archive: Archive, source: SourceLog, grant_key: bytes, report: Report) -> RunState:
    """The empty archive gets the log too, with its snapshots, so that no process has to replay it."""
    converter, report_time = LogConverter(source, grant_key, replay := Replay(archive)), time.monotonic()
    await write_marker(store, 0)
    position, batch, records, byte_count = LogPosition(), list[tuple[LogPosition, bytes]](), list[bytes](), 0

    async def write_batch() -> None:
        await put_records(store, records)
        await map_concurrently(lambda item: put_entry(store, 0, *item), batch)
        archive.put_blobs(records)
        archive.append_entries(position.entry_count - len(batch), [entry for _, entry in batch])
        if replay.is_snapshot_due:
            replay.save_snapshot()

    for entry, entry_records in converter.iterate_entries():
        batch.append((position, entry))
        records += entry_records
        position, byte_count = position.add_entry(entry), byte_count + len(entry) + sum(map(len, entry_records))
        if len(batch) == READ_LIMIT or byte_count > MAX_BATCH_BYTES:
            await write_batch()
            batch, records, byte_count = [], [], 0
            if time.monotonic() > report_time + REPORT_INTERVAL_S:
                report(
                    f"Converted {converter.converted_fraction:.0%} of the entries, up to step {converter.state.step}."
                )
                report_time = time.monotonic()
    await write_batch()
    stored_position = LogPosition()
    while stored_entries := await fetch_entries(store, stored_position, READ_LIMIT):
        for entry in stored_entries:
            stored_position = stored_position.add_entry(entry)
    if stored_position != position:
        raise UserError(f"the new store returns {stored_position.entry_count} of {position.entry_count} entries")
    return converter.state


async def write_weights(
    store: Store, archive: Archive, state: RunState, sources: Sequence[Path], report: Report
) -> None:
    """Store every intact file in sources that the log names. Raises UserError unless training can continue."""
    for stage_index in range(state.config.model.stage_count):
        layout = create_layout(state.config, stage_index)
        await _write_stage(store, archive, layout, sources, state.imposed_roots if state.step < 0 else [])
        cache = Checkpoints(archive.path.with_name("cache"), layout)
        if state.step >= 0 and not await _can_rebuild(store, archive, cache, state):
            message = f"no directory has an intact copy of stage {stage_index} at step {state.step}"
            if not state.has_training_ended:
                raise UserError(
                    f"{message}. Add the directory of every referee; or start the lab with its release until `status` "
                    "shows that the referees have the latest step; or copy a worker's directory into DIR/workers/"
                )
            report(f"warning: {message}, so this run's last weights cannot be exported")


async def extend_retention(store: Store, archive: Archive, state: RunState, report: Report) -> None:
    """Log a retained_steps that covers the consecutive saved steps of store. Earlier releases did not log theirs."""
    first_step = state.step
    for stage_index in range(len(state.stages)):
        stored_steps = await list_stored_steps(store, archive, stage_index, state.step)
        saves = read_saves(archive, range(min(stored_steps, default=state.step), state.step + 1))
        latest_steps = itertools.takewhile(stored_steps.__contains__, (save.step for save in reversed(saves)))
        first_step = min([first_step, *latest_steps])
    if (step_count := state.step - first_step) > state.config.retained_step_count:
        data = encode(entry := SettingsChanged({"retained_steps": step_count}))
        await put_entry(store, 0, archive.read_position(), data)
        archive.append_entries(state.entry_count, [data])
        apply_entry(state, entry)
        report(
            f"Set retained_steps = {step_count}, which keeps the steps from {first_step}; `admin update` changes it."
        )


async def write_evidence(
    store: Store, archive: Archive, state: RunState, sources: Iterable[Path], report: Report
) -> None:
    paths, missing_ids = defaultdict[bytes, list[Path]](list), []
    for path in itertools.chain.from_iterable(source.glob("evidence/*.evidence") for source in sources):
        paths[read_evidence_id(path)].append(path)
    batches = (archive.read_entries(start, READ_LIMIT) for start in range(0, archive.count_entries(), READ_LIMIT))
    for flag in (flag for batch in batches for data in batch for flag in list_flags(decode_entry(data))):
        for path in paths[flag.evidence_id]:
            if is_evidence_intact(path, flag.evidence_id):
                with path.open("rb") as file:  # whole, since the store may lack the steps that it has
                    await put_file(
                        store, get_evidence_name(flag.evidence_id), iter(partial(file.read, PART_BYTES), b"")
                    )
                break
        else:
            missing_ids += [flag.node_id] * (state.flags.get(flag.node_id) == flag)
    if missing_ids:
        report(f"warning: no directory has the evidence of {len(missing_ids)} flags, as of node {missing_ids[-1]}")


async def _write_stage(
    store: Store, archive: Archive, layout: StageLayout, sources: Sequence[Path], initial_roots: Sequence[bytes]
) -> None:
    """The directory of step S has the snapshots from S on and the updates after S, for snapshot_steps steps."""
    stage_index, interval = layout.stage_index, layout.config.membership.snapshot_steps
    directories = defaultdict[int, list[BlobDirectory]](list)
    for path in (path for source in sources for path in source.glob(f"stage-{stage_index}/checkpoints/[0-9]*/")):
        directories[int(path.name)].append(BlobDirectory(path))

    async def put_first_intact(segment: int, root: bytes, put_blob: Callable[[Blob], Awaitable[None]]) -> None:
        for blob in filter(None, (directory.get(root) for directory in directories[segment])):
            with contextlib.suppress(DamagedFileError):
                return await put_blob(blob)

    for root in initial_roots[stage_index : stage_index + 1]:
        await put_first_intact(0, root, partial(put_snapshot, store, layout, 0))
    for segment in sorted(directories):
        for summary in read_summaries(archive, stage_index, range(segment, segment + interval + 1)):
            if (step := summary.step) < segment + interval:
                await put_first_intact(segment, summary.weights_root, partial(put_snapshot, store, layout, step))
            if step > segment:
                await put_first_intact(segment, summary.update_root, partial(put_update, store, stage_index, step))


async def _can_rebuild(store: Store, archive: Archive, cache: Checkpoints, state: RunState) -> bool:
    """A lab that was restored and has not saved since has only the target of its rollback."""
    for step in [state.step, *([state.rollback.step] if state.rollback else [])]:
        try:
            await load_step(store, archive, cache, step)
            return True
        except (MissingStepError, DamagedFileError):
            continue
        finally:
            delete_blob_files(cache.directory)
    return False
