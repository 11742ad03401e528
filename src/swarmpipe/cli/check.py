"""The `check` command."""

import argparse
from pathlib import Path
from typing import TYPE_CHECKING

from swarmpipe.cli.arguments import Subparsers, add_command, add_run_arguments, get_run_location

if TYPE_CHECKING:
    from swarmpipe.checker.findings import Findings

UNVERIFIED_EXIT_STATUS = 3


def add_commands(subparsers: Subparsers) -> None:
    parser = add_command(subparsers, "check", "check the five promises in a run; exit 1 on a violation, 3 if undecided")
    add_run_arguments(parser)
    parser.add_argument(
        "--full", action="store_true", help="read all of a long log again, not only the entries since the last check"
    )
    parser.set_defaults(run=run_check)


def run_check(arguments: argparse.Namespace) -> int:
    from swarmpipe.checker.findings import Promise, Rule

    findings = _examine_location(arguments)
    print("Examined " + ", ".join(f"{count:,} {name}" for name, count in findings.coverage.items()) + ".")
    results = dict.fromkeys(findings.unverified, "NOT VERIFIED")
    results.update({requirement: f"VIOLATED (count={count:,})" for requirement, count in findings.counts.items()})
    for promise in Promise:
        print(f"{promise.value}. {promise.label}: {results.get(promise, 'kept')}")
    for rule in filter(results.__contains__, Rule):
        print(f"Trust boundary, {rule}: {results[rule]}")
    warnings = (f"warning: {warning}" for warning in findings.warnings)
    for line in (*findings.list_violations(), *findings.list_unverified(), *warnings):
        print(line)
    return 1 if findings.counts else UNVERIFIED_EXIT_STATUS if findings.unverified else 0


def _examine_location(arguments: argparse.Namespace) -> "Findings":
    import dataclasses

    from swarmpipe.checker.findings import Promise
    from swarmpipe.checker.real_run import examine_log
    from swarmpipe.checker.settlement import examine_settlement
    from swarmpipe.testbed import layout
    from swarmpipe.testbed.checker.check import examine_run

    directory = Path(arguments.location)
    if (directory / layout.MANIFEST_FILE_NAME).exists():
        findings = examine_run(directory)
        location = dataclasses.replace(get_run_location(arguments), live=None)
    else:
        location = get_run_location(arguments)
        findings = examine_log(location, resumes=not arguments.full)
        print("This is no testbed run, so only its log, ledger and evidence are examined, not the workers' disks.")
    # After such a violation, the log may not replay, or its copies may differ.
    if not (findings.counts[Promise.CREDIT_AND_EXCLUSION] or findings.counts[Promise.PARTITIONS]):
        findings.add_findings(examine_settlement(location))
    return findings
