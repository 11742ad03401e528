"""The independent checker has readers of its own, which must follow each change of a stored format."""

from types import SimpleNamespace
from typing import get_args

import msgspec
import pytest

from benchmarks.independent_check.incentive_rules import IncentiveRules
from benchmarks.independent_check.ledger_rules import LedgerRules
from benchmarks.independent_check.log_rules import LogRules, Update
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


def detach_check(was_wiped=True):
    """Entry 10 opens a check of node 100's update 7, entry 20 detaches it, and entry 50 finishes the run."""
    rules = LogRules(SimpleNamespace(was_wiped=lambda _: was_wiped, is_honest=lambda _: True), Findings(), None)
    rules.audit_rates, rules.holding_steps, rules.finish_index, rules.entry_types = [0.5], 100, 50, {"RunFinished"}
    opened = entries.CheckOpened(b"check", 100, 0, 7, b"task")
    for rules.entry_index, event in [(10, opened), (20, entries.CheckProgress(b"check", 100, b"", True, False, True))]:
        rules.add_audits(msgspec.msgpack.decode(encode(entries.AuditOutcomes([event]))))
    return rules


@pytest.mark.parametrize("was_wiped", [True, False])
def test_independent_checker_allows_no_detachment_for_an_intact_honest_worker(was_wiped):
    assert (not detach_check(was_wiped).findings.examples) == was_wiped


@pytest.mark.parametrize(
    ("sequence", "entry_index", "expected_state"), [(8, 19, "pending"), (8, 20, "final"), (7, 20, None)]
)
@pytest.mark.parametrize("state", ["pending", "final"])
def test_independent_checker_holds_only_the_credit_before_a_detachment(sequence, entry_index, expected_state, state):
    rules = detach_check()
    update = Update(100, sequence, 3, entry_index, False, 100, 1)
    LedgerRules(rules.observations, rules.findings, rules).check_update(update, state)
    assert (not rules.findings.examples) == (state == expected_state)


@pytest.mark.parametrize(
    ("credit", "entry_index", "expected_rules"), [(2, 40, []), (3, 40, ["rule 5"]), (6, 50, []), (7, 50, ["rule 6"])]
)
def test_independent_checker_counts_detached_credit_as_neither_stake_nor_final(credit, entry_index, expected_rules):
    rules = detach_check()
    rules.updates, rules.training_times = [SimpleNamespace(node_id=100, step=1, price=1)], {1: 0.0, 2: 1.0}
    rows = [(5, 9, "unearned", "pending"), (30, 6, "unearned", "pending"), (entry_index, credit, "pending", "final")]
    keys = ("entry_index", "credit", "source", "target")
    transfers = [dict(zip(keys, row, strict=True), node_id=100, step=3) for row in rows]
    IncentiveRules(None, rules.findings, rules).check_escrow(transfers)
    assert [rule.partition(":")[0] for rule in rules.findings.examples] == expected_rules
