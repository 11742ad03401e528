import random
from collections import Counter

import msgspec
import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.coordinator.leader.decisions import RECORD_LIFETIME_S, Leader
from swarmpipe.coordinator.stage_environment import Clock, StageEnvironment
from swarmpipe.coordinator.supervisor.leases import LeasePool
from swarmpipe.coordinator.supervisor.stage import Supervisor
from swarmpipe.model.layout import create_initial_weights, create_layout
from swarmpipe.protocol import session_messages as messages
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.protocol.referee_messages import CandidateStatus
from swarmpipe.protocol.secret import RunSecret
from swarmpipe.protocol.signing import Signer
from swarmpipe.protocol.weights_tree import create_proof
from swarmpipe.protocol.work import Grant, Ticket, UpdateHeader
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.runlog import entries
from swarmpipe.runlog.messages import BatchLease, ReplicaStatus, StagePrepared, StageStatus, StageTraffic
from swarmpipe.runlog.reducers.entry import apply_entry
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from tests.coordinator.test_lifecycle import create_prepared
from tests.verification.audit_harness import create_submission

CONFIG = create_config({"model": "tiny", "stage_count": 2, "screening": False})
LAYOUT = create_layout(CONFIG, 0)
NODE_IDS = [100, 101, 102, 103]
SUCCESSOR = Contact(200, "successor", 1)


class Stage:
    """The supervisor of stage 0 with four members, and what it has sent."""

    def __init__(self):
        self.state = RunState.create(entries.RunCreated(entries.LOG_FORMAT_VERSION, CONFIG, 1000, b""))
        self.signers = {node_id: Signer(node_id, bytes([node_id]) * 32) for node_id in NODE_IDS}
        nodes = [entries.NodeRecord(n, signer.public_key, str(n), b"", "", 0) for n, signer in self.signers.items()]
        for entry in (entries.NodesAdmitted(nodes), entries.RolesAssigned(0, [0, 0]), entries.RunStarted()):
            apply_entry(self.state, entry)
        self.sent = []
        self.statuses = {1: StageStatus(1, [ReplicaStatus(SUCCESSOR, "host", 0, 1.0, "working")], "", 0.0, 0.0)}
        self.context = StageEnvironment(
            state=self.state,
            stage_index=0,
            secret=RunSecret(bytes(32)),
            random=random.Random(0),
            send=lambda node_id, message: self.sent.append((node_id, message)),
            emit=lambda event, **fields: None,
            clock=Clock(100.0),
        )
        self.supervisor = Supervisor(self.context, self.statuses, lambda status: self.statuses.update({0: status}))
        for node_id in NODE_IDS:
            self.supervisor.roster.register(Contact(node_id, "", 1), f"host-{node_id}", 1)
        self.supervisor.tick()

    def take_messages(self, message_type):
        matches = [item for item in self.sent if isinstance(item[1], message_type)]
        self.sent[:] = [item for item in self.sent if item not in matches]
        return matches

    def advance_time(self, seconds, node_ids=NODE_IDS):
        """Only node_ids send heartbeats meanwhile."""
        for _ in range(round(seconds / 0.25)):
            self.context.clock.now += 0.25
            for node_id in node_ids:
                self.supervisor.handle(node_id, messages.Heartbeat(self.state.step, 0.0, 0.0, True))
            self.supervisor.tick()

    def prove_step(self):
        """Have every member store the current round's step, and return the prepared record."""
        saved = SavedWeights(LAYOUT)
        saved.reset(0, create_initial_weights(LAYOUT))
        snapshot = saved.get_snapshot()
        for node_id in NODE_IDS:
            self.supervisor.handle(node_id, messages.StepStored(self.supervisor.saver.round.round_id, saved.root))
        candidate = self.supervisor.saver.round.phase.tally.lab_copy.status.candidate
        self.supervisor.saver.handle_candidate_status(CandidateStatus(candidate, saved.root, "", False))
        for node_id, challenge in self.take_messages(messages.StorageChallenge):
            proof = create_proof(challenge, snapshot.digests, snapshot.chunks[challenge.tile_index])
            self.supervisor.handle(node_id, proof)
        return self.take_messages(StagePrepared)[-1][1].record

    def commit_first_step(self):
        record = self.prove_step()
        records = [record, msgspec.structs.replace(record, stage_index=1)]
        entry = entries.StepSaved(0, [], 0.0, 1.0, 1.0, 0.01)
        apply_entry(self.state, entry, records)
        self.supervisor.handle_entry(entry, records)
        self.state.batches.open_lease(0, [0])
        header = UpdateHeader(0, 1, 0, [0], pack_ids([100]), b"", b"", CONFIG.model.arithmetic)
        grant = self.context.secret.sign_grant(Grant(0, 0, pack_ids([100]), b""))
        self.supervisor.handle(100, create_submission(self.signers[100], header, [grant]))
        return record

    def list_conditions(self):
        return [replica.condition for replica in self.statuses[0].replicas]


def test_prepared_record_never_names_a_holder_that_has_left():
    stage = Stage()
    first_id, second_id, *_ = (holder.node_id for holder in stage.prove_step().holders)
    stage.supervisor.roster.remove_member(first_id, "disconnected")
    stage.supervisor.tick()
    withdrawal, replacement = (message.record for _, message in stage.take_messages(StagePrepared))
    assert withdrawal is None
    assert {holder.node_id for holder in replacement.holders} == set(NODE_IDS) - {first_id}

    stage.supervisor.roster.remove_member(second_id, "disconnected")
    stage.advance_time(3, set(NODE_IDS) - {first_id, second_id})
    assert [message.record for _, message in stage.take_messages(StagePrepared)] == [None]
    assert "a save needs 3" in stage.statuses[0].pause_reason


@pytest.mark.parametrize(("age_s", "is_committed"), [(1.0, True), (RECORD_LIFETIME_S + 1, False)])
def test_leader_commits_only_records_that_a_supervisor_still_repeats(age_s, is_committed):
    stage = Stage()
    record, leader = stage.prove_step(), Leader(stage.state, {}, 0.0)
    leader.handle_prepared(create_prepared(leader.state, record), 0.0)
    leader.handle_prepared(create_prepared(leader.state, msgspec.structs.replace(record, stage_index=1)), age_s)
    assert (leader.propose_entry(age_s, 0.0) is not None) == is_committed


def test_slow_member_is_the_last_choice_of_auditor():
    stage = Stage()
    stage.commit_first_step()
    stage.advance_time(0.25)
    subject_id, slow_id, *fast_ids = NODE_IDS
    for node_id, member in stage.supervisor.members.items():
        member.service_s = 1.0 if node_id == slow_id else 0.1
    stage.supervisor._create_status()
    members, peers = stage.supervisor.members, stage.supervisor.audits.peers
    counts = Counter(peers.select_peer(members[subject_id], [*members.values()], "check") for _ in range(300))
    assert counts[slow_id] < 10 and min(counts[node_id] for node_id in fast_ids) > 100
    assert peers.select_peer(members[subject_id], [members[slow_id]], "check") == slow_id


def test_silent_member_is_unwired_before_its_session_ends():
    stage = Stage()
    stage.advance_time(0.5 * CONFIG.membership.heartbeat_timeout_s + 0.25, NODE_IDS[1:])
    assert stage.list_conditions() == ["idle", "working", "working", "working"]
    stage.advance_time(0.25)
    assert stage.list_conditions() == ["working"] * 4
    stage.advance_time(CONFIG.membership.heartbeat_timeout_s + 0.25, NODE_IDS[1:])
    assert stage.list_conditions() == ["working"] * 3


def test_stage_without_a_synced_replica_says_so():
    stage = Stage()
    stage.commit_first_step()
    stage.advance_time(0.25)
    stage.state.min_version = 1  # no member is synced
    stage.supervisor.saver.round = None
    stage.advance_time(1.5)
    assert stage.statuses[0].pause_reason.startswith("no connected replica has step 0")


def test_first_heartbeat_repeats_the_pushes_that_may_have_overtaken_the_welcome():
    stage = Stage()
    assert len(stage.take_messages(messages.Wiring)) == len(NODE_IDS)
    stage.advance_time(1, [100])
    assert [(key, item.successors) for key, item in stage.take_messages(messages.Wiring)] == [(100, [SUCCESSOR])]
    assert [node_id for node_id, _ in stage.take_messages(messages.StageView)] == [100]


def test_new_supervisor_keeps_the_scheduled_cutoff():
    stage = Stage()
    supervisor = Supervisor(stage.context, stage.statuses, lambda status: None, cutoff_time=stage.context.now + 1)
    for node_id in NODE_IDS:
        supervisor.roster.register(Contact(node_id, "", 1), f"host-{node_id}", 1)
    supervisor.tick()
    assert supervisor.saver.round is None
    stage.context.clock.now += 1
    supervisor.tick()
    assert supervisor.saver.round is not None


def test_update_that_names_unknown_nodes_is_rejected():
    stage = Stage()
    header = UpdateHeader(0, 1, 0, [0], pack_ids(range(100, 50_000)), b"", b"")
    grant = stage.context.secret.sign_grant(Grant(0, 0, pack_ids([100, 101]), b""))
    with pytest.raises(ProtocolError, match="other dependencies"):
        stage.supervisor.handle(100, create_submission(stage.signers[100], header, [grant]))


def test_only_the_last_stage_gets_a_grant():
    stage = Stage()
    claim = messages.Claim(Ticket(0, 0, b""), stage.signers[100].sign(UpdateHeader(0, 1, 0, [0], b"", b"", b"")))
    with pytest.raises(UnavailableError, match="only the last stage"):
        stage.supervisor.handle(100, claim)


def test_one_node_cannot_take_more_than_its_quota_of_a_step():
    pool = LeasePool(node_quota=10)
    pool.add_lease(BatchLease(0, list(range(64))))
    assert [len(pool.take_batches(node_id, 8, 0)) for node_id in (100, 100, 100, 101)] == [8, 2, 0, 8]
    pool.add_lease(BatchLease(1, list(range(64, 128))))
    assert pool.take_batches(100, 2, 1) == [64, 65]


def test_node_gets_a_bounded_multiple_of_the_median_lease_count():
    pool = LeasePool(node_quota=10_000)
    pool.add_lease(BatchLease(0, list(range(5000))))
    for node_id in (101, 102):
        pool.take_batches(node_id, 10, 0)
    assert sum(len(pool.take_batches(100, 64, 0)) for _ in range(50)) == 64 + 8 * 10


def test_new_session_gets_the_plan_of_the_current_round_again():
    stage = Stage()
    stage.commit_first_step()
    stage.advance_time(1.25)
    plans = dict(stage.take_messages(messages.RoundPlan))
    stage.supervisor.roster.register(Contact(101, "", 1), "host-101", 1)
    stage.advance_time(0.5)
    assert stage.take_messages(messages.RoundPlan) == [(101, plans[101])]


def start_leader_with_flag():
    """Return a stage, its record for step 1, and a leader with a pending flag and a cutoff at time 1."""
    stage = Stage()
    work = entries.NodeWork(100, 1, [entries.SavedUpdate(1, b"id", 0, [0], False)], 1.0, {})
    record = msgspec.structs.replace(stage.commit_first_step(), step=1, update_root=b"update", work=[work])
    leader = Leader(stage.state, stage.statuses, 0.0)
    leader.handle_entry(stage.state.last_saved, 0.0)
    leader.pending_flags[100] = entries.Flag(100, "forward", b"")
    return stage, record, leader


def is_flag_proposed(leader, now):
    proposal = leader.propose_entry(now, 0.0)
    return bool(proposal) and isinstance(proposal[0], entries.NodesFlagged)


@pytest.mark.parametrize("now", [0.9, 1.5, 30.0])
def test_verdict_is_logged_before_a_prepared_step(now):
    _, record, leader = start_leader_with_flag()
    for index in range(2):
        leader.handle_prepared(create_prepared(leader.state, msgspec.structs.replace(record, stage_index=index)), now)
    assert is_flag_proposed(leader, now)
    leader.pending_flags.clear()
    assert isinstance(leader.propose_entry(now, 0.0)[0], entries.StepSaved)


def test_step_interval_follows_the_first_round_trips_at_once():
    stage = Stage()
    work = entries.NodeWork(100, 1, [entries.SavedUpdate(1, b"id", 0, [0], False)], 1.0, {})
    record = msgspec.structs.replace(stage.commit_first_step(), step=1, update_root=b"update", work=[work])
    leader = Leader(stage.state, {0: StageStatus(0, [], "", 20.0, 0.0)}, 0.0)
    for index in range(CONFIG.model.stage_count):
        leader.handle_prepared(create_prepared(leader.state, msgspec.structs.replace(record, stage_index=index)), 20.0)
    entry, _ = leader.propose_entry(20.0, 0.0)
    assert entry.step_interval_s >= 20.0 / CONFIG.pipeline.max_staleness


def test_outage_before_the_first_gradient_does_not_set_the_step_interval():
    stage, outage_s = Stage(), 60.0
    work = entries.NodeWork(100, 1, [entries.SavedUpdate(1, b"id", 0, [0], False)], 1.0, {})
    empty_record = msgspec.structs.replace(stage.commit_first_step(), step=1, update_root=b"update")
    leader = Leader(stage.state, {0: StageStatus(0, [], "", outage_s, 0.0)}, 0.0)
    leader.handle_prepared(create_prepared(leader.state, empty_record), outage_s)
    for index in range(1, CONFIG.model.stage_count):
        record = msgspec.structs.replace(empty_record, stage_index=index, work=[work])
        leader.handle_prepared(create_prepared(leader.state, record), outage_s)
    entry, _ = leader.propose_entry(outage_s, 0.0)
    assert entry.step_interval_s < 6 * CONFIG.optimizer.step_interval_s


@pytest.mark.parametrize(
    ("traffic", "expected_delay_s"), [(StageTraffic(step_upload_s=7.0), 10.0), (StageTraffic(submit_margin_s=0.4), 0.5)]
)
def test_cutoff_leaves_the_slowest_stage_time_for_hops_and_for_its_submissions(traffic, expected_delay_s):
    stage = Stage()
    work = entries.NodeWork(100, 1, [entries.SavedUpdate(1, b"id", 0, [0], False)], 1.0, {})
    record = msgspec.structs.replace(stage.commit_first_step(), step=1, update_root=b"update", work=[work])
    leader = Leader(stage.state, {1: StageStatus(1, [], "", 0.0, 0.0, traffic)}, 0.0)
    for index in range(CONFIG.model.stage_count):
        leader.handle_prepared(create_prepared(leader.state, msgspec.structs.replace(record, stage_index=index)), 4.0)
    assert leader.propose_entry(4.0, 0.0)[0].cutoff_delay_s == pytest.approx(expected_delay_s)
