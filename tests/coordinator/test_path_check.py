import itertools

import pytest
from msgspec.structs import replace

from swarmpipe.coordinator.supervisor.path_check import DEFERRAL_STEPS, PathCheck, RecentSenders, SignedPath
from swarmpipe.coordinator.supervisor.stage_status import REPORT_LIFETIME_STEPS, TrainingLoss
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.protocol.hop_rules import sign_path_link
from swarmpipe.protocol.secret import RunSecret
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import Lease
from swarmpipe.runlog.messages import ReplicaStatus, StageStatus
from tests.worker.pipeline_network import SECRET, Network

SUCCESSOR_IDS = [300, 301, 302, 303]


class LastStage:
    """The last of five stages. Node 100 * (stage_index + 1) + i is replica i of its stage."""

    def __init__(self, directory):
        self.network = Network(directory, [1, 4, 4, 1, 1], 1)
        self.context, self.offenses = self.network.contexts[-1], self.network.offenses[-1]
        self.path_check = PathCheck(self.context, self.offenses)
        self.batch_ids = itertools.count()

    def create_claim(self, batch_id, node_ids, forged_path=(), secret=SECRET, lease_step=0):
        """The last node of forged_path replaces the path that it received."""
        ticket, signatures, path = SECRET.sign_ticket(Lease(batch_id, lease_step, 100, b"")), b"", []
        for node_id, successor_id in itertools.pairwise(node_ids):
            path = list(forged_path) if node_id in forged_path[-1:] else [*path, node_id]
            signer, tag_key = self.network.nodes[node_id].signer, secret.derive_tag_key(node_id)
            signatures = sign_path_link(signer, tag_key, ticket, pack_ids([*path, successor_id]), signatures)
        return SignedPath(ticket, pack_ids([*path, node_ids[-1]]), signatures)

    def claim_batch(self, sender_id, successor_ids):
        batch_id = next(self.batch_ids)
        claims = [self.create_claim(batch_id, [100, sender_id, node_id, 400, 500]) for node_id in successor_ids]
        for index, claim in enumerate(claims):
            assert self.path_check.check_claim(claim, claims[0] if index else None)

    def create_fork(self, successor_ids):
        """Return the claims of a new lease that node 200 has sent to each of successor_ids."""
        batch_id, step = next(self.batch_ids), self.context.state.step
        return [self.create_claim(batch_id, [100, 200, key, 400, 500], lease_step=step) for key in successor_ids]

    def save_step(self):
        state = self.context.state
        state.last_saved = replace(state.last_saved, step=state.step + 1)
        self.path_check.handle_step_saved()
        self.offenses.handle_step_saved()

    def list_offenses(self):
        for _ in range(DEFERRAL_STEPS):
            self.save_step()
        return {(fields["offender_id"], fields["kind"]) for _, fields in self.network.events["offense_recorded"]}


@pytest.fixture
def stage(tmp_path):
    return LastStage(tmp_path)


@pytest.mark.parametrize("forged_path", [[100, 2**31, 300], [100, 301, 300], [100, 2**31, 300, 400]])
def test_first_path_with_an_impossible_node_is_attributed_to_its_author(stage, forged_path):
    assert not stage.path_check.check_claim(stage.create_claim(0, [100, 200, 300, 400, 500], forged_path), None)
    assert stage.list_offenses() == {(forged_path[-1], "proven")}


def test_path_with_another_replica_of_the_right_stage_never_gets_a_grant(stage):
    claims = (stage.create_claim(batch_id, [100, 200, 300, 400, 500], [100, 201, 300]) for batch_id in range(40))
    assert not any(stage.path_check.check_claim(claim, None) for claim in claims)
    assert stage.list_offenses() == {(300, "proven")}


@pytest.mark.parametrize(("secret", "expected_count"), [(SECRET, 0), (RunSecret(bytes(range(32))), 4)])
def test_supervisor_verifies_only_the_signatures_of_links_with_another_tag(stage, monkeypatch, secret, expected_count):
    signer_ids, verify = [], Signed.verify
    monkeypatch.setattr(Signed, "verify", lambda self, *args: signer_ids.append(self.signer_id) or verify(self, *args))
    assert stage.path_check.check_claim(stage.create_claim(0, [100, 200, 300, 400, 500], secret=secret), None)
    assert len(signer_ids) == expected_count and stage.list_offenses() == set()


def test_node_that_the_supervisor_does_not_know_yet_is_no_offense(stage):
    nodes = stage.context.state.nodes
    node = nodes.pop(300)
    assert not stage.path_check.check_claim(stage.create_claim(0, [100, 200, 300, 400, 500]), None)
    nodes[300] = node
    assert stage.list_offenses() == set()


def test_sender_of_each_microbatch_to_all_successors_loses_its_wiring(stage):
    for _ in range(4):
        stage.claim_batch(200, SUCCESSOR_IDS)
        stage.save_step()
    assert stage.list_offenses() == {(200, "sending")}


def test_fork_whose_claims_span_a_save_counts_whole(stage):
    for _ in range(4):
        first, second, third = stage.create_fork(SUCCESSOR_IDS[:3])
        assert stage.path_check.check_claim(first, None) and stage.path_check.check_claim(second, first)
        stage.save_step()
        assert stage.path_check.check_claim(third, first)
        stage.save_step()
    assert stage.list_offenses() == {(200, "sending")}


def test_repeated_claims_of_one_fork_count_once(stage):
    first, *duplicates = stage.create_fork(SUCCESSOR_IDS[:3])
    for _ in range(stage.context.config.pipeline.max_staleness + 1):
        assert stage.path_check.check_claim(first, None)
        assert all(stage.path_check.check_claim(claim, first) for claim in duplicates)
        stage.save_step()
    assert stage.list_offenses() == set()


def test_successors_that_refuse_and_still_forward_cost_only_themselves(stage):
    for _ in range(12):
        for sender_id, cheater_id, node_id in itertools.product(range(200, 204), (300, 301), (302, 303)):
            stage.claim_batch(sender_id, [cheater_id, node_id])
        for sender_id, node_id in 2 * list(itertools.product(range(200, 204), (302, 303))):
            stage.claim_batch(sender_id, [node_id])
        stage.save_step()
    assert stage.list_offenses() == {(300, "receiving"), (301, "receiving")}


def test_occasional_retries_are_no_offense(stage):
    for successor_ids in 3 * list(itertools.combinations(SUCCESSOR_IDS, 2)):
        stage.claim_batch(200, successor_ids)
        for node_id in 2 * SUCCESSOR_IDS:
            stage.claim_batch(200, [node_id])
        stage.save_step()
    assert stage.list_offenses() == set()


def create_status(nodes):
    return StageStatus(0, [ReplicaStatus(node.contact, "", 0, 1.0, "working") for node in nodes], "", 0.0, 0.0)


@pytest.mark.parametrize(("condition", "expected_ids"), [("working", [0]), ("absent", []), ("barred", [])])
def test_path_through_an_absent_or_barred_node_gets_no_grant(tmp_path, condition, expected_ids):
    network = Network(tmp_path, [2, 1], 1)
    network.statuses[0] = create_status(network.stages[0][condition == "absent" :])
    if condition == "barred":
        network.offenses[1].penalize_node(100, "")
    network.run_until()
    assert network.list_saved_batches() == [expected_ids] * 2


def test_departed_node_may_be_on_a_path_for_max_staleness_steps(stage):
    statuses, results = {0: create_status(stage.network.stages[0])}, []
    senders = RecentSenders(stage.context, stage.offenses, statuses)
    for _ in range(4):
        results.append(senders.contains_path([100]))
        statuses[0] = create_status([])
        stage.save_step()
    assert results == [True, True, True, False]


def test_loss_of_a_batch_is_accepted_once_and_only_from_its_claimant(tmp_path):
    network = Network(tmp_path, [1, 1], 1)
    network.run_until()
    claims = [network.grant_tables[1].take_unreported_claim(node_id, 0) for node_id in (100, 200, 200)]
    assert list(map(bool, claims)) == [False, True, False]


@pytest.mark.parametrize("replica_count", range(1, 6))
def test_training_loss_is_unknown_until_true_reports_outnumber_one_false_report(replica_count):
    training_loss = TrainingLoss()
    for node_id, loss, expected_loss in ((100, 1.3, 0.0), (101, 6.9, 0.0), (102, 7.0, 6.9)):
        training_loss.add_loss(node_id, loss, step=1)
        assert training_loss.compute_median(1, replica_count) == expected_loss


def test_one_replica_cannot_choose_the_training_loss():
    training_loss = TrainingLoss()
    for _ in range(1000):
        training_loss.add_loss(100, 0.5, 0)
    assert training_loss.compute_median(0, replica_count=3) == 0.0
    for node_id, loss in ((101, 3.0), (102, 3.1)):
        training_loss.add_loss(node_id, loss, 0)
    assert training_loss.compute_median(0, replica_count=3) == 3.0
    assert training_loss.compute_median(REPORT_LIFETIME_STEPS, replica_count=3) == 0.0
