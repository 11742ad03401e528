"""Every receipt that a neighbour consumed is either matched with its producer's update or checked by itself."""

import dataclasses
from unittest import mock

import pytest
from msgspec.structs import replace

from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.sessions import Sessions
from swarmpipe.protocol.audit_messages import ReceiptsConsumed, ReceiptTask
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.protocol.work import HopRecord, Receipt
from swarmpipe.runlog.entries import NodesMoved
from swarmpipe.runlog.reducers.entry import apply_entry
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_checks import start_round

RARE_SAMPLES = {"audit_rate": 1e-9, "probation_audit_rate": 0.0, "max_staleness": 2}
LIFETIME_STEPS = 6


def list_checked_receipts(harness):
    tasks = [harness.pop_task()[1].task for _ in range(harness.count_tasks())]
    return [task.statement for task in tasks if isinstance(task, ReceiptTask)]


@pytest.mark.parametrize("is_equivocated", [False, True])
@pytest.mark.parametrize("gap_steps", range(3))
@pytest.mark.parametrize("is_consumed_first", [False, True])
def test_both_ends_are_matched_without_sampling_in_any_order(is_consumed_first, gap_steps, is_equivocated):
    harness = Harness(**RARE_SAMPLES)
    committed = harness.sign_receipt()
    sent = harness.sign_receipt(0, output_root=b"forged") if is_equivocated else committed
    ends = [lambda: harness.submit(receipts=[committed]), lambda: harness.consume_receipt(sent)]
    for add_end, step_count in zip(ends[:: -1 if is_consumed_first else 1], (gap_steps, 1), strict=True):
        add_end()
        harness.save_step(step_count)
    assert list_checked_receipts(harness) == [sent] * is_equivocated
    harness.save_step(LIFETIME_STEPS)
    assert list_checked_receipts(harness) == []


@pytest.mark.parametrize("has_failover", [False, True])
def test_receipt_that_conflicts_with_a_saved_update_is_checked(has_failover):
    harness = Harness(**RARE_SAMPLES)
    harness.save_step()
    harness.submit(receipts=[committed := harness.sign_receipt()])
    harness.save_step()
    if has_failover:
        harness.start_scheduler()
    sent = harness.signers[SUBJECT_ID].sign(replace(committed.read(Receipt), output_root=b"forged"))
    harness.consume_receipt(sent)
    checked_receipts = []
    for _ in range(LIFETIME_STEPS):
        harness.save_step()
        checked_receipts += list_checked_receipts(harness)
    assert sent in checked_receipts


@pytest.mark.parametrize("cause", ["committed", "salvaged", "forward", "earlier process"])
def test_honest_receipt_of_an_update_from_before_a_failover_is_not_checked(cause):
    """Its signer may have released the evidence."""
    harness = Harness(**RARE_SAMPLES)
    harness.save_step()
    committed = harness.sign_receipt()
    other = replace(committed.read(Receipt), output_root=b"other", is_backward=cause != "forward")
    consumed = committed if cause == "committed" else harness.signers[SUBJECT_ID].sign(other)
    if cause == "earlier process":
        harness.restart_member()
    harness.submit(receipts=[committed], sent=consumed if cause == "salvaged" else None)
    harness.save_step()
    assert not harness.audits.get_outcomes().commitments
    harness.start_scheduler()
    harness.consume_receipt(consumed)
    harness.save_step(LIFETIME_STEPS)
    assert not harness.get_credit().open_audit_count


@pytest.mark.parametrize("weights_step", [0, 10**6])
def test_receipt_of_a_node_that_never_submits_is_checked_once_it_is_stale(weights_step):
    harness = Harness(max_staleness=2)
    signed = harness.signers[SUBJECT_ID].sign(replace(harness.sign_receipt().read(Receipt), weights_step=weights_step))
    harness.consume_receipt(signed)
    harness.save_step(2)
    assert list_checked_receipts(harness) == []
    harness.save_step()
    assert list_checked_receipts(harness) == [signed]
    assert harness.get_retention().checked_ids == [signed.compute_id()]


@pytest.mark.parametrize("disclosure", ["valid", "invalid signature", "other path", "none"])
def test_pass_that_is_never_submitted_cannot_conceal_the_receipt_that_it_consumed(disclosure):
    harness = Harness(**RARE_SAMPLES)
    receipt = replace(harness.sign_receipt().read(Receipt), is_backward=False, path=pack_ids([103, SUBJECT_ID]))
    apply_entry(harness.stage.state, NodesMoved({103: 0}))
    path = pack_ids([104 if disclosure == "other path" else 103])
    source = harness.signers[103].sign(replace(receipt, path=path, stage_index=0, output_root=b"forged"))
    if disclosure == "invalid signature":
        source = replace(source, signature=bytes(64))
    signed = harness.signers[SUBJECT_ID].sign(replace(receipt, input_root=b"forged", source_ids=[source.compute_id()]))
    harness.consume_receipt(signed)
    harness.save_step(3)
    assert harness.get_retention().source_ids == [source.compute_id()]
    harness.audits.handle(SUBJECT_ID, ReceiptsConsumed(1, [] if disclosure == "none" else [source]))
    harness.advance(0)
    assert ((FIRST_COORDINATOR_ID, ReceiptsConsumed(0, [source])) in harness.sent) == (disclosure == "valid")
    harness.save_step()
    harness.sent[:] = [item for item in harness.sent if not isinstance(item[1], ReceiptsConsumed)]
    assignments = [harness.pop_task() for _ in range(harness.count_tasks())]
    assert [item.task for _, item in assignments] == [ReceiptTask(1, signed)] * (disclosure != "valid")
    for assignment in assignments:
        harness.report("passed", assignment, sources=[source])
        for _ in range(harness.count_tasks()):
            harness.report("passed", sources=[source])
    harness.advance(0)
    assert ((FIRST_COORDINATOR_ID, ReceiptsConsumed(0, [source])) in harness.sent) == (disclosure == "none")


def consume_second_activation(harness):
    batch_id = harness.submit().header.batch_ids[0]
    forward = replace(harness.sign_receipt(batch_id).read(Receipt), is_backward=False)
    harness.consume_receipt(harness.signers[SUBJECT_ID].sign(forward))


def is_held_after_departure(harness):
    harness.remove_member()
    harness.save_step(2)
    return harness.get_credit().open_audit_count > 0


@pytest.mark.parametrize("absent_step_count", [1, LIFETIME_STEPS + 1])
@pytest.mark.parametrize("outcome", ["passed", "withheld"])
def test_no_crash_excuses_the_evidence_of_an_unsubmitted_pass(absent_step_count, outcome):
    harness = Harness(**RARE_SAMPLES)
    harness.save_step()
    consume_second_activation(harness)
    harness.save_step()
    harness.remove_member()
    harness.save_step(absent_step_count)
    harness.return_member()
    assert harness.report_all(outcome)
    harness.save_step()
    assert (harness.get_credit().held, harness.audits.excluded_ids) == (
        (0, set()) if outcome == "passed" else (1, {100})
    )


@pytest.mark.parametrize("step_count", [0, 1])
def test_conflict_is_checked_only_if_no_earlier_supervisor_can_have_released_its_evidence(step_count):
    harness = Harness(**RARE_SAMPLES)
    harness.start_scheduler()
    harness.save_step(step_count)
    consume_second_activation(harness)
    harness.save_step()
    assert len(list_checked_receipts(harness)) == step_count


def test_refused_update_commits_to_nothing():
    harness = Harness(**RARE_SAMPLES)
    harness.submit()
    forged = harness.sign_receipt(0, output_root=b"forged")
    assert harness.submit(receipts=[forged]).refusal == "duplicate_batch"
    harness.consume_receipt(forged)
    harness.save_step()
    assert list_checked_receipts(harness) == [forged]


@pytest.mark.parametrize("cause", ["old receipt", "invalid signature", "failover"])
def test_consumer_cannot_cause_a_check_of_evidence_that_an_honest_node_lacks(cause):
    harness = Harness(audit_rate=1.0, screening=True, max_staleness=2)
    signed = harness.sign_receipt()
    if cause == "old receipt":
        harness.save_step(LIFETIME_STEPS)
    elif cause == "failover":
        harness.start_scheduler()
    harness.consume_receipt(replace(signed, signature=bytes(64)) if cause == "invalid signature" else signed)
    harness.save_step(LIFETIME_STEPS)
    assert harness.count_tasks() == 0


@pytest.mark.parametrize("has_restarted_between", [False, True])
def test_second_gradient_holds_an_absent_nodes_escrow_unless_another_process_can_have_sent_it(
    has_restarted_between,
):
    harness = Harness(**RARE_SAMPLES)
    harness.sample_updates(2)
    harness.consume_receipt(sent := harness.sign_receipt(output_root=b"sent"))
    if has_restarted_between:
        harness.restart_member()
    harness.submit(receipts=[harness.sign_receipt(sent.read(Receipt).batch_id)])
    assert is_held_after_departure(harness) != has_restarted_between


@pytest.mark.parametrize("is_before_arrival", [False, True])
def test_source_that_names_another_stage_is_checked_by_the_supervisor_of_its_signer(is_before_arrival):
    harness = Harness(audit_rate=1.0, max_staleness=2)
    if is_before_arrival:
        for stage_index in (2, 1):
            apply_entry(harness.stage.state, NodesMoved({103: stage_index}))
            harness.audits.follow_log()
        harness.register_member(103)
    receipt = replace(harness.sign_receipt().read(Receipt), path=pack_ids([104, SUBJECT_ID, 105, 103]))
    source = harness.signers[103].sign(replace(receipt, stage_index=2))
    receipt = replace(receipt, gradient_root=receipt.output_root, source_ids=[source.compute_id()])
    harness.consume_receipt(harness.signers[SUBJECT_ID].sign(receipt))
    harness.save_step(3)
    harness.audits.handle(SUBJECT_ID, ReceiptsConsumed(1, [source]))
    harness.advance(0)
    assert (FIRST_COORDINATOR_ID + 1, ReceiptsConsumed(1, [source])) in harness.sent
    harness.consume_receipt(source)
    harness.save_step()
    assert (source in list_checked_receipts(harness)) != is_before_arrival


def test_sources_of_a_stale_source_are_requested_without_waiting_for_a_step():
    harness = Harness(**RARE_SAMPLES)
    receipt = replace(harness.sign_receipt().read(Receipt), input_root=b"forged", source_ids=[b"source"])
    harness.save_step(3)
    harness.consume_receipt(harness.signers[SUBJECT_ID].sign(receipt))
    harness.advance(10)
    assert harness.get_retention().source_ids == [b"source"]


@pytest.mark.parametrize("cause", ["restart", "new settings"])
def test_gradient_of_an_earlier_process_or_lease_is_excused(cause):
    harness = Harness(**RARE_SAMPLES)
    harness.consume_receipt(harness.sign_receipt(output_root=b"sent"))
    if cause == "restart":
        harness.restart_member()
    harness.save_step()
    harness.stage.state.min_version = int(cause == "new settings")
    harness.submit(receipts=[harness.sign_receipt(0)])
    assert not is_held_after_departure(harness)


@pytest.mark.parametrize("age_steps", [1, 3, 4])
def test_old_version_hides_a_second_gradient_only_if_it_is_of_an_earlier_lease(age_steps):
    harness = Harness(**RARE_SAMPLES | {"max_staleness": 3})
    harness.sample_updates(6)
    committed, step = harness.sign_receipt(), harness.stage.state.step - age_steps
    sent = replace(committed.read(Receipt), version=step, weights_step=step)
    harness.consume_receipt(harness.signers[SUBJECT_ID].sign(sent))
    harness.save_step(3)
    harness.submit(receipts=[committed])
    assert is_held_after_departure(harness) == (age_steps <= 3)


def test_neither_a_future_weights_step_nor_decoys_hide_a_second_gradient():
    harness = Harness(**RARE_SAMPLES)
    harness.submit(receipts=(committed := [harness.sign_receipt() for _ in range(5)]))
    harness.save_step()
    sent = [harness.signers[SUBJECT_ID].sign(replace(item.read(Receipt), weights_step=9)) for item in committed]
    for signed in sent:
        harness.consume_receipt(signed)
    harness.save_step()
    assert harness.get_retention().checked_ids == [signed.compute_id() for signed in sent]


def forge_gradient(harness):
    """Return the receipt that the subject commits to, and the one that it sends."""
    committed = harness.sign_receipt()
    return committed, harness.signers[SUBJECT_ID].sign(replace(committed.read(Receipt), output_root=b"forged"))


def list_later_checks(harness):
    checked_receipts = []
    for _ in range(LIFETIME_STEPS):
        harness.save_step()
        checked_receipts += list_checked_receipts(harness)
    return checked_receipts


def start_consumer(harness):
    """Return the supervisor of stage 0, and the list of what it sends."""
    sent = []
    stage = dataclasses.replace(harness.stage, stage_index=0, send=lambda _, message: sent.append(message))
    return AuditScheduler(stage, Sessions({}, {}), OffenseTracker(stage.state, stage.emit, 0), {}), sent


def exchange_receipts(harness, consumer, sent):
    for _, message in harness.sent:
        if isinstance(message, ReceiptsConsumed) and message.stage_index == 0:
            consumer.handle(FIRST_COORDINATOR_ID, message)
    consumer.tick()
    while sent:
        if isinstance(message := sent.pop(), ReceiptsConsumed) and message.stage_index == 1:
            harness.audits.handle(FIRST_COORDINATOR_ID, message)


@pytest.mark.parametrize("is_forged", [False, True])
@pytest.mark.parametrize("failover", [None, "of the producer", "of both after the save of the consumer"])
def test_consumed_receipt_that_conflicts_with_a_later_update_is_checked(failover, is_forged):
    """If both fail before that save, the consumer submits again, and its new supervisor reports the receipt anew."""
    harness = Harness(**RARE_SAMPLES)
    harness.save_step()
    committed, forged = forge_gradient(harness)
    consumer, sent = start_consumer(harness)
    header = mock.Mock(batch_ids=[committed.read(Receipt).batch_id], sequence=0)
    consumer._edges.add_update(
        103, header, [HopRecord(forged, None, None, forged if is_forged else committed, forged)], 0
    )
    exchange_receipts(harness, consumer, sent)
    if failover == "of both after the save of the consumer":
        start_round(harness, {})
        harness.save_step()
        consumer, sent = start_consumer(harness)
    if failover:
        harness.start_scheduler()
        exchange_receipts(harness, consumer, sent)
    harness.submit(receipts=[committed])
    assert list_later_checks(harness) == [forged] * is_forged


def test_released_gradient_from_before_a_failover_is_not_checked_when_its_hop_is_repeated():
    harness = Harness(**RARE_SAMPLES)
    harness.save_step()
    first, second = forge_gradient(harness)
    harness.submit(receipts=[first])
    harness.save_step()
    harness.start_scheduler()
    harness.submit(receipts=[second])
    harness.consume_receipt(first)
    assert list_later_checks(harness) == []
