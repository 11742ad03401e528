import pytest
from msgspec.structs import replace

from swarmpipe.protocol.peer_messages import Abort, Backward, FaultProof
from swarmpipe.protocol.signing import Signer
from swarmpipe.protocol.work import DownstreamFault, Receipt, SuccessorKeys
from tests.worker.pipeline_network import SECRET, Network

FAULT = DownstreamFault(batch_id=0, lease_step=0, sender_id=200, version=0, is_lost=True, delay_s=0.0)


def create_network(directory, sends_abort=True):
    """One microbatch crosses the nodes 100 to 500, and node 500 withholds its gradient."""
    network = Network(directory, [1] * 5, 1)

    def withhold_gradient(_, message):
        if not isinstance(message, Backward):
            return message
        return Abort(message.receipt.read(Receipt).batch_id, True) if sends_abort else None

    network.nodes[500].intercept = withhold_gradient
    return network


def list_blamed_ids(network):
    routers = [node.machine.state.router for node in network.nodes.values()]
    return [node_id for router in routers for node_id, item in router.successors.items() if item.success_rate < 0.99]


def test_aborted_microbatch_counts_only_against_the_ends_of_its_edge(tmp_path):
    network = create_network(tmp_path)
    network.run_until()
    assert list_blamed_ids(network) == [400, 500]


@pytest.mark.parametrize("round_trips_s", [(1, 2, 3, 4), (4, 3, 2, 1), (2, 1, 4, 3), (3, 4, 1, 2)])
def test_silent_drop_counts_only_against_the_ends_of_its_edge_for_any_order_of_timeouts(tmp_path, round_trips_s):
    network = create_network(tmp_path, sends_abort=False)
    for node, round_trip_s in zip(network.nodes.values(), round_trips_s, strict=False):
        node.machine.state.router.round_trip.value = round_trip_s
    network.run_until()
    assert list_blamed_ids(network) == [400, 500]
    assert network.nodes[100].machine.state.router.successors[200].failure_count == 0


@pytest.mark.parametrize(
    ("statement_changes", "key_changes", "signer_id", "expected_is_blamed"),
    [
        ({}, {}, 300, False),
        ({"batch_id": 1}, {}, 300, True),
        ({"lease_step": 1}, {}, 300, True),
        ({"is_lost": False}, {}, 300, True),
        ({"sender_id": 201}, {}, 300, True),
        ({}, {"node_id": 201}, 300, True),
        ({}, {}, 200, True),
    ],
)
def test_proof_must_be_of_this_attempt_and_signed_by_a_wired_successor(
    tmp_path, statement_changes, key_changes, signer_id, expected_is_blamed
):
    network = create_network(tmp_path)
    statement = network.nodes[signer_id].signer.sign(replace(FAULT, **statement_changes))
    keys = replace(SuccessorKeys(200, {300: network.nodes[300].signer.public_key}, 0), **key_changes)
    replace_proof(network, FaultProof(statement, SECRET.grant_signer.sign(keys)))
    network.run_until()
    assert (200 in list_blamed_ids(network)) == expected_is_blamed


def replace_proof(network, proof):
    network.nodes[200].intercept = lambda _, item: replace(item, proof=proof) if isinstance(item, Abort) else item


@pytest.mark.parametrize("is_key_table_forged", [True, False])
def test_forged_signature_proves_nothing(tmp_path, is_key_table_forged):
    network, forger = create_network(tmp_path), Signer(300, bytes(range(32)))
    public_key = (forger if is_key_table_forged else network.nodes[300].signer).public_key
    keys = (forger if is_key_table_forged else SECRET.grant_signer).sign(SuccessorKeys(200, {300: public_key}, 0))
    replace_proof(network, FaultProof(forger.sign(FAULT), keys))
    network.run_until()
    assert 200 in list_blamed_ids(network)


def test_delay_counts_only_against_the_ends_of_its_edge(tmp_path):
    network = Network(tmp_path, [1] * 5, 1)
    routers = [node.machine.state.router for node in list(network.nodes.values())[:-1]]
    for router in routers:
        router.round_trip.add(0.5)

    def delay_gradient(contact, message):
        if not isinstance(message, Backward):
            return message
        return network.schedule(2.0, network.nodes[contact.node_id].receive, network.nodes[500], message)

    network.nodes[500].intercept = delay_gradient
    network.run_until()
    assert network.list_saved_batches() == [[0]] * 5
    delays_s = {node_id: item.delay.value for router in routers for node_id, item in router.successors.items()}
    assert [node_id for node_id, delay_s in delays_s.items() if delay_s > 1.0] == [400, 500]
