"""Promise 1, from the bytes of the checkpoint files. The update arithmetic and the tile hash come from swarmpipe."""

import itertools
import math
import struct
from collections import defaultdict
from pathlib import Path

import numpy
from blake3 import blake3
from safetensors.numpy import load_file

from benchmarks.independent_check.recording import Findings, Recording, read_archive, select_events
from swarmpipe.model.layout import create_initial_weights, create_layout
from swarmpipe.optimization.published import apply_published_tile
from swarmpipe.protocol.weights_tree import hash_weight_tile

HOLDER_COUNT = 3


def read_chunks(path: Path) -> list[bytes]:
    """Return no chunk for a truncated file. The digests in the file are ignored."""
    data = path.read_bytes()
    try:
        _, _, chunk_count = struct.unpack_from("<8sII", data)
        sizes = struct.unpack_from(f"<{chunk_count}Q", data, 16)
    except struct.error:
        return []
    offsets = list(itertools.accumulate(sizes, initial=16 + 40 * chunk_count))
    return [data[start:stop] for start, stop in itertools.pairwise(offsets)] if offsets[-1] == len(data) else []


def hash_weights(tiles: list[bytes]) -> bytes:
    return blake3(b"".join(map(hash_weight_tile, tiles))).digest()


def hash_tiles(layout, values: numpy.ndarray) -> bytes:
    return hash_weights([values[tile.start : tile.stop].tobytes() for tile in layout.tiles])


def index_files(directory: Path) -> dict[str, dict[bytes, Path]]:
    """Map each worker to its checkpoint files, by the roots of their content as an update and as a snapshot."""
    files = defaultdict(dict)
    for path in directory.glob("*/stage-*/checkpoints/*/*.blob"):
        if chunks := read_chunks(path):
            update_root = blake3(b"".join(blake3(chunk).digest() for chunk in chunks)).digest()
            files[path.parts[-5]] |= {update_root: path, hash_weights(chunks): path}
    return files


def can_rebuild(recording: Recording, files: dict[bytes, Path], stage_index: int, step: int) -> bool:
    for earlier in reversed(recording.steps[: step + 1]):
        record = earlier.records[stage_index]
        if record.weights_root in files:
            return True
        if record.update_root not in files:
            return False
    return False


def check_holders(recording: Recording, findings: Findings) -> None:
    observed = index_files(recording.directory / "observed")
    store_times = {}
    for events in recording.worker_events.values():
        for event in reversed(select_events(events, "step_stored")):
            store_times[event["node_id"], event["step"], event["weights_root"]] = event["time"]
    for index, step in enumerate(recording.steps):
        for record in step.records:
            label = f"step={index} stage={record.stage_index}"
            holder_ids = [holder.node_id for holder in record.holders]
            hosts = {recording.get_host(node_id) for node_id in holder_ids if node_id not in step.flagged_ids}
            findings.require("1 three unflagged hosts", len(hosts) >= HOLDER_COUNT, f"{label} {hosts=}")
            for node_id in holder_ids:
                time = store_times.get((node_id, index, record.weights_root.hex()))
                is_stored = time is not None and time <= recording.save_times[index]
                findings.require("1 holder stored before the save", is_stored, f"{label} {node_id=}")
                has_files = can_rebuild(recording, observed[recording.names[node_id]], record.stage_index, index)
                findings.require("1 holder's files rebuild the step", has_files, f"{label} {node_id=}")
        for digest in step.entry.record_digests:
            copies = [blobs.get(digest, b"") for _, blobs in recording.archives.values()]
            copy_count = sum(blake3(data).digest() == digest for data in copies)
            is_majority = 2 * copy_count > len(recording.coordinator_events)
            findings.require("1 record on a majority", is_majority, f"step={index} {copy_count=}")
    check_weights_chain(recording, {root: path for f in observed.values() for root, path in f.items()}, findings)


def check_weights_chain(recording: Recording, files: dict[bytes, Path], findings: Findings) -> None:
    """Rebuild every step from the seed and the published updates."""
    for stage_index in range(recording.config.stage_count):
        layout = create_layout(recording.config, stage_index)
        values = create_initial_weights(layout)
        for parent, step in itertools.pairwise(recording.steps):
            record = step.records[stage_index]
            payloads = read_chunks(files[record.update_root]) if record.update_root in files else []
            for tile, payload in zip(layout.tiles, payloads, strict=False):
                rate = parent.entry.next_learning_rate
                apply_published_tile(recording.config, tile, values[tile.start : tile.stop], payload, rate)
            is_equal = hash_tiles(layout, values) == record.weights_root
            findings.require("1 step is its parent plus its update", is_equal, f"step={record.step} {stage_index=}")
            if record.weights_root in files and not is_equal:
                values = numpy.frombuffer(b"".join(read_chunks(files[record.weights_root])), numpy.float32).copy()


def check_disks(recording: Recording, findings: Findings) -> None:
    """Examine the stopped run, and each copy that was taken between a real power loss and the restart."""
    copies = {path: float(path.name) for path in recording.directory.glob("power_losses/*")}
    for directory, loss_time in (copies | {recording.directory / "run": math.inf}).items():
        step = max(index for index in range(len(recording.steps)) if recording.save_times[index] <= loss_time)
        files = index_files(directory / "workers")
        archives = [read_archive(path.parent)[1] for path in directory.glob("lab/coordinator-*/archive.sqlite")]
        for stage_index, digest in enumerate(recording.steps[step].entry.record_digests):
            names = [name for name in files if can_rebuild(recording, files[name], stage_index, step)]
            hosts = {recording.plans[name]["host_id"] for name in names}
            hosts |= recording.list_wiped_hosts(step, stage_index)
            is_recorded = 2 * sum(digest in blobs for blobs in archives) > len(recording.coordinator_events)
            label = f"{directory.name} {step=} {stage_index=} {hosts=} {is_recorded=}"
            findings.require("1 latest step survives on three hosts", len(hosts) >= HOLDER_COUNT and is_recorded, label)


def iterate_loads(recording: Recording, events: list[dict], kind: str, default_step: int):
    """Yield each event of that kind, with the latest step that was saved before its process started."""
    start_time = 0.0
    for event in events:
        if event["event"] == "started":
            start_time = event["time"]
        elif event["event"] == kind:
            yield (
                event,
                max((step for step, time in recording.save_times.items() if time < start_time), default=default_step),
            )


def check_restarts(recording: Recording, findings: Findings) -> None:
    for name, events in recording.coordinator_events.items():
        for event, expected in iterate_loads(recording, events, "caught_up", default_step=-1):
            findings.require("1 coordinator resumes at the latest step", event["step"] >= expected, f"{name} {event}")
    for step, time in recording.save_times.items():
        findings.require("1 announced step is in the log", step < len(recording.steps), f"{step=} {time=}")


def check_joiners(recording: Recording, findings: Findings) -> None:
    """A worker that starts loads a step that is at least as recent as the latest one at its start."""
    for name, events in recording.worker_events.items():
        for event, expected in iterate_loads(recording, events, "synced", default_step=0):
            findings.require("1 joiner loads the latest step", event["step"] >= expected, f"{name} {event}")


def check_exports(recording: Recording, findings: Findings) -> None:
    final = [call for call in recording.calls if call["kind"] == "export"][-1]
    last_step, stage_indices = len(recording.steps) - 1, range(recording.config.stage_count)
    if all(len(recording.list_wiped_hosts(last_step, index)) < HOLDER_COUNT for index in stage_indices):
        findings.require("1 stopped run exports its latest step", f"step {last_step} " in final["stdout"], str(final))
    for call in recording.select_calls("export"):
        step = int(call["stdout"].split("step ")[1].split()[0])
        directory = Path(call["arguments"][-1])
        tensors = {name: value for path in directory.glob("*.safetensors") for name, value in load_file(path).items()}
        for stage_index in range(recording.config.stage_count):
            layout = create_layout(recording.config, stage_index)
            values = numpy.concatenate([tensors[matrix.name].ravel() for matrix in layout.matrices])
            expected = [saved.records[stage_index].weights_root for saved in recording.steps[step : step + 1]]
            findings.require("1 export has the saved weights", [hash_tiles(layout, values)] == expected, f"{step=}")


CHECKS = [check_holders, check_disks, check_restarts, check_joiners, check_exports]
