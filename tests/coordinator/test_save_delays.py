"""A step waits for the verdicts whose evidence a referee is still storing."""

from unittest import mock

from swarmpipe.coordinator.leader.save_delays import SaveDelays, StoredVerdicts
from swarmpipe.runlog import entries
from swarmpipe.runlog.reducers.entry import apply_entry
from tests.coordinator.scripted_stage import ScriptedStage


def test_ready_step_waits_for_every_announced_verdict():
    delays = SaveDelays(state := ScriptedStage().state)
    verdicts = StoredVerdicts(mock.AsyncMock(), state, delays, mock.Mock(), mock.Mock())

    def is_step_delayed(now):
        verdicts._is_read = True
        return verdicts.delays_entry(entries.StepSaved(1, [b"digest"], 0.0, 1.0, 1.0, 0.1), (), now)

    assert not is_step_delayed(now=0.0)
    for node_id in (100, 101):
        delays.add_request(node_id, entry_count=0, now=1.0)
        assert is_step_delayed(now=1.0)
        apply_entry(state, entries.NodesFlagged([entries.Flag(node_id, "forward", b"")]))
        assert not is_step_delayed(now=1.0)
