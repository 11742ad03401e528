"""An overturn does not revive what its flag has ended: dropped updates, attestations and the failed hop."""

import pytest
from msgspec.structs import replace

from swarmpipe.coordinator.audit.logged_checks import Origin
from swarmpipe.coordinator.leader.commit_rule import find_blocker
from swarmpipe.coordinator.leader.pending_audits import PendingAudits
from swarmpipe.protocol.audit_messages import ACCUSATION_STEPS, ReceiptTask
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.protocol.signing import Signer
from swarmpipe.protocol.work import Receipt
from swarmpipe.runlog import entries
from swarmpipe.runlog.messages import RecordAudits
from swarmpipe.runlog.reducers.entry import apply_entry
from tests.coordinator.scripted_stage import UPSTREAM_ID, ScriptedStage
from tests.ledger.paying_lab import PayingLab
from tests.ledger.run_log import check_credit_rules, close_check, open_check
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_checks import open_update_check, start_tile_replay
from tests.verification.test_dispute_failover import lose_accusation
from tests.verification.test_obligations import POSTPONERS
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


@pytest.mark.parametrize("is_logged", [False, True])
@pytest.mark.parametrize("follows_flag", [False, True])
@pytest.mark.parametrize("postpone_check", POSTPONERS)
def test_check_that_waited_for_a_dismissed_node_does_not_open_after_the_overturn(
    postpone_check, follows_flag, is_logged
):
    harness = Harness(audit_rate=1.0)

    def flag_subject():
        apply_entry(harness.stage.state, entries.NodesFlagged([entries.Flag(SUBJECT_ID, "forward", b"")]))
        harness.audits.follow_log()

    def remove_subject():
        harness.remove_member()
        if follows_flag:
            flag_subject()

    postpone_check(harness, remove_subject)
    if is_logged:
        harness.record_outcomes()
    if not follows_flag:
        flag_subject()
    apply_entry(harness.stage.state, entries.FlagOverturned(SUBJECT_ID))
    harness.return_member()
    harness.record_outcomes()
    assert not (harness.get_retention().checked_ids or harness.get_credit().open_audit_count)


def test_contribution_from_the_round_of_the_flag_gets_no_check_after_the_overturn():
    contributions = start_tile_replay(harness := Harness(audit_rate=1.0))
    overturn_new_flag(harness)
    harness.report("passed", contributions=contributions)
    harness.record_outcomes()
    assert not harness.get_credit().open_audit_count


@pytest.mark.parametrize("has_other_replicas", [True, False])
def test_overturned_node_gets_no_work_while_admission_would_refuse_what_depends_on_it(has_other_replicas):
    harness = Harness(**RARE_SAMPLES)
    for node_id, member in harness.members.items():
        member.is_accepting = has_other_replicas or node_id == SUBJECT_ID
    overturn_new_flag(harness)
    harness.restart_member()
    for _ in range(harness.stage.config.pipeline.max_staleness + 1):
        assert (SUBJECT_ID in harness.audits.excluded_ids) == has_other_replicas
        harness.save_step()
        harness.advance(0)
    assert not harness.audits.excluded_ids


@pytest.mark.parametrize("open_check", [open_update_check, start_tile_replay])
def test_accusation_of_later_work_is_replayed_although_both_parties_had_a_flag_overturned(open_check):
    harness = Harness(node_count=8, audit_rate=1.0)
    for node_id in harness.members:
        for entry in (entries.NodesFlagged([entries.Flag(node_id, "forward", b"")]), entries.FlagOverturned(node_id)):
            apply_entry(harness.stage.state, entry)
    harness.save_step(ACCUSATION_STEPS + 1)
    auditor_id, accusation = lose_accusation(harness, open_check)
    harness.audits.handle(auditor_id, accusation)
    assert [(node_id, message.task) for node_id, message in harness.sent] == [(REFEREE_ID, accusation.task)]


@pytest.mark.parametrize("step_count", [4, ACCUSATION_STEPS - 4])
def test_accusation_of_an_update_from_soon_after_the_overturn_is_replayed(step_count):
    overturn_new_flag(harness := Harness(audit_rate=1.0))
    harness.restart_member()
    harness.save_step(step_count)
    auditor_id, accusation = lose_accusation(harness, open_update_check)
    harness.audits.handle(auditor_id, accusation)
    assert [(node_id, message.task) for node_id, message in harness.sent] == [(REFEREE_ID, accusation.task)]


@pytest.mark.parametrize(("check_id", "expected_void"), [(b"check", 1 + 2), (b"", 1 + 2 + 4 + 8)])
def test_overturn_leaves_void_only_the_disputed_updates(tmp_path, monkeypatch, check_id, expected_void):
    """A flag without a check_id is of 0.6.0, whose transfers must not change."""
    lab = PayingLab(tmp_path, monkeypatch)
    checks = [open_check(100, sequence) for sequence in (1, 2, 3, 4)]
    lab.save_step(lab.create_work(100, [1, 2, 4, 8, 16], sampled_sequences=(1, 2, 3, 4)), checks=checks)
    lab.record_checks(
        entries.CheckProgress(checks[1].check_id, 100, b"", is_disputed=True),
        entries.CheckProgress(checks[2].check_id, 100, b"", is_held=True),
    )
    lab.append_entry(entries.NodesFlagged([entries.Flag(100, "forward", bytes(32), 0, 1, check_id=check_id)]))
    lab.overturn_flag(100)
    lab.finish_run()
    assert lab.get_amounts(100) == (31 - expected_void, 0, expected_void)
    assert not check_credit_rules(lab)


def test_supervisor_logs_which_checks_are_disputed():
    harness = Harness(audit_rate=1.0)
    sequences = [harness.submit(hop_count=hop_count).header.sequence for hop_count in (1, 2)]
    harness.save_step()
    harness.report("failed")
    harness.record_outcomes()
    flag = entries.Flag(SUBJECT_ID, "tile", b"", check_id=b"check")
    for entry in (entries.NodesFlagged([flag]), entries.FlagOverturned(SUBJECT_ID)):
        apply_entry(harness.stage.state, entry)
    (transfer,) = harness.stage.state.ledger.entry_transfers
    assert transfer.sequences == sequences[1:]


def test_supervisor_logs_a_pass_that_waited_for_the_next_step_at_its_subjects_flag():
    harness = Harness(audit_rate=1.0)
    harness.submit(hop_count=3)
    auditor_ids = harness.report_all("passed")
    apply_entry(harness.stage.state, entries.NodesFlagged([entries.Flag(SUBJECT_ID, "tile", b"", check_id=b"check")]))
    harness.audits.follow_log()
    harness.record_outcomes()
    assert [harness.get_credit(node_id).pending for node_id in auditor_ids] == [3, 3]
    assert not harness.audits.get_outcomes().checks


@pytest.mark.parametrize(("check_id", "expected_credit"), [(b"check", 2), (b"", 0)])
def test_pass_after_its_subjects_flag_pays_its_auditor_once(tmp_path, monkeypatch, check_id, expected_credit):
    lab = PayingLab(tmp_path, monkeypatch)
    lab.save_step(lab.create_work(100, [2], sampled_sequences=[1]), checks=[open_check(100, 1)])
    lab.append_entry(entries.NodesFlagged([entries.Flag(100, "tile", bytes(32), check_id=check_id)]))
    for _ in range(2):
        lab.record_checks(close_check(100, 1, auditor_ids=[102], audit_amount=200))
    lab.finish_run()
    assert (lab.get_amounts(100), lab.get_amounts(102)) == ((0, 0, 2), (expected_credit, 0, 0))
    assert not check_credit_rules(lab)


def test_record_that_was_prepared_before_a_flag_opens_no_check_after_the_overturn():
    stage = ScriptedStage()
    stage.save_steps(2)
    apply_entry(stage.state, entries.NodesAdmitted([entries.NodeRecord(200, b"key", "absent", b"", "", 1)]))
    task = ReceiptTask(1, Signer(200, bytes(32)).sign(Harness().sign_receipt().read(Receipt)))
    stage.supervisor.audits._log.open_check(Origin(task), is_certain=True)
    assert [event.node_id for event in stage.prepare_record().audits.checks] == [200]
    outdated = stage.prepared
    stage.apply_entry(entries.NodesFlagged([entries.Flag(200, "forward", b"")]))
    stage.apply_entry(entries.FlagOverturned(200))
    assert find_blocker(stage.state, outdated)
    stage.save_steps()
    assert not stage.state.ledger.get_balance(200).open_checks


def test_leader_drops_the_outcomes_from_before_an_overturn():
    harness = Harness(audit_rate=1.0)
    harness.submit()
    pending = PendingAudits(state := harness.stage.state)
    message = RecordAudits(entries.AuditsRecorded.create(1, harness.audits.get_outcomes()), state.entry_count)
    pending.add_message(1, message)
    assert pending.propose_entry(0.0)
    for entry in (entries.NodesFlagged([entries.Flag(SUBJECT_ID, "forward", b"")]), entries.FlagOverturned(SUBJECT_ID)):
        apply_entry(state, entry)
        pending.handle_entry(entry, 0.0)
    pending.add_message(1, message)
    assert pending.propose_entry(0.0) is None


def test_receipt_with_a_falsely_new_version_gets_no_check_in_the_step_of_the_overturned_flag():
    """The leader would refuse each record with that check, so the step would never be saved."""
    overturn_new_flag(harness := Harness())
    receipt = harness.signers[SUBJECT_ID].sign(replace(harness.sign_receipt().read(Receipt), version=9))
    assert harness.audits._log.open_check(Origin(ReceiptTask(1, receipt))) is None
