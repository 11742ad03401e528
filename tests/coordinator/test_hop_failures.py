"""Locating the edge on which a microbatch failed, from the reports of production pipeline machines."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from swarmpipe.coordinator.supervisor.hop_failures import HopFailures
from swarmpipe.protocol.peer_messages import Abort, Backward
from swarmpipe.protocol.session_messages import HopFailure
from tests.worker.pipeline_network import Network


def list_failed_edges(network, false_reports=None):
    """Each stage has one replica. false_reports replaces the reports of the node ids that are its keys."""
    record_edge, downstream_failures = Mock(), []
    for (node,), context, offenses in reversed(
        list(zip(network.stages, network.contexts, network.offenses, strict=True))
    ):
        node_id, failures, offenses.record_edge = node.node_id, HopFailures(context, offenses), record_edge
        reports = (false_reports or {}).get(node_id, node.machine.create_report(network.now).failures)
        failures.add_reports(node_id, reports, [node_id + 100])
        context.clock.now += network.config.membership.heartbeat_timeout_s
        failures.evaluate_reports(downstream_failures)
        downstream_failures = failures.list_failures({node_id: [node_id + 100]})
    return sorted(call.args for call in record_edge.call_args_list)


def run_microbatch(directory, fault, **settings):
    """One microbatch crosses the nodes 100 to 500, and node 400 applies the fault to its gradient."""
    network = Network(directory, [1] * 5, 1, **settings)

    def apply_fault(contact, message):
        if not isinstance(message, Backward) or fault == "none":
            return message
        if fault == "delay":
            network.schedule(2.5, network.nodes[contact.node_id].receive, network.nodes[400], message)
        return Abort(0, is_failure=False) if fault == "abort" else None

    network.nodes[400].intercept = apply_fault
    network.run_until()
    return network


@pytest.mark.parametrize("fault", ["abort", "drop", "delay"])
def test_failure_counts_only_for_its_edge(tmp_path, fault):
    assert list_failed_edges(run_microbatch(tmp_path, fault)) == [(300, 400)]


def test_returned_gradient_is_no_failure(tmp_path):
    assert list_failed_edges(run_microbatch(tmp_path, "none")) == []


def test_false_report_moves_failure_to_other_edge_of_reporter(tmp_path):
    assert list_failed_edges(run_microbatch(tmp_path, "drop"), {400: [HopFailure(0, 0, 500)]}) == [(400, 500)]


def test_omitted_report_adds_failure_to_edge_of_reporter(tmp_path):
    assert list_failed_edges(run_microbatch(tmp_path, "drop"), {200: []}) == [(100, 200), (300, 400)]


def test_report_against_unwired_node_is_ignored(tmp_path):
    assert list_failed_edges(run_microbatch(tmp_path, "drop"), {400: [HopFailure(0, 0, 200)]}) == [(300, 400)]


@pytest.mark.parametrize(("blamed_count", "expected_count"), [(1, 2), (3, 6), (4, 24), (6, 24)])
def test_minority_of_successors_accounts_for_few_failures(tmp_path, blamed_count, expected_count):
    network = Network(tmp_path, [1, 1], 1)
    failures, successor_ids = HopFailures(network.contexts[0], network.offenses[0]), range(200, 206)
    failures.add_reports(100, [HopFailure(index, 0, 200 + index % blamed_count) for index in range(24)], successor_ids)
    assert len(failures.list_failures({100: successor_ids})) == expected_count


def test_lost_microbatch_leaves_the_window_long_before_its_timeout(tmp_path):
    network = Network(tmp_path, [1, 1], 3, max_window_size=1)
    first, last = network.nodes.values()
    last.intercept = lambda _, message: (
        None if isinstance(message, Backward) and len(last.trainer.hops) == 2 else message
    )
    network.run_until(lambda: len(first.trainer.hops) == 2)
    assert list(first.machine.state.open_hops) == [1]


def test_replica_whose_gradients_are_all_late_reports_them_by_the_median_of_its_stage(tmp_path):
    network = Network(tmp_path, [1, 1], 1)
    first, last = network.nodes.values()
    first.machine.state.router.round_trip.add(100.0)
    replica = first.machine.state.replica
    replica.view = replace(replica.view, round_trip_s=0.1)
    last.intercept = lambda _, message: None if isinstance(message, Backward) else message
    network.run_until(lambda: last.trainer.hops)
    assert len(first.machine.create_report(network.now + 10).failures) == 1
