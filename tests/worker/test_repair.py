"""A stall or a broken link on a microbatch's path costs the other stages no hop."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from swarmpipe.protocol.peer_messages import Backward, BackwardSegment, CheckHop, Forward, Repair
from swarmpipe.protocol.session_messages import ClaimRepair, ClaimReply
from swarmpipe.protocol.work import Receipt
from swarmpipe.worker.pipeline.state import MAX_SEND_ATTEMPTS
from tests.worker.pipeline_network import Network
from tests.worker.test_pipeline import list_phases

CHUNK_SETTINGS = {"sequence_length": 128, "sequence_chunk_count": 4, "weight_gradient_slice_count": 2}


def start_microbatch(directory, **settings):
    """Return a network whose only microbatch has reached the last stage, and the replica of stage 2 that holds it."""
    network = Network(directory, [1, 1, 2, 1], 1, **settings)
    for node in network.nodes.values():
        node.view = replace(node.view, step_interval_s=60.0)
    network.run_until(lambda: network.message_counts["Claim"])
    return network, next(filter(list_phases, network.stages[2]))


def cut_links(network, node, peers, duration_s):
    """Drop the messages between node and peers. All still reach their supervisors."""
    end_time = network.now + duration_s

    def create_intercept(contacts):
        return lambda contact, message: None if contact in contacts and network.now < end_time else message

    node.intercept = create_intercept([peer.contact for peer in peers])
    for peer in peers:
        peer.intercept = create_intercept([node.contact])


@pytest.mark.parametrize("stall_s", [2.0, 9.0])
def test_stalled_replica_that_keeps_its_session_costs_earlier_stages_no_hop(tmp_path, stall_s):
    network = Network(tmp_path, [1, 1, 2, 1], 1)
    network.run_until(lambda: list_phases(network.nodes[400]))
    stalled = next(node for node in network.stages[2] if list_phases(node))
    end_time = network.now + stall_s
    for name in ("receive", "_complete", "_tick"):
        method = getattr(stalled, name)
        setattr(stalled, name, lambda *items, f=method: network.schedule(max(0.0, end_time - network.now), f, *items))
    network.run_until(timeout_s=60.0)
    assert network.list_saved_batches() == [[0]] * 4


@pytest.mark.parametrize("condition", ["is_silent", "is_isolated"])
def test_refused_repair_is_granted_once_the_supervisor_misses_the_replica(tmp_path, condition):
    network, failed = start_microbatch(tmp_path)
    failed.is_alive = False
    network.run_until(lambda: network.events["hop_dropped"])
    setattr(network.members[2][failed.node_id], condition, True)
    network.run_until()
    assert network.list_saved_batches() == [[0]] * 4
    assert network.grant_tables[2].list_reassigned_ids(failed.node_id) == [0]
    assert not network.nodes[200].machine.exchange.take_failures()


def test_repair_is_repeated_if_the_reply_of_the_supervisor_is_lost(tmp_path):
    network, failed = start_microbatch(tmp_path)
    network.kill_node(failed)
    receive = network.receive_at_supervisor

    def lose_first_grant(sender, message, answer):
        is_lost = isinstance(message, ClaimRepair) and network.message_counts["ClaimRepair"] == 1
        receive(sender, message, (lambda _: answer(ClaimReply())) if is_lost else answer)

    network.receive_at_supervisor = lose_first_grant
    network.run_until()
    assert network.list_saved_batches() == [[0]] * 4 and network.message_counts["ClaimRepair"] == 2


@pytest.mark.parametrize("settings", [{}, CHUNK_SETTINGS])
@pytest.mark.parametrize(
    ("cut_id", "peer_ids", "duration_s"),
    [(None, [400], 1000.0), (None, [200, 400], 40.0), (400, [200, 300, 301], 40.0), (100, [200], 40.0)],
    ids=["one link for good", "middle replica", "last replica", "first replica"],
)
def test_cut_among_workers_costs_no_hop(tmp_path, settings, cut_id, peer_ids, duration_s):
    network, middle = start_microbatch(tmp_path, **settings)
    cut_links(network, network.nodes.get(cut_id, middle), [network.nodes[key] for key in peer_ids], duration_s)
    network.run_until(timeout_s=120.0)
    assert network.list_saved_batches() == [[0]] * 4
    assert not network.list_rejected_ids() and not any(map(list_phases, network.nodes.values()))


def test_repairs_are_bounded_and_blame_the_original_successor(tmp_path):
    network, failed = start_microbatch(tmp_path, max_staleness=16)
    failed.is_alive = False
    network.run_until(lambda: not list_phases(network.nodes[100]), timeout_s=600.0)
    assert not list_phases(network.nodes[100]) and network.message_counts["Repair"] == MAX_SEND_ATTEMPTS + 1
    assert [item.successor_id for item in network.nodes[200].machine.exchange.take_failures()] == [failed.node_id]


def test_relayed_gradient_with_a_false_signature_is_not_used(tmp_path):
    network, middle = start_microbatch(tmp_path)
    relay, last = network.nodes[200], network.nodes[400]
    last.intercept = lambda contact, message: (
        None if contact == middle.contact and isinstance(message, Backward | BackwardSegment) else message
    )

    def forge_receipt(_, message):
        if not isinstance(message, Repair):
            return message
        forged = replace(relay.signer.sign(message.backward.receipt.read(Receipt)), signer_id=last.node_id)
        return replace(message, backward=replace(message.backward, receipt=forged))

    relay.intercept = forge_receipt
    network.run_until(timeout_s=60.0)
    assert network.message_counts["ClaimRepair"] and network.list_saved_batches() == [[], [], [], [0]]


def test_replica_drops_a_hop_that_a_substitute_has_taken(tmp_path):
    network, replaced = start_microbatch(tmp_path)
    replaced.view = replace(replaced.view, reassigned_batch_ids=[0])
    network.run_until()
    assert replaced.close_update() == []
    assert (replaced.node_id, {"batch_id": 0, "reason": "duplicate_batch"}) in network.events["hop_dropped"]


@pytest.mark.parametrize("is_cancelled", [True, False])
def test_last_segment_that_times_out_in_the_uplink_is_sent_again(tmp_path, is_cancelled):
    network = Network(tmp_path, [1, 1, 1], 1, **CHUNK_SETTINGS)
    for node in network.nodes.values():
        node.view = replace(node.view, step_interval_s=60.0)
    sender, receiver, forwards = network.nodes[100], network.nodes[200], []

    def delay_last_segment(_, message):
        if not isinstance(message, Forward):
            return message
        forwards.append(message)
        if len(forwards) == 2 and not is_cancelled:
            receiver.receive(sender, forwards[0])
        return message if len(forwards) > 1 else None

    sender.intercept = delay_last_segment
    network.run_until()
    assert network.list_saved_batches() == [[0]] * 3 and not network.events["hop_dropped"]
    assert [message.segment_index for message in forwards] == [3, 3]


def test_successor_that_answers_within_the_silence_of_its_supervisor_causes_no_second_copy(tmp_path):
    network = Network(tmp_path, [1, 2, 1], 1, heartbeat_timeout_s=15.0)
    for node in network.stages[1]:

        def receive_late(sender, message, answer=lambda result: None, receive=node.receive):
            delay_s = {Forward: 7.0, CheckHop: 4.0}.get(type(message), 0.0)
            network.schedule(delay_s, receive, sender, message, answer)

        node.receive = receive_late
    network.nodes[100].view = replace(network.nodes[100].view, step_interval_s=60.0)
    network.run_until()
    assert network.list_saved_batches() == [[0]] * 3 and network.message_counts["Forward"] == 2


def test_hop_ends_once_no_successor_of_any_attempt_holds_it(tmp_path):
    network = Network(tmp_path, [1, 1, 2, 1], 1)
    for node in network.nodes.values():
        node.view = replace(node.view, step_interval_s=60.0)
    sender = network.nodes[200]
    sender.intercept = lambda _, message: None if isinstance(message, Forward) and network.now < 2 else message
    network.nodes[400].will_be_fresh = lambda version: False
    network.run_until(timeout_s=15.0)
    assert len({fields["successor_id"] for key, fields in network.events["routed"] if key == sender.node_id}) == 2
    assert not any(map(list_phases, network.nodes.values()))


def test_failure_of_a_second_copy_does_not_end_the_first(tmp_path):
    network = Network(tmp_path, [1, 2, 1], 1)
    first = network.nodes[100]
    first.view = replace(first.view, step_interval_s=60.0)
    network.run_until(lambda: network.message_counts["Forward"])
    stalled = network.nodes[network.events["routed"][0][1]["successor_id"]]
    other = network.nodes[401 - stalled.node_id]
    stalled.view = first.view
    network.run_until(lambda: list_phases(stalled))
    for name in ("receive", "_complete", "_tick"):
        method = getattr(stalled, name)
        setattr(stalled, name, lambda *items, f=method: network.schedule(max(0.0, 5.5 - network.now), f, *items))
    other.trainer.run_forward = Mock(side_effect=FloatingPointError("not_finite"))
    network.run_until()
    assert other.trainer.run_forward.called and network.list_saved_batches() == [[0]] * 3
