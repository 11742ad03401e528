import msgspec
import pytest

from swarmpipe.coordinator.supervisor.stage_wiring import StageWiring
from swarmpipe.protocol import session_messages as messages
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.protocol.work import PERMIT_LIFETIME_STEPS, Receipt, WiringPermit
from swarmpipe.runlog.messages import ReplicaStatus, StageStatus
from tests.worker.pipeline_network import Network

SENDER_IDS, RECEIVER_IDS = [100, 101, 102], [200, 201, 202, 203]


class WiredStage:
    def __init__(self, directory):
        network, self.messages = Network(directory, [3, 4], 1), {}
        self.network = network
        self.context, self.receiver_context = network.contexts
        self.context.send = self.messages.__setitem__
        for member in self.context.members.values():
            member.is_accepting = True
        self.replicas = [ReplicaStatus(node.contact, "", 0, 1.0, "working") for node in network.stages[1]]
        self.wiring = StageWiring(self.context)
        self.list_successor_ids()

    def list_successor_ids(self):
        self.wiring.refresh(StageStatus(1, self.replicas, "", 0.0, 0.0), set())
        return sorted(contact.node_id for contact in self.messages[100].successors)


@pytest.fixture
def stage(tmp_path):
    return WiredStage(tmp_path)


def test_only_a_majority_of_predecessors_unwires_a_successor(stage):
    for _ in range(3):
        stage.wiring.handle_report(100, messages.PipelineReport(suspect_ids=[201, 2**40]))
    assert stage.list_successor_ids() == RECEIVER_IDS
    stage.wiring.handle_report(101, messages.PipelineReport(suspect_ids=[201]))
    assert stage.list_successor_ids() == [200, 202, 203]


def test_reports_never_unwire_more_than_half_of_a_stage(stage):
    for node_id in SENDER_IDS:
        stage.wiring.handle_report(node_id, messages.PipelineReport(suspect_ids=RECEIVER_IDS))
    assert len(stage.list_successor_ids()) == 2


def test_permit_names_the_witnesses_of_a_predecessor_s_invalid_message(stage):
    report = messages.PipelineReport(rejected_permits=[stage.messages[100].permit])
    wiring, offenses = StageWiring(stage.receiver_context), stage.receiver_context.offenses
    for node_id in RECEIVER_IDS[:3]:
        assert offenses.is_allowed(100, "wire")
        wiring.handle_report(node_id, report)
    assert not offenses.is_allowed(100, "wire")


@pytest.mark.parametrize(
    ("path", "signer_id", "is_offense"), [([100, 200], 100, False), ([100, 100], 100, True), ([100, 100], 101, False)]
)
def test_one_report_of_an_impossible_receipt_suffices_if_its_signature_is_valid(stage, path, signer_id, is_offense):
    receipt = Receipt(0, 0, True, 0, pack_ids(path), b"", 0, b"", b"", b"", b"")
    signed = msgspec.structs.replace(stage.network.nodes[signer_id].signer.sign(receipt), signer_id=100)
    StageWiring(stage.receiver_context).handle_report(200, messages.PipelineReport(false_receipts=[signed]))
    assert stage.receiver_context.offenses.is_allowed(100, "wire") != is_offense


def test_permit_is_renewed_before_it_expires(stage):
    state = stage.context.state
    state.last_saved = msgspec.structs.replace(state.last_saved, step=PERMIT_LIFETIME_STEPS // 2)
    stage.list_successor_ids()
    assert stage.messages[100].permit.read(WiringPermit).step == state.step


def test_supervisor_that_lags_a_permit_ignores_its_rejections(stage):
    permit = stage.messages[100].permit.read(WiringPermit)
    permit = msgspec.structs.replace(permit, step=stage.receiver_context.state.step + 1)
    report = messages.PipelineReport(rejected_permits=[stage.context.secret.grant_signer.sign(permit)])
    wiring = StageWiring(stage.receiver_context)
    for node_id in RECEIVER_IDS:
        wiring.handle_report(node_id, report)
    assert stage.receiver_context.offenses.is_allowed(100, "wire")
