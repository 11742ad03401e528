"""A tile's first optimizer state has a backup before its step is saved, unless the backup misses its deadline."""

from tests.coordinator.scripted_stage import ScriptedMember, ScriptedStage


def delay_backups(monkeypatch, stage, delay_s):
    pending, create_heartbeat = [], ScriptedMember.create_heartbeat

    def deliver_due_backups(member):
        while pending and pending[0][0] <= stage.context.now:
            _, target, root = pending.pop(0)
            target.hold_backup(root)
        return create_heartbeat(member)

    monkeypatch.setattr(ScriptedMember, "create_heartbeat", deliver_due_backups)
    monkeypatch.setattr(
        ScriptedMember,
        "send_backup",
        lambda _, target, root: pending.append((stage.context.now + delay_s, target, root)),
    )


def test_first_state_survives_a_crash_of_its_aggregator_at_the_commit(monkeypatch):
    stage = ScriptedStage()
    stage.save_steps()
    delay_backups(monkeypatch, stage, 0.4)
    (record,) = stage.save_steps()
    other_members = [member for member in stage.members.values() if member.node_id != record.tiles[0].aggregator_id]
    assert any(record.tiles[0].state_root in member.roots for member in other_members)
    stage.supervisor.remove_member(record.tiles[0].aggregator_id, "disconnected")
    stage.save_steps(2)
    assert stage.state.stages[1].optimizer.reset_count == 0


def test_withheld_first_backup_delays_one_step_by_less_than_a_second(monkeypatch):
    stage = ScriptedStage()
    stage.save_steps()
    delay_backups(monkeypatch, stage, 1e6)
    stage.save_steps(3)
    first_s, *later_s = [event["proven_s"] for event in stage.list_events("round_prepared")[1:]]
    assert 0.5 < first_s < 1.0 and max(later_s) < 0.2
