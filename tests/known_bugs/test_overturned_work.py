"""After an overturn, work from before the flag must get no new routine check."""

import pytest

from swarmpipe.protocol.audit_messages import LastUpdateHeld
from swarmpipe.runlog import entries
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_routine_checks import RARE_SAMPLES, end_training


def overturn_new_flag(harness):
    harness.stage.state.apply_entry(entries.NodesFlagged([entries.Flag(SUBJECT_ID, "forward", b"")]))
    harness.audits.follow_log()
    harness.stage.state.apply_entry(entries.FlagOverturned(SUBJECT_ID))


@pytest.mark.parametrize(
    "precedes_flag",
    [pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="soak-1")), False],
)
@pytest.mark.parametrize("restart_process", [None, Harness.restart_member, Harness.start_scheduler])
def test_last_update_is_checked_only_if_it_follows_the_flag(precedes_flag, restart_process):
    harness = Harness(**RARE_SAMPLES)
    if not precedes_flag:
        overturn_new_flag(harness)
    harness.save_step()
    harness.submit()
    harness.save_step()
    if precedes_flag:
        overturn_new_flag(harness)
    if restart_process:
        restart_process(harness)
        harness.audits.handle(SUBJECT_ID, LastUpdateHeld(harness.submission.header))
    end_training(harness)
    assert harness.count_tasks() == (0 if precedes_flag else 1)


@pytest.mark.parametrize(
    "precedes_flag",
    [pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="soak-1")), False],
)
def test_unmatched_receipt_is_checked_only_if_it_follows_the_flag(precedes_flag):
    harness = Harness(audit_rate=1.0)
    if not precedes_flag:
        overturn_new_flag(harness)
    harness.save_step()
    harness.consume_receipt(harness.sign_receipt())
    if precedes_flag:
        overturn_new_flag(harness)
    harness.save_step(harness.stage.config.pipeline.max_staleness + 1)
    assert harness.count_tasks() == (0 if precedes_flag else 1)
