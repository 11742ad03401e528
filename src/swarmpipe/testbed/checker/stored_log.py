"""Checks from the files that the store has every entry that a coordinator applied, and every stage record."""

from pathlib import Path

from swarmpipe.checker.archives import READ_LIMIT
from swarmpipe.checker.findings import Findings, Promise
from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.runlog.decoding import decode_entry
from swarmpipe.runlog.entries import StepSaved
from swarmpipe.runlog.stored_log import create_entry_key, get_record_key
from swarmpipe.storage.archive import Archive
from swarmpipe.store.base import extract_data
from swarmpipe.store.directory import OBJECTS_DIRECTORY_NAME, STORE_DIRECTORY_NAME
from swarmpipe.testbed.checker.truth import GroundTruth
from swarmpipe.testbed.layout import get_node_directory


def check_stored_log(directory: Path, archive: Archive, truth: GroundTruth, findings: Findings) -> None:
    """A wiped machine may have had a copy. A bucket is copied to the first coordinator, and a bundle has no store."""
    if truth.manifest.is_merged:
        return
    names = truth.coordinator_names[: 1 if truth.manifest.scenario.swarm.store == "s3" else None]
    roots = {
        name: get_node_directory(directory, name) / STORE_DIRECTORY_NAME / OBJECTS_DIRECTORY_NAME for name in names
    }
    exempt_names = {name for name in names if truth.wipe_times[name] or not truth.is_recorded(name)}

    def check_object(key: str, subject: str) -> None:
        paths = {name: root / key for name, root in roots.items()}
        holders = {name for name, path in paths.items() if path.exists() and extract_data(key, path.read_bytes())}
        if not holders or 2 * len(holders | exempt_names) <= len(names):
            message = f"{subject} is on {len(holders)} of the store's {len(names)} machines"
            findings.add_violation(Promise.DURABILITY, message)

    position = LogPosition()
    while batch := archive.read_entries(position.entry_count, READ_LIMIT):
        for data in batch:
            check_object(create_entry_key(0, position, data).format(), f"entry {position.entry_count} of the log")
            position = position.add_entry(data)
            if isinstance(entry := decode_entry(data), StepSaved):
                for index, digest in enumerate(entry.record_digests):
                    check_object(get_record_key(digest), f"the record of stage {index} in step {entry.step}")
