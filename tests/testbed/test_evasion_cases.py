"""Cheats that choose a field or a delay to evade their checks; journal/trust-review.md."""

import pytest

from swarmpipe.audit.sampling import Sampler
from swarmpipe.protocol.peer_messages import Chunks
from swarmpipe.testbed.cheaters.evasion import DecoyCheck
from tests.testbed.trust_cases import start_case

RARE_SAMPLES = {"audit_rate": 1e-6, "probation_audit_rate": 1e-6, "screen_interval_hops": 1}


def list_outcomes(case, task):
    (cheater_id,) = case.list_cheater_ids()
    verdicts = (event for event in case.list_events("audit_verdict") if event["subject_id"] == cheater_id)
    return [event["outcome"] for event in verdicts if event["task"] == task]


def test_step_that_the_subject_chose_is_not_a_failure_of_the_lab(tmp_path, monkeypatch):
    monkeypatch.setattr("swarmpipe.config.run.MIN_RETAINED_STEPS", 4)
    monkeypatch.setattr("swarmpipe.replication.retention.list_best_recent_losses", lambda _: [])  # It could be chosen.
    monkeypatch.setattr("swarmpipe.replication.retention.find_lowest_loss", lambda *_: None)
    with start_case(tmp_path, "pruned_weights_step", RARE_SAMPLES | {"snapshot_steps": 2}, start_s=40) as case:
        (cheater_id,) = case.list_cheater_ids()
        case.wait_until(lambda: case.state.ledger.get_credit(cheater_id).void, lambda: "void credit")
        assert cheater_id not in case.state.flags  # A referee that held the step would convict.


@pytest.mark.parametrize("is_forgery_served", [False, True])
def test_open_check_does_not_excuse_unserved_screens(tmp_path, monkeypatch, is_forgery_served):
    """A referee that gets the evidence of a forged update can flag the node before any penalty."""

    async def withhold_from_referee(self, connection, request):
        is_forged = request.is_bulk and request.root in forged_roots and connection.peer.role == "referee"
        return Chunks([]) if is_forged else await handle_fetch(self, connection, request)

    def record_update(self, update):
        submit_update(self, update)
        forged_roots.update({update.header.hops_root} - self._honest_roots)

    forged_roots, handle_fetch, submit_update = set(), DecoyCheck.handle_fetch, DecoyCheck.submit_update
    if not is_forgery_served:
        monkeypatch.setattr(DecoyCheck, "handle_fetch", withhold_from_referee)
        monkeypatch.setattr(DecoyCheck, "submit_update", record_update)
    with start_case(tmp_path, "decoy_check", RARE_SAMPLES, stage=0) as case:
        (cheater_id,), state = case.list_cheater_ids(), case.state
        case.wait_until(lambda: state.ledger.get_credit(cheater_id).pending, lambda: "pending credit")
        # The decoy is one sampled update, since the check of an unserved screen excludes its subject.
        samples = {cheater_id: True}
        monkeypatch.setattr(Sampler, "sample_work", lambda self, signed, _: samples.pop(signed.signer_id, False))
        case.wait_until(lambda: state.ledger.get_credit(cheater_id).void, lambda: "void credit", 60)
        assert state.ledger.get_credit(cheater_id).final == 0
        is_penalized = cheater_id in state.penalties.nodes
        if is_forgery_served:
            has_failed = "failed" in list_outcomes(case, "UpdateTask")
            assert (is_penalized and has_failed) or state.flags[cheater_id].reason.startswith("update")
        else:
            assert is_penalized and "withheld" in list_outcomes(case, "UpdateTask")


def test_decoy_that_serves_no_screen_is_never_paid(tmp_path, monkeypatch):
    async def withhold_screens(self, connection, request):
        is_screen = self.plan.is_active() and not request.is_bulk
        if is_screen:
            return Chunks([])
        reply = await handle_fetch(self, connection, request)
        if request.root in self._honest_roots:  # It is paused during a decoy, and may have no hop to forge then.
            self.trainer.is_deferred = False
        return reply

    handle_fetch = DecoyCheck.handle_fetch
    monkeypatch.setattr(DecoyCheck, "handle_fetch", withhold_screens)
    with start_case(tmp_path, "decoy_check", RARE_SAMPLES, stage=0) as case:
        cheater_ids, scheduler = case.list_cheater_ids(), case.world.scheduler
        scheduler.run_until(scheduler.now + 60)
        case.finish_run(120.0)
        assert case.list_events("cheated") and "withheld" in list_outcomes(case, "ScreenTask")
        assert case.sum_credit(cheater_ids) == 0 < case.sum_credit(case.state.nodes)


def test_aggregator_of_empty_tiles_loses_its_duty(tmp_path):
    with start_case(tmp_path, "empty_tiles", {"tile_rows": 16}, replica_count=[3, 6]) as case:
        case.wait_until(lambda: case.state.penalties.nodes.keys(), lambda: "a penalty", 40)
        assert set(case.state.penalties.nodes) == set(case.list_cheater_ids())
