"""Reads the log from the archives of all coordinators at once, and compares them."""

from collections.abc import Iterator, Mapping
from itertools import count, islice

import msgspec

from swarmpipe.checker.findings import Findings, Promise
from swarmpipe.runlog.decoding import decode_entry, decode_record
from swarmpipe.runlog.entries import Entry, RunCreated, StageRecord, StepSaved
from swarmpipe.runtime.errors import ProtocolError, UserError
from swarmpipe.storage.archive import Archive

READ_LIMIT = 256

Log = Iterator[tuple[Entry, list[StageRecord]]]


def find_longest_archive(archives: Mapping[str, Archive]) -> str:
    return max(archives, key=lambda name: archives[name].count_entries())


def require_creation(run_name: object, log_entries: Log) -> RunCreated:
    """Consume the first entry."""
    entry, _ = next(log_entries, (None, None))
    if not isinstance(entry, RunCreated):
        raise UserError(f"the log of {run_name} starts with {type(entry).__name__}; expected RunCreated")
    return entry


def iterate_log(
    archives: Mapping[str, Archive],
    findings: Findings,
    primary_name: str | None = None,
    first_index: int = 0,
) -> Log:
    """Yield the entries of the primary archive, by default the longest, with the stage records that any archive has."""
    primary_name = primary_name or find_longest_archive(archives)
    for start in count(first_index, READ_LIMIT):
        batches = {name: archive.read_entries(start, READ_LIMIT) for name, archive in archives.items()}
        if not batches[primary_name]:
            return
        for offset, data in enumerate(batches[primary_name]):
            for name, batch in batches.items():
                if offset < len(batch) and batch[offset] != data:
                    findings.add_violation(
                        Promise.PARTITIONS,
                        f"{name} and {primary_name} have different entries at index {start + offset}",
                    )
            entry = decode_entry(data)
            if isinstance(entry, StepSaved):
                yield entry, _read_records(entry, archives, findings)
            else:
                yield entry, []


def _read_records(entry: StepSaved, archives: Mapping[str, Archive], findings: Findings) -> list[StageRecord]:
    records: list[StageRecord] = []
    for stage_index, digest in enumerate(entry.record_digests):
        copies = {name: data for name, archive in archives.items() if (data := archive.get_blob(digest))}
        if not copies:
            message = f"no archive has the record of stage {stage_index} in step {entry.step}"
            findings.add_violation(Promise.DURABILITY, message)
        try:
            records += map(decode_record, islice(copies.values(), 1))
        except (ProtocolError, msgspec.ValidationError) as error:
            raise UserError(
                f"step {entry.step} has a record that this release cannot read ({error}); upgrade swarmpipe"
            ) from error
    return records
