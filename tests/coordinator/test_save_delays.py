"""A step waits for the verdicts whose evidence a referee is still storing."""

from swarmpipe.coordinator.leader.save_delays import SaveDelays
from swarmpipe.runlog import entries
from swarmpipe.runlog.reducers.entry import apply_entry
from tests.coordinator.scripted_stage import ScriptedStage


def create_step(digest):
    return entries.StepSaved(1, [digest], 0.0, 1.0, 1.0, 0.1)


def test_step_waits_only_for_the_verdicts_from_before_it_was_ready():
    delays = SaveDelays(state := ScriptedStage().state)
    delays.add_request(100, entry_count=0, now=0.0)
    assert delays.delays_step(create_step(b"first"), (), now=0.0)
    delays.add_request(101, entry_count=0, now=1.0)
    assert delays.delays_step(create_step(b"first"), (), now=1.0)
    apply_entry(state, entries.NodesConvicted([entries.Flag(100, "forward", b"")]))
    assert not delays.delays_step(create_step(b"first"), (), now=1.0)
    assert delays.delays_step(create_step(b"repeated"), (), now=1.0)
