import itertools

import msgspec
import pytest

from swarmpipe.coordinator.supervisor.stage_wiring import StageWiring
from swarmpipe.protocol import session_messages as messages
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.protocol.work import PERMIT_LIFETIME_STEPS, Receipt, WiringPermit
from swarmpipe.runlog.messages import ReplicaStatus, StageStatus
from tests.coordinator.scripted_stage import ScriptedStage
from tests.worker.pipeline_network import Network

SENDER_IDS, RECEIVER_IDS = [100, 101, 102], [200, 201, 202, 203]


class WiredStage:
    def __init__(self, directory):
        network, self.messages = Network(directory, [3, 4], 1), {}
        self.network, self.hop_failures = network, []
        self.context, self.receiver_context = network.contexts
        (self.offenses, self.receiver_offenses), (members, self.receivers) = network.offenses, network.members
        self.context.send = self.messages.__setitem__
        for member in members.values():
            member.is_accepting = True
        self.replicas = [ReplicaStatus(node.contact, "", 0, 1.0, "working") for node in network.stages[1]]
        self.wiring = StageWiring(self.context, members, self.offenses, {})
        self.list_successor_ids()

    def list_successor_ids(self):
        self.wiring.refresh(StageStatus(1, self.replicas, "", 0.0, 0.0, hop_failures=self.hop_failures), set())
        return sorted(contact.node_id for contact in self.messages[100].successors)


@pytest.fixture
def stage(tmp_path):
    return WiredStage(tmp_path)


def test_suspended_successor_is_unwired(stage):
    stage.offenses.suspend_node("receiving", 201, "")
    assert stage.list_successor_ids() == [200, 202, 203]


def test_suspensions_never_unwire_more_than_half_of_a_stage(stage):
    for node_id in RECEIVER_IDS:
        stage.offenses.suspend_node("receiving", node_id, "")
    assert len(stage.list_successor_ids()) == 2


def test_nodes_of_suspended_accounts_are_unwired_even_if_they_are_most_of_a_stage(stage):
    state = stage.context.state
    for node_id in (101, 102, 201, 202, 203):
        state.penalties.suspend_account(state.nodes[node_id].account, state.step + 1)
    assert stage.list_successor_ids() == [200]
    assert stage.messages[101].successors == stage.messages[102].successors == []


def test_placement_does_not_count_on_a_node_of_a_suspended_account():
    stage = ScriptedStage()
    stage.save_steps(1)
    stage.state.penalties.suspend_account(stage.state.nodes[100].account, stage.state.step + 1)
    assert stage.supervisor.roster.get_condition(stage.supervisor.members[100]) == "suspended"


def test_failing_pair_is_separated_without_a_suspension(stage):
    offenses = stage.offenses
    for _ in range(3):
        for edge in itertools.product(SENDER_IDS, RECEIVER_IDS):
            offenses.record_edge(*edge, has_failed=edge == (100, 201))
        offenses.handle_step_saved()
    assert (stage.list_successor_ids(), offenses.unsaved) == ([200, 202, 203], [])


@pytest.mark.parametrize(("restarted_ids", "expected_ids"), [([100], {100}), (SENDER_IDS, set())])
def test_repeated_restarts_cost_the_wiring_unless_all_nodes_restart(stage, restarted_ids, expected_ids):
    for _ in range(4):
        assert stage.offenses.list_barred_ids(SENDER_IDS, "wire") == set()
        for node_id in restarted_ids:
            stage.wiring.record_session(node_id)
        stage.wiring.handle_step_saved(None)
        stage.offenses.handle_step_saved()
    assert stage.offenses.list_barred_ids(SENDER_IDS, "wire") == expected_ids


@pytest.mark.parametrize(
    ("path", "signer_id", "is_offense"),
    [
        ([100, 200], 100, False),
        ([100, 100], 100, True),
        ([100, 100], 101, False),
        ([100, 200, 201], 100, False),
        ([100, 200, 201, 202], 100, True),
    ],
)
def test_one_report_of_an_impossible_receipt_suffices_if_its_signature_is_valid(stage, path, signer_id, is_offense):
    receipt = Receipt(0, 0, True, 0, pack_ids(path), b"", 0, b"", b"", b"", b"")
    signed = msgspec.structs.replace(stage.network.nodes[signer_id].signer.sign(receipt), signer_id=100)
    wiring = StageWiring(stage.receiver_context, stage.receivers, stage.receiver_offenses, {})
    wiring.handle_report(200, messages.PipelineReport(false_receipts=[signed]))
    assert stage.receiver_offenses.is_allowed(100, "wire") != is_offense


def test_permit_is_renewed_before_it_expires(stage):
    state = stage.context.state
    state.last_saved = msgspec.structs.replace(state.last_saved, step=PERMIT_LIFETIME_STEPS // 2)
    stage.list_successor_ids()
    assert stage.messages[100].permit.read(WiringPermit).step == state.step


def get_share(stage, receiver_id):
    stage.list_successor_ids()
    wiring = stage.messages[100]
    return dict(zip((contact.node_id for contact in wiring.successors), wiring.shares, strict=True))[receiver_id]


def report_failures(stage, successor_id):
    """Every sender reports two batches. Return the batch ids."""
    batch_ids = []
    for sender_id in SENDER_IDS:
        failures = [messages.HopFailure(2 * sender_id + index, 0, successor_id) for index in (0, 1)]
        stage.wiring.handle_report(sender_id, messages.PipelineReport(failures=failures))
        batch_ids += [failure.batch_id for failure in failures]
    stage.context.clock.now += stage.context.config.membership.heartbeat_timeout_s / 2
    return batch_ids


def test_receiver_loses_its_share_within_a_step_and_regains_it_once_it_reports_the_same_batches(stage):
    batch_ids = report_failures(stage, 201)
    assert get_share(stage, 201) < 0.02
    stage.hop_failures = [(201, batch_id) for batch_id in batch_ids]
    assert get_share(stage, 201) == pytest.approx(0.25)


def test_node_that_blames_its_successors_loses_its_share_and_they_keep_theirs(stage):
    failures = [messages.HopFailure(index, 0, RECEIVER_IDS[index % 4]) for index in range(8)]
    stage.wiring.handle_report(101, messages.PipelineReport(failures=failures))
    stage.context.clock.now += stage.context.config.membership.heartbeat_timeout_s / 2
    assert get_share(stage, 201) == pytest.approx(0.25)
    weight = stage.wiring.sending_weights[101]
    stage.replicas[1] = msgspec.structs.replace(stage.replicas[1], sending_weight=weight)
    assert get_share(stage, 201) < 0.01
