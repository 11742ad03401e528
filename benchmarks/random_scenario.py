"""Print a scenario with random machines, cheaters and overlapping faults. Its last 45 s have no fault,
unless the run reaches total_steps then.

python benchmarks/random_scenario.py SEED > scenario.toml
"""

import argparse
import json
import random

from swarmpipe.testbed.cheaters.names import STRATEGIES, get_eligible_stages

DURATION_S = 135
LAST_FAULT_S = 78
MAX_FAULT_DURATION_S = 12
PHASES = (
    "update_lodged round_started contributed aggregated step_stored storage_proven records_stored committed step_saved"
)


def sample_event(generator: random.Random, at_s: int) -> dict:
    direction = generator.choice(["both", "inbound", "outbound"])
    action, target, options = generator.choice(
        [
            ("power_cut", "all", {}),
            ("power_cut", "checkpoint_holders", {}),
            ("power_cut", "leader", {}),
            ("power_cut", "hosts", {"fraction": 0.4}),
            ("restart", "coordinators", {"count": 2}),
            ("restart", "workers", {"fraction": 0.4, "over_s": 3}),
            ("restart_empty", "workers", {"count": 1}),
            ("pause", "leader", {}),
            ("pause", "coordinators", {"count": 1}),
            ("pause", "checkpoint_holders", {}),
            ("pause", "all", {}),
            ("power_cut", "supervisors", {}),
            ("pause", "supervisors", {"count": 1}),
            ("partition", "supervisors", {"count": 1, "direction": direction}),
            ("restart_empty", "supervisors", {"count": 1}),
            ("power_cut", "referee", {"count": 1}),
            ("partition", "referee", {"count": 1, "direction": direction}),
            ("partition", "leader", {"direction": direction}),
            ("partition", "hosts", {"fraction": 0.5, "coordinator_count": 1, "direction": direction}),
            ("partition", "checkpoint_holders", {"direction": direction}),
            ("fill_disk", "all", {}),
            ("fill_disk", "leader", {}),
            ("fill_disk", "workers", {"fraction": 0.6}),
            ("throttle", "workers", {"fraction": 0.4, "upload_mbps": 0.3}),
            ("clock_skew", "workers", {"fraction": 0.5, "offset_s": generator.choice([-1e6, 1e6])}),
        ]
    )
    event = {"at_s": at_s, "action": action, "target": target, **options}
    if generator.random() < 0.6:
        event["phase"] = generator.choice(PHASES.split())
    return event | {"duration_s": generator.randint(1, MAX_FAULT_DURATION_S)}


def sample_profile(generator: random.Random, fraction: float) -> dict:
    return {
        "fraction": fraction,
        "upload_mbps": generator.choice([2, 4, 10]),
        "rtt_ms": [10, generator.choice([40, 120, 300])],
        "slowdown": generator.choice([1.0, 1.5, 3.0]),
        "kernels": generator.choice(["native", "avx2", "avx2", "native"]),
    }


def format_table(header: str, values: dict) -> str:
    return "".join([header, *(f"\n{key} = {json.dumps(value)}" for key, value in values.items())])


def generate_scenario(seed: int) -> str:
    generator = random.Random(seed)
    run = {
        "model": "tiny",
        "stage_count": generator.choice([2, 3, 3, 4]),
        "microbatch_size": generator.choice([2, 4]),
        "max_staleness": generator.choice([1, 2, 2, 3]),
        "local_steps": generator.choice([1, 2, 4]),
        "snapshot_steps": generator.choice([2, 4, 8]),
        "audit_rate": generator.choice([0.05, 0.2]),
        "holding_steps": 12,
        "rebalance_after_s": generator.choice([4, 20]),
        "kept_activation_mib": generator.choice([0, 1, 32]),
    }
    if generator.random() < 0.7:  # the tile formats of 20b
        run |= {"contribution_bits": 1, "whiten_contributions": True, "published_bits": 0.5}
        run["published_vocabulary_bits"] = 2
    if generator.random() < 0.6:
        run["total_steps"] = generator.randint(35, 55)
    swarm = {"replicas_per_stage": 6, "coordinator_count": 3, "churn_per_hour": 4, "pin_cores": False}
    swarm |= {"supervisor_count": generator.choice([1, 2]), "referee_count": generator.choice([1, 2, 3])}
    tables = [("# Generated.", {"seed": seed, "duration_s": DURATION_S}), ("[run]", run), ("[swarm]", swarm)]
    tables += [("[[profiles]]", sample_profile(generator, fraction)) for fraction in (0.5, 0.3, 0.2)]
    fault_times = sorted(generator.sample(range(6, LAST_FAULT_S), 8))
    strategies = [name for name in STRATEGIES if get_eligible_stages(name, run["stage_count"])]
    for strategy in generator.sample(strategies, 2):
        start_s = generator.choice(fault_times) - 2  # so that the conviction overlaps a fault
        tables.append(("[[cheaters]]", {"strategy": strategy, "count": 1, "start_s": start_s}))
    events = [sample_event(generator, at_s) for at_s in fault_times]
    at_s = generator.randrange(6, LAST_FAULT_S - MAX_FAULT_DURATION_S)
    outage = {
        "at_s": at_s,
        "action": "pause",
        "target": "referee",
        "duration_s": generator.randint(1, 2 * MAX_FAULT_DURATION_S),
    }
    events.append(outage)
    # A rollback is refused while its leader or the referees are unreachable, so it overlaps only other faults.
    lab_events = [event for event in events if event["target"] not in ("workers", "checkpoint_holders", "supervisors")]
    periods = [range(event["at_s"] - 1, event["at_s"] + event["duration_s"] + 6) for event in lab_events]
    calm_times = [at_s for at_s in range(10, LAST_FAULT_S + 12) if not any(at_s in period for period in periods)]
    if calm_times and generator.random() < 0.7:
        events.append({"at_s": generator.choice(calm_times), "action": "rollback", "step": 0})
    tables += [("[[events]]", event) for event in events]
    if "total_steps" in run:  # the run ends with open audits, and their supervisors fail during the settlement
        last_step = run["total_steps"]
        tables += [
            ("[[events]]", {"at_step": last_step - 2, "action": "pause", "target": "referee", "duration_s": 12}),
            ("[[events]]", {"at_step": last_step, "action": "power_cut", "target": "supervisors", "duration_s": 2}),
        ]
    return "\n\n".join(format_table(header, values) for header, values in tables)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    print(generate_scenario(parser.parse_args().seed))
