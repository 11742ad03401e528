"""Checks a run without the testbed's ground truth: its log and its ledger."""

from collections.abc import Mapping, Sequence
from contextlib import ExitStack, closing

from swarmpipe.checker.archives import iterate_log, require_creation
from swarmpipe.checker.credit import CreditRules
from swarmpipe.checker.findings import Findings, Promise
from swarmpipe.checker.flag_rules import FlagRules
from swarmpipe.checker.lab_failures import check_lab_failures
from swarmpipe.checker.log_rules import LogRules, get_network
from swarmpipe.checker.resumption import load_examination, save_examination
from swarmpipe.operations.runs import RunLocation
from swarmpipe.reports.hops import iterate_hops
from swarmpipe.reports.statements import WHOLE_RUN, compute_node_rows
from swarmpipe.runlog import entries
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.garbage_collection import suspend_garbage_collection
from swarmpipe.storage.archive import Archive


class LogExamination:
    """The state of the rules after the first entry_count entries."""

    def __init__(self, creation: entries.RunCreated) -> None:
        self.entry_count = 1
        self.findings = Findings()
        self._holder_host_ids: dict[int, str] = {}  # of the latest step
        self._admitted_host_ids: dict[int, str] = {}  # an audit does not record the addresses that it was assigned by
        self._flags = FlagRules(self.findings)
        self.log = LogRules(creation, self._holder_host_ids, self.findings)
        self.credit = CreditRules(creation, self._admitted_host_ids, self.findings)

    def check_entry(self, entry: entries.Entry, records: Sequence[entries.StageRecord]) -> None:
        self.entry_count += 1
        for node in entry.nodes if isinstance(entry, entries.NodesAdmitted) else ():
            self._admitted_host_ids[node.node_id] = node.host_id or f"node {node.node_id}"
        self._holder_host_ids.clear()
        for record in records:
            self._holder_host_ids.update({item.node_id: get_network(item.host_id) for item in record.holders})
        for item in self._flags.check_entries([(entry, records)]):
            self.log.check_entry(*item)
        self.credit.check_entry(entry, records)


def examine_log(location: RunLocation, resumes: bool = True) -> Findings:
    """Hosts are those that the coordinators observed. Every archive on disk is compared with the longest.

    If resumes, a long log is read only from where the previous examination on this machine ended.
    """
    with suspend_garbage_collection(), ExitStack() as stack:
        archives = {location.name: stack.enter_context(closing(location.open_archive(copies_records=True)))}
        for path in location.archive_paths:
            archives[path.parent.name] = stack.enter_context(closing(Archive(path, read_only=True)))
        examination = _read_new_entries(archives, location.name, resumes)
        findings, log, credit = examination.findings, examination.log, examination.credit
        check_lab_failures(location.node_directories, log, findings)
        del examination, log  # The production ledger needs their memory.
        check_ledger(credit, archives[location.name], findings)
    return findings


def check_ledger(credit: CreditRules, archive: Archive, findings: Findings) -> None:
    try:
        if credit.has_all_updates:
            credit.check_export(iterate_hops(archive), compute_node_rows(archive, WHOLE_RUN))
        else:
            credit.check_totals(compute_node_rows(archive, WHOLE_RUN))
    except (UserError, LookupError, ValueError) as error:  # the production code cannot replay a damaged log
        findings.add_violation(Promise.CREDIT_AND_EXCLUSION, f"the ledger cannot be exported: {error!r}")


def _read_new_entries(archives: Mapping[str, Archive], primary_name: str, resumes: bool) -> LogExamination:
    archive = archives[primary_name]
    creation = require_creation(primary_name, iterate_log(archives, findings := Findings(), primary_name))
    examination = (load_examination(archive) if resumes else None) or LogExamination(creation)
    assert isinstance(examination, LogExamination)
    first_index = examination.entry_count
    for entry, records in iterate_log(archives, examination.findings, primary_name, first_index=first_index):
        examination.check_entry(entry, records)
    if examination.entry_count > first_index and not examination.credit.has_all_updates:
        try:
            save_examination(archive, examination.entry_count, examination)
        except OSError as error:
            findings.add_warning(f"the next check must read these entries again: {error}")
    if first_index > 1:
        findings.coverage["entries since the previous check"] = examination.entry_count - first_index
    examination.findings.add_findings(findings)
    return examination
