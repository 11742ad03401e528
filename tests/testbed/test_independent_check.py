"""The independent checker has readers of its own, which must follow each change of a stored format."""

from types import SimpleNamespace
from typing import get_args

import msgspec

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
