import asyncio
import contextlib
import itertools
import time

import msgspec
import numpy as np
import pytest
from blake3 import blake3

from swarmpipe.optimization.contributions import encode_contribution
from swarmpipe.optimization.outer import aggregate_tile
from swarmpipe.protocol.audit_messages import (
    Attestation,
    ContributionTask,
    ReceiptTask,
    ScreenTask,
    TileTask,
    UpdateTask,
)
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.encoding import decode, encode, pack_ids
from swarmpipe.protocol.peer_messages import Chunks
from swarmpipe.protocol.work import (
    Admission,
    AggregateInput,
    AggregateStatement,
    ContributionStatement,
    HopRecord,
    ProofStatement,
    Receipt,
)
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.testbed.cheaters.factory import COMPONENTS
from swarmpipe.testbed.cheaters.names import ALL_STRATEGIES
from swarmpipe.testbed.cheaters.updates import negate_contribution, negate_tile
from swarmpipe.verification.evidence import create_header, replay_evidence
from swarmpipe.verification.evidence_keys import fetch_evidence_file
from swarmpipe.verification.materials import MissingWeightsError, create_tile_reader
from swarmpipe.verification.screens import Screen
from swarmpipe.verification.stored_evidence import collect_chunks, put_evidence, put_evidence_weights
from swarmpipe.verification.verifier import list_convictions, verify_task
from swarmpipe.worker.auditor import WorkerReplayer
from tests.store.memory import MemoryStore
from tests.verification.miniature import AUDITOR_ID, NODE_IDS, SEED, Miniature

replace = msgspec.structs.replace


@pytest.fixture
def swarm(tmp_path):
    return Miniature(tmp_path)


def test_every_strategy_has_an_implementation():
    assert set(COMPONENTS) == set(ALL_STRATEGIES)


@pytest.mark.parametrize("precision", ["fp32", "bf16"])
@pytest.mark.parametrize("bits", [4, 8])
def test_honest_updates_pass_audits_and_screens(tmp_path, precision, bits):
    swarm = Miniature(tmp_path, precision=precision, update_bits=bits)
    for stage_index, update in enumerate(swarm.create_updates()):
        verdict = swarm.verify_update(stage_index, update)
        assert verdict.outcome == "passed", verdict.reason
        assert swarm.screen_update(stage_index, update).outcome == "passed"


@pytest.mark.parametrize(
    ("strategy", "stage_index", "kind", "is_screened"),
    [
        ("zero_activation", 1, "activation", True),
        ("noise_activation", 0, "activation", True),
        ("skip_layers", 0, "activation", True),
        ("skip_layers", 1, "activation", True),
        ("skip_layers", 2, "gradient", True),
        ("cached_output", 1, "activation", True),
        ("flip_gradient", 1, "gradient", True),
        ("flip_gradient", 0, "update", False),
        ("random_update", 1, "update", True),
        ("zero_update", 2, "update", True),
        ("copy_update", 1, "update", False),
        ("scaled_activation", 1, "activation", False),
        ("corrupt_token", 1, "activation", False),
        ("frame_neighbour", 0, "activation", True),
        ("label_flip", 2, "gradient", True),
        ("false_loss", 2, "loss", False),
    ],
)
def test_cheater_is_convicted_and_its_neighbours_pass(tmp_path, strategy, stage_index, kind, is_screened):
    swarm = Miniature(tmp_path, {stage_index: strategy}, precision="bf16")
    updates = swarm.create_updates()
    for index, update in enumerate(updates):
        verdict = swarm.verify_update(index, update)
        if index == stage_index:
            assert verdict.outcome == "failed"
            assert kind in verdict.reason
        else:
            assert verdict.outcome == "passed", verdict.reason
    if is_screened:
        assert swarm.screen_update(stage_index, updates[stage_index]).outcome == "failed"


def test_both_adjacent_colluders_are_convicted(tmp_path):
    swarm = Miniature(tmp_path, {0: "collude_adjacent", 1: "collude_adjacent"})
    outcomes = [swarm.verify_update(index, update).outcome for index, update in enumerate(swarm.create_updates())]
    assert outcomes == ["failed", "failed", "passed"]


def test_weights_older_than_the_receipt_names_are_convicted(swarm):
    swarm.create_updates()
    trainer = swarm.trainers[1]
    trainer.load_executor(0, (), 1.0)
    trainer.executor.load_weights(trainer.saved.read_weights(0) + np.float32(0.004))
    swarm.run_microbatch()
    assert swarm.verify_update(1, swarm.close_updates()[1]).outcome == "failed"


def test_one_forged_tile_fails_every_check_of_its_update(tmp_path):
    swarm = Miniature(tmp_path, tile_rows=16)
    update = swarm.create_updates()[1]
    for tile in swarm.trainers[1].layout.tiles[::7]:
        chunks = list(update.tiles.chunks)
        chunks[tile.index] = negate_tile(tile, chunks[tile.index], swarm.config.optimizer.update_bits)
        verdict = verify_forged_header(swarm, replace(update.header, tiles_root=Blob(chunks).root))
        assert verdict.reason == "update 2 differs from its replay"


@pytest.mark.parametrize("is_honest", [True, False])
def test_update_names_a_bounded_number_of_local_weights(tmp_path, monkeypatch, is_honest):
    swarm = Miniature(tmp_path, local_steps=1, max_staleness=1)
    swarm.create_updates()
    if not is_honest:
        monkeypatch.setattr("swarmpipe.worker.pipeline.trainer.has_too_many_weights", lambda *arguments: False)
    trainer, updates = swarm.trainers[1], swarm.trainers[1].updates
    with pytest.raises(UnavailableError) if is_honest else contextlib.nullcontext():
        for mask in itertools.product((True, False), repeat=len(updates)):
            trainer.updates = tuple(itertools.compress(updates, mask))
            trainer.load_local_weights()
            swarm.run_microbatch()
    verdict = swarm.verify_update(1, trainer.close_update()[0])
    assert verdict.reason == ("" if is_honest else "update 3 names more local weights than one update may")


def test_offset_of_an_update_that_no_supervisor_admitted_is_convicted(swarm):
    swarm.sign_admission = lambda update_id, is_sampled: swarm.signers[101].sign(Admission(update_id, is_sampled))
    verdict = swarm.verify_update(1, swarm.create_updates()[1])
    assert verdict.outcome == "failed" and "invalid signature" in verdict.reason


def test_pass_that_is_in_no_update_is_screened_and_checked_by_itself(tmp_path):
    swarm = Miniature(tmp_path, {1: "noise_activation"})
    for is_cheating, expected in ((False, "passed"), (True, "failed")):
        swarm.is_cheating = is_cheating
        hop = swarm.run_forward()[1]
        swarm.trainers[1].context.evidence.retain_pass(swarm.config, hop, hop.forward)
        signed = hop.forward.signed_receipt
        for task in (ScreenTask(1, signed, 0, signed, []), ReceiptTask(1, signed)):
            assert swarm.verify(task).outcome == expected


@pytest.mark.parametrize("strategies", [{}, {1: "scaled_activation"}], ids=["honest", "forged"])
def test_attestation_convicts_its_auditor_unless_it_has_the_referees_witness(tmp_path, strategies):
    swarm = Miniature(tmp_path, strategies)
    task = UpdateTask(1, swarm.create_updates()[1].signed_header)
    verdict, witness = swarm.verify(task), swarm.verify(task, is_referee=False, precision="bf16").witness
    for claimed in (witness, b"", hash_bytes(b"")):
        attestation = swarm.signers[AUDITOR_ID].sign(Attestation(task.get_evidence_id(), claimed))
        expected_ids = [101] * bool(strategies) + [AUDITOR_ID] * (claimed != witness)
        assert list(list_convictions(task, [attestation], verdict)) == expected_ids


@pytest.mark.parametrize(
    ("signer_id", "claimed_id", "expected"), [(0, 0, "another input"), (101, 101, "its path"), (101, 100, "signature")]
)
def test_correct_pass_on_an_invented_input_is_convicted(swarm, signer_id, claimed_id, expected):
    trainer, hop = swarm.trainers[1], swarm.run_forward()[1]
    hop.input = hop.forward.output
    if signer_id:
        upstream = replace(hop.upstream.read(Receipt), output_root=hop.input.root)
        hop.upstream = replace(swarm.signers[signer_id].sign(upstream), signer_id=claimed_id)
    trainer.run_forward(hop)
    trainer.context.evidence.retain_pass(swarm.config, hop, hop.forward)
    verdict = swarm.verify(ReceiptTask(1, hop.forward.signed_receipt))
    assert verdict.outcome == "failed" and expected in verdict.reason


def resign_receipt(swarm, signed, **changes):
    return swarm.signers[signed.signer_id].sign(replace(signed.read(Receipt), **changes))


RECORD_FORGERIES = {
    "another input than stage 0": lambda s, r: replace(r, forward=resign_receipt(s, r.forward, input_root=b"x" * 32)),
    "another activation": lambda s, r: replace(r, forward=resign_receipt(s, r.forward, output_root=b"x" * 32)),
    "another input than stage 2": lambda s, r: replace(
        r, backward=resign_receipt(s, r.backward, gradient_root=b"x" * 32)
    ),
    "relabelled": lambda s, r: replace(r, backward=resign_receipt(s, r.backward, version=1, weights_step=1)),
    "altered the path": lambda s, r: replace(r, backward=resign_receipt(s, r.backward, path=pack_ids(NODE_IDS * 2))),
    "not on its path": lambda s, r: replace(r, backward=resign_receipt(s, r.backward, path=pack_ids(NODE_IDS[1:]))),
    "grant for another path": lambda s, r: replace(r, forward=None),
    "another input": lambda s, r: replace(r, sent=resign_receipt(s, r.backward, input_root=b"x" * 32)),
    "differs from its replay": lambda s, r: replace(r, sent=resign_receipt(s, r.backward, output_root=b"x" * 32)),
    "another batch": lambda s, r: replace(r, backward=resign_receipt(s, r.backward, token_digest=b"x" * 32)),
    "does not name the source": lambda s, r: replace(r, upstream=replace(r.upstream, signature=bytes(64))),
    "invalid signature": lambda s, r: replace(r, forward=replace(r.forward, signature=bytes(64))),
}


def verify_forged_header(swarm, header):
    return swarm.verify(UpdateTask(1, swarm.signers[101].sign(header)))


@pytest.mark.parametrize("expected_reason", RECORD_FORGERIES)
def test_forged_hop_record_is_convicted(swarm, expected_reason):
    update = swarm.create_updates()[1]
    first, second = update.hop_records.chunks
    forged = RECORD_FORGERIES[expected_reason](swarm, decode(first, HopRecord))
    records = swarm.trainers[1].context.evidence.register(Blob([encode(forged), second]))
    verdict = verify_forged_header(swarm, replace(update.header, hops_root=records.root))
    assert verdict.outcome == "failed"
    assert expected_reason in verdict.reason


@pytest.mark.parametrize(
    ("changes", "expected_reason"),
    [
        ({"version": 1}, "version=1"),
        ({"dependencies": pack_ids([101, 102])}, "omits its dependency on node 100"),
        ({"batch_ids": [4, 77]}, "another batch"),
    ],
)
def test_forged_header_is_convicted(swarm, changes, expected_reason):
    verdict = verify_forged_header(swarm, replace(swarm.create_updates()[1].header, **changes))
    assert verdict.outcome == "failed"
    assert expected_reason in verdict.reason


@pytest.mark.parametrize(
    ("fault", "expected_outcome"),
    [("missing", "withheld"), ("corrupt", "withheld"), ("offline", "unanswered"), ("slow", "unanswered")],
)
def test_data_that_is_not_served_never_convicts(tmp_path, fault, expected_outcome):
    swarm = Miniature(tmp_path, {1: "noise_activation"})
    update = swarm.create_updates()[1]

    async def request_chunks(request):
        reply = await swarm.request_chunks(1, request)
        if request.root != update.hop_records.root:
            return reply
        if fault == "offline":
            raise UnavailableError("timeout")
        if fault == "slow":
            await asyncio.sleep(60)
        return Chunks([] if fault == "missing" else [chunk[::-1] for chunk in reply.chunks], reply.digests)

    verdict = swarm.verify_update(1, update, request_chunks=request_chunks, timeout_s=1.0 if fault == "slow" else None)
    assert verdict.outcome == expected_outcome


def test_verdict_omits_the_path_of_a_failed_file(swarm):
    update, materials = swarm.create_updates()[1], swarm.create_materials(1)

    async def open_step(step):
        raise OSError(28, "No space left on device", "/home/ada/weights")

    materials.replayer.open_step = open_step
    verdict = asyncio.run(verify_task(UpdateTask(1, update.signed_header), SEED, materials))
    assert verdict.outcome == "deferred" and "No space" in verdict.reason and "/home" not in verdict.reason


@pytest.mark.parametrize(
    ("error", "expected_outcome"),
    [(MissingWeightsError("pruned"), "missing_step"), (OSError("disk full"), "deferred"), (None, "deferred")],
    ids=["pruned step", "full disk", "late step"],
)
def test_failure_of_the_verify_blames_nobody(swarm, error, expected_outcome):
    update = swarm.create_updates()[1]

    async def request_chunks(request):
        await asyncio.sleep(0 if request.root == update.hop_records.root else 60)
        return await swarm.request_chunks(1, request)

    materials = swarm.create_materials(1, request_chunks=request_chunks)
    open_step, deadline = materials.replayer.open_step, time.monotonic() + 0.8

    async def open_late_step(step):
        if error:
            raise error
        await asyncio.sleep(deadline - time.monotonic())  # a download is then open when the task times out
        return await open_step(step)

    materials.replayer.open_step = open_late_step
    verdict = asyncio.run(verify_task(UpdateTask(1, update.signed_header), SEED, materials, timeout_s=1.0))
    assert verdict.outcome == expected_outcome


@pytest.mark.parametrize(("weights_step", "expected_outcome"), [(3, "missing_step"), (4, "withheld")])
def test_receipt_cannot_obtain_a_waiver_by_naming_a_step_that_is_not_pinned(swarm, weights_step, expected_outcome):
    update = swarm.create_updates()[1]
    record = decode(update.hop_records.chunks[0], HopRecord)
    forged = replace(record, backward=resign_receipt(swarm, record.backward, weights_step=weights_step))
    records = swarm.trainers[1].context.evidence.register(Blob([encode(forged), update.hop_records.chunks[1]]))
    verdict = verify_forged_header(swarm, replace(update.header, hops_root=records.root))
    assert verdict.outcome == expected_outcome


def is_unreplayed_pass_convicted(swarm, task, verdict):
    """The auditor attests the witness of a replay that has computed nothing."""
    attestation = swarm.signers[102].sign(Attestation(task.statement.compute_id(), blake3().digest()))
    return 102 in list_convictions(task, [attestation], verdict)


@pytest.mark.parametrize(
    ("fault", "expected_id"),
    [
        ("", 0),
        ("sum", 101),
        *((fault, 100) for fault in ("payload", "state", "bit", "weight", "doubled", "unadmitted")),
    ],
)
@pytest.mark.parametrize("bits", [{}, {"contribution_bits": 1, "whiten_contributions": True, "published_bits": 0.5}])
def test_tile_audit_blames_the_aggregator_or_the_contributor(tmp_path, bits, fault, expected_id):
    swarm = Miniature(tmp_path, **bits)
    update, config, tile = swarm.create_updates()[1], swarm.config, swarm.trainers[1].layout.tiles[2]
    contribution = encode_contribution(config, tile, [update.tiles.chunks[2]], [2])
    if fault == "sum":
        contribution = negate_contribution(config, tile, contribution)
    signed = swarm.signers[101].sign(ContributionStatement(b"round", 2, [update.update_id], hash_bytes(contribution)))
    inputs = [AggregateInput(signed, [9 if fault == "weight" else 2], contribution)] * (1 + (fault == "doubled"))
    payload, state = aggregate_tile(config, tile, [(item.payload, item.hop_counts) for item in inputs], None)
    if fault == "payload":
        payload = negate_tile(tile, payload, config.optimizer.published_bits)
    if fault == "bit":
        state = state[:-1] + bytes([state[-1] ^ 1])
    if fault == "state":
        state = aggregate_tile(config, tile, [(contribution, [2])], state)[1]
    blobs = [Blob(list(map(encode, inputs))), Blob([state]), Blob([payload])]
    blobs = list(map(swarm.trainers[0].context.evidence.register, blobs))
    statement = AggregateStatement(
        b"round", 1, 2, pack_ids([101] * len(inputs)), blobs[0].root, b"", blobs[1].root, hash_bytes(payload)
    )
    admitted = {} if fault == "unadmitted" else {101: [(update.update_id, 2)]}
    task = TileTask(1, swarm.signers[100].sign(statement), admitted, sampled_contributors={2: [101]})
    verdict = swarm.verify(task, request_chunks=lambda request: swarm.request_chunks(0, request))
    if verdict.outcome == "passed":
        assert verdict.contributions == [signed]
        assert is_unreplayed_pass_convicted(swarm, task, verdict)
        verdict = swarm.verify(task := ContributionTask(1, signed))
        assert is_unreplayed_pass_convicted(swarm, task, verdict)
    assert verdict.outcome == ("failed" if fault else "passed"), verdict.reason
    assert list(list_convictions(task, [], verdict)) == ([expected_id] if fault else [])


def test_audit_leaves_the_trainers_executor_unchanged(swarm, monkeypatch):
    update, trainer = swarm.create_updates()[1], swarm.trainers[1]
    inputs = np.random.default_rng(0).standard_normal((1, 32, swarm.config.model.width), np.float32)
    expected_output = trainer.executor.forward(inputs)

    class Immediate:
        async def run(self, urgency, kind, function):
            return function()

        async def wait_until(self, predicate, timeout_s):
            return predicate()

    trainer.context.compute = trainer.context.changes = Immediate()
    materials = swarm.create_materials(1, is_referee=False)
    replayer = WorkerReplayer(trainer.context, trainer, is_screen=False)
    materials = type(materials)(**vars(materials) | {"replayer": replayer})
    assert asyncio.run(verify_task(UpdateTask(1, update.signed_header), SEED, materials)).outcome == "passed"
    assert np.array_equal(trainer.executor.forward(inputs), expected_output)


def write_evidence(path, task, reason, materials, steps):
    """Pass the evidence against node 101 through a store that does not have its steps. Return its id."""
    store, (header, _) = MemoryStore(), create_header(task, SEED, [], 101, reason, materials, steps)
    asyncio.run(put_evidence_weights(store, header, steps))
    evidence_id = asyncio.run(put_evidence(store, header, collect_chunks(materials.fetcher)))
    assert asyncio.run(fetch_evidence_file(store, None, evidence_id, path, path.parent))
    return evidence_id


def test_evidence_file_replays_alone_and_detects_tampering(tmp_path):
    swarm = Miniature(tmp_path, {1: "scaled_activation"})
    task, materials = UpdateTask(1, swarm.create_updates()[1].signed_header), swarm.create_materials(1)
    verdict, path = asyncio.run(verify_task(task, SEED, materials)), tmp_path / "node.evidence"
    steps = {0: create_tile_reader(swarm.trainers[1].saved.read_weights(0))}
    evidence_id = write_evidence(path, task, verdict.reason, materials, steps)
    replay = replay_evidence(path)
    assert replay.is_confirmed and replay.evidence_id == evidence_id
    assert verdict.reason in str(replay)

    data = path.read_bytes()
    for name, damaged in {"truncated": data[:-1], "weights": data[:-1] + bytes([data[-1] ^ 1]), "empty": b""}.items():
        (tmp_path / name).write_bytes(damaged)
        with pytest.raises(UserError, match="not an intact evidence file"):
            replay_evidence(tmp_path / name)
    position = data.rindex(next(iter(materials.fetcher.ranges.values()))[0])
    (tmp_path / "chunk").write_bytes(data[:position] + b"\0" + data[position + 1 :])
    with pytest.raises(UserError, match="not an intact evidence file: chunk"):
        replay_evidence(tmp_path / "chunk")


@pytest.mark.parametrize(("errors", "expected"), [((1.0, 0.0), "passed"), ((1.0, 1.0), "failed")])
def test_alarm_on_an_update_tile_needs_two_hops(swarm, monkeypatch, errors, expected):
    update, batch_ids = swarm.create_updates()[1], []
    measure_backward = Screen._measure_backward

    async def replace_error(screen, signed):
        batch_id, _ = await measure_backward(screen, signed)
        batch_ids.append(batch_id)
        return batch_id, {"screen_update": errors[len(batch_ids) - 1]}

    monkeypatch.setattr(Screen, "_measure_backward", replace_error)
    assert swarm.screen_update(1, update).outcome == expected
    assert batch_ids == update.header.batch_ids


@pytest.mark.parametrize(("signer_id", "is_other_statement"), [(None, False), (101, False), (100, True)])
def test_accuser_cannot_convict_an_aggregator_by_replacing_its_proof(swarm, signer_id, is_other_statement):
    root = bytes(32)
    signed = swarm.signers[100].sign(AggregateStatement(b"round", 1, 2, pack_ids([101]), root, b"", root, root, root))
    statement = ProofStatement(root if is_other_statement else signed.compute_id(), b"seed", root)
    task = TileTask(1, signed, {101: [(root, 2)]}, proof=signer_id and swarm.signers[signer_id].sign(statement))
    assert swarm.verify(task, request_chunks=lambda request: swarm.request_chunks(0, request)).outcome == "deferred"
