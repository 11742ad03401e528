"""Reduce one machine's events to the timings that benchmarks.time_table.report needs. The run may still continue.

python -m benchmarks.time_table.collect RUN_DIRECTORY OUTPUT_FILE [--start-s S] [--end-s S]

Shares of time and requests are measured from start_s to end_s of the scenario's clock.
"""

import argparse
import lzma
import math
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path

import msgspec

from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.testbed import layout
from swarmpipe.testbed.history import iterate_records, read_history
from swarmpipe.testbed.parallel import map_in_parallel
from swarmpipe.testbed.plan import create_plan
from swarmpipe.testbed.results.activity import LATENCY_BUCKET_RATIO, generalize_reason

PERIOD_S = 100
STEP_EVENTS = ("contributed", "contribution_sent", "tiles_aggregated", "step_stored", "step_applied")
LAB_EVENTS = (
    *("round_started", "round_restarted", "round_prepared", "round_repaired", "tiles_rejected", "step_proposed"),
    *("step_saved", "flagged", "convicted", "leader_elected", "member_lost", "paused", "heldout_loss"),
)


def flatten_usage(record):
    values = {key: record.get(key, 0) for key in ("time", "disk_s", "process_cpu_s", "backward_count")}
    for group in ("core_s", "compute_s", "uplink_s", "sent_bytes"):
        values |= {f"{group}.{key}": value for key, value in record.get(group, {}).items()}
    return values


def find_bucket(seconds):
    return round(math.log(max(seconds, 1e-4), LATENCY_BUCKET_RATIO))


def collect_worker(origin_time, start_s, end_s, path):
    """Times are seconds since step 0. `steps` has the last time of each event in each step."""
    steps, first_times, lodge_times, forward_times = defaultdict(dict), {}, {}, {}
    usage, previous, stage_index = Counter(), None, None
    counts = {"round_trip": Counter(), "dropped_hops": Counter(), "periods": Counter()}
    for record in iterate_records(path):
        event, seconds = record["event"], round(record["time"] - origin_time, 2)
        first_times.setdefault(event, seconds)
        is_measured = start_s <= seconds <= end_s
        if event in STEP_EVENTS:
            steps[event][record["step"]] = seconds
        if event == "started":
            previous = None
        elif event == "registered":
            stage_index = record["stage_index"]
        elif event == "update_lodged":
            lodge_times[record["update_id"]] = seconds
        elif event == "contributed":
            steps["update_lodged"][record["step"]] = max(lodge_times.get(key, 0) for key in record["update_ids"])
        elif event == "forward" and record["stage_index"] == 0:
            forward_times[record["batch_id"]] = seconds
        elif event == "backward" and is_measured and record["batch_id"] in forward_times:
            counts["round_trip"][find_bucket(seconds - forward_times.pop(record["batch_id"]))] += 1
        elif event == "hop_dropped" and is_measured:
            counts["dropped_hops"][generalize_reason(record["reason"])] += 1
        elif event == "usage":
            values = flatten_usage(record)
            changes = {key: value - previous.get(key, 0) for key, value in values.items()} if previous else {}
            usage.update(changes if is_measured else {})
            period_s = int(seconds // PERIOD_S * PERIOD_S)
            counts["periods"].update({f"{period_s} {key}": value for key, value in changes.items()})
            previous = values
    usage = {key: round(value, 2) for key, value in usage.items() if value}
    return {"stage_index": stage_index, "steps": steps, "first_times": first_times, "usage": usage, "counts": counts}


def count_hop_outcomes(end_time, path):
    """Return how each hop that a worker began has ended there. A completed hop may still be unsaved."""
    outcomes, open_ids, cause, last_time = Counter(), set(), "crash", 0.0
    for record in iterate_records(path):
        event, last_time = record["event"], record["time"]
        if event == "forward":
            open_ids.add(record["batch_id"])
        elif event == "backward":
            open_ids.discard(record["batch_id"])
            outcomes["completed"] += 1
        elif event == "hop_dropped" and record["batch_id"] in open_ids:
            open_ids.remove(record["batch_id"])
            outcomes[generalize_reason(record["reason"])] += 1
        elif event == "left":
            cause = "departure"
    outcomes[f"open at the {'end' if last_time > end_time else cause}"] += len(open_ids)
    return outcomes


def collect_lab(directory, origin_time):
    """Return the lab's events of a step, the verdicts on tiles, and the number of all verdicts by kind."""
    events, verdict_counts = [], Counter()
    for path in directory.glob(f"{layout.LAB_DIRECTORY_NAME}/*/{EVENTS_FILE_NAME}"):
        for record in iterate_records(path):
            common = {"event": record["event"], "time": round(record["time"] - origin_time, 2)}
            if record["event"] == "audit_verdict":
                verdict_counts[f"{record['task']} {record['kind']} {record['outcome']}"] += 1
                if record["task"] == "TileTask":
                    events.append(common | {key: record[key] for key in ("stage_index", "outcome", "verifier_id")})
            elif record["event"] in LAB_EVENTS:
                record.pop("round_id", None)
                events.append(record | common | {"name": path.parent.name})
    return events, verdict_counts


def collect_machine(directory, start_s, end_s):
    manifest, history = layout.load_manifest(directory), read_history(directory)
    origin_time = next(record["origin_time"] for record in history if record["event"] == "clock_started")
    nodes = create_plan(manifest.scenario, len(manifest.addresses)).nodes
    paths = sorted(directory.glob(f"workers/*/{EVENTS_FILE_NAME}"))
    with map_in_parallel(partial(collect_worker, origin_time, start_s, end_s), paths, 16) as results:
        workers = list(results)
    counts = defaultdict(Counter)
    honest_paths = [path for path in paths if nodes[path.parent.name].cheat is None]
    with map_in_parallel(partial(count_hop_outcomes, origin_time + end_s), honest_paths, 16) as results:
        counts["honest_hop_outcomes"] = sum(results, Counter())
    for path, worker in zip(paths, workers, strict=True):
        node = nodes[path.parent.name]
        worker |= {key: getattr(node, key) for key in ("machine_index", "slowdown", "upload_mbps", "is_initial")}
        worker["is_cheater"] = node.cheat is not None
        for name, values in worker.pop("counts").items():
            counts[name].update(values)
    lab_events, counts["verdicts"] = collect_lab(directory, origin_time)
    return {
        "machine_index": manifest.machine_index,
        "window": (start_s, end_s),
        "workers": workers,
        "counts": counts,
        "lab_events": lab_events,
        "resources": [record for record in history if record["event"] == "resources"],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("output_file", type=Path)
    parser.add_argument("--start-s", type=float, default=0)
    parser.add_argument("--end-s", type=float, default=math.inf)
    arguments = parser.parse_args()
    machine = collect_machine(arguments.directory, arguments.start_s, arguments.end_s)
    arguments.output_file.write_bytes(lzma.compress(msgspec.msgpack.encode(machine), preset=1))


if __name__ == "__main__":
    main()
