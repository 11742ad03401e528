"""Check the directories that record.py wrote, and exit with 1 on a violation.

python -m benchmarks.independent_check.check DIRECTORY...
"""

import argparse
import sys
from collections import Counter
from pathlib import Path

from benchmarks.independent_check import commands, credit, durability, honest_pay, partitions, training
from benchmarks.independent_check.recording import Findings, Recording


def check_recording(recording: Recording) -> Findings:
    findings = Findings()
    for module in (durability, training, credit, honest_pay, partitions, commands):
        for check in module.CHECKS:
            check(recording, findings)
    return findings


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+")
    counts, violation_counts = Counter(), Counter()
    for directory in parser.parse_args().directories:
        recording = Recording(directory)
        findings = check_recording(recording)
        print(
            f"{directory}: steps={len(recording.steps) - 1} flags={len(recording.list_flags())} {findings.measurements}"
        )
        for rule, details in findings.violations.items():
            print(f"  VIOLATED {len(details)} times: {rule}", *(f"\n    {detail[:400]}" for detail in details[:3]))
            violation_counts[rule] += len(details)
        counts += findings.counts
    print(f"\n{'checked':>9} {'violated':>9}  rule")
    for rule, count in sorted(counts.items()):
        print(f"{count:9,} {violation_counts[rule]:9,}  {rule}")
    return int(bool(violation_counts))


if __name__ == "__main__":
    sys.exit(main())
