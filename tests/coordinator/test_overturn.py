"""An overturn does not revive what its flag has ended: dropped updates, attestations and the failed hop."""

import pytest

from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.runlog import entries
from tests.coordinator.scripted_stage import UPSTREAM_ID, ScriptedStage
from tests.verification.audit_harness import SUBJECT_ID, Harness


def test_updates_that_workers_dropped_at_a_flag_are_refused_after_its_overturn():
    stage = ScriptedStage()
    stage.save_steps(2)
    stage.apply_entry(entries.PauseChanged(True))
    assert stage.prepare_record(timeout_s=0.01) is None
    assert all(member.submitted for member in stage.context.members.values())
    stage.apply_entry(entries.NodesFlagged([entries.Flag(UPSTREAM_ID, "forward", b"")]))
    stage.apply_entry(entries.FlagOverturned(UPSTREAM_ID))
    admissions = stage.supervisor.admission.select_updates(stage.context.members.values())
    assert [(item.admitted, item.refused_hops) for item in admissions.values()] == [([], {"flagged_dependency": 1})] * 8


def test_valid_hop_of_a_dropped_update_is_admitted_again_after_an_overturn():
    harness = Harness()
    receipt = harness.sign_receipt()
    harness.submit(receipts=[receipt], upstream_id=103)
    harness.stage.state.apply_entry(entries.NodesFlagged([entries.Flag(103, "forward", b"")]))
    harness.admission.refuse_flagged_updates()
    harness.stage.state.apply_entry(entries.FlagOverturned(103))
    assert harness.list_admitted() == [] and [harness.submit(receipts=[receipt])] == harness.list_admitted()


def test_attestation_from_before_a_flag_never_reaches_the_referee_again():
    harness = Harness(audit_rate=1.0)
    harness.submit()
    auditor_id, _ = harness.report("failed")
    assert [signed.signer_id for signed in harness.pop_task()[1].attestations] == [auditor_id]
    harness.stage.state.apply_entry(entries.NodesFlagged([entries.Flag(auditor_id, "audit", b"")]))
    harness.audits.follow_log()
    harness.stage.state.apply_entry(entries.FlagOverturned(auditor_id))
    harness.audits.on_referee_started()
    verifier_id, assignment = harness.pop_task()
    assert (verifier_id, assignment.attestations) == (REFEREE_ID, [])


@pytest.mark.parametrize("has_failover", [False, True])
def test_update_whose_pass_failed_stays_void_after_an_overturn(has_failover, monkeypatch):
    harness = Harness(audit_rate=0.02)
    monkeypatch.setattr(harness.audits.sampler, "sample_work", lambda *_: False)
    harness.submit(hop_count=3)
    harness.sent.clear()
    receipt = harness.sign_receipt()
    monkeypatch.setattr(harness.audits.sampler, "sample_receipt", lambda *_: receipt)
    sequence = harness.submit(receipts=[receipt]).header.sequence
    harness.save_step()
    harness.report("failed")
    if has_failover:
        harness.record_outcomes()
        harness.start_scheduler()
    _, assignment = harness.pop_task()
    assert assignment.update_sequence == sequence
    earned_credit = harness.get_credit().pending
    harness.stage.state.apply_entry(entries.NodesFlagged([entries.Flag(SUBJECT_ID, "forward", b"", 0, sequence)]))
    harness.stage.state.apply_entry(entries.FlagOverturned(SUBJECT_ID))
    assert harness.stage.state.ledger.get_balance(SUBJECT_ID).get_void_reasons() == {sequence: "unverified"}
    assert 0 < harness.get_credit().pending < earned_credit
