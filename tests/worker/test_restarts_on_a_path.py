"""A restart of a replica or of a supervisor on a microbatch's path costs the other stages no hop."""

import dataclasses

import pytest
from msgspec.structs import replace

from swarmpipe.protocol.peer_messages import Backward
from swarmpipe.protocol.session_messages import Claim, QueryHop
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.worker.pipeline.state import MAX_SEND_ATTEMPTS
from tests.worker.pipeline_network import Network, Node
from tests.worker.test_pipeline import list_phases
from tests.worker.test_repair import CHUNK_SETTINGS, cut_links, start_microbatch


@pytest.mark.parametrize("has_registered", [False, True])
def test_replica_that_restarts_before_its_gradient_arrives_gets_a_substitute(tmp_path, has_registered):
    network, failed = start_microbatch(tmp_path)
    member = network.members[2][failed.node_id]
    network.kill_node(failed)
    if has_registered:
        network.nodes[failed.node_id] = restarted = Node(network, failed.node_id, 2)
        network.stages[2].append(restarted)
        network.members[2][failed.node_id] = dataclasses.replace(member, incarnation=member.incarnation + 1)
        network.wire_node(restarted, network.stages[3])
    network.run_until(timeout_s=600.0)
    assert network.list_saved_batches() == [[0]] * 4


@pytest.mark.parametrize("has_failover", [False, True])
def test_claim_that_is_open_at_a_failover_of_its_supervisor_costs_no_hop(tmp_path, has_failover):
    network = Network(tmp_path, [1, 1, 1], 1)
    for node in network.nodes.values():
        node.view = replace(node.view, step_interval_s=60.0)
    receive = network.receive_at_supervisor

    def fail_open_claim(sender, message, answer):
        """The session ends its open calls with this error, and sends later ones to the new supervisor."""
        if has_failover and isinstance(message, Claim) and network.message_counts["Claim"] == 1:
            return answer(UnavailableError("the supervisor was replaced"))
        return receive(sender, message, answer)

    network.receive_at_supervisor = fail_open_claim
    network.run_until(timeout_s=120.0)
    assert network.message_counts["Claim"]
    assert network.list_saved_batches() == [[0]] * 3


@pytest.mark.parametrize("has_completed", [False, True])
def test_replica_releases_no_hop_that_it_holds_or_has_completed(tmp_path, has_completed):
    network, middle = start_microbatch(tmp_path)
    if has_completed:
        network.run_until()
    middle.receive(middle, QueryHop(0))
    network.run_until()
    assert not network.message_counts["ReleaseHop"] and network.list_saved_batches() == [[0]] * 4


def test_release_without_a_query_grants_no_substitute(tmp_path):
    network, middle = start_microbatch(tmp_path)
    network.grant_tables[2].handle_release(middle.node_id, 0)
    cut_links(network, middle, [network.nodes[200], network.nodes[400]], 40.0)
    network.run_until(timeout_s=120.0)
    assert network.message_counts["ClaimRepair"] and middle.close_update() == [0]


def create_chain(directory, failure_count, **settings):
    """Return a network whose supervisor handles the first failure_count claims, but whose replies to them are lost."""
    network = Network(directory, [1, 1, 1], 1, **settings)
    for node in network.nodes.values():
        node.view = replace(node.view, step_interval_s=600.0)
    receive = network.receive_at_supervisor

    def lose_reply(sender, message, answer):
        is_lost = isinstance(message, Claim) and network.message_counts["Claim"] <= failure_count
        receive(sender, message, (lambda _: answer(UnavailableError("connection lost"))) if is_lost else answer)

    network.receive_at_supervisor = lose_reply
    return network


@pytest.mark.parametrize("settings", [{}, CHUNK_SETTINGS])
def test_claim_whose_grant_is_lost_is_granted_again_and_reports_one_loss(tmp_path, settings):
    network = create_chain(tmp_path, 2, **settings)
    table = network.grant_tables[2]
    network.run_until(lambda: table.take_unreported_claim(300, 0))
    network.run_until()
    assert network.list_saved_batches() == [[0]] * 3
    assert table.take_unreported_claim(300, 0) is None and not table.lost_claims


def test_repetitions_of_a_claim_are_bounded(tmp_path):
    network = create_chain(tmp_path, 100)
    network.run_until(timeout_s=300.0)
    assert network.message_counts["Claim"] == MAX_SEND_ATTEMPTS + 1
    assert not any(map(list_phases, network.nodes.values()))


@pytest.mark.parametrize("has_forwarded", [True, False])
def test_hop_with_a_dead_first_successor_and_an_aborted_second_awaits_its_gradient(tmp_path, has_forwarded):
    """The sender cannot tell whether the first successor has forwarded the microbatch."""
    network = Network(tmp_path, [1, 2, 1], 1)
    for node in network.nodes.values():
        node.view = replace(node.view, step_interval_s=60.0)
    network.run_until(lambda: network.message_counts["Forward"])
    first, dead = network.nodes[100], network.nodes[network.events["routed"][0][1]["successor_id"]]
    dead.machine.state.answer_request = lambda open_hop: None
    last = network.nodes[300]
    last.intercept = lambda _, message: None if isinstance(message, Backward) and network.now < 9.0 else message
    if has_forwarded:
        network.run_until(lambda: network.message_counts["Claim"])
    else:
        last.will_be_fresh = lambda version: False
    network.kill_node(dead)
    network.run_until(timeout_s=130.0)
    assert network.message_counts["Abort"] >= 2 and not list_phases(first)
    assert network.list_saved_batches() == ([[0]] * 3 if has_forwarded else [[]] * 3)


def test_replica_that_releases_a_hop_of_its_current_session_is_reported(tmp_path):
    """A granted repair reports no failure, so a cheater could delay each of its microbatches and keep its traffic."""
    network, middle = start_microbatch(tmp_path, max_staleness=16)
    network.members[2][middle.node_id].join_step = -1  # The hop has version 0.
    middle.machine.state.close_hop(middle.machine.state.open_hops[0])
    network.run_until(lambda: not list_phases(network.nodes[100]), timeout_s=600.0)
    assert [item.successor_id for item in network.nodes[200].machine.exchange.take_failures()] == [middle.node_id]
