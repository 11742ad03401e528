"""Reads the log from the archives of all coordinators at once, and compares them."""

from collections.abc import Iterator, Mapping
from itertools import count

from swarmpipe.protocol.encoding import decode
from swarmpipe.runlog.entries import Entry, StageRecord, StepSaved, decode_entry
from swarmpipe.storage.archive import Archive
from swarmpipe.testbed.checker.findings import Findings, Promise
from swarmpipe.testbed.checker.truth import GroundTruth

READ_LIMIT = 256


def find_longest_archive(archives: Mapping[str, Archive]) -> str:
    return max(archives, key=lambda name: archives[name].count_entries())


def iterate_log(
    archives: Mapping[str, Archive], truth: GroundTruth, findings: Findings
) -> Iterator[tuple[Entry, list[StageRecord]]]:
    """Yield the entries of the longest archive, with the stage records that any archive has."""
    longest_name = find_longest_archive(archives)
    for start in count(0, READ_LIMIT):
        batches = {name: archive.read_entries(start, READ_LIMIT) for name, archive in archives.items()}
        if not batches[longest_name]:
            return
        for offset, data in enumerate(batches[longest_name]):
            for name, batch in batches.items():
                if offset < len(batch) and batch[offset] != data:
                    findings.add_violation(
                        Promise.PARTITIONS,
                        f"{name} and {longest_name} have different entries at index {start + offset}",
                    )
            entry = decode_entry(data)
            yield entry, _read_records(entry, archives, truth, findings) if isinstance(entry, StepSaved) else []


def _read_records(
    entry: StepSaved, archives: Mapping[str, Archive], truth: GroundTruth, findings: Findings
) -> list[StageRecord]:
    names = truth.coordinator_names
    exempt_names = {name for name in names if truth.wipe_times[name] or not truth.is_recorded(name)}
    records = []
    for stage_index, digest in enumerate(entry.record_digests):
        copies = {name: data for name, archive in archives.items() if (data := archive.get_blob(digest))}
        if not copies or 2 * len(copies.keys() | exempt_names) <= len(names):
            findings.add_violation(
                Promise.DURABILITY,
                f"the record of stage {stage_index} in step {entry.step} is on {len(copies)} of "
                f"{len(names)} coordinators",
            )
        if copies:
            records.append(decode(next(iter(copies.values())), StageRecord))
    return records
