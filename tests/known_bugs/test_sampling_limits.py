"""Open bugs that follow from checking only a sample of the work. An assertion inside a case checks its setup."""

import contextlib
from unittest import mock

import pytest
from msgspec.structs import replace

from swarmpipe.protocol.audit_messages import ScreenTask, Verdict
from swarmpipe.protocol.session_messages import StageView, Wiring
from swarmpipe.runlog import entries
from swarmpipe.testbed.cheaters.base import Dishonest
from swarmpipe.testbed.cheaters.duties import PartnerAuditor
from swarmpipe.testbed.cheaters.evasion import InflatedOffset
from swarmpipe.testbed.cheaters.factory import COMPONENTS
from swarmpipe.testbed.cheaters.interception import Interceptor
from swarmpipe.testbed.cheaters.passes import ScaledActivation, ZeroActivation
from swarmpipe.testbed.cheaters.weight_gradients import PartialWeightGradient
from swarmpipe.testbed.scenario import CheaterGroup
from swarmpipe.worker.auditor import Auditor
from swarmpipe.worker.pipeline.trainer import Trainer
from tests.coordinator.scripted_stage import UPSTREAM_ID, ScriptedStage
from tests.testbed.copy_cases import start_copy_case
from tests.testbed.test_minority_roots import forge_weights, start_minority_side
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.miniature import Miniature
from tests.verification.test_offset_tiles import create_forged_task

REPLACED_STRATEGY = "zero_update"  # A scenario accepts only known names, and this one suits every stage.


def expect_failure(reason, strict=False):
    """The outcome of a simulated swarm depends on its timing, so it is not strict."""
    return pytest.mark.xfail(raises=AssertionError, strict=strict, reason=reason)


@pytest.fixture
def start_coalition(tmp_path, monkeypatch):
    @contextlib.contextmanager
    def start_with_components(components, stages, replica_counts=4, count=1, start_s=0.0, **run):
        monkeypatch.setitem(COMPONENTS, REPLACED_STRATEGY, components)
        groups = [CheaterGroup(strategy=REPLACED_STRATEGY, stage=i, count=count, start_s=start_s) for i in stages]
        with start_copy_case(tmp_path, replica_counts, cheaters=groups, **run) as case:
            cheaters = [machine.node for machine in case.world.workers if machine.node.cheat]
            for node in cheaters:  # A scenario makes partners only within one group.
                node.partner_names[:] = [other.name for other in cheaters if other is not node]
            yield case

    return start_with_components


def record_saved_batches(case):
    """Return a dictionary that receives each node's saved batch ids until a flag, after which batches are reissued."""
    batch_ids = {}

    def add_records(entry, records):
        for work in (work for record in records for work in record.work if not case.state.flags):
            batch_ids.setdefault(work.node_id, set()).update(*(update.batch_ids for update in work.updates))

    case.oracle.listeners.append(add_records)
    return batch_ids


def list_forged_batches(case):
    return {event["batch_id"] for event in case.list_events("cheated") if "batch_id" in event}


class FirstStageForgery:
    def sample_cheat(self):
        return self.layout.is_first and super().sample_cheat()


class UnpaidChain(Interceptor):
    """Routes to its partners, and submits no update unless it is in the last stage."""

    _wiring = None

    def intercept_incoming(self, handler, connection, message):
        """The first Wiring arrives before the partners are known, so each step applies the latest one again."""
        if isinstance(message, Wiring):
            self._wiring = handler, message
        else:
            reply = handler(connection, message)
        if self._wiring and isinstance(message, Wiring | StageView):
            handle_wiring, wiring = self._wiring
            partners = [item for item in wiring.successors if item.node_id in self.plan.get_partner_ids()]
            is_chained = self.context.stage_index < len(self.plan.get_partner_ids())  # The next stage has a partner.
            handle_wiring(connection, replace(wiring, successors=partners) if is_chained else wiring)
        return None if isinstance(message, Wiring) else reply

    def submit_update(self, update):
        if self.context.layout.is_last or not self.plan.is_active():
            super().submit_update(update)


class FirstStageZeros(FirstStageForgery, ZeroActivation):
    pass


class OneInflatedUpdate(InflatedOffset):
    _has_cheated = False

    def sample_cheat(self):
        is_cheating = not self._has_cheated and super().sample_cheat()
        self._has_cheated |= is_cheating
        return is_cheating


class NoLocalUpdates(Dishonest, Trainer):
    def load_local_weights(self, step=None):
        with mock.patch.object(self.context.evidence, "get_admission", return_value=None):
            super().load_local_weights(step)


class UnseenScreens(Dishonest, Auditor):
    async def verify_assignment(self, assignment):
        if isinstance(assignment.task, ScreenTask) and self.try_cheat(step=self.context.saved_step):
            return Verdict("passed")
        return await super().verify_assignment(assignment)


@expect_failure("K9: a forgery that no screen notices is saved until it is sampled")
def test_no_forged_hop_is_saved(start_coalition):
    with start_coalition((ScaledActivation,), [0], start_s=16.0) as case:
        saved_batches = record_saved_batches(case)
        case.wait_for_steps(12)
        (cheater_id,), forged_batches = case.list_cheater_ids(), list_forged_batches(case)
        assert forged_batches
    assert forged_batches.isdisjoint(saved_batches.get(cheater_id, ()))


@expect_failure("K12: the consumers of a silent node wait only once its screen has timed out", strict=True)
def test_consumers_wait_for_an_open_screen_of_their_producer():
    harness = Harness(screening=True, screen_interval_hops=1, audit_rate=0.0)
    harness.submit(103, upstream_id=SUBJECT_ID)
    harness.report("passed")
    harness.submit()
    harness.advance(4)
    assert not harness.list_admitted()


@expect_failure("K14: the source of a forgery is not traced through a partner that has gone offline")
def test_forger_behind_an_offline_partner_is_flagged(start_coalition):
    with start_coalition((FirstStageZeros, UnpaidChain), [0, 1], start_s=6.0, stage_count=3) as case:
        saved_batches = record_saved_batches(case)
        forger, partner = (next(item for item in case.list_workers(index) if item.node.cheat) for index in (0, 1))
        case.wait_until(lambda: forger.event_counts["cheated"], lambda: "a forgery")
        case.advance_time(1.5)
        case.remove_machines([partner])
        case.advance_time(30.0)
        is_saved = not list_forged_batches(case).isdisjoint(set().union(*saved_batches.values()))
    assert case.state.flags or not is_saved


@expect_failure("K15: passes on the local weights of an unsampled forged update are true statements")
def test_passes_on_forged_local_weights_convict_their_signer(start_coalition):
    run = {"audit_rate": 1e-6, "probation_audit_rate": 1e-6, "screen_interval_hops": 1, "local_steps": 4}
    with start_coalition((OneInflatedUpdate,), [0], start_s=4.0, **run) as case:
        case.wait_for_steps(8)
        assert case.list_events("cheated")
    assert list(case.state.flags) == case.list_cheater_ids()


@expect_failure("K15: a check compares only a sample of an offset's tiles", strict=True)
def test_every_check_finds_a_forged_tile_of_an_offset(tmp_path):
    task = create_forged_task(swarm := Miniature(tmp_path, tile_rows=8), 1e-6)
    assert all(swarm.verify(task, seed=bytes([index])).outcome == "failed" for index in range(12))


@expect_failure("K48: no referee computes a weights root that a majority has chosen, or while none is available", True)
@pytest.mark.parametrize("has_referee", [True, False])
def test_three_colluders_cannot_save_other_weights(tmp_path, has_referee):
    with contextlib.ExitStack() as stack:
        if has_referee:
            case = stack.enter_context(start_copy_case(tmp_path, 4))
        else:
            case, _, _ = stack.enter_context(start_minority_side(tmp_path))
            case.remove_machines(case.world.referees)
        forged_steps = forge_weights(case, case.list_workers(1)[:3])
        case.advance_time(15.0)
    assert not forged_steps


@expect_failure("K9: a forged contribution is saved until it is sampled")
def test_no_forged_contribution_is_saved(start_coalition):
    with start_coalition(COMPONENTS["bad_contribution"], [0]) as case:
        saved_batches = record_saved_batches(case)
        case.wait_for_steps(2)
    assert saved_batches.keys().isdisjoint(case.list_cheater_ids())


@expect_failure("K16: other stages keep the momentum of microbatches that crossed a flagged node", strict=True)
def test_no_optimizer_state_keeps_a_gradient_that_crossed_a_flagged_node():
    stage = ScriptedStage()
    stage.save_steps(3)  # Each of its updates depends on UPSTREAM_ID.
    stage.apply_entry(entries.NodesFlagged([entries.Flag(UPSTREAM_ID, "reason", b"evidence")]))
    assert not any(tile.state_root for tile in stage.state.stages[1].optimizer.tiles)


@expect_failure("K20: partners that audit each other are paid without a replay, and pass forged updates")
def test_partners_cannot_pass_each_others_forged_updates(start_coalition):
    with start_coalition((PartialWeightGradient, PartnerAuditor), [1], replica_counts=3, count=3) as case:
        case.wait_until(lambda: case.state.flags or case.oracle.step >= 4, lambda: "step 4")  # A flag stops the stage.
        assert list_forged_batches(case)
    assert not any(case.state.ledger.get_balance(node_id).pass_count for node_id in case.list_cheater_ids())


@expect_failure("K21: skipping local updates and screens keeps full pay")
def test_worker_that_skips_local_updates_and_screens_loses_credit(start_coalition):
    with start_coalition((NoLocalUpdates, UnseenScreens), [1], screen_interval_hops=2, local_steps=2) as case:
        case.wait_for_steps(8)
        (cheater_id,) = case.list_cheater_ids()
        assert case.list_events("cheated")
    credit = case.state.ledger.get_credit(cheater_id)
    assert credit.void or cheater_id in case.state.penalties.nodes or not credit.final + credit.pending


@expect_failure("K29: an inexact account can skip terms that are smaller than the error of bf16", strict=True)
def test_partial_weight_gradient_of_an_inexact_account_fails_its_audit(tmp_path, monkeypatch):
    monkeypatch.setattr("swarmpipe.testbed.cheaters.weight_gradients.SKIPPED_TOKEN_FRACTION", 0.02)
    swarm = Miniature(tmp_path, {1: "partial_weight_gradient"}, device="torch", inexact_accounts=["*"])
    assert swarm.verify_update(1, swarm.create_updates()[1]).outcome == "failed"


@expect_failure("K30: a partner's false activations get grants, and their consumer is paid")
def test_claimant_is_not_paid_for_the_false_activations_of_its_unpaid_partner(start_coalition):
    with start_coalition((FirstStageZeros, UnpaidChain), [0, 1], start_s=4.0, audit_rate=1.0) as case:
        saved_batches = record_saved_batches(case)
        case.wait_for_steps(8)
        (claimant_id,) = (n for n in case.list_cheater_ids() if case.state.nodes[n].stage_index == 1)
        assert list_forged_batches(case)
    assert list_forged_batches(case).isdisjoint(saved_batches.get(claimant_id, ()))
