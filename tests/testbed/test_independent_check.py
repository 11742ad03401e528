"""The independent checker has readers of its own, which must follow each change of a stored format."""

from types import SimpleNamespace
from typing import get_args

import msgspec
import pytest

from benchmarks.independent_check.incentive_rules import IncentiveRules
from benchmarks.independent_check.log_rules import LogRules
from benchmarks.independent_check.observations import Findings
from benchmarks.independent_check.seeds import judge_seed
from swarmpipe.protocol.encoding import encode
from swarmpipe.runlog import entries


def test_independent_checker_reads_every_kind_of_check_event():
    opened = entries.CheckOpened(b"check", 101, 0, 7, b"task")
    events = [
        entries.CheckPostponed(opened),
        opened,
        entries.CheckProgress(b"check", 101, b"state"),
        entries.AuditRateRaised(101, 5),
        entries.CheckClosed(b"check", 101, "passed", [102], 300),
    ]
    assert set(map(type, events)) == set(get_args(entries.CheckEvent))
    findings = Findings()
    rules = LogRules(SimpleNamespace(may_forfeit=lambda _: False, is_honest=lambda _: True), findings, None)
    rules.add_audits(msgspec.msgpack.decode(encode(entries.AuditOutcomes(events))))
    assert (rules.checks[b"check"].sequence, rules.checks[b"check"].outcome) == (7, "passed")
    assert rules.audit_amounts == {102: 300}
    assert not findings.examples


def test_independent_checker_passes_a_simulated_run():
    failure, counts = judge_seed(0)
    assert failure == ""
    assert counts["saved hops"] > 0


@pytest.mark.parametrize(("interval_s", "is_valid"), [(10.0, False), (50.0, True)])
def test_independent_checker_ends_the_holding_period_after_holding_s(interval_s, is_valid):
    """The step at 10**6 s follows an outage, which counts as three intervals."""
    rules = LogRules(None, findings := Findings(), None)
    config = {"max_staleness": 2, "stage_count": 2, "audit_rate": 0.1, "holding_steps": 1000, "holding_s": 100.0}
    rules.check_entry({"type": "RunCreated", "config": config})
    rules.check_step = lambda entry: setattr(rules, "step", entry["step"])
    for step, unix_time in enumerate([0.0, interval_s, 1e6, 1e6 + interval_s]):
        rules.check_entry({"type": "StepSaved", "step": step, "unix_time": unix_time, "step_interval_s": interval_s})
    rules.updates.append(SimpleNamespace(node_id=100, step=1, price=1))
    transfers = [
        {"node_id": 100, "credit": 2, "step": step, "source": source, "target": target, "entry_index": 5}
        for step, source, target in [(1, "unearned", "pending"), (3, "pending", "final")]
    ]
    IncentiveRules(None, findings, rules).check_escrow(transfers)
    assert (not findings.examples) == is_valid
