"""Trainers and verifiers on a GPU that is sound, faulty or too small."""

import asyncio
import dataclasses
import weakref

import pytest

from swarmpipe.model.gpu import driver
from swarmpipe.model.gpu.arrays import DeviceArray
from swarmpipe.model.gpu.card import RESERVED_BYTES, Card, open_card
from swarmpipe.model.gpu.driver import DeviceError, DeviceMemoryError
from swarmpipe.model.layout import get_trace_size
from swarmpipe.protocol.audit_messages import Attestation, UpdateTask
from swarmpipe.runtime.errors import UserError
from swarmpipe.verification.verifier import list_convictions, verify_task
from tests.gpu.emulation import corrupt_products, set_emulator_value
from tests.verification.miniature import AUDITOR_ID, SEED, Miniature

SHAPE = {"sequence_length": 64, "microbatch_size": 1, "feed_forward_width": 48, "vocabulary_size": 128}
LONG_PASSES = {"sequence_chunk_count": 2, "weight_gradient_slice_count": 4}


@pytest.fixture
def card(device):
    return Card(device)


def create_swarm(directory, card=None, stage_index=1, strategy=None, precision="int8", **values):
    swarm = Miniature(directory, {stage_index: strategy}, precision, **SHAPE | values)
    if card:
        (trainer := swarm.trainers[stage_index]).weights = None
        trainer.enter_card(card)
        trainer.load_local_weights(0)
    return swarm


def is_on_card(trainer):
    return isinstance(trainer.accumulator, DeviceArray)


def run_update(swarm, stage_index=1):
    swarm.is_cheating = True
    for _ in range(2):
        swarm.run_microbatch()
    return swarm.close_updates()[stage_index]


def verify_on_card(swarm, card, update, attestations=()):
    task = UpdateTask(update.header.stage_index, update.signed_header)
    materials = dataclasses.replace(swarm.create_materials(task.stage_index), card=card)
    verdict = asyncio.run(verify_task(task, SEED, materials, None, attestations))
    return verdict, list_convictions(task, attestations, verdict)


def record_launches(device):
    names, launch_kernel = [], device.launch_kernel
    device.launch_kernel = lambda name, *arguments: (names.append(name), launch_kernel(name, *arguments))
    return names


@pytest.mark.parametrize(("stage_index", "precision"), [(0, "int8"), (1, "int8"), (2, "int8"), (1, "bf16")])
def test_gpu_and_cpu_sign_the_same_update_and_pass_each_others_audits(tmp_path, card, stage_index, precision):
    swarms = [
        create_swarm(tmp_path / name, item, stage_index, precision=precision, **LONG_PASSES)
        for name, item in (("gpu", card), ("cpu", None))
    ]
    for _ in range(2):  # The second has an offset.
        gpu_update, cpu_update = (run_update(swarm, stage_index) for swarm in swarms)
        assert gpu_update.signed_header == cpu_update.signed_header
    assert is_on_card(swarms[0].trainers[stage_index])
    expected, names = swarms[0].verify_update(stage_index, gpu_update), record_launches(card.device)
    actual, _ = verify_on_card(swarms[1], card, cpu_update)
    assert (actual.outcome, actual.witness) == ("passed", expected.witness) and "apply_gate" in names


@pytest.mark.parametrize("strategy", ["under_tolerance", "flip_gradient", "partial_weight_gradient", "random_update"])
def test_cheater_on_a_gpu_is_convicted_by_a_cpu_and_by_a_gpu(tmp_path, card, strategy):
    update = run_update(swarm := create_swarm(tmp_path, card, strategy=strategy))
    assert is_on_card(swarm.trainers[1])
    assert swarm.verify_update(1, update).outcome == verify_on_card(swarm, card, update)[0].outcome == "failed"


def test_card_that_fails_its_first_test_computes_nothing(tmp_path, card):
    card.device.on_failure = (failures := []).append
    corrupt_products(card.device)
    swarm = create_swarm(tmp_path, card)
    assert not is_on_card(swarm.trainers[1])
    assert ["wrong bits in the output of a test hop" in str(error) for error in failures] == [True]
    assert swarm.verify_update(1, run_update(swarm)).outcome == "passed"


@pytest.mark.parametrize("sound_count", range(0, 44, 3))
def test_card_that_becomes_faulty_gets_no_signature_and_the_cpu_takes_over(tmp_path, card, sound_count):
    trainer = (swarm := create_swarm(tmp_path, card, **LONG_PASSES)).trainers[1]
    reference, signer = create_swarm(tmp_path / "cpu", **LONG_PASSES), trainer.context.signer
    statements = [[], []]
    for item, signed in zip((trainer, reference.trainers[1]), statements, strict=True):
        item.context.signer = type("Recorder", (), {"sign": lambda _, s, log=signed: log.append(s) or signer.sign(s)})()
    counts = iter(range(10**6))
    corrupt_products(card.device, lambda: next(counts) >= sound_count)
    with pytest.raises(DeviceError, match="overclocked"):
        for _ in range(2):
            run_update(swarm)
    for _ in range(2):
        run_update(reference)
    assert statements[0] == statements[1][: len(statements[0])]
    card.evict_trainer()
    trainer.load_local_weights(0)
    assert not is_on_card(trainer) and not trainer.hops
    assert swarm.verify_update(1, run_update(swarm)).outcome == "passed"


@pytest.mark.parametrize(("is_lasting", "bit_index"), [(True, 22), (False, 22), (False, 0)])
def test_faulty_gpu_of_a_referee_convicts_nobody(tmp_path, card, is_lasting, bit_index):
    update = run_update(swarm := create_swarm(tmp_path))
    witness = swarm.verify_update(1, update).witness
    attestation = swarm.signers[AUDITOR_ID].sign(Attestation(update.update_id, witness))
    card.verify_stage(swarm.trainers[1].layout)
    counts = iter(range(10**6))
    corrupt_products(card.device, lambda: is_lasting or next(counts) == 3, bit_index)  # the output projection
    verdict, convictions = verify_on_card(swarm, card, update, [attestation])
    assert (verdict.outcome, verdict.witness, convictions) == ("passed", witness, {})


def test_gpu_adds_weight_gradients_while_the_cpu_encodes(tmp_path, card):
    trainer = (swarm := create_swarm(tmp_path, card, **LONG_PASSES)).trainers[1]
    swarm.run_microbatch()
    assert trainer.deferred_job_count == 4
    hops = swarm.run_forward()
    assert trainer.deferred_job_count == 2
    swarm.run_backward(hops)
    assert trainer.deferred_job_count == 4


def test_next_trainer_takes_the_memory_of_the_former(tmp_path, card):
    former = create_swarm(tmp_path / "former", card).trainers[1]
    operations, used_bytes = weakref.ref(former.executor.operations), card.device.count_used_bytes()
    trainer = create_swarm(tmp_path / "next", card).trainers[1]
    assert is_on_card(trainer) and not is_on_card(former)
    assert operations() is None and card.device.count_used_bytes() == used_bytes


def test_card_without_room_for_a_replay_leaves_it_to_the_cpu(tmp_path, card):
    swarm = create_swarm(tmp_path / "cpu")
    card.device.memory_bytes = RESERVED_BYTES + 1.9 * card.verify_stage(swarm.trainers[1].layout)
    trainer = (gpu_swarm := create_swarm(tmp_path / "gpu", card)).trainers[1]
    for _ in range((trace_count := card.count_free_bytes() // get_trace_size(trainer.layout)) + 1):
        gpu_swarm.run_forward()
    assert is_on_card(trainer) and len(trainer.kept_passes) == trace_count > 0
    update, names = run_update(swarm), record_launches(card.device)
    assert verify_on_card(swarm, card, update)[0].outcome == "passed" and not names


def test_replay_takes_the_memory_of_the_newest_traces(tmp_path, card):
    trainer = (swarm := create_swarm(tmp_path / "gpu", card)).trainers[1]
    operations = card.open_replay(trainer.layout)
    card.device.memory_bytes -= card.count_free_bytes() - get_trace_size(trainer.layout)
    del operations
    hops = [swarm.run_forward() for _ in range(3)]
    assert len(trainer.kept_passes) == 3
    update, names = run_update(other := create_swarm(tmp_path / "cpu")), record_launches(card.device)
    assert verify_on_card(other, card, update)[0].outcome == "passed" and names
    assert [items[1] in trainer.kept_passes for items in hops] == [True, False, False]
    for items in hops:
        swarm.run_backward(items)
    assert swarm.verify_update(1, swarm.close_updates()[1]).outcome == "passed"


def test_card_that_is_too_small_says_what_the_stage_needs(tmp_path, card):
    card.device.memory_bytes = RESERVED_BYTES
    assert not is_on_card(create_swarm(tmp_path, card).trainers[1])
    assert isinstance(card.device.failure, DeviceMemoryError) and "needs 0.3 GB" in str(card.device.failure)


def test_failed_allocation_ends_the_pass_and_leaves_the_card_empty(tmp_path, emulated_driver):
    card = open_card("cuda")
    swarm = create_swarm(tmp_path, card, **LONG_PASSES)
    swarm.run_microbatch()
    with set_emulator_value("emulated_memory_bytes", 0), pytest.raises(DeviceMemoryError, match="out of memory"):
        swarm.run_microbatch()
    card.evict_trainer()
    swarm.trainers[1].load_local_weights(0)
    assert swarm.verify_update(1, run_update(swarm)).outcome == "passed"
    card.device.return_memory()
    assert card.device.count_used_bytes() < 2 * swarm.trainers[1].layout.parameter_count  # the sample's


@pytest.mark.parametrize(("name", "expected"), [("gpu", "expected cpu, cuda"), ("cuda:1", "device_count=1")])
def test_unknown_device_is_a_user_error(emulated_driver, name, expected):
    with pytest.raises(UserError, match=expected):
        open_card(name)


def test_old_card_and_missing_kernels_or_driver_are_user_errors(monkeypatch, tmp_path, emulated_driver):
    with set_emulator_value("emulated_capability", 7), pytest.raises(UserError, match="older than the RTX 30"):
        open_card("cuda")
    monkeypatch.setattr(driver, "KERNELS_PATH", tmp_path / "absent")
    with pytest.raises(UserError, match="built with nvcc"):
        open_card("cuda")
    monkeypatch.setattr(driver, "LIBRARY_NAME", str(tmp_path / "absent"))
    with pytest.raises(UserError, match="needs NVIDIA's driver"):
        open_card("cuda")
