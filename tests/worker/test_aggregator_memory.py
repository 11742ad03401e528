"""An aggregator of a whole stage stays within its heap budget."""

import asyncio

import pytest

from swarmpipe.optimization.contribution_format import get_contribution_size
from swarmpipe.optimization.state import get_state_size
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.session_messages import RoundPlan, RoundSchedule, TileDuty
from swarmpipe.storage.blob_directory import BlobDirectory
from swarmpipe.storage.spill import HeapBudget
from tests.worker.test_averaging import LAYOUT, NEVER_S, NODE_IDS, TIMEOUT_S, open_stage

MAX_HEAP_BYTES = sum(map(get_state_size, LAYOUT.tiles)) // 4  # The real one would hold the whole stage of `tiny`.


def count_heap_bytes(blob):
    return sum(len(chunk) for chunk in blob.chunks if type(memoryview(chunk).obj) is bytes)


async def run_round(stage, step, parent_roots, is_sketched):
    """Return the statements of the first node, which aggregates every tile, once their evidence is synced."""
    owner, round_id = stage.nodes[0], bytes([step]) * 32
    contributors = {node.context.node_id: [(node.update.update_id, 1)] for node in stage.nodes}
    duties, schedule = (
        [TileDuty(NODE_IDS[0], root) for root in parent_roots],
        RoundSchedule(NEVER_S, NEVER_S, TIMEOUT_S),
    )
    plan = RoundPlan(round_id, step, stage.contacts, contributors, duties, schedule, is_sketched=is_sketched)
    for node in stage.nodes:
        node.averager.start_round(plan)
    statements = await owner.receive_statements()
    if is_sketched:
        owner.averager.round.aggregator.prover.seed.set_result(bytes(32))
        assert (await owner.reports.get()).opened_count == 0
    return sorted(statements, key=lambda statement: statement.tile_index)


@pytest.mark.parametrize(("max_bytes", "is_sketched"), [(0, False), (0, True), (1 << 30, False)])
def test_states_and_evidence_leave_the_heap_only_beyond_the_budget(tmp_path, monkeypatch, max_bytes, is_sketched):
    for module in ("swarmpipe.storage.spill", "swarmpipe.worker.averaging.aggregator"):
        monkeypatch.setattr(f"{module}.MAX_HEAP_BYTES", MAX_HEAP_BYTES, raising=False)
    monkeypatch.setattr("swarmpipe.worker.averaging.aggregator.BATCH_BYTES", 2 * MAX_HEAP_BYTES, raising=False)

    async def run():
        async with open_stage(tmp_path) as stage:
            averager, evidence = stage.nodes[0].averager, stage.nodes[0].context.evidence
            evidence.heap_budget.max_bytes = max_bytes
            statements = await run_round(stage, 1, [b""] * len(LAYOUT.tiles), is_sketched)
            statements = await run_round(stage, 2, [item.state_root for item in statements], is_sketched)
            roots = [root for item in statements for root in (item.parent_state_root, item.state_root)]
            roots += [item.sum_root or item.inputs_root for item in statements]
            blobs = list(map(evidence.get, roots))
            assert [Blob(blob.chunks[:]).root for blob in blobs] == roots
            heap_bytes = sum(map(count_heap_bytes, blobs))
            if max_bytes:
                assert heap_bytes == sum(blob.byte_count for blob in blobs)
            else:
                assert heap_bytes <= 2 * MAX_HEAP_BYTES  # the remainders of both rounds
            free_bytes = evidence.heap_budget.count_free_bytes()
            averager.release_inputs(2)
            released_bytes = evidence.heap_budget.count_free_bytes() - free_bytes
            assert released_bytes >= len(NODE_IDS) * get_contribution_size(LAYOUT)

    asyncio.run(run())


def test_batch_spills_the_blobs_that_were_read_from_small_files(tmp_path):
    directory, budget = BlobDirectory(tmp_path / "states"), HeapBudget(1 << 30, tmp_path)
    states = [Blob([bytes([index]) * (1 << 20)]) for index in range(10)]
    for state in states:
        directory.put(state, durable=False)
    blobs = [directory.get_verified(state.root) for state in states]
    budget.add_batch(blobs)
    assert budget.count_free_bytes() == (1 << 30) - (10 << 20)
    budget.spill_excess(1 << 30)
    assert sum(map(count_heap_bytes, blobs)) == 0
    assert [Blob(blob.chunks[:]).root for blob in blobs] == [state.root for state in states]
