"""The `check` command."""

import argparse
from pathlib import Path

from swarmpipe.cli.arguments import Subparsers, add_command


def add_commands(subparsers: Subparsers) -> None:
    parser = add_command(subparsers, "check", "check the five promises in a stopped run; exit 1 on a violation")
    parser.add_argument("directory", metavar="DIR", type=Path, help="the output directory of `local` or `merge`")
    parser.set_defaults(run=run_check)


def run_check(arguments: argparse.Namespace) -> int:
    from swarmpipe.testbed.checker.check import examine_run
    from swarmpipe.testbed.checker.findings import Promise

    findings = examine_run(arguments.directory)
    print("Examined " + ", ".join(f"{count:,} {name}" for name, count in findings.coverage.items()) + ".")
    for promise in Promise:
        count = findings.counts[promise]
        print(f"{promise.value}. {promise.label}: " + (f"VIOLATED (count={count:,})" if count else "kept"))
    for violation in findings.list_violations():
        print(violation)
    return 1 if findings.counts else 0
