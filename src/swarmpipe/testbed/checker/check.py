"""Checks a run directory that the testbed wrote."""

from collections.abc import Mapping
from contextlib import ExitStack, closing
from pathlib import Path

from swarmpipe.errors import UserError
from swarmpipe.lab import ARCHIVE_FILE_NAME
from swarmpipe.ledger.hops import iterate_hops
from swarmpipe.ledger.statements import WHOLE_RUN, compute_node_rows
from swarmpipe.runlog import entries
from swarmpipe.storage.archive import Archive
from swarmpipe.testbed.checker.archives import find_longest_archive, iterate_log
from swarmpipe.testbed.checker.credit import CreditRules
from swarmpipe.testbed.checker.disks import DiskRules
from swarmpipe.testbed.checker.event_rules import EventRules
from swarmpipe.testbed.checker.findings import Findings, Promise
from swarmpipe.testbed.checker.log_rules import LogRules
from swarmpipe.testbed.checker.observations import Observations
from swarmpipe.testbed.checker.truth import GroundTruth
from swarmpipe.testbed.layout import get_node_directory, load_manifest


def check_run(directory: Path) -> list[str]:
    """Return one message a violation of the five promises. The run must have stopped."""
    return examine_run(directory).list_violations()


def examine_run(directory: Path) -> Findings:
    truth = GroundTruth(directory, load_manifest(directory))
    with ExitStack() as stack:
        archives = {}
        for name in truth.coordinator_names:
            if (path := get_node_directory(directory, name) / ARCHIVE_FILE_NAME).exists():
                archives[name] = stack.enter_context(closing(Archive(path, read_only=True)))
        if not any(archive.count_entries() for archive in archives.values()):
            raise UserError(f"{directory} has no coordinator's archive with an entry, so there is nothing to check")
        return _examine_log(directory, archives, truth)


def _examine_log(directory: Path, archives: Mapping[str, Archive], truth: GroundTruth) -> Findings:
    findings = Findings()
    log_entries = iterate_log(archives, truth, findings)
    run, _ = next(log_entries)
    if not isinstance(run, entries.RunCreated):
        raise UserError(f"the log in {directory} starts with {type(run).__name__}; expected RunCreated")
    log = LogRules(run.config, truth.host_ids, findings)
    events = EventRules(log, Observations(directory, truth), truth, findings)
    credit = CreditRules(run, truth.host_ids, findings)
    disks = DiskRules(directory, run.config, truth, findings)
    for entry, records in log_entries:
        for node in entry.nodes if isinstance(entry, entries.NodesAdmitted) else ():
            if node.node_id not in truth.names:  # its machine is missing, or it was killed before its first event
                truth.add_worker(node.node_id, node.account)
        for rules in (log, events, credit):
            rules.check_entry(entry, records)
        if isinstance(entry, entries.StepSaved):
            disks.add_step(entry, records, log.flagged_ids)
    events.check_end()
    disks.check_end()
    archive = archives[find_longest_archive(archives)]
    try:
        credit.check_export(iterate_hops(archive), compute_node_rows(archive, WHOLE_RUN))
    except (UserError, LookupError, ValueError) as error:  # the production code cannot replay a damaged log
        findings.add_violation(Promise.CREDIT_AND_EXCLUSION, f"the ledger cannot be exported: {error!r}")
    return findings
