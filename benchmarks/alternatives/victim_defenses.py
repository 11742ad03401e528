"""Defenses of a coalition's victim that were not kept; journal/bugs/0.6-K27-coalition-takes-a-victims-credit.md.

python -m benchmarks.alternatives.victim_defenses --distance 2 --seed 1 --edge-weights

--edge-weights lowers the share of one edge after its first failure. Every run also reports the evidence that a test
of each receiver against each earlier node of its failed paths would have. --path-test also acts on it, with the
granted paths, which a supervisor does not have for a failed microbatch.
"""

import argparse
import contextlib
import json
import statistics
import tempfile
from collections import Counter, defaultdict
from pathlib import Path
from unittest import mock

from swarmpipe.coordinator.delivery_table import PRIOR_COUNT
from swarmpipe.coordinator.supervisor import grants, stage_wiring
from swarmpipe.coordinator.supervisor.hop_failures import HopFailures
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.testbed.scenario import CheaterGroup, Scenario, SwarmTable
from swarmpipe.testbed.simulation.settings import SimulationSettings
from tests.testbed.copy_cases import CopyCase
from tests.testbed.trust_cases import RUN

EDGE_WEIGHT_BASE = 64.0
MIN_FAILURE_COUNT, MIN_FAILURE_SHARE, MIN_REPORTER_COUNT = 4, 0.7, 3  # of the paths of one pair


def weigh_edges():
    refresh, compute_shares, current = stage_wiring.StageWiring.refresh, stage_wiring.compute_shares, []

    def refresh_wiring(wiring, *arguments):
        current[:] = [wiring]
        refresh(wiring, *arguments)

    def get_weight(sender_id, receiver_id):
        record = current[0]._offenses.sender_deliveries._records.get(sender_id)
        edge = record and record.edges.get(current[0]._stage.state.nodes[receiver_id].account)
        return EDGE_WEIGHT_BASE ** -(edge.failed / (edge.failed + edge.returned + PRIOR_COUNT)) if edge else 1.0

    def compute_weighted_shares(edges, capacities):
        result = {}
        for sender_id, shares in compute_shares(edges, capacities).items():
            shares = [share * get_weight(sender_id, key) for key, share in zip(edges[sender_id], shares, strict=True)]
            result[sender_id] = [share / sum(shares) for share in shares]
        return result

    return [
        mock.patch.object(stage_wiring.StageWiring, "refresh", refresh_wiring),
        mock.patch.object(stage_wiring, "compute_shares", compute_weighted_shares),
    ]


def has_targeted_path(paths, failures, receiver_id, path):
    """Return whether the receiver has failed most paths through one earlier node of path."""
    for node_id in path[: path.index(receiver_id)] if path else ():
        reporter_ids = [sender_id for sender_id, key, item in failures if key == receiver_id and node_id in item]
        path_count = sum({receiver_id, node_id} <= set(item) for _, item in paths)
        min_count = max(MIN_FAILURE_COUNT, MIN_FAILURE_SHARE * path_count)
        if len(reporter_ids) >= min_count and len(set(reporter_ids)) >= MIN_REPORTER_COUNT:
            return True
    return False


def observe_failures(paths, failures, tests_paths):
    """paths gets each granted path by batch id, and failures the sender, receiver and path of each located loss."""
    create_grant, evaluate_reports = grants.Grant, HopFailures.evaluate_reports
    handle_claim = grants.GrantTable.handle_claim

    def record_grant(batch_id, version, path, *arguments, **options):
        paths.append((batch_id, unpack_ids(path)))
        return create_grant(batch_id, version, path, *arguments, **options)

    def record_claim(table, *arguments):
        with mock.patch.object(grants, "Grant", record_grant):
            return handle_claim(table, *arguments)

    def record_failures(table, downstream):
        reports = [(key, item) for key, items in table._reports.items() for item in items if not item.is_evaluated]
        evaluate_reports(table, downstream := set(downstream))
        for sender_id, report in reports:
            receiver_id, batch_id = report.failure.successor_id, report.failure.batch_id
            if report.is_evaluated and (receiver_id, batch_id) not in downstream:
                path = next((path for key, path in reversed(paths) if key == batch_id and receiver_id in path), ())
                failures.append((sender_id, receiver_id, path))
                if tests_paths and has_targeted_path(paths, failures, receiver_id, path):
                    table._offenses.suspend_node("receiving", receiver_id, "it failed the paths through one node")

    return [
        mock.patch.object(grants.GrantTable, "handle_claim", record_claim),
        mock.patch.object(HopFailures, "evaluate_reports", record_failures),
    ]


def summarize_evidence(paths, failures, cheater_ids):
    """Return the failed paths, all paths and reporters of each receiver's worst earlier node, by kind of receiver."""
    reporter_ids, failure_counts = defaultdict(set), Counter()
    for sender_id, receiver_id, path in failures:
        for node_id in path[: path.index(receiver_id)] if path else ():
            failure_counts[receiver_id, node_id] += 1
            reporter_ids[receiver_id, node_id].add(sender_id)
    rows = {}
    for pair, count in failure_counts.most_common():
        rows.setdefault(pair[0], (count, sum(set(pair) <= set(path) for _, path in paths), len(reporter_ids[pair])))
    return {
        "cheaters": [row for key, row in rows.items() if key in cheater_ids],
        "honest": [row for key, row in rows.items() if key not in cheater_ids],
    }


def run_case(arguments, directory):
    counts, paths, failures = [8, 40, *[6] * arguments.distance], [], []
    group = CheaterGroup(strategy=arguments.strategy, stage=len(counts) - 1, count=5)
    run = RUN | {"max_window_size": 8, "snapshot_steps": 4, "stage_count": len(counts), "pause_on_divergence": False}
    swarm = SwarmTable(replicas_per_stage=counts)
    scenario = Scenario(seed=arguments.seed, duration_s=1000, run=run, swarm=swarm, cheaters=[group])
    case = CopyCase(SimulationSettings(scenario=scenario), directory)
    with case.enter_environment(), contextlib.ExitStack() as stack:
        patches = observe_failures(paths, failures, arguments.path_test)
        for patch in patches + (weigh_edges() if arguments.edge_weights else []):
            stack.enter_context(patch)
        case.oracle.listeners.remove(case.boundary.check_entry)
        case.start_swarm()
        case.wait_for_steps(arguments.step_count)
        credits = {key: case.sum_credit([key]) for key, node in case.state.nodes.items() if node.stage_index == 1}
        cheater_ids, penalized_ids = set(case.list_cheater_ids()), set(case.state.penalties.nodes)
    return {
        "victim_credit": credits[min(credits)],
        "median_credit": statistics.median(credits.values()),
        "penalized_cheater_count": len(penalized_ids & cheater_ids),
        "penalized_honest_count": len(penalized_ids - cheater_ids),
        **summarize_evidence(paths, failures, cheater_ids),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--distance", type=int, default=1, help="in stages, from the victim to the coalition")
    parser.add_argument("--strategy", default="drop_victim_paths")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--step-count", type=int, default=20)
    parser.add_argument("--edge-weights", action="store_true")
    parser.add_argument("--path-test", action="store_true")
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(vars(arguments := parser.parse_args()) | run_case(arguments, Path(directory))))


if __name__ == "__main__":
    main()
