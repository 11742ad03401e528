"""Checks that the ledger itself ends, at a finish, a restore or a flag, and what the checker says of them."""

from contextlib import closing

import pytest
from swarmpipe.coordinator.audit.check import Check, Origin

from swarmpipe.operations.runs import locate_run
from swarmpipe.protocol.encoding import decode
from swarmpipe.reports.statements import WHOLE_RUN, compute_node_rows
from swarmpipe.runlog import entries
from swarmpipe.testbed.checker.real_run import examine_log
from tests.testbed.synthetic_run import SyntheticRun
from tests.verification.audit_harness import Harness

ENDINGS = {
    "finish": lambda node_id: [entries.TrainingEnded(), entries.RunFinished()],
    "restore": lambda node_id: [entries.RunRestored(10, covers_payouts=True)],
    "overturn": lambda node_id: [
        entries.NodesFlagged([entries.Flag(node_id, "a false attestation", b"evidence")]),
        entries.FlagOverturned(node_id, 1.0),
    ],
}


def examine_node(run, node_id):
    """Return the node's row of the ledger, and the violations of the run."""
    run.write_files()
    location = locate_run(str(run.directory / "lab"))
    with closing(location.open_archive()) as archive:
        (row,) = (row for row in compute_node_rows(archive, WHOLE_RUN) if row.node_id == node_id)
    return row, examine_log(location).list_violations()


@pytest.fixture
def run(tmp_path):
    run = SyntheticRun(tmp_path)
    run.train_batch(0, run.path)
    run.train_batch(1, run.path)
    return run


@pytest.mark.parametrize("is_sampled", [False, True])
def test_log_names_the_update_whose_admission_sampled_a_pass(is_sampled):
    harness = Harness(node_count=3, audit_rate=1.0)
    harness.submit()
    harness.save_step()
    (logged,) = harness.stage.state.ledger.iterate_open_checks()
    origin = Origin(decode(logged.opened.task, Origin).task, 1, update_sequence=7, is_sampled=is_sampled)
    assert Check.create(origin, 0, -1).opened.sampled_sequence == (7 if is_sampled else -1)


@pytest.mark.parametrize("ending", ENDINGS)
@pytest.mark.parametrize("sampled_sequence", [-1, 1])
def test_update_with_an_unchecked_sampled_pass_is_void(run, ending, sampled_sequence):
    opened = entries.CheckOpened(b"check", node_id := run.path[0], 1, -1, b"", True, sampled_sequence)
    run.log += [entries.AuditsRecorded(0, entries.AuditOutcomes(checks=[opened]), False), *ENDINGS[ending](node_id)]
    row, violations = examine_node(run, node_id)
    assert violations == []
    assert row.final + row.pending > 0
    assert (row.void > 0) == (sampled_sequence >= 0)


@pytest.mark.parametrize("outcome", ["passed", "cancelled"])
def test_payment_of_an_update_whose_sampled_pass_was_cancelled_is_a_violation(run, outcome):
    opened = entries.CheckOpened(b"check", node_id := run.path[0], 1, -1, b"", True, 1)
    checks = [opened, entries.CheckClosed(b"check", node_id, outcome)]
    run.log += [entries.AuditsRecorded(0, entries.AuditOutcomes(checks=checks), False), *ENDINGS["finish"](node_id)]
    violations = examine_node(run, node_id)[1]
    assert ["sampled audit that has not passed" in item for item in violations] == [True] * (outcome == "cancelled")


def test_dispute_whose_credit_a_forced_finish_voids_is_no_violation(run):
    node_id = run.path[0]
    checks = [entries.CheckOpened(b"check", node_id, 1, -1, b""), entries.CheckProgress(b"check", node_id, b"state")]
    run.log += [entries.AuditsRecorded(0, entries.AuditOutcomes(checks=checks), False), *ENDINGS["finish"](node_id)]
    verdict = {"task": "UpdateTask", "check_id": b"check".hex(), "subject_id": node_id, "outcome": "failed"}
    run.emit("coordinator-0", "audit_verdict", **verdict, verifier_id=run.holder_ids[0][1])
    row, violations = examine_node(run, node_id)
    assert (row.final, violations) == (0, [])


def test_forfeiture_before_a_restore_is_not_matched_with_an_event_of_the_restored_lab(run):
    node_id = run.path[0]
    checks = [entries.CheckOpened(b"check", node_id, 1, -1, b""), entries.CheckClosed(b"check", node_id, "expired")]
    run.log += [entries.AuditsRecorded(0, entries.AuditOutcomes(checks=checks), False), *ENDINGS["restore"](node_id)]
    run.emit("coordinator-1", "audit_forfeited", node_id=2, stage_index=0, subject_id=node_id)
    assert examine_node(run, node_id)[1] == []
