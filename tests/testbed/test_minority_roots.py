"""A referee computes the weights root of every step, so colluders that train alone cannot choose it."""

import asyncio
import contextlib
import re
from unittest import mock

import pytest

from swarmpipe.coordinator.supervisor.link_survey import LinkSurvey
from swarmpipe.referee import candidates
from swarmpipe.worker.replica import Replica
from tests.testbed.copy_cases import start_copy_case
from tests.testbed.test_partition_sides import wait_for_work


@contextlib.contextmanager
def start_minority_side(tmp_path, coordinator_count=1):
    """Yield the case, the three of seven replicas of stage 1 that train, and a function that ends the partition."""
    with start_copy_case(tmp_path, replica_counts=[3, 7], coordinator_count=coordinator_count) as case:
        case.wait_for_steps(2)
        replicas = case.list_workers(1)
        heal_links = case.faults.cut_links([*case.list_workers(0), *replicas[:3]], replicas[3:])
        case.advance_time(10.0)
        wait_for_work(case, replicas[:3], 90.0)
        yield case, replicas[:3], heal_links


def forge_weights(case, machines):
    """Make machines report and prove other weights. Return the list that receives each saved step with such a root."""
    forged_steps, forged_rounds, node_ids = [], set(), {machine.worker.node_id for machine in machines}
    for saver in (machine.worker.replica.saver for machine in machines):

        def compute_tile(result, *arguments, compute_true_tile=saver._compute_tile):
            forged_rounds.add(result.round_id)
            return compute_true_tile(result, *arguments) + 1

        saver._compute_tile = compute_tile
    case.oracle.listeners.append(
        lambda _, records: forged_steps.extend(
            record.step
            for record in records
            if record.round_id in forged_rounds and record.holders[0].node_id in node_ids
        )
    )
    return forged_steps


@pytest.mark.parametrize("serves_referee", [True, False])
def test_colluders_that_train_alone_cannot_save_other_weights(tmp_path, monkeypatch, serves_referee):
    silent_ids, handle_fetch = set(), Replica.handle_fetch

    async def ignore_lab(self, connection, request):
        if self.context.node_id in silent_ids and connection.peer.role != "worker" and not request.is_evidence:
            await asyncio.Event().wait()
        return await handle_fetch(self, connection, request)

    monkeypatch.setattr(Replica, "handle_fetch", ignore_lab)
    with start_minority_side(tmp_path) as (case, colluders, heal_links):
        forged_steps = forge_weights(case, colluders)
        silent_ids.update(() if serves_referee else (machine.worker.node_id for machine in colluders))
        case.advance_time(50.0)
        assert not forged_steps
        assert count_rejections(case)
        heal_links()
        wait_for_work(case, case.list_workers(1)[3:], 120.0)
    assert not forged_steps


def test_honest_minority_saves_although_it_reaches_no_referee(tmp_path):
    with start_minority_side(tmp_path) as (case, _, _):
        case.faults.cut_links(case.world.workers, case.world.referees)
        initial_count = count_rejections(case)
        case.advance_time(20.0)
        wait_for_work(case, [], 90.0)
        assert count_rejections(case) == initial_count


@pytest.mark.parametrize("is_forged", [False, True])
def test_replicas_that_lag_without_isolation_count_towards_the_majority(tmp_path, is_forged):
    with start_copy_case(tmp_path, replica_counts=[3, 7]) as case:
        case.wait_for_steps(2)
        replicas = case.list_workers(1)
        with mock.patch.object(LinkSurvey, "advance_survey", return_value=False):
            case.faults.cut_links([*case.list_workers(0), *replicas[:3]], replicas[3:])
            case.wait_for_steps(8)
            forged_steps = forge_weights(case, replicas[:3] * is_forged)
            case.advance_time(20.0) if is_forged else case.wait_for_steps(4)
        assert not forged_steps
        assert bool(count_rejections(case)) == is_forged


def count_rejections(case):
    return sum(
        bool(re.search("did not serve|hosts stored", event["reason"])) for event in case.list_events("round_restarted")
    )


def test_slow_download_delays_steps_and_fails_no_round(tmp_path, monkeypatch):
    with start_minority_side(tmp_path) as (case, replicas, _):
        delay_s, call_proxy, initial_count = 18.0, candidates.call_proxy, count_rejections(case)

        async def call_slow_proxy(endpoint, supervisor_id, message, timeout_s):
            chunks = await call_proxy(endpoint, supervisor_id, message, timeout_s)
            await asyncio.sleep(delay_s if chunks.chunks else 0.0)
            return chunks

        monkeypatch.setattr(candidates, "call_proxy", call_slow_proxy)
        step = case.state.step + 3
        case.wait_until(lambda: case.state.step >= step, lambda: f"step {step}", 10 * delay_s)
        wait_for_work(case, replicas, 10 * delay_s)
        assert count_rejections(case) == initial_count


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_colluders_cannot_save_other_weights_while_the_referee_is_down(tmp_path, coordinator_count):
    with start_minority_side(tmp_path, coordinator_count) as (case, colluders, _):
        forged_steps = forge_weights(case, colluders)
        case.remove_machines(case.world.referees)
        case.advance_time(60.0)
        case.restart_machines(case.world.referees)
        case.advance_time(10.0)
        for machine in colluders:
            del machine.worker.replica.saver._compute_tile
        case.wait_for_steps(2)
        assert not forged_steps
