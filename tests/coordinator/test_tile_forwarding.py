import pytest

from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.protocol.peer_messages import Publish
from swarmpipe.protocol.referee_messages import CandidateTile
from tests.coordinator.scripted_stage import ScriptedStage


@pytest.mark.parametrize("case", ["valid", "other sender", "unknown tile", "oversized"])
def test_referee_gets_each_tile_at_most_once_and_only_from_its_aggregator(case):
    stage, sent = ScriptedStage(), []
    stage.save_steps(2)
    stage.prepare_record()
    plan, stage.context.send = stage.supervisor.saver.round.plan, lambda *item: sent.append(item)
    owner_id = plan.tiles[0].aggregator_id
    sender_id = min(stage.members.keys() - {owner_id}) if case == "other sender" else owner_id
    tile_index = len(plan.tiles) if case == "unknown tile" else 0
    for payload in (b"first", b"second"):
        stage.members[sender_id].send(
            Publish(plan.round_id, tile_index, payload * (10**5 if case == "oversized" else 1))
        )
    expected = [(REFEREE_ID, CandidateTile(1, plan.step, stage.state.next_learning_rate, 0, b"first"))]
    assert [item for item in sent if isinstance(item[1], CandidateTile)] == (expected if case == "valid" else [])
    assert bool(stage.refusals) == (case != "valid")
