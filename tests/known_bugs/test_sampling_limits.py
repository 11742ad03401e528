"""Open bugs that follow from checking only a sample of the work, in simulated swarms."""

import contextlib
from unittest import mock

import pytest
from msgspec.structs import replace

from swarmpipe.protocol.audit_messages import ScreenTask, Verdict
from swarmpipe.protocol.session_messages import StageView, Wiring
from swarmpipe.testbed.cheaters.base import Dishonest
from swarmpipe.testbed.cheaters.duties import PartnerAuditor
from swarmpipe.testbed.cheaters.evasion import InflatedOffset
from swarmpipe.testbed.cheaters.factory import COMPONENTS
from swarmpipe.testbed.cheaters.interception import Interceptor
from swarmpipe.testbed.cheaters.passes import ScaledActivation, StaleWeights, ZeroActivation
from swarmpipe.testbed.cheaters.weight_gradients import PartialWeightGradient
from swarmpipe.testbed.scenario import CheaterGroup
from swarmpipe.worker.auditor import Auditor
from swarmpipe.worker.pipeline.trainer import Trainer
from tests.known_bugs.marks import mark_open, require_setup
from tests.testbed.copy_cases import start_copy_case
from tests.testbed.test_tile_replay_cases import RARE_SAMPLES

pytestmark = pytest.mark.known_bug

REPLACED_STRATEGY = "zero_update"  # A scenario accepts only known names, and this one suits every stage.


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


@mark_open("a forgery that no screen notices is saved until it is sampled")
def test_no_forged_hop_is_saved(start_coalition):
    with start_coalition((ScaledActivation,), [0], start_s=16.0) as case:
        saved_batches = record_saved_batches(case)
        case.wait_for_steps(12)
        (cheater_id,), forged_batches = case.list_cheater_ids(), list_forged_batches(case)
    require_setup(forged_batches, "a forgery")
    assert forged_batches.isdisjoint(saved_batches.get(cheater_id, ()))


@mark_open("a forged contribution is saved until it is sampled")
def test_no_forged_contribution_is_saved(start_coalition):
    with start_coalition(COMPONENTS["bad_contribution"], [0]) as case:
        saved_batches = record_saved_batches(case)
        case.wait_for_steps(2)
        require_setup(case.list_events("cheated"), "a forgery")
    assert saved_batches.keys().isdisjoint(case.list_cheater_ids())


@mark_open("passes on the local weights of an unsampled forged update are true statements")
def test_passes_on_forged_local_weights_convict_their_signer(start_coalition):
    run = RARE_SAMPLES | {"screen_interval_hops": 1, "local_steps": 4}
    with start_coalition((OneInflatedUpdate,), [0], start_s=4.0, **run) as case:
        case.wait_for_steps(8)
        require_setup(case.list_events("cheated"), "a forgery")
    assert list(case.state.flags) == case.list_cheater_ids()


@mark_open("admission reads the version that the worker has signed")
def test_gradient_with_a_falsely_new_version_is_not_saved(start_coalition):
    with start_coalition((StaleWeights,), [1], screening=False, **RARE_SAMPLES) as case:
        saved_batches = record_saved_batches(case)
        case.wait_for_steps(6)
        (cheater_id,), forged_batches = case.list_cheater_ids(), list_forged_batches(case)
    require_setup(forged_batches, "a pass with stale weights")
    assert forged_batches.isdisjoint(saved_batches.get(cheater_id, ()))


@mark_open("the source of a forgery is not traced through a partner that has gone offline")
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


@mark_open("partners that audit each other are paid without a replay, and pass forged updates")
def test_partners_cannot_pass_each_others_forged_updates(start_coalition):
    with start_coalition((PartialWeightGradient, PartnerAuditor), [1], replica_counts=3, count=3) as case:
        case.wait_until(lambda: case.state.flags or case.oracle.step >= 4, lambda: "step 4")  # A flag stops the stage.
        require_setup(list_forged_batches(case), "a forgery")
    assert not any(case.state.ledger.get_balance(node_id).pass_count for node_id in case.list_cheater_ids())


@mark_open("a partner's false activations get grants, and their consumer is paid")
def test_claimant_is_not_paid_for_the_false_activations_of_its_unpaid_partner(start_coalition):
    with start_coalition((FirstStageZeros, UnpaidChain), [0, 1], start_s=4.0, audit_rate=1.0) as case:
        saved_batches = record_saved_batches(case)
        case.wait_for_steps(8)
        (claimant_id,) = (key for key in case.list_cheater_ids() if case.state.nodes[key].stage_index == 1)
        require_setup(forged_batches := list_forged_batches(case), "a forgery")
    assert forged_batches.isdisjoint(saved_batches.get(claimant_id, ()))


@mark_open("only signed computation is verified")
def test_worker_that_skips_local_updates_and_screens_loses_credit(start_coalition):
    with start_coalition((NoLocalUpdates, UnseenScreens), [1], screen_interval_hops=2, local_steps=2) as case:
        case.wait_for_steps(8)
        case.finish_run()
        (cheater_id,) = case.list_cheater_ids()
        require_setup(case.list_events("cheated"), "a skipped screen")
    credit = case.state.ledger.get_credit(cheater_id)
    assert credit.void or credit.held or cheater_id in case.state.penalties.nodes or not credit.final
