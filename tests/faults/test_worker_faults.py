import os
from collections import Counter

import pytest

from swarmpipe.data.writer import write_dataset
from tests.faults.swarm import run_swarm

pytestmark = pytest.mark.swarm


def list_saved_batches(swarm, stage_index):
    records = [record for record in swarm.list_stage_records() if record.stage_index == stage_index]
    return [batch_id for r in records for work in r.work for update in work.updates for batch_id in update.batch_ids]


def test_microbatches_of_killed_and_frozen_workers_are_repaired(tmp_path):
    events = [
        {"at_step": 3, "action": "restart", "stage": 1, "count": 2, "duration_s": 2},
        {"at_step": 6, "action": "pause", "stage": 1, "count": 2, "duration_s": 7},
    ]

    repaired_ids = set()  # Only the repairs before the recovery count. Their last stage can save them a step later.

    def has_recovered(swarm):
        end_time = swarm.find_fault_period(1)[1]
        return swarm.has_saved_work(end_time) and all(
            swarm.find_records("backward", end_time, source=name)
            for index in (0, 1)
            for name in swarm.list_targets(index)
        )

    def is_done(swarm):
        if not repaired_ids and has_recovered(swarm):
            repaired_ids.update(record["batch_id"] for record in swarm.find_records("repaired"))
            assert repaired_ids
        return repaired_ids and repaired_ids.intersection(*(list_saved_batches(swarm, index) for index in range(3)))

    # The long delay keeps microbatches in flight, and the large staleness keeps the repaired ones admissible.
    swarm = run_swarm(tmp_path, [3, 5, 3], events, is_done, run={"max_staleness": 12}, rtt_ms=200)
    assert is_done(swarm)
    frozen_id = swarm.get_node_id(swarm.list_targets(1)[0])
    assert swarm.find_records("member_lost", member_id=frozen_id, reason="silent")


def test_run_pauses_without_holders_and_resumes_when_one_returns(tmp_path):
    events = [{"at_step": 3, "action": "restart", "stage": 1, "duration_s": 5}]
    swarm = run_swarm(tmp_path, [3, 3], events, lambda swarm: swarm.has_saved_work(swarm.find_fault_period(0)[1]))
    start_time, end_time = swarm.find_fault_period(0)
    pause = swarm.find_records("paused", start_time, end_time, stage_index=1)[-1]
    saved_step = swarm.find_records("step_saved", before=end_time)[-1]["step"]
    assert pause["reason"].startswith(f"no connected replica has step {saved_step}")
    assert swarm.find_records("step_proposed", pause["time"], end_time) == []
    assert {swarm.find_records("synced", end_time, source=name)[0]["step"] for name in swarm.list_targets(0)} == {
        saved_step
    }


def test_replicas_move_to_a_stage_that_has_one_copy_left(tmp_path):
    events = [{"at_step": 2, "action": "kill", "stage": 1, "count": 2}]

    def is_done(swarm):
        move_time = swarm.find_time("registered", swarm.find_fault_period(0)[0], stage_index=1)
        return swarm.has_saved_work(move_time)

    swarm = run_swarm(tmp_path, [7, 3], events, is_done, run={"rebalance_after_s": 0})
    state, killed_ids = swarm.load_state(), set(map(swarm.get_node_id, swarm.list_targets(0)))
    counts = Counter(node.stage_index for node in state.nodes.values() if node.node_id not in killed_ids)
    assert min(counts.values()) >= 3
    assert len({holder.node_id for holder in state.stages[1].holders} - killed_ids) >= 3


def test_draining_worker_loses_no_hop_audit_or_optimizer_state(tmp_path):
    events = [{"at_step": 3, "action": "leave", "stage": stage_index, "count": 1} for stage_index in range(3)]

    def is_done(swarm):
        exits = swarm.find_records("exited")
        return len(exits) == 3 and swarm.has_saved_work(exits[-1]["time"])

    swarm = run_swarm(tmp_path, [4, 4, 4], events, is_done, run={"max_staleness": 8})
    state = swarm.load_state()
    for stage_index in range(3):
        (name,) = swarm.list_targets(stage_index)
        credit = state.ledger.get_credit(swarm.get_node_id(name))
        batch_ids = {record["batch_id"] for record in swarm.find_records("backward", source=name)}
        assert batch_ids and batch_ids <= set(list_saved_batches(swarm, stage_index))
        assert (credit.open_audit_count, credit.void) == (0, 0)
        assert state.stages[stage_index].optimizer.reset_count == 0


def test_crashes_and_a_full_disk_void_no_honest_credit(tmp_path):
    events = [
        {"at_step": 2, "action": "fill_disk", "stage": 0, "count": 2, "duration_s": 5},
        {"at_step": 3, "action": "restart", "stage": 0, "duration_s": 5},
        {"at_step": 7, "action": "restart", "stage": 1, "count": 2, "duration_s": 1},
    ]

    def is_done(swarm):
        end_time = max(swarm.find_fault_period(index)[1] for index in range(len(events)))
        if len(swarm.find_records("step_saved", end_time)) < 8:
            return False
        state = swarm.load_state()  # Final credit lags by twice the audit backlog, which grows on a slow machine.
        return all(credit.final or credit.void for credit in map(state.ledger.get_credit, state.nodes))

    swarm = run_swarm(tmp_path, [5, 5], events, is_done, run={"audit_rate": 1.0})
    state = swarm.load_state()
    assert swarm.find_records("audit_forfeited") == swarm.find_records("audit_unverified") == []
    for node_id in state.nodes:
        credit = state.ledger.get_credit(node_id)
        assert credit.void == 0 and credit.final > 0


def test_no_batch_repeats_within_an_epoch_under_faults(tmp_path):
    dataset = tmp_path / "dataset"
    documents = (os.urandom(1024) for _ in range(100))
    write_dataset(dataset, documents, vocabulary_size=256, tokenizer_json=None, heldout_fraction=0.3)
    events = [
        {"at_step": 2, "action": "restart", "stage": 0, "count": 1, "duration_s": 1},
        {"at_step": 3, "action": "pause", "stage": 1, "count": 1, "duration_s": 6},
        {"at_step": 4, "action": "fill_disk", "stage": 0, "count": 1, "duration_s": 3},
        {"at_step": 5, "action": "partition", "direction": "outbound", "stage": 1, "count": 1, "duration_s": 5},
        {"at_step": 9, "action": "restart", "target": "leader"},
    ]

    def is_done(swarm):
        end_time = max(swarm.find_fault_period(index)[1] for index in range(len(events)))
        return swarm.has_saved_work(end_time) and swarm.find_records("step_saved")[-1]["token_count"] > 300 * 1024

    swarm = run_swarm(tmp_path, [5, 5], events, is_done, dataset=dataset)
    state = swarm.load_state()
    for stage_index in range(2):
        batch_ids = list_saved_batches(swarm, stage_index)  # an id names both the epoch and the batch
        assert len(set(batch_ids)) == len(batch_ids) > 3 * state.batches_per_epoch
    records = swarm.list_stage_records()
    stalenesses = {r.step - 1 - update.version for r in records for work in r.work for update in work.updates}
    assert max(stalenesses) <= state.config.pipeline.max_staleness
