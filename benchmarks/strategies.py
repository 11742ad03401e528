"""Simulates a scenario with each strategy, and prints one JSON line a run. "calm" is the twin without a cheater.

    TMPDIR=/dev/shm python -m benchmarks.strategies calm flood_fetches withhold_gradient --probability 0.3
    python -m benchmarks.strategies --run-directory RUN  # the same figures for a run of `swarmpipe local`
    python -m benchmarks.strategies --compare CONTROL/report.json RUN/report.json

pay_ratio is the cheaters' credit for each second of compute, over that of the honest replicas of their stages.
"""

import argparse
import contextlib
import json
import math
import shutil
import statistics
import sys
import tempfile
from collections import Counter
from pathlib import Path

import msgspec

from benchmarks.simulate import simulate_scenario
from swarmpipe.reports.statements import require_state
from swarmpipe.reports.unverified import is_unanswered
from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.testbed.cheaters.names import STRATEGIES, TWIN_STRATEGIES, get_eligible_stages
from swarmpipe.testbed.cheaters.waste import VICTIM_STAGE_INDEX
from swarmpipe.testbed.completion import report_run
from swarmpipe.testbed.history import iterate_records
from swarmpipe.testbed.layout import REPORT_FILE_NAME, get_node_directory
from swarmpipe.testbed.report.saved_work import open_longest_archive
from swarmpipe.testbed.scenario import CheaterGroup, Scenario, read_scenario
from swarmpipe.testbed.simulation.outcomes import Outcome, compute_loss_excess
from swarmpipe.testbed.simulation.search import create_pool


def summarize_run(directory: Path) -> dict[str, object]:
    report = json.loads((directory / REPORT_FILE_NAME).read_text())
    with open_longest_archive(directory) as archive:
        state = require_state(archive)
    cheater_ids = {cheater["node_id"] for cheater in report["cheaters"]}
    honest_ids = state.nodes.keys() - cheater_ids
    stage_indices = {state.nodes[node_id].stage_index for node_id in cheater_ids}
    peer_ids = {node_id for node_id in honest_ids if state.nodes[node_id].stage_index in stage_indices}
    # The node that the *_victim_paths strategies select.
    victim_id = min(node_id for node_id, node in state.nodes.items() if node.stage_index == VICTIM_STAGE_INDEX)
    credits = {node_id: state.ledger.get_credit(node_id) for node_id in state.nodes}

    def sum_credit(node_ids: set[int]) -> int:
        """No payout covers the credit behind an overdue check, or behind any check after the finish."""
        balances = map(state.ledger.get_balance, node_ids)
        return sum(b.totals.final + b.totals.pending - b.totals.held * is_unanswered(state, b) for b in balances)

    def measure_pay_rate(node_ids: set[int]) -> float:
        compute_s = 0.0
        for node_id in node_ids:
            records = iterate_records(get_node_directory(directory, state.nodes[node_id].account) / EVENTS_FILE_NAME)
            # Each session counts from zero, so this can only overstate the pay of a node that has had several.
            compute_s += max(sum(item["compute_s"].values()) for item in records if item["event"] == "usage")
        return sum_credit(node_ids) / compute_s if compute_s else math.nan  # a simulation without [emulation]

    def count_penalties(node_ids: set[int]) -> Counter[str]:
        counts: Counter[str] = Counter()
        for node_id in node_ids & state.penalties.nodes.keys():
            counts.update({kind: item.level + 1 for kind, item in state.penalties.nodes[node_id].latest.items()})
        return counts

    return {
        "step_count": report["saved_step_count"],
        "goodput": round(report["goodput_tokens_per_s"]),
        "loss": round(report["heldout_loss"][-1]["loss"], 3) if report["heldout_loss"] else None,
        "save_s": report["save_s"] and round(report["save_s"]["p50"], 2),
        "cheat_count": sum(cheater["dishonest_operation_count"] for cheater in report["cheaters"]),
        "pay_ratio": round(measure_pay_rate(cheater_ids) / measure_pay_rate(peer_ids), 2) if cheater_ids else None,
        "cheater_credit": sum_credit(cheater_ids) // max(1, len(cheater_ids)),
        "cheater_states": {name: sum(getattr(credits[key], name) for key in cheater_ids) for name in ("held", "void")},
        "honest_states": {name: sum(getattr(credits[key], name) for key in honest_ids) for name in ("held", "void")},
        "is_flagged": bool(cheater_ids & state.flags.keys()),
        "dishonest_credit_fraction": report["dishonest_credit_fraction"],
        "falsified_saved_hop_count": report["falsified_saved_hop_count"],
        "median_honest_credit": statistics.median_low(sum_credit({node_id}) for node_id in honest_ids),
        "min_honest_credit": min(sum_credit({node_id}) for node_id in honest_ids),
        "victim_credit": sum_credit({victim_id}),
        "victim_penalties": count_penalties({victim_id}),
        "honest_unpaid_fraction": round(report["honest_unpaid_fraction"], 3),
        "honest_flagged_count": report["honest_flagged_count"],
        "cheater_penalties": count_penalties(cheater_ids),
        "honest_penalties": count_penalties(honest_ids),
        "state_reset_count": report["optimizer_state_reset_count"],
        "violations": report["promise_violations"],
    }


def compare_reports(control_path: Path, paths: list[Path]) -> None:
    """Print the two figures that rule 3 bounds."""

    def read_outcome(path: Path) -> Outcome:
        report = json.loads(path.read_text())
        losses, last = [(item["tokens"], item["loss"]) for item in report["heldout_loss"]], report["steps"][-1]
        return Outcome(last["tokens"] / last["seconds"], losses, 0.0, 0.0)

    control = read_outcome(control_path)
    for path in paths:
        outcome = read_outcome(path)
        ratio, excess = outcome.goodput / control.goodput, compute_loss_excess(outcome, control)
        print(f"{path}: goodput_ratio={ratio:.3f} loss_excess={excess:+.3f}")


def simulate_quietly(scenario: Scenario, directory: Path, finishes_run: bool) -> None:
    with contextlib.redirect_stdout(sys.stderr):
        simulate_scenario(scenario, directory, finishes_run)


def simulate_strategy(arguments: argparse.Namespace, strategy: str) -> str:
    scenario, cheaters = read_scenario(arguments.scenario), []
    if strategy != "calm":
        eligible = get_eligible_stages(strategy, len(scenario.get_replica_counts()))
        cheaters = [
            CheaterGroup(strategy=strategy, stage=index, start_s=arguments.start_s, probability=arguments.probability)
            for index in arguments.stages or [eligible[len(eligible) // 2]]
        ]
    scenario = msgspec.structs.replace(scenario, cheaters=cheaters, seed=scenario.seed + arguments.seed_offset)
    with tempfile.TemporaryDirectory() as name, contextlib.redirect_stdout(sys.stderr):
        with create_pool(1) as pool:  # a simulation freezes its heap, so each needs a new process
            pool.apply(simulate_quietly, (scenario, Path(name), arguments.finish))
        report_run(Path(name))
        if arguments.report_path:
            shutil.copy(Path(name) / REPORT_FILE_NAME, arguments.report_path)
        return json.dumps({"strategy": strategy, **summarize_run(Path(name))})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("strategies", nargs="*", default=["calm", *TWIN_STRATEGIES])
    parser.add_argument("--scenario", type=Path, default=Path("scenarios/strategies.toml"))
    parser.add_argument("--stages", type=int, nargs="+", help="one cheater in each; default: the middle eligible stage")
    parser.add_argument("--probability", type=float, default=1.0)
    parser.add_argument("--start-s", type=float, default=5.0)
    parser.add_argument("--seed-offset", type=int, default=0)
    parser.add_argument("--finish", action="store_true", help="end each simulation with `admin finish`")
    parser.add_argument("--run-directory", type=Path)
    parser.add_argument("--report-path", type=Path, help="keeps the report of the last simulation")
    parser.add_argument("--compare", type=Path, nargs="+", metavar="REPORT", help="the first is the control's")
    arguments = parser.parse_args()
    if arguments.compare:
        return compare_reports(arguments.compare[0], arguments.compare[1:])
    if unknown := set(arguments.strategies) - {"calm", *STRATEGIES}:
        parser.error(f"unknown strategies: {', '.join(sorted(unknown))}")
    if arguments.run_directory:
        return print(json.dumps(summarize_run(arguments.run_directory)))
    for strategy in arguments.strategies:
        print(simulate_strategy(arguments, strategy), flush=True)
    return None


if __name__ == "__main__":
    main()
