"""Writes report.json and prints its summary and the ledger."""

from collections.abc import Callable
from pathlib import Path

import msgspec

from swarmpipe.runlog.state import RunState
from swarmpipe.storage.files import write_durably
from swarmpipe.testbed.checker.check import start_examination
from swarmpipe.testbed.history import Record, read_history
from swarmpipe.testbed.layout import REPORT_FILE_NAME
from swarmpipe.testbed.report.builder import ReportBuilder
from swarmpipe.testbed.results.activity import Activity

MAX_LEDGER_ROWS = 24


def write_report(directory: Path, collect_activity: Callable[[], Activity]) -> Record:
    """Check the promises, write the report and print its summary. The check overlaps with collect_activity."""
    with start_examination(directory) as wait_for_findings:
        activity = collect_activity()
        print("Reading the log and the ledger...", flush=True)
        builder = ReportBuilder(directory, read_history(directory), activity)
        print("Checking the promises...", flush=True)
        findings = wait_for_findings()
        warnings = findings.list_unverified() + findings.warnings
        report = builder.build_report(findings.list_violations()) | {"warnings": warnings}
    write_durably(directory / REPORT_FILE_NAME, [msgspec.json.format(msgspec.json.encode(report)), b"\n"])
    print_ledger(builder.state)
    print_summary(report)
    print(f"\nReport: {directory / REPORT_FILE_NAME}")
    return report


def print_ledger(state: RunState) -> None:
    nodes = sorted(state.nodes.values(), key=lambda node: node.account)
    if len(nodes) > MAX_LEDGER_ROWS:
        nodes.sort(key=lambda node: node.node_id not in state.flags)
    print(f"\n{'account':<12} {'stage':>5} {'final':>8} {'pending':>8} {'void':>8}")
    for node in nodes[:MAX_LEDGER_ROWS]:
        credit = state.ledger.get_credit(node.node_id)
        note = f"  flagged: {state.flags[node.node_id].reason}" if node.node_id in state.flags else ""
        print(f"{node.account:<12} {node.stage_index:>5} {credit.final:>8} {credit.pending:>8} {credit.void:>8}{note}")
    if len(nodes) > MAX_LEDGER_ROWS:
        print(f"and {len(nodes) - MAX_LEDGER_ROWS} more nodes; `swarmpipe ledger export` prints all")


def print_summary(report: Record) -> None:
    print(
        f"\nSaved {report['saved_step_count']} steps in {report['duration_s']:.0f} s, "
        f"at a goodput of {report['goodput_tokens_per_s']:,.0f} tokens/s."
    )
    if losses := report["heldout_loss"]:
        points = (f"{point['loss']:.3f} at step {point['step']}" for point in (losses[:-1][:1] + losses[-1:]))
        print(f"Held-out loss: {', '.join(points)}.")
    if cheaters := report["cheaters"]:
        delays = [c["flagged_s"] - (c["first_cheat_s"] or 0) for c in cheaters if c["flagged_s"] is not None]
        timing = f", at most {max(delays):.1f} s after the first dishonest operation" if delays else ""
        print(f"Flagged {len(delays)} of {len(cheaters)} cheaters{timing}.")
    print(f"Honest nodes flagged: {report['honest_flagged_count']}.")
    for crash in report["crashes"]:
        print(f"Crash: {crash['name']} at {crash['seconds']:.0f} s; its traceback is in {crash['log']}")
    for warning in report["warnings"]:
        print(f"Warning: {warning}")
    print(f"Promise violations: {len(report['promise_violations'])}.")
    for violation in report["promise_violations"]:
        print(f"  {violation}")
