import itertools
from types import SimpleNamespace

import pytest

from swarmpipe.coordinator.supervisor.gradient_monitor import GradientMonitor, find_offender_ids
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.protocol.work import Grant

PREDECESSOR_IDS = [100, 101, 102, 103]
NODE_IDS = [200, 201, 202, 203]
MAX_STALENESS = 2


def create_record(batch_ids):
    return SimpleNamespace(work=[SimpleNamespace(updates=[SimpleNamespace(batch_ids=batch_ids)])])


def list_offender_ids(is_lost, own_delay_steps=0, previous_delay_steps=0):
    """Each step sends one batch over every edge. A delay postpones a stage's save of those batches."""
    offender_ids, batch_ids = set(), itertools.count()
    stage = SimpleNamespace(
        stage_index=1,
        state=SimpleNamespace(step=0),
        config=SimpleNamespace(pipeline=SimpleNamespace(max_staleness=MAX_STALENESS)),
        offenses=SimpleNamespace(record_offense=lambda kind, node_id, reason: offender_ids.add(node_id)),
    )
    monitor, own_ids, previous_ids = GradientMonitor(stage), {}, {}
    for version in range(16):
        for predecessor_id, node_id in itertools.product(PREDECESSOR_IDS, NODE_IDS):
            batch_id = next(batch_ids)
            monitor.record_submission(node_id, [Grant(batch_id, version, pack_ids([predecessor_id, node_id]), b"")])
            own_ids.setdefault(version + own_delay_steps, []).append(batch_id)
            if not is_lost(predecessor_id, node_id, version):
                previous_ids.setdefault(version + previous_delay_steps, []).append(batch_id)
        stage.state.step = version + 1
        monitor.handle_step_saved([create_record(ids.get(version, [])) for ids in (previous_ids, own_ids)])
    return offender_ids


@pytest.mark.parametrize("period", [1, 3])
@pytest.mark.parametrize("delay_steps", [(0, 0), (0, MAX_STALENESS), (1, 0)])
def test_replica_that_withholds_gradients_is_penalized(period, delay_steps):
    assert list_offender_ids(lambda _, node_id, step: node_id == 201 and step % period == 0, *delay_steps) == {201}


def test_half_of_the_predecessors_cannot_frame_a_replica():
    assert not list_offender_ids(lambda predecessor_id, node_id, _: node_id == 201 and predecessor_id < 102)


def test_losses_of_the_whole_stage_penalize_nobody():
    assert not list_offender_ids(lambda predecessor_id, node_id, step: step % 2)


def test_batch_that_was_saved_in_its_last_step_is_not_counted():
    assert not list_offender_ids(lambda _, node_id, step: node_id == 201, own_delay_steps=MAX_STALENESS)


def list_outcomes(is_lost):
    """Each of ten first-stage nodes sends three batches over every edge."""
    paths = list(itertools.product(range(10), PREDECESSOR_IDS, NODE_IDS)) * 3
    return [((path[2], path[1]), path[:1], is_lost(*path)) for path in paths]


def test_replica_that_withholds_the_gradients_of_one_victim_is_penalized():
    assert find_offender_ids(list_outcomes(lambda first_id, _, node_id: (first_id, node_id) == (7, 201))) == {201}


def test_losses_of_all_batches_of_one_earlier_node_penalize_nobody():
    assert not find_offender_ids(list_outcomes(lambda first_id, *_: first_id == 7))


def test_half_of_the_predecessors_cannot_frame_a_replica_with_the_batches_of_one_earlier_node():
    assert not find_offender_ids(list_outcomes(lambda *path: path in [(7, 100, 201), (7, 101, 201)]))
