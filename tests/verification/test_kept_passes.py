"""Passes whose segments, traces and gradients were computed with different weights."""

import asyncio
import itertools

import msgspec
import pytest

from swarmpipe.model.stage_pass import StagePass
from swarmpipe.protocol.audit_messages import ReceiptTask
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.worker.auditor import WorkerReplayer
from swarmpipe.worker.compute import ComputeThread
from swarmpipe.worker.memory import BASE_HOP_COUNT, get_hop_bytes
from tests.model.stages import NEW_BLOCK
from tests.verification.miniature import Miniature


def create_swarm(tmp_path, precision="int8", **overrides):
    """Return stages whose local weights change before every segment."""
    swarm = Miniature(tmp_path, precision=precision, sequence_length=64, sequence_chunk_count=2, **overrides)
    swarm.create_updates()
    for trainer in swarm.trainers:
        change_weights_before_segments(trainer)
    return swarm


def change_weights_before_segments(trainer):
    all_updates, update_counts = trainer.updates, itertools.cycle([1, 3, 2])

    def wrap_method(method):
        def run_segment(*arguments):
            trainer.updates = all_updates[: next(update_counts)]
            trainer.load_local_weights()
            return method(*arguments)

        return run_segment

    for name in ("run_forward", "run_recompute", "run_backward"):
        setattr(trainer, name, wrap_method(getattr(trainer, name)))


@pytest.mark.parametrize("precision", ["bf16", "int8"])
@pytest.mark.parametrize("is_kept", [True, False])
def test_update_replays_exactly_with_one_forward_computation_for_a_kept_trace(
    tmp_path, precision, is_kept, monkeypatch
):
    swarm = create_swarm(tmp_path, precision, kept_activation_mib=64 * is_kept, **NEW_BLOCK)
    microbatches = [swarm.run_forward() for _ in range(5)]
    for hops in reversed(microbatches):
        swarm.run_backward(hops)
    if is_kept:
        monkeypatch.delattr(StagePass, "recompute")
    for stage_index, update in enumerate(swarm.close_updates()):
        verdict = swarm.verify_update(stage_index, update)
        assert (verdict.outcome, verdict.errors) == ("passed", {}), verdict.reason
        assert not swarm.trainers[stage_index].kept_passes


def test_trace_that_an_audit_displaced_is_recomputed(tmp_path):
    swarm = create_swarm(tmp_path)
    hops, trainer = swarm.run_forward(), swarm.trainers[1]
    budget = trainer.context.evidence.heap_budget
    assert hops[1] in trainer.kept_passes
    budget.reserve_bytes(swarm, budget.max_bytes)
    assert hops[1] not in trainer.kept_passes
    swarm.run_backward(hops)
    assert swarm.verify_update(1, swarm.close_updates()[1]).outcome == "passed"


def test_unsaved_hops_beyond_the_estimate_count_against_the_heap_budget(tmp_path):
    swarm = Miniature(tmp_path, sequence_length=32, microbatch_size=1)
    trainer = swarm.trainers[1]
    budget = trainer.context.evidence.heap_budget
    for _ in range(BASE_HOP_COUNT):
        swarm.run_microbatch()
    update = swarm.close_updates()[1]
    assert budget.count_free_bytes() == budget.max_bytes
    swarm.run_microbatch()
    assert budget.count_free_bytes() == budget.max_bytes - get_hop_bytes(trainer.layout)
    trainer.context.view.min_version, trainer.context.depends_on_flagged = 0, lambda path: False
    trainer.rebase(0, update.header.sequence)
    assert budget.count_free_bytes() == budget.max_bytes


@pytest.mark.parametrize(
    ("change_ids", "expected"),
    [
        (lambda ids: ids[32:64] + ids[:32] + ids[64:], "differs from its replay"),
        (lambda ids: ids[:64] + ids[96:] + ids[64:96], "differs from its replay"),
        (lambda ids: ids[:64], "does not name the weights of each segment"),
    ],
)
def test_backward_receipt_that_names_other_weights_fails(tmp_path, change_ids, expected):
    swarm = create_swarm(tmp_path)
    receipt = (hops := swarm.run_microbatch())[1].backward.receipt
    forged = swarm.signers[101].sign(msgspec.structs.replace(receipt, weights_ids=change_ids(receipt.weights_ids)))
    swarm.trainers[1].context.evidence.retain_pass(swarm.config, hops[1], hops[1].backward)
    verdict = swarm.verify(ReceiptTask(1, forged))
    assert verdict.outcome == "failed" and expected in verdict.reason


def test_audit_without_free_memory_waits_for_the_next_step(tmp_path):
    trainer = Miniature(tmp_path, step_interval_s=600).trainers[1]
    context, budget = trainer.context, trainer.context.evidence.heap_budget

    async def reserve_memory():
        async with WorkerReplayer(context, trainer, is_screen=False).reserve_memory(budget.max_bytes):
            return budget.count_free_bytes()

    async def run_audit():
        context.compute, context.changes = ComputeThread(), Notifier()
        budget.reserve_bytes(trainer, 1)
        task = asyncio.create_task(reserve_memory())
        await asyncio.sleep(0)
        assert not task.done() and not context.compute.queued_count
        trainer.rebase(0, -1)
        context.changes.notify()
        assert (await task, budget.count_free_bytes()) == (0, budget.max_bytes)
        context.compute.stop()

    asyncio.run(run_audit())
