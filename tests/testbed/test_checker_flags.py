"""The checker allows a verdict to follow a step only where 0.6.0 saved that step and its promise 4 allowed it."""

import pytest
from msgspec.structs import replace

from swarmpipe.checker.findings import Findings
from swarmpipe.checker.flag_rules import FlagRules
from swarmpipe.runlog import entries
from tests.testbed.test_checker_boundary import check_lab, create_run, examine

FIRST, SECOND = entries.Flag(100, "forward", b""), entries.Flag(101, "forward", b"")
FLAGGED, REPEATED, CONVICTED = (
    entries.NodesFlagged([FIRST]),
    entries.RoundsRepeated(5),
    entries.NodesConvicted([SECOND]),
)


def create_step(*late_flags, is_new=False):
    return entries.StepSaved(5, [], 0.0, 1.0, 1.0, 0.1, late_flags=list(late_flags), excludes_convicted_nodes=is_new)


@pytest.mark.parametrize(
    ("log", "expected_text"),
    [
        ([FLAGGED, REPEATED, CONVICTED, create_step(SECOND)], ""),
        ([FLAGGED, REPEATED, CONVICTED, entries.TrainingEnded(), entries.NodesFlagged([SECOND])], ""),
        ([FLAGGED, REPEATED, CONVICTED, create_step()], "were convicted"),
        ([FLAGGED, REPEATED, create_step(SECOND)], "were convicted"),
        ([FLAGGED, CONVICTED, create_step(SECOND)], "has not repeated its rounds"),
        ([FLAGGED, REPEATED, create_step(), CONVICTED], "has not repeated its rounds"),
        ([FLAGGED, create_step(), REPEATED], "without a flag"),
        ([FLAGGED, REPEATED, entries.RolesAssigned(1, [1]), REPEATED], "a second time"),
        ([FLAGGED, REPEATED, entries.NodesFlagged([SECOND]), REPEATED, create_step(is_new=True)], ""),
        ([FLAGGED, REPEATED, CONVICTED, entries.NodesFlagged([SECOND]), create_step(is_new=True)], ""),
        ([FLAGGED, REPEATED, CONVICTED, create_step(SECOND, is_new=True)], "between the verdicts"),
        ([FLAGGED, REPEATED, CONVICTED, create_step(is_new=True)], "were convicted"),
        ([FLAGGED, REPEATED, CONVICTED, entries.TrainingEnded(), entries.RunFinished()], "without the flags"),
    ],
)
def test_order_of_flags_and_steps(log, expected_text):
    rules = FlagRules(findings := Findings())
    for entry in log:
        rules.check_entry(entry)
    assert [expected_text in message for message in findings.list_violations()] == [True] * bool(expected_text)


@pytest.mark.parametrize("has_later_work", [False, True])
def test_late_flag_is_reported_and_excludes_its_node_from_the_next_step(tmp_path, capsys, has_later_work):
    run = create_run(tmp_path)
    path = [
        run.cheater_id if run.nodes[key].stage_index == run.nodes[run.cheater_id].stage_index else key
        for key in run.path
    ]
    flag = entries.Flag(run.cheater_id, "forward mismatch", b"evidence")
    run.emit(run.cheater_id, "cheated")
    run.log += [entries.NodesFlagged([]), entries.RoundsRepeated(2), entries.NodesConvicted([flag])]
    run.train_batch(1, path)
    run.log[-1] = entries.StepSaved(2, [], 0.0, 1.0, 1.0, run.log[-1].next_learning_rate, late_flags=[flag])
    run.train_batch(2, path if has_later_work else None)
    violations = examine(run).list_violations()
    assert bool(violations) == has_later_work and not any("step 2 " in message for message in violations)
    assert f"step 2 had repeated its rounds when nodes [{run.cheater_id}] were convicted" in check_lab(run, capsys)[1]


def test_convicted_node_does_not_count_as_a_holder(tmp_path):
    run = create_run(tmp_path)
    flag = entries.Flag(next(key for key in run.holder_ids[0] if key not in run.path), "forward", b"evidence")
    run.log += [entries.NodesFlagged([]), entries.RoundsRepeated(2), entries.NodesConvicted([flag])]
    run.train_batch(1)
    run.log[-1] = replace(run.log[-1], late_flags=[flag])
    assert any("step 2 of stage 0 has the unflagged holders" in item for item in examine(run).list_violations())
