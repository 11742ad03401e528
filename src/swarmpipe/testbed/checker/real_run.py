"""Checks a run without the testbed's ground truth: its log and its ledger."""

from contextlib import ExitStack, closing

from swarmpipe.operations.runs import RunLocation
from swarmpipe.runlog import entries
from swarmpipe.storage.archive import Archive
from swarmpipe.testbed.checker.archives import iterate_log, require_creation
from swarmpipe.testbed.checker.check import check_ledger
from swarmpipe.testbed.checker.credit import CreditRules
from swarmpipe.testbed.checker.findings import Findings
from swarmpipe.testbed.checker.lab_failures import check_lab_failures
from swarmpipe.testbed.checker.log_rules import LogRules, get_network


def examine_log(location: RunLocation) -> Findings:
    """Hosts are those that the coordinators observed. Every archive on disk is compared with the longest."""
    findings = Findings()
    with ExitStack() as stack:
        archives = {location.name: stack.enter_context(closing(location.open_archive()))}
        for path in location.archive_paths:
            archives[path.parent.name] = stack.enter_context(closing(Archive(path, read_only=True)))
        log_entries = iterate_log(archives, findings, primary_name=location.name)
        creation = require_creation(location.name, log_entries)
        host_ids: dict[int, str] = {}
        admitted_host_ids: dict[int, str] = {}  # an audit does not record the addresses that it was assigned by
        log, credit = LogRules(creation.config, host_ids, findings), CreditRules(creation, admitted_host_ids, findings)
        for entry, records in log_entries:
            for node in entry.nodes if isinstance(entry, entries.NodesAdmitted) else ():
                admitted_host_ids[node.node_id] = node.host_id or f"node {node.node_id}"
            host_ids.update({item.node_id: get_network(item.host_id) for record in records for item in record.holders})
            log.check_entry(entry, records)
            credit.check_entry(entry, records)
        check_ledger(credit, archives[location.name], findings)
    check_lab_failures(location.node_directories, log.worker_ids, log.is_finished, findings)
    return findings
