"""Saves, rollbacks and joins continue while a referee or a replica still answers, but lags or has wrong data."""

import asyncio

import pytest

from swarmpipe.protocol.contact import REFEREE_IDS
from swarmpipe.referee.stages import CACHE_DIRECTORY_NAME
from swarmpipe.replication.download import create_sources
from swarmpipe.runlog import follower
from swarmpipe.runlog.entries import FlagOverturned, RollbackRequested
from swarmpipe.testbed.scenario import CheaterGroup
from tests.testbed.copy_cases import flip_last_bit, start_copy_case
from tests.testbed.test_stored_steps import wipe_machines
from tests.testbed.trust_cases import remove_peers


def block_log_pages(monkeypatch, is_blocked):
    """A process gets no further page of the log once is_blocked is true for its node id."""
    fetch_page = follower.fetch_page

    async def fetch_unless_blocked(endpoint, *arguments):
        page = await fetch_page(endpoint, *arguments)
        await asyncio.sleep(1e6 * bool(is_blocked(endpoint.credentials.peer.node_id)))
        return page

    monkeypatch.setattr(follower, "fetch_page", fetch_unless_blocked)


def test_one_of_two_referees_that_cannot_follow_the_log_delays_no_save_after_an_overturn(tmp_path, monkeypatch):
    cheaters = [CheaterGroup(strategy="random_update", stage=1, start_s=6.0)]
    with start_copy_case(tmp_path, 5, 2, cheaters, audit_rate=1.0) as case:
        referees = dict(zip(REFEREE_IDS, case.world.referees, strict=False))
        blocked_ids = []  # of the referee of the first verdict

        def is_blocked(node_id):
            if not blocked_ids and node_id in referees and referees[node_id].event_counts["convicted"]:
                blocked_ids.append(node_id)
            return node_id in blocked_ids

        block_log_pages(monkeypatch, is_blocked)
        case.wait_for_flag(60.0)
        case.wait_for_steps(2)
        case.operate_run(FlagOverturned(*case.state.flags))
        case.advance_time(3.0)
        step = case.state.step
        case.wait_until(lambda: case.state.step > step + 1, lambda: "steps after the overturn", 20.0)
    assert blocked_ids


@pytest.mark.parametrize("is_frozen", [False, True])
def test_steps_do_not_wait_for_one_of_two_referees_that_is_frozen_or_cannot_follow_the_log(
    tmp_path, monkeypatch, is_frozen
):
    with remove_peers(), start_copy_case(tmp_path, referee_count=2) as case:
        case.wait_for_steps(5)
        if is_frozen:
            case.world.referees[0].process.is_frozen = True
        else:
            block_log_pages(monkeypatch, lambda node_id: node_id == REFEREE_IDS[0])
        case.advance_time(40.0)
        step = case.state.step
        case.advance_time(20.0)
    assert case.state.step - step >= 7  # of 10 at step_interval_s


def test_restarts_of_holders_do_not_prevent_saves_while_no_worker_reaches_the_referee(tmp_path):
    with start_copy_case(tmp_path) as case:
        case.wait_for_steps(2)
        case.faults.cut_links(case.world.referees, case.world.workers)
        step, machines = case.state.step, [case.list_workers(index)[0] for index in (0, 1)]
        for _ in range(20):  # Each restart of a holder withdraws its stage's record.
            case.advance_time(5.0)
            case.remove_machines(machines)
            case.restart_machines(machines)
        assert case.state.step > step + 2


def test_rollback_does_not_use_a_damaged_cache(tmp_path):
    with start_copy_case(tmp_path) as case:
        case.wait_for_steps(10)
        paths = list((case.world.referees[0].directory / CACHE_DIRECTORY_NAME).rglob("*.blob"))
        for path in paths:
            flip_last_bit(path)
        expected = [item.weights_root for stage in case.state.stages for item in stage.history if item.step == 5]
        case.operate_run(RollbackRequested(5))
        case.wait_until(lambda: case.state.rollbacks, lambda: "the rollback", 30.0)
        (step,) = case.state.rollbacks
        actual = [item.weights_root for stage in case.state.stages for item in stage.history if item.step == step]
    assert paths and len(expected) == 2 and actual == expected


def test_joiner_gets_the_saved_weights_although_two_of_its_sources_serve_wrong_chunks(tmp_path, monkeypatch):
    def list_replicas_first(contacts):
        """The first source gets a whole update of this size, and the order is otherwise random."""
        return sorted(create_sources(contacts), key=lambda source: source.contact.node_id in REFEREE_IDS)

    monkeypatch.setattr("swarmpipe.replication.catch_up.create_sources", list_replicas_first)
    with start_copy_case(tmp_path, 3, cheaters=[CheaterGroup(strategy="corrupt_snapshot", stage=1, count=2)]) as case:
        case.wait_for_steps(3)
        machine = next(item for item in case.list_workers(1) if not item.node.cheat)
        start_time = case.get_unix_time()
        wipe_machines(case, [machine])
        case.wait_for_steps(4)
        node_id = max(case.state.nodes)
        events = [event for event in case.list_events("step_applied") if event["node_id"] == node_id]
        expected = {(item.step, item.weights_root.hex()) for item in case.state.stages[1].history}
        cheater_ids = {event["node_id"] for event in case.list_events("cheated") if event["time"] > start_time}
        assert cheater_ids == set(case.list_cheater_ids())
    assert events and {(event["step"], event["weights_root"]) for event in events} <= expected
    assert set(case.state.flags) <= set(case.list_cheater_ids())
