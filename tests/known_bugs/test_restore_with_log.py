"""What a restore changes although it has the whole log."""

import pytest

from swarmpipe.runlog import entries
from tests.compatibility.archives import extract_archive
from tests.ledger.test_restored_weights import TrainingLab
from tests.verification.audit_harness import Harness


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="last-4: a restore ends every open audit")
def test_restore_keeps_the_pending_credit_of_a_node_with_an_open_audit():
    harness = Harness(audit_rate=1.0)
    harness.submit()
    harness.save_step()
    harness.stage.state.apply_entry(entries.RunRestored(10, covers_payouts=True))
    assert not harness.get_credit().void


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="last-3: any later divergence returns the rate")
def test_restore_keeps_a_rate_that_was_set_after_the_rollback_of_a_divergence(tmp_path):
    with TrainingLab(tmp_path, extract_archive("run-7d48098", tmp_path / "stored") / "dataset") as lab:
        for _ in range(2):
            lab.save_step()
        backup_path, step, rate = lab.write_backup(), lab.state.step, 2 * lab.state.base_learning_rate
        lab.save_step()
        lab.append_entry(entries.HeldoutMeasured(step + 1, 9.0, "the held-out loss diverged"))
        lab.request_rollback(step, is_saved=True)
        lab.append_entry(entries.LearningRateChanged(rate))
        lab.restore_backup(backup_path, "--log", lab.coordinator_directory)
        assert lab.state.base_learning_rate == rate
