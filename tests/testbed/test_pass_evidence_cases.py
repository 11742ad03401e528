"""A restarted worker answers the checks of the passes that its previous process sent and never submitted."""

import asyncio
from unittest import mock

import pytest

from swarmpipe.protocol.peer_messages import Forward
from swarmpipe.testbed.node.injection import drop_unsynced_writes
from tests.testbed.honest_cases import start_honest_case


def list_pass_outcomes(case, machine):
    node_id = case.get_node(machine).node_id
    verdicts = (event for event in case.list_events("audit_verdict") if event["subject_id"] == node_id)
    return {event["outcome"] for event in verdicts if event["task"] == "ReceiptTask"}


def test_unsubmitted_passes_are_checked_after_a_power_cut(tmp_path):
    with start_honest_case(tmp_path, {"audit_rate": 1.0, "screening": False, "max_staleness": 3}) as case:
        case.wait_for_steps(2)
        machine = max(case.world.workers, key=lambda item: case.get_credit(item).pending)
        machine.worker.replica.submit_update = lambda update: None
        case.wait_for_steps(2)
        assert not list_pass_outcomes(case, machine)
        case.world.kill_machine(machine, is_silent=False)
        drop_unsynced_writes(machine.directory)
        case.world.start_machine(machine)
        case.wait_for_steps(5)  # By then, every unmatched receipt has been sampled.
        balance = case.state.ledger.get_balance(case.get_node(machine).node_id)
        check_ids = set(balance.open_checks)
        case.wait_until(lambda: check_ids.isdisjoint(balance.open_checks), lambda: "the results of the open checks")
    assert list_pass_outcomes(case, machine) & {"passed", "withheld", "failed"} == {"passed"}
    assert case.list_losses() == []


def test_backward_pass_whose_sync_has_failed_is_traced(tmp_path):
    with start_honest_case(tmp_path) as case:
        case.wait_for_steps(1)
        machine = next(item for item in case.world.workers if case.get_node(item).stage_index == 1)
        with mock.patch.object(machine.worker.replica.evidence, "sync_pass", side_effect=OSError) as sync_pass:
            case.wait_until(lambda: sync_pass.called, lambda: "a pass")
        case.wait_for_steps(2)
    expected = case.get_node(machine).node_id, sync_pass.call_args.args[1].batch_id
    assert expected in [(event["node_id"], event["batch_id"]) for event in case.list_events("backward")]


@pytest.mark.parametrize(("snapshot_steps", "max_staleness", "step_interval_s"), [(2, 7, 2.0), (1, 3, 0.5)])
def test_worker_keeps_the_step_of_each_pass_that_can_be_checked(
    tmp_path, snapshot_steps, max_staleness, step_interval_s
):
    run = {"snapshot_steps": snapshot_steps, "max_staleness": max_staleness, "step_interval_s": step_interval_s}
    with start_honest_case(tmp_path, run) as case:
        case.wait_for_steps(1)
        machine, pass_steps = case.world.workers[0], set()
        replica = machine.worker.replica
        replica.submit_update = lambda update: None
        stage, summaries = case.state.stages[case.get_node(machine).stage_index], {}
        for _ in range(case.state.config.revertible_step_count):
            case.wait_for_steps(1)
            pass_steps |= {hop.backward.receipt.weights_step for hop in replica.trainer.hops} - {0}
            summaries |= {summary.step: summary for summary in stage.history}
        held_steps = set(replica.saver.checkpoints.list_held_steps(list(summaries.values())))
    assert pass_steps and pass_steps <= held_steps


def test_passes_continue_during_a_sync_and_no_output_leaves_before_it_ends(tmp_path):
    with start_honest_case(tmp_path, {"max_window_size": 3}) as case:
        case.wait_for_steps(2)
        worker = next(item for item in case.world.workers if case.get_node(item).stage_index == 0).worker
        pipeline, held_ids, is_held = worker.replica.pipeline, set(), True
        sync_pass = pipeline._sync_pass

        async def sync_slowly(effect):
            held_ids.update([effect.hop.batch_id] * is_held)
            while is_held:
                await asyncio.sleep(0.01)
            await sync_pass(effect)

        def list_sent_ids():
            return {item.args[1].ticket.batch_id for item in call.call_args_list if isinstance(item.args[1], Forward)}

        pipeline._sync_pass = sync_slowly
        with mock.patch.object(worker.endpoint, "call", wraps=worker.endpoint.call) as call:
            case.wait_until(lambda: len(held_ids) >= 3, lambda: "three concurrent syncs")
            assert held_ids.isdisjoint(list_sent_ids())
            is_held = False
            case.wait_until(lambda: held_ids <= list_sent_ids(), lambda: "their activations")
