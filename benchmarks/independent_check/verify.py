"""Judges the five promises for a stopped run, without any code of swarmpipe but its command `ledger export`.

python -m benchmarks.independent_check.verify RUN_DIRECTORY
python -m benchmarks.independent_check.verify MERGED_DIRECTORY SUMMARY...

RUN_DIRECTORY is an output of `swarmpipe local` or of run.py. For several machines, summarize.py writes each SUMMARY,
and MERGED_DIRECTORY, from `swarmpipe merge`, supplies only the log. Exits with 1 if there is a violation.
"""

import argparse
import csv
import gc
import json
import subprocess
import sys
import tempfile
from contextlib import ExitStack, closing
from itertools import count, takewhile
from pathlib import Path

from benchmarks.independent_check.client_rules import ClientRules
from benchmarks.independent_check.formats import find_object, open_archive, read_entries
from benchmarks.independent_check.incentive_rules import IncentiveRules
from benchmarks.independent_check.ledger_rules import LedgerRules
from benchmarks.independent_check.log_rules import LogRules
from benchmarks.independent_check.observations import Findings, Observations
from benchmarks.independent_check.payout_rules import PayoutRules
from benchmarks.independent_check.storage_rules import StorageRules
from benchmarks.independent_check.summarize import MachineSummary

CREDIT_COLUMNS = ("final", "pending", "void", "forged final", "forged pending", "forged void")


def export_ledger(directory, *options):
    """Start the export, which takes minutes for a large run, and return an iterator of its lines."""
    command = [sys.executable, "-m", "swarmpipe", "ledger", "export", directory, *options]
    file = tempfile.TemporaryFile("w+", encoding="utf-8-sig")  # noqa: SIM115
    process = subprocess.Popen(command, stdout=file, stderr=subprocess.PIPE)

    def iterate_lines():
        with file:
            _, stderr = process.communicate()
            if process.returncode:
                raise ChildProcessError(f"{command} failed: {stderr.decode()}")
            file.seek(0)
            yield from file

    return iterate_lines()


class RunCheck:
    """Reading and judging are separate, so that a test can plant a violation between them."""

    def __init__(self, directory, summaries=()):
        source = directory / "bucket" if (directory / "bucket").exists() else directory  # lifecycle.py leaves a backup.
        self.hop_rows = csv.reader(export_ledger(source, "--hops"))
        self.balances = map(json.loads, export_ledger(source, "--format", "jsonl"))
        self.transfers = csv.DictReader(export_ledger(source, "--transfers"))
        self.observations = Observations(summaries or [MachineSummary(directory).encode_summary()])
        paths = sorted(directory.glob("lab/*/archive.sqlite"))
        self.archives = {path.parent.name: read_entries(path) for path in paths}
        self.directory, self.records = directory, {}
        with ExitStack() as stack:
            for path in paths:
                connection = stack.enter_context(closing(open_archive(path)))
                self.records.update(connection.execute("SELECT digest, data FROM blobs"))

    def read_record(self, digest):
        return self.records.get(digest) or find_object(self.directory, f"records/{digest.hex()[:2]}/{digest.hex()}")

    def iterate_unapplied_entries(self, start):
        """A run can stop between the store's write and the archives'. The exported ledger includes such entries."""
        entries = (find_object(self.directory, f"log/{index // 1000:07}/{index:010}-*") for index in count(start))
        return takewhile(bool, entries)

    def judge_run(self):
        observations, findings = self.observations, Findings()
        entries = max(self.archives.values(), key=len)
        for name, other in self.archives.items():
            findings.require(entries[: len(other)] == other, "promise 5: two archives differ", name)
        self.log = log = LogRules(observations, findings, self.read_record)
        log.check_entries([*entries, *self.iterate_unapplied_entries(len(entries))])
        StorageRules(observations, findings, log).check_run(entries)
        self.ledger, balances = LedgerRules(observations, findings, log), list(self.balances)
        self.ledger.check_hops(iter(self.hop_rows))
        self.ledger.check_balances(balances)
        self.ledger.count_unpaid_hops()
        ClientRules(observations, findings, log).check_commands(balances)
        PayoutRules(observations, findings).check_run()
        incentives = IncentiveRules(observations, findings, log)
        incentives.check_sampling()
        incentives.check_escrow(self.transfers)
        findings.counts["nodes without a summary"] = sum(not observations.get_plan(key) for key in observations.names)
        return findings

    def print_report(self, findings):
        log, observations = self.log, self.observations
        state = "finished" if "RunFinished" in log.entry_types else "not finished"
        print(f"{log.step} steps, {state}; {len(log.flags)} flags; one batch in {observations.period} was traced.")
        print_counts(findings)
        print(f"\n{'Credit for hops':<26}", *(f"{column:>14}" for column in CREDIT_COLUMNS), f"{'flagged':>8}")
        for strategy, credits in sorted(self.ledger.credits.items(), key=lambda item: item[0] or ""):
            flag_count = sum(observations.get_strategy(node_id) == strategy for node_id in log.flags)
            values = (f"{credits[column]:>14,.0f}" for column in CREDIT_COLUMNS)
            print(f"{strategy or 'honest':<26}", *values, f"{flag_count:>8}")
        total, forged = (sum(row[key] for row in self.ledger.credits.values()) for key in ("final", "forged final"))
        print(f"Undetected forgeries earned {forged:,.0f} of {total:,.0f} final credits for hops.")


def print_counts(findings):
    for name, value in sorted((+findings.counts).items()):
        print(f"{value:>12,}  {name}")


def judge_restored_run(directory):
    """The lost log is not there to compare with, so only the payouts are judged."""
    findings = Findings()
    PayoutRules(Observations([MachineSummary(directory).encode_summary()]), findings).check_run()
    print_counts(findings)
    return findings


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("summaries", type=Path, nargs="*")
    options = parser.parse_args()
    gc.disable()  # Millions of tuples without cycles.
    if (options.directory / "authority").exists():  # lifecycle.py has restored a backup with it.
        findings = judge_restored_run(options.directory)
    else:
        check = RunCheck(options.directory, [path.read_bytes() for path in options.summaries])
        check.print_report(findings := check.judge_run())
    print(f"\nViolations: {findings.violation_counts.total()}")
    for rule, value in findings.violation_counts.items():
        print(f"{value:>12,}  {rule}", *(f"\n{'':14}{details}" for details in findings.examples[rule]))
    return int(bool(findings.violation_counts))


if __name__ == "__main__":
    sys.exit(main())
