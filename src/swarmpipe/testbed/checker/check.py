"""Checks a run directory that the testbed wrote."""

import functools
import operator
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

from swarmpipe.checker.archives import find_longest_archive, iterate_log, require_creation
from swarmpipe.checker.credit import CreditRules
from swarmpipe.checker.findings import Findings, merge_findings
from swarmpipe.checker.flag_rules import FlagRules
from swarmpipe.checker.lab_failures import check_lab_failures
from swarmpipe.checker.log_rules import LogRules
from swarmpipe.checker.real_run import check_ledger
from swarmpipe.runlog import entries
from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.runtime.garbage_collection import suspend_garbage_collection
from swarmpipe.runtime.machine import count_usable_cpus
from swarmpipe.storage.archive import Archive
from swarmpipe.testbed.checker.boundary_rules import BoundaryRules
from swarmpipe.testbed.checker.disks import DiskRules
from swarmpipe.testbed.checker.event_rules import EventRules
from swarmpipe.testbed.checker.hop_rules import HopRules
from swarmpipe.testbed.checker.local_weights import LocalWeightRules
from swarmpipe.testbed.checker.observations import Observations
from swarmpipe.testbed.checker.outcome_rules import OutcomeRules
from swarmpipe.testbed.checker.progress import ProgressRules
from swarmpipe.testbed.checker.stored_log import check_stored_log
from swarmpipe.testbed.checker.truth import GroundTruth
from swarmpipe.testbed.layout import LAB_DIRECTORY_NAME, get_node_directory, load_manifest
from swarmpipe.testbed.parallel import map_in_parallel

MIN_PARALLEL_BYTES = 32 << 20  # of the log and the events; less is checked in the time that a process takes to start
MAX_SHARD_COUNT = 6  # each one reads all events


def check_run(directory: Path) -> list[str]:
    """Return one message a violation. The run must have stopped."""
    return examine_run(directory).list_violations()


def examine_run(directory: Path) -> Findings:
    with start_examination(directory) as wait_for_findings:
        return wait_for_findings()


@contextmanager
def start_examination(directory: Path) -> Iterator[Callable[[], Findings]]:
    """Yield a function that returns the findings. Other processes check a large run meanwhile."""
    paths = [
        *directory.glob(f"{LAB_DIRECTORY_NAME}/*/{ARCHIVE_FILE_NAME}"),
        *directory.glob(f"workers/*/{EVENTS_FILE_NAME}"),
    ]
    is_large = sum(path.stat().st_size for path in paths) >= MIN_PARALLEL_BYTES
    shard_count = max(1, min(count_usable_cpus() - 2, MAX_SHARD_COUNT)) if is_large else 1
    tasks = [functools.partial(examine, directory) for examine in (_examine_steps, _examine_ledger)]
    tasks[1:1] = [functools.partial(_examine_hops, directory, index, shard_count) for index in range(shard_count)]
    with suspend_garbage_collection(), map_in_parallel(operator.call, tasks, 1 if is_large else len(tasks)) as results:
        yield functools.partial(merge_findings, results)


def _examine_steps(directory: Path) -> Findings:
    findings, truth = Findings(), GroundTruth(directory, load_manifest(directory))
    with _open_archives(directory, truth) as archives:
        check_stored_log(directory, archives[find_longest_archive(archives)], truth, findings)
        log_entries = iterate_log(archives, findings)
        creation, observations = require_creation(directory, log_entries), Observations(directory, truth)
        config, log = creation.config, LogRules(creation, truth.host_ids, findings)
        rule_sets = (
            EventRules(log, observations, truth, findings),
            BoundaryRules(config, observations, truth, findings),
            OutcomeRules(config, observations, truth, findings),
            ProgressRules(directory, observations, truth, findings),
        )
        disks, local_weights = DiskRules(directory, config, truth, findings), LocalWeightRules(config, findings)
        for entry, records in FlagRules(findings).check_entries(log_entries):
            truth.add_admitted_workers(entry)
            for rules in (log, *rule_sets):
                rules.check_entry(entry, records)
            if isinstance(entry, entries.StepSaved):
                disks.add_step(entry, records, log.flagged_ids)
                local_weights.add_step(entry.step, records, log.flagged_ids)
    for final_rules in (*rule_sets, disks):
        final_rules.check_end()
    for events in observations.local_events:
        local_weights.check_worker(events)
    check_lab_failures(directory.glob(f"{LAB_DIRECTORY_NAME}/*/"), log, findings)
    return findings


def _examine_hops(directory: Path, shard_index: int, shard_count: int) -> Findings:
    truth = GroundTruth(directory, load_manifest(directory))
    with _open_archives(directory, truth) as archives:
        log_entries = iterate_log(archives, Findings())
        hops = HopRules(directory, require_creation(directory, log_entries), truth, shard_index, shard_count)
        for entry, records in log_entries:
            truth.add_admitted_workers(entry)
            hops.check_entry(entry, records)
    return hops.findings


def _examine_ledger(directory: Path) -> Findings:
    findings, truth = Findings(), GroundTruth(directory, load_manifest(directory))
    with _open_archives(directory, truth) as archives:
        log_entries = iterate_log(archives, Findings())  # _examine_steps reports differences between archives
        creation, has_signatures = require_creation(directory, log_entries), not truth.manifest.is_simulated
        credit = CreditRules(creation, truth.host_ids, findings, has_signatures)
        for entry, records in log_entries:
            truth.add_admitted_workers(entry)
            credit.check_entry(entry, records)
        check_ledger(credit, archives[find_longest_archive(archives)], findings)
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
