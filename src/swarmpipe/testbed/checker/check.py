"""Checks a run directory that the testbed wrote."""

import functools
import operator
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

from swarmpipe.ledger.hops import iterate_hops
from swarmpipe.ledger.statements import WHOLE_RUN, compute_node_rows
from swarmpipe.runlog import entries
from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.garbage_collection import suspend_garbage_collection
from swarmpipe.storage.archive import Archive
from swarmpipe.testbed.checker.archives import find_longest_archive, iterate_log
from swarmpipe.testbed.checker.credit import CreditRules
from swarmpipe.testbed.checker.disks import DiskRules
from swarmpipe.testbed.checker.event_rules import EventRules
from swarmpipe.testbed.checker.findings import Findings, Promise, merge_findings
from swarmpipe.testbed.checker.log_rules import LogRules
from swarmpipe.testbed.checker.observations import Observations
from swarmpipe.testbed.checker.truth import GroundTruth
from swarmpipe.testbed.layout import LAB_DIRECTORY_NAME, get_node_directory, load_manifest
from swarmpipe.testbed.parallel import map_in_parallel

MIN_PARALLEL_ARCHIVE_BYTES = 16 << 20  # a smaller log is checked in less time than a process takes to start


def check_run(directory: Path) -> list[str]:
    """Return one message a violation of the five promises. The run must have stopped."""
    return examine_run(directory).list_violations()


def examine_run(directory: Path) -> Findings:
    with start_examination(directory) as wait_for_findings:
        return wait_for_findings()


@contextmanager
def start_examination(directory: Path) -> Iterator[Callable[[], Findings]]:
    """Yield a function that returns the findings. Other processes check a large run meanwhile."""
    tasks = [functools.partial(examine, directory) for examine in (_examine_steps, _examine_ledger)]
    sizes = [path.stat().st_size for path in directory.glob(f"{LAB_DIRECTORY_NAME}/*/{ARCHIVE_FILE_NAME}")]
    is_large = max(sizes, default=0) >= MIN_PARALLEL_ARCHIVE_BYTES
    with suspend_garbage_collection(), map_in_parallel(operator.call, tasks, 1 if is_large else len(tasks)) as results:
        yield functools.partial(merge_findings, results)


def _examine_steps(directory: Path) -> Findings:
    findings, truth = Findings(), GroundTruth(directory, load_manifest(directory))
    with _open_archives(directory, truth) as archives:
        log_entries = iterate_log(archives, truth, findings)
        config = _require_creation(directory, next(log_entries)[0]).config
        log = LogRules(config, truth.host_ids, findings)
        events = EventRules(log, Observations(directory, truth), truth, findings)
        disks = DiskRules(directory, config, truth, findings)
        for entry, records in log_entries:
            truth.add_admitted_workers(entry)
            log.check_entry(entry, records)
            events.check_entry(entry, records)
            if isinstance(entry, entries.StepSaved):
                disks.add_step(entry, records, log.flagged_ids)
    events.check_end()
    disks.check_end()
    return findings


def _examine_ledger(directory: Path) -> Findings:
    findings, truth = Findings(), GroundTruth(directory, load_manifest(directory))
    with _open_archives(directory, truth) as archives:
        log_entries = iterate_log(archives, truth, Findings())  # _examine_steps reports differences between archives
        credit = CreditRules(_require_creation(directory, next(log_entries)[0]), truth.host_ids, findings)
        for entry, records in log_entries:
            truth.add_admitted_workers(entry)
            credit.check_entry(entry, records)
        archive = archives[find_longest_archive(archives)]
        try:
            credit.check_export(iterate_hops(archive), compute_node_rows(archive, WHOLE_RUN))
        except (UserError, LookupError, ValueError) as error:  # the production code cannot replay a damaged log
            findings.add_violation(Promise.CREDIT_AND_EXCLUSION, f"the ledger cannot be exported: {error!r}")
    return findings


@contextmanager
def _open_archives(directory: Path, truth: GroundTruth) -> Iterator[Mapping[str, Archive]]:
    with ExitStack() as stack:
        archives = {}
        for name in truth.coordinator_names:
            if (path := get_node_directory(directory, name) / ARCHIVE_FILE_NAME).exists():
                archives[name] = stack.enter_context(closing(Archive(path, read_only=True)))
        if not any(archive.count_entries() for archive in archives.values()):
            raise UserError(f"{directory} has no coordinator's archive with an entry, so there is nothing to check")
        yield archives


def _require_creation(directory: Path, first_entry: entries.Entry) -> entries.RunCreated:
    if not isinstance(first_entry, entries.RunCreated):
        raise UserError(f"the log in {directory} starts with {type(first_entry).__name__}; expected RunCreated")
    return first_entry
