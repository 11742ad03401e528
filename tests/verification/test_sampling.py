"""Audit rates follow from the log, and make every strategy lose money."""

import math
from types import SimpleNamespace

import numpy as np
import pytest

from swarmpipe.audit import sampling
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.protocol.referee_messages import RiskScores
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateStatement
from swarmpipe.runlog.entries import StepSaved
from swarmpipe.runlog.progress import LossPoint
from tests.verification.audit_harness import SUBJECT_ID, Harness


def get_rate(harness, hop_count=1):
    return harness.audits.sampler.get_rate(SUBJECT_ID, hop_count)


def test_probation_ends_quickly_and_the_rate_never_falls_below_the_floor():
    samples = Harness().sample_updates(20_000)
    assert samples[:2] == [True, True] and 5 <= sum(samples[:100]) <= 15
    assert 0.016 < sum(samples[100:]) / len(samples) < 0.024


def test_rate_grows_with_the_hops_of_an_update_and_survives_a_failover():
    harness = Harness()
    harness.sample_updates(150)
    rates = [get_rate(harness, hop_count) for hop_count in (1, 10, 256)]
    assert rates == pytest.approx([0.02, 20 / 110, 1.0], rel=0.05)
    harness.members[SUBJECT_ID].step = -1  # what a false heartbeat claims
    harness.start_scheduler()
    assert [get_rate(harness, hop_count) for hop_count in (1, 10, 256)] == rates


@pytest.mark.parametrize("honest_count", [0, 1, 10, 150])
@pytest.mark.parametrize("forged_sizes", [[1], [1] * 3, [1] * 60, [64], [256] * 3 + [1] * 50, [2, 4, 8, 16]], ids=str)
def test_forging_and_then_leaving_earns_less_than_leaving_at_once(honest_count, forged_sizes):
    """The expectation is exact: a sampled forgery forfeits the escrow, and the others are paid in full."""
    harness = Harness()
    harness.sample_updates(honest_count)
    honest_pay = harness.get_credit().final + harness.get_credit().pending
    expected_pay, survival = 0.0, 1.0
    for hop_count in forged_sizes:
        rate = get_rate(harness, hop_count)
        expected_pay += survival * rate * harness.get_credit().final
        survival *= 1 - rate
        harness.sample_updates(1, hop_count)
    expected_pay += survival * (harness.get_credit().final + harness.get_credit().pending)
    assert expected_pay < honest_pay or expected_pay == honest_pay == 0


def test_stake_of_a_node_at_the_end_of_its_holding_period_does_not_count():
    harness = Harness(holding_steps=5)
    harness.sample_updates(150)
    rates = []
    for _ in range(5):
        rates.append(get_rate(harness))
        harness.save_step()
    assert rates == [0.02] * 4 + [1.0]


def test_unsaved_updates_count_as_stake_only_once_for_each_batch():
    harness = Harness()
    update = harness.submit(hop_count=9)
    assert get_rate(harness) == pytest.approx(0.2)
    harness.members[SUBJECT_ID].submitted[7] = update
    assert get_rate(harness) == pytest.approx(0.2)


def test_pathway_score_raises_the_rate_until_no_score_repeats_it():
    harness = Harness(probation_audit_rate=0.0)
    harness.audits.handle(REFEREE_ID, RiskScores(1, {SUBJECT_ID: 10.0}))
    assert get_rate(harness) == sampling.ALARM_RATE
    harness.save_step(2)
    assert get_rate(harness) == 0.02 and not harness.stage.state.penalties.nodes


@pytest.mark.parametrize("has_admission", [False, True])
def test_only_its_admission_exempts_a_resubmitted_update_from_a_second_sample(has_admission):
    harness = Harness(probation_audit_rate=0.0, audit_rate=1e-9)
    harness.submit()
    (admission,) = harness.get_retention().admissions
    harness.stage.state.config = Harness(audit_rate=1.0).stage.config
    harness.start_scheduler()
    assert harness.resubmit(admission if has_admission else None).is_sampled != has_admission


@pytest.mark.parametrize(
    ("learning_rate", "loss", "expected_rate"),
    [(1e-6, 3.0, 0.0), (0.05, 3.0, 0.4), (1e-6, 3.125, 0.25), (1e-6, 3.3, 1.0), (1e-6, math.nan, 1.0)],
)
def test_rate_of_a_tile_grows_with_its_step_and_with_a_rise_of_the_loss(learning_rate, loss, expected_rate):
    harness = Harness(query_key_rate_ratio=1, depth_rate_ratio=1)
    harness.stage.state.last_saved = StepSaved(1, [], 0.0, 1.0, 1.0, learning_rate)
    harness.stage.state.progress.losses = [LossPoint(0, 3.0), LossPoint(1, loss)]
    statements = [AggregateStatement(b"%d" % index, 1, 0, b"", b"", b"", b"", b"") for index in range(2000)]
    statements = list(map(harness.signers[SUBJECT_ID].sign, statements))
    sample_damage = harness.audits.sampler.sample_damage
    rate = sum(len(sample_damage([signed])) for signed in statements) / len(statements)
    assert rate == pytest.approx(expected_rate, rel=0.1, abs=0.01)
    assert len(sample_damage(statements)) == (expected_rate > 0)


def test_passes_of_a_large_unsampled_update_are_checked_by_themselves():
    harness, check_count = Harness(probation_audit_rate=0.0), 0
    for _ in range(100):
        is_sampled = harness.submit(hop_count=60).is_sampled
        check_count += harness.count_tasks() - is_sampled
        harness.report_all("passed")
        harness.save_step()
    assert 25 <= check_count <= 55


def test_false_pass_for_a_partner_without_a_stake_loses_money():
    harness = Harness()
    harness.sample_updates(40)
    sample_attestation, attestations = harness.audits.sampler.sample_attestation, map(harness.sign_receipt, range(4000))
    samples = [[sample_attestation(item, subject_id, 1) for subject_id in (SUBJECT_ID, 101)] for item in attestations]
    rate, newcomer_rate = (sum(values) / len(values) for values in zip(*samples, strict=True))
    assert 2 * (1 - rate) - rate * harness.get_credit().pending < -1
    assert rate < 0.2 and newcomer_rate == 1


def test_gaps_between_sampled_passes_are_at_most_twice_their_mean():
    sampler = Harness().audits.sampler
    headers = (Signed(SUBJECT_ID, str(index).encode(), bytes(64)) for index in range(20_000))
    gaps = np.diff(
        [
            index
            for index, header in enumerate(headers)
            if sampler.sample_receipt(header, [SimpleNamespace(forward=header)])
        ]
    )
    assert gaps.mean() == pytest.approx(100, rel=0.15) and gaps.min() < 10 and gaps.max() <= 200


@pytest.mark.parametrize(("kind", "expected_ids"), [("block", []), ("gain", [SUBJECT_ID])])
def test_damage_selects_contributions_only_outside_the_blocks(kind, expected_ids):
    harness = Harness(audit_rate=1e-9, probation_audit_rate=0.0, norm_gains=True)
    harness.stage.state.progress.losses = [LossPoint(0, 3.0), LossPoint(1, 4.0)]
    index = next(tile.index for tile in harness.stage.layout.tiles if tile.kind == kind)
    statement = AggregateStatement(b"round", 1, index, pack_ids([SUBJECT_ID]), b"", b"", b"", b"")
    sampled_ids = harness.audits.sampler.sample_contributions([harness.signers[103].sign(statement)])
    assert sampled_ids.get(index, []) == expected_ids
