"""One compact archive a machine, and the run directory that the archives of all machines merge into."""

import contextlib
import functools
import io
import lzma
import sqlite3
import tarfile
import tempfile
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME, DESCRIPTION_FILE_NAME
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.testbed import layout
from swarmpipe.testbed.history import Record, iterate_records, read_history
from swarmpipe.testbed.layout import Manifest
from swarmpipe.testbed.parallel import map_in_parallel
from swarmpipe.testbed.results.activity import Activity, merge_activities

BUNDLE_SUFFIX = ".bundle.tar.xz"
ACTIVITY_FILE_NAME = "activity.msgpack"
MACHINE_FILE_NAMES = (ACTIVITY_FILE_NAME, layout.HISTORY_FILE_NAME, layout.MANIFEST_FILE_NAME)  # in every bundle
MIN_BUNDLES_PER_PROCESS = 8
MAX_LOG_BYTES = 4096
MAX_SAMPLING_STRIDE = 1 << 20
HOP_STRIDE_FACTOR = 16
MAX_COMPRESSION_RATIO = 32
SUMMARIZED_EVENTS = ("routed", "usage", "hop_dropped", "microbatch", "repaired")
SAMPLING_KEYS = {
    "forward": "batch_id",
    "backward": "batch_id",
    "update_lodged": "sequence",
    "contributed": "step",
    "step_applied": "step",
    "step_stored": "step",
}


class UnpackedBundle(NamedTuple):
    manifest: Manifest
    history: list[Record]
    activity: Activity
    events_paths: list[Path]  # of the workers


def get_sampling_period(key: str, stride: int) -> int:
    """An event is sampled if its key is a multiple of the result.

    Strides are powers of two, so a sample with a larger stride is a subset, and the same on every machine.
    """
    return stride * HOP_STRIDE_FACTOR if key == "batch_id" and stride > 1 else stride


def is_sampled(record: Record, stride: int) -> bool:
    if (key := SAMPLING_KEYS.get(record["event"])) is None:
        return record["event"] not in SUMMARIZED_EVENTS
    return stride == 1 or bool(record[key] % get_sampling_period(key, stride) == 0)


def write_bundle(directory: Path, activity: Activity, path: Path, limit_bytes: int) -> None:
    """Sample the workers' events with the smallest stride that fits limit_bytes. Lab files are never sampled."""
    manifest = layout.load_manifest(directory)
    files = {
        layout.HISTORY_FILE_NAME: (directory / layout.HISTORY_FILE_NAME).read_bytes(),
        ACTIVITY_FILE_NAME: msgspec.msgpack.encode(activity),
    }
    for disk_path in directory.glob(f"workers/*/{layout.DISK_FILE_NAME}"):
        files[str(disk_path.relative_to(directory))] = disk_path.read_bytes()
    for log_path in directory.glob("logs/*.log"):
        if log_path.stem != "forkserver" and (content := log_path.read_bytes()[-MAX_LOG_BYTES:]):
            files[str(log_path.relative_to(directory))] = content
    events_paths = list(directory.glob(f"workers/*/{EVENTS_FILE_NAME}"))
    could_fit = sum(events_path.stat().st_size for events_path in events_paths) <= MAX_COMPRESSION_RATIO * limit_bytes
    stride = 1 if could_fit else 2
    while True:
        for events_path in events_paths:
            files[str(events_path.relative_to(directory))] = _sample_events(events_path, stride)
        byte_count = len(lzma.compress(b"".join(files.values()), preset=1))
        if byte_count <= limit_bytes or stride >= MAX_SAMPLING_STRIDE:
            break
        stride <<= (byte_count // limit_bytes).bit_length()
    files[layout.MANIFEST_FILE_NAME] = msgspec.json.encode(msgspec.structs.replace(manifest, sampling_stride=stride))
    with tarfile.open(path, "w:xz", preset=1, dereference=True) as bundle:
        for name, content in files.items():
            member = tarfile.TarInfo(name)
            member.size = len(content)
            bundle.addfile(member, io.BytesIO(content))
        for lab_path in _iterate_lab_files(directory):
            bundle.add(lab_path, str(lab_path.relative_to(directory)))


def _sample_events(path: Path, stride: int) -> bytes:
    return _encode_records(record for record in iterate_records(path) if is_sampled(record, stride))


def _encode_records(records: Iterable[Record]) -> bytes:
    return msgspec.json.Encoder().encode_lines(records)


def _iterate_lab_files(directory: Path) -> Iterator[Path]:
    """Yield the lab's files that hold no secret, after moving each archive's write-ahead log into the archive."""
    for archive_path in directory.glob(f"{layout.LAB_DIRECTORY_NAME}/*/{ARCHIVE_FILE_NAME}"):
        with contextlib.closing(sqlite3.connect(archive_path)) as connection:
            connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    yield from directory.glob(f"{layout.LAB_DIRECTORY_NAME}/coordinator-*/{ARCHIVE_FILE_NAME}")
    for file_name in (EVENTS_FILE_NAME, DESCRIPTION_FILE_NAME):
        yield from directory.glob(f"{layout.LAB_DIRECTORY_NAME}/*/{file_name}")


def find_bundles(paths: Sequence[Path]) -> list[Path]:
    """Replace each directory by the bundles below it."""
    bundles = [found for path in paths for found in (path.rglob(f"*{BUNDLE_SUFFIX}") if path.is_dir() else [path])]
    if not bundles:
        raise UserError(f"no file named *{BUNDLE_SUFFIX} is in {', '.join(map(str, paths))}")
    return sorted(set(bundles))


def merge_bundles(paths: Sequence[Path], directory: Path) -> Activity:
    """Unpack the bundles into the empty directory and return the activity of all machines."""
    with map_in_parallel(functools.partial(_extract_bundle, directory), paths, MIN_BUNDLES_PER_PROCESS) as results:
        bundles = list(results)
    manifests: dict[int, Manifest] = {}
    history: list[Record] = []
    for path, bundle in zip(paths, bundles, strict=True):
        manifest = bundle.manifest
        if manifest.run_id != bundles[0].manifest.run_id:
            raise UserError(f"{path} and {paths[0]} belong to different runs")
        if manifest.machine_index in manifests:
            raise UserError(f"{path} is a second bundle of machine_index={manifest.machine_index}")
        manifests[manifest.machine_index] = manifest
        history += [record | {"machine_index": manifest.machine_index} for record in bundle.history]
    stride = max(manifest.sampling_stride for manifest in manifests.values())
    denser_paths = [bundle.events_paths for bundle in bundles if bundle.manifest.sampling_stride < stride]
    with map_in_parallel(functools.partial(_resample_events, stride), denser_paths, MIN_BUNDLES_PER_PROCESS) as tasks:
        list(tasks)
    history.sort(key=lambda record: record["time"])
    (directory / layout.HISTORY_FILE_NAME).write_bytes(_encode_records(history))
    missing_indices = sorted(set(range(len(manifest.addresses))) - manifests.keys())
    merged = msgspec.structs.replace(
        manifest, machine_index=0, is_merged=True, sampling_stride=stride, missing_machine_indices=missing_indices
    )
    layout.save_manifest(directory, merged)
    return merge_activities(bundle.activity for bundle in bundles)


def _extract_bundle(directory: Path, path: Path) -> UnpackedBundle:
    """Decompress the bundle once. Other processes extract other bundles into directory at the same time."""
    with tempfile.TemporaryDirectory(dir=directory) as name:
        machine_directory = Path(name)
        try:
            with tarfile.open(path, "r:xz") as bundle:
                for member in bundle:
                    target = machine_directory if member.name in MACHINE_FILE_NAMES else directory
                    (target / tarfile.data_filter(member, str(target)).name).parent.mkdir(parents=True, exist_ok=True)
                    bundle.extract(member, target, filter="data")
                names = bundle.getnames()
            activity = msgspec.msgpack.decode((machine_directory / ACTIVITY_FILE_NAME).read_bytes(), type=Activity)
        except (OSError, EOFError, lzma.LZMAError, tarfile.TarError, msgspec.DecodeError) as error:
            raise UserError(f"cannot unpack bundle {path}: {error}") from error
        events_paths = [directory / name for name in names if Path(name).match(f"workers/*/{EVENTS_FILE_NAME}")]
        manifest, history = layout.load_manifest(machine_directory), read_history(machine_directory)
        return UnpackedBundle(manifest, history, activity, events_paths)


def _resample_events(stride: int, events_paths: Sequence[Path]) -> None:
    for path in events_paths:
        path.write_bytes(_sample_events(path, stride))
