"""Compare the goodput of a swarm behind NAT with that of the same swarm with open ports. Needs root (see topology.py).

    python -m benchmarks.nat.swarm
    python -m benchmarks.nat.swarm --faults --cases nat --repeat-count 1
    python -m benchmarks.nat.swarm --relay-mbps 0.9 --upnp-fraction 0.4 --ipv6-fraction 0.4

Behind NAT, 70% of the workers have a port-preserving router and 10% a symmetric one. Slow links let the swarm fit two
cores, so the relay's cap keeps the share of the total uplink that 200 Mbps has of 72 workers at 40 Mbps.
Under 1 Mbps, the relay carries only the circuits that no volunteer can.
"""

import argparse
import json
import random
import statistics
import tempfile
from collections import Counter
from pathlib import Path

import msgspec

from benchmarks.nat.swarm_run import NatRun, run_swarm
from swarmpipe.testbed.plan import create_plan
from swarmpipe.testbed.scenario import Scenario

RELAY_SHARE = 200 / (72 * 40)
SYMMETRIC_FRACTION = 0.1
PRESERVING_FRACTION = 0.7


def create_scenario(arguments: argparse.Namespace, seed: int) -> Scenario:
    values = {
        "seed": seed,
        "duration_s": arguments.duration_s,
        "run": {"model": "tiny", "stage_count": len(arguments.replica_counts)},
        "swarm": {"replicas_per_stage": arguments.replica_counts, "pin_cores": False},
        "profiles": [{"upload_mbps": arguments.upload_mbps, "download_mbps": 5 * arguments.upload_mbps}],
    }
    if arguments.faults:
        at_s = arguments.duration_s / 4
        values["cheaters"] = [{"strategy": "noise_activation", "count": 2, "start_s": at_s}]
        values["events"] = [
            {"at_s": at_s, "action": "join", "count": 3},
            {"at_s": 2 * at_s, "action": "kill", "stage": 1, "count": 3, "over_s": 6},
            {"at_s": 2 * at_s, "action": "restart", "count": 3, "duration_s": 3},
        ]
    return msgspec.convert(values, Scenario)


def assign_kinds(scenario: Scenario, case: str, feature_fractions: dict[str, float]) -> dict[str, str]:
    """Place the initial workers at random. Joiners and cheaters alternate between the two kinds of NAT."""
    workers = [node for node in create_plan(scenario).nodes.values() if node.role == "worker"]
    if case == "open":
        return {node.name: "open" for node in workers}
    names = [node.name for node in workers if node.is_initial]
    random.Random(scenario.seed).shuffle(names)
    kinds = ["symmetric"] * round(SYMMETRIC_FRACTION * len(names))
    kinds += ["preserving"] * round(PRESERVING_FRACTION * len(names))
    kinds += ["open"] * (len(names) - len(kinds))
    special_names = [node.name for node in workers if node.cheat or not node.is_initial]
    special_kinds = {name: ("symmetric", "preserving")[index % 2] for index, name in enumerate(special_names)}
    homes = dict(zip(names, kinds, strict=True)) | special_kinds
    for feature, fraction in feature_fractions.items():
        # A symmetric NAT is usually the provider's, where a mapping on the home router does not help.
        eligible_kinds = ("preserving",) if feature == "upnp" else ("preserving", "symmetric")
        for kind in eligible_kinds:
            names = [name for name, home in homes.items() if home.startswith(kind)]
            for name in random.Random(f"{scenario.seed} {feature}").sample(names, round(fraction * len(names))):
                homes[name] += f"+{feature}"
    return homes


def count_busy_cores(sample: dict) -> float:
    return sample["worker_count"] * sample["worker"]["cpu"] + sum(node["cpu"] for node in sample["lab"].values())


def summarize_run(report: dict) -> dict:
    workers = report["workers"].values()
    credits = {kind: [w["credit"] for w in workers if w["kind"] == kind] for kind in {w["kind"] for w in workers}}
    samples = [sample for sample in report["resources"] if "cpu" in sample["worker"]]
    first, last = report["steps"][len(report["steps"]) // 3], report["steps"][-1]
    return {
        "goodput": round(report["goodput_tokens_per_s"]),
        "steady_goodput": round((last["tokens"] - first["tokens"]) / (last["seconds"] - first["seconds"])),
        "heldout_loss": round(report["heldout_loss"][-1]["loss"], 3),
        "step_count": report["saved_step_count"],
        "relayed_mb": round(report["relay"]["byte_count"] / 1e6, 1),
        "circuit_mb": round(sum(worker["circuit_byte_count"] for worker in workers) / 1e6, 1),
        "forwarded_mb": round(sum(worker["forwarded_byte_count"] for worker in workers) / 1e6, 1),
        "uploaded_mb": round(sum(report["upload_bytes"].values()) / 1e6, 1),
        "introductions": report["relay"]["introductions"],
        "mean_credit": {kind: round(statistics.mean(values)) for kind, values in sorted(credits.items())},
        "verdicts": sum((worker["verdicts"] for worker in workers), Counter()),
        "repair_count": sum(worker["repair_count"] for worker in workers),
        "flag_delays_s": [c["flagged_s"] and round(c["flagged_s"] - c["first_cheat_s"], 1) for c in report["cheaters"]],
        **{key: report[key] for key in ("join_s", "rejoin_s", "honest_flagged_count", "crashes")},
        "busy_core_count": round(statistics.mean(map(count_busy_cores, samples)), 2),
        "violation_count": len(report["promise_violations"]),
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--replica-counts", type=int, nargs="+", default=[8, 14, 8], help="one a stage")
    parser.add_argument("--upload-mbps", type=float, default=1.25)
    parser.add_argument("--relay-mbps", type=float, help=f"default: {RELAY_SHARE:.3f} of the total uplink")
    parser.add_argument("--upnp-fraction", type=float, default=0, help="of the port-preserving routers")
    parser.add_argument("--ipv6-fraction", type=float, default=0, help="of all routers")
    parser.add_argument("--duration-s", type=float, default=120)
    parser.add_argument("--repeat-count", type=int, default=3, help="each repetition has another seed")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--cases", nargs="+", choices=["open", "nat"], default=["open", "nat"])
    parser.add_argument("--faults", action="store_true", help="add joiners, cheaters, kills and restarts")
    parser.add_argument("--output-directory", type=Path, help="keeps the runs; default: a temporary directory")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    total_mbps = sum(arguments.replica_counts) * arguments.upload_mbps
    relay_mbps = arguments.relay_mbps or RELAY_SHARE * total_mbps
    print(f"total uplink {total_mbps:g} Mbps, relay capped at {relay_mbps:.2f} Mbps")
    for seed in range(arguments.first_seed, arguments.first_seed + arguments.repeat_count):
        scenario, goodputs = create_scenario(arguments, seed), {}
        for case in arguments.cases:
            with tempfile.TemporaryDirectory() as temporary_directory:
                directory = Path(arguments.output_directory or temporary_directory, f"{case}-{seed}").resolve()
                kinds = assign_kinds(scenario, case, {"upnp": arguments.upnp_fraction, "ipv6": arguments.ipv6_fraction})
                report = run_swarm(NatRun(directory=directory, scenario=scenario, kinds=kinds, relay_mbps=relay_mbps))
            goodputs[case] = report["goodput_tokens_per_s"]
            print(json.dumps({"case": case, "seed": seed} | summarize_run(report)), flush=True)
        if len(goodputs) == 2:
            print(f"seed {seed}: NAT reaches {goodputs['nat'] / goodputs['open']:.1%} of the open goodput", flush=True)


if __name__ == "__main__":
    main()
