"""The deadline of the settlement counts only time after the end of training."""

from swarmpipe.coordinator.audit.check_table import MIN_SETTLEMENT_S
from swarmpipe.runlog.entries import TrainingEnded
from tests.verification.audit_harness import Harness


def test_silence_before_the_end_of_training_does_not_end_the_settlement():
    harness = Harness(node_count=3, audit_rate=1.0, audit_deadline_s=10_000.0)
    harness.submit()
    harness.save_step()

    def time_out_attempt():
        while not harness.count_tasks():
            harness.advance(1)
        harness.report("unanswered")

    for _ in range(7):  # The referee's next attempt is due after 128 s.
        time_out_attempt()
    harness.advance(120)
    harness.stage.state.apply_entry(TrainingEnded())
    end_time = harness.stage.now
    while not harness.list_outcomes():
        time_out_attempt()
    assert harness.list_outcomes() == ["unverified"]
    assert MIN_SETTLEMENT_S < harness.stage.now - end_time < MIN_SETTLEMENT_S + 10
