"""Open bugs by which a restart on a microbatch's path costs the earlier stages their hops."""

import dataclasses

import pytest
from msgspec.structs import replace

from swarmpipe.protocol.session_messages import Claim
from swarmpipe.runtime.errors import UnavailableError
from tests.known_bugs.marks import mark_open, require_setup
from tests.worker.pipeline_network import Network, Node
from tests.worker.test_repair import start_microbatch


@pytest.mark.parametrize(
    "has_registered", [False, pytest.param(True, marks=mark_open("a reachable replica counts as holding its hops"))]
)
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
    saved_batches = network.list_saved_batches()
    require_setup(saved_batches[-1] == [0], "the hop of the last stage")
    assert saved_batches == [[0]] * 4


@pytest.mark.parametrize("has_failover", [False, pytest.param(True, marks=mark_open("a claim is sent only once"))])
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
    require_setup(network.message_counts["Claim"], "a claim")
    assert network.list_saved_batches() == [[0]] * 3
