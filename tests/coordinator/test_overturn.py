"""An overturn does not revive what its flag has ended: dropped updates, attestations and the failed hop."""

import pytest

from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.runlog import entries
from swarmpipe.runlog.reducers.entry import apply_entry
from tests.coordinator.scripted_stage import UPSTREAM_ID, ScriptedStage
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_routine_checks import RARE_SAMPLES, end_training


def test_updates_that_workers_dropped_at_a_flag_are_refused_after_its_overturn():
    stage = ScriptedStage()
    stage.save_steps(2)
    stage.apply_entry(entries.PauseChanged(True))
    assert stage.prepare_record(timeout_s=0.01) is None
    assert all(member.submitted for member in stage.supervisor.members.values())
    stage.apply_entry(entries.NodesFlagged([entries.Flag(UPSTREAM_ID, "forward", b"")]))
    stage.apply_entry(entries.FlagOverturned(UPSTREAM_ID))
    admissions = stage.supervisor.admission.select_updates(stage.supervisor.members.values())
    assert [(item.admitted, item.refused_hops) for item in admissions.values()] == [([], {"flagged_dependency": 1})] * 8


def test_unsaved_hop_from_before_the_flag_stays_refused_and_later_ones_are_admitted():
    harness = Harness()
    receipt = harness.sign_receipt()
    harness.submit(receipts=[receipt], upstream_id=103)
    apply_entry(harness.stage.state, entries.NodesFlagged([entries.Flag(103, "forward", b"")]))
    harness.admission.refuse_flagged_updates()
    apply_entry(harness.stage.state, entries.FlagOverturned(103))
    harness.submit(receipts=[receipt], upstream_id=103)
    harness.submit(node_id=103)
    assert harness.list_admitted() == []
    harness.save_step()
    assert [harness.submit(upstream_id=103)] == harness.list_admitted() and harness.is_allowed("wire")


def test_attestation_from_before_a_flag_never_reaches_the_referee_again():
    harness = Harness(audit_rate=1.0)
    harness.submit()
    auditor_id, _ = harness.report("failed")
    assert [signed.signer_id for signed in harness.pop_task()[1].attestations] == [auditor_id]
    apply_entry(harness.stage.state, entries.NodesFlagged([entries.Flag(auditor_id, "audit", b"")]))
    harness.audits.follow_log()
    apply_entry(harness.stage.state, entries.FlagOverturned(auditor_id))
    harness.audits.on_referee_started()
    harness.advance(0)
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
    apply_entry(harness.stage.state, entries.NodesFlagged([entries.Flag(SUBJECT_ID, "forward", b"", 0, sequence)]))
    apply_entry(harness.stage.state, entries.FlagOverturned(SUBJECT_ID))
    (transfer,) = harness.stage.state.ledger.entry_transfers
    assert transfer.target == "pending" and transfer.sequences and sequence not in transfer.sequences
    assert 0 < harness.get_credit().pending < earned_credit


def overturn_new_flag(harness):
    apply_entry(harness.stage.state, entries.NodesFlagged([entries.Flag(SUBJECT_ID, "forward", b"")]))
    harness.audits.follow_log()
    apply_entry(harness.stage.state, entries.FlagOverturned(SUBJECT_ID))


@pytest.mark.parametrize("precedes_flag", [True, False])
@pytest.mark.parametrize("restart_process", [None, Harness.restart_member, Harness.start_scheduler])
def test_last_update_is_checked_only_if_it_follows_the_flag(precedes_flag, restart_process):
    harness = Harness(**RARE_SAMPLES)
    if not precedes_flag:
        overturn_new_flag(harness)
    harness.save_step()
    harness.submit()
    harness.save_step()
    if precedes_flag:
        overturn_new_flag(harness)
    if restart_process:
        restart_process(harness)
        harness.register_member(last_update=harness.submission.header)
    end_training(harness)
    assert harness.count_tasks() == (0 if precedes_flag else 1)


@pytest.mark.parametrize("precedes_flag", [True, False])
def test_unmatched_receipt_is_checked_only_if_it_follows_the_flag(precedes_flag):
    harness = Harness(audit_rate=1.0)
    if not precedes_flag:
        overturn_new_flag(harness)
    harness.save_step()
    harness.consume_receipt(harness.sign_receipt())
    if precedes_flag:
        overturn_new_flag(harness)
    harness.save_step(harness.stage.config.pipeline.max_staleness + 1)
    assert harness.count_tasks() == (0 if precedes_flag else 1)
