"""When the leader carries out the moves that it plans, on the model of benchmarks/capacity_loss.py."""

from benchmarks.capacity_loss import STAGE_COUNT, STEP_S, Swarm


def count_steps_until_move(replica_count, speeds):
    """speeds has the speed of the replicas of each slow stage. Return None if nothing moves in four steps."""
    swarm = Swarm(replica_count, seed=0)
    for node in swarm.nodes.values():
        node.speed = speeds.get(node.stage_index, 1.0)
    while not swarm.move_count and swarm.now < 4 * STEP_S:
        swarm.advance_time()
    return swarm.state.step - 1 if swarm.move_count else None


def test_mover_drains_for_two_steps_however_much_the_run_gains():
    assert count_steps_until_move(12, {9: 0.6}) == 2
    assert count_steps_until_move(12, dict.fromkeys(range(STAGE_COUNT // 2), 0.6)) >= 2


def test_no_replica_moves_for_a_gain_within_the_error_of_the_estimates():
    assert count_steps_until_move(60, {9: 0.95}) is None
    assert count_steps_until_move(60, {9: 0.92}) == 2
