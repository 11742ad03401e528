"""Audits of work that declares an exact arithmetic."""

import asyncio

import msgspec
import pytest

from swarmpipe.config.run import RunConfig
from swarmpipe.native.kernels import INSTRUCTION_SETS, SETTINGS
from swarmpipe.protocol.audit_messages import ReceiptTask, UpdateTask
from swarmpipe.verification.evidence import replay_evidence
from swarmpipe.verification.evidence_format import EarlierEvidenceError, is_evidence_intact
from swarmpipe.verification.materials import create_tile_reader
from swarmpipe.verification.verifier import verify_task
from tests.verification.miniature import SEED, Miniature
from tests.verification.test_verifier import verify_forged_header, write_evidence

NEW_BLOCK = {"key_value_head_count": 1, "query_key_norm": True, "norm_gains": True}


@pytest.mark.parametrize("precision", ["fp32", "bf16", "int8"])
def test_portable_auditor_finds_no_differing_bit(tmp_path, monkeypatch, precision):
    swarm = Miniature(tmp_path, precision=precision, sequence_length=32, **NEW_BLOCK)
    updates = swarm.create_updates()
    monkeypatch.setattr(SETTINGS, "excluded_instruction_sets", INSTRUCTION_SETS[:-1])
    witnesses = [swarm.verify_update(index, update).witness for index, update in enumerate(updates)]
    for stage_index, update in enumerate(updates):
        verdict = swarm.verify_update(stage_index, update, is_referee=False)
        assert (verdict.outcome, verdict.witness) == ("passed", witnesses[stage_index]), verdict.reason
        assert swarm.screen_update(stage_index, update).outcome == "passed"


@pytest.mark.parametrize("strategy", ["under_tolerance", "partial_weight_gradient"])
@pytest.mark.parametrize("precision", ["bf16", "int8"])
def test_slight_cheat_fails(tmp_path, strategy, precision):
    swarm = Miniature(tmp_path, {1: strategy}, precision=precision)
    verdict = swarm.verify_update(1, swarm.create_updates()[1], is_referee=False)
    assert verdict.outcome == "failed"


def test_hops_with_alternating_weights_are_replayed_in_the_order_of_the_header(tmp_path):
    swarm = Miniature(tmp_path)
    swarm.create_updates()
    trainer = swarm.trainers[1]
    all_updates = trainer.updates
    for update_count in (3, 1, 2, 3, 1):
        trainer.updates = all_updates[:update_count]
        trainer.load_local_weights()
        swarm.run_microbatch()
    verdict = swarm.verify_update(1, swarm.close_updates()[1])
    assert (verdict.outcome, verdict.errors) == ("passed", {}), verdict.reason


def test_work_that_declares_no_arithmetic_is_no_evidence(tmp_path):
    swarm = Miniature(tmp_path)
    (trainer := swarm.trainers[1]).executor.arithmetic = "inexact"
    update, hop = swarm.create_updates()[1], swarm.run_forward()[1]
    trainer.context.evidence.retain_pass(swarm.config, hop, hop.forward)
    assert swarm.verify_update(1, update, is_referee=False).outcome == "deferred"
    for verdict in (swarm.verify_update(1, update), swarm.verify(ReceiptTask(1, hop.forward.signed_receipt))):
        assert verdict.outcome == "withheld" and "0.5.0" in verdict.reason


def test_stored_evidence_of_inexact_work_is_intact_and_names_its_release(tmp_path, monkeypatch):
    swarm = Miniature(tmp_path)
    (trainer := swarm.trainers[1]).executor.arithmetic = "inexact"
    task, materials = UpdateTask(1, swarm.create_updates()[1].signed_header), swarm.create_materials(1)
    asyncio.run(verify_task(task, SEED, materials))
    stored_values = swarm.config.get_values() | {"arithmetic": "inexact", "inexact_accounts": ["*"]}
    with monkeypatch.context() as patch:
        patch.setattr(RunConfig, "get_values", lambda _: stored_values)
        steps = {0: create_tile_reader(trainer.saved.read_weights(0))}
        evidence_id = write_evidence(path := tmp_path / "node.evidence", task, "", materials, steps)
    assert b"inexact_accounts" in path.read_bytes() and is_evidence_intact(path, evidence_id)
    with pytest.raises(EarlierEvidenceError, match=r"0\.5\.0"):
        replay_evidence(path)


def test_large_stage_leaves_an_arithmetic_that_the_run_refuses_to_the_referee(tmp_path, monkeypatch):
    swarm = Miniature(tmp_path, precision="fp32", arithmetic="int8")
    update = swarm.create_updates()[1]
    outcomes = [swarm.verify_update(1, update, is_referee=is_referee).outcome for is_referee in (False, True)]
    assert outcomes == ["deferred", "passed"]


def test_header_cannot_cover_passes_of_another_arithmetic(tmp_path):
    swarm = Miniature(tmp_path, precision="bf16", arithmetic="fp32")
    header = msgspec.structs.replace(swarm.create_updates()[1].header, arithmetic="fp32")
    verdict = verify_forged_header(swarm, header)
    assert verdict.outcome == "failed" and "has a pass in bf16" in verdict.reason
