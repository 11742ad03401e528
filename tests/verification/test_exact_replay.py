"""Audits of work that declares an exact arithmetic."""

import msgspec
import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.native.kernels import INSTRUCTION_SETS, SETTINGS
from swarmpipe.protocol.work import is_arithmetic_allowed
from tests.verification.miniature import Miniature
from tests.verification.test_verifier import verify_forged_header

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
def test_cheat_within_the_tolerances_fails(tmp_path, strategy, precision):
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


def test_only_the_referee_replays_inexact_work(tmp_path):
    swarm = Miniature(tmp_path, precision="bf16", device="torch", arithmetic="int8", inexact_accounts=["*"])
    for stage_index, update in enumerate(swarm.create_updates()):
        assert swarm.verify_update(stage_index, update, is_referee=False).outcome == "deferred"
        verdict = swarm.verify_update(stage_index, update)
        assert verdict.outcome == "passed", verdict.reason


def test_large_stage_leaves_an_arithmetic_that_the_run_refuses_to_the_referee(tmp_path, monkeypatch):
    swarm = Miniature(tmp_path, precision="fp32", arithmetic="int8")
    update = swarm.create_updates()[1]
    outcomes = [swarm.verify_update(1, update, is_referee=is_referee).outcome for is_referee in (False, True)]
    assert outcomes == ["deferred", "passed"]


def test_exact_header_cannot_cover_inexact_passes(tmp_path):
    swarm = Miniature(tmp_path, device="torch")
    header = msgspec.structs.replace(swarm.create_updates()[1].header, arithmetic="fp32")
    verdict = verify_forged_header(swarm, header)
    assert verdict.outcome == "failed" and "has a pass in inexact" in verdict.reason


@pytest.mark.parametrize(
    ("overrides", "expected_names"),
    [
        ({}, ["bf16"]),
        ({"inexact_accounts": ["other"]}, ["bf16"]),
        ({"inexact_accounts": ["account"]}, ["bf16", "inexact"]),
        ({"inexact_accounts": ["*"], "arithmetic": "fp32"}, ["fp32", "inexact"]),
        ({"arithmetic": "inexact"}, ["fp32", "bf16", "inexact"]),
    ],
)
def test_only_allowed_accounts_may_submit_inexact_updates(overrides, expected_names):
    config = create_config({"model": "tiny", "stage_count": 2, **overrides})
    names = [name for name in ("fp32", "bf16", "inexact") if is_arithmetic_allowed(config, name, "account")]
    assert names == expected_names
