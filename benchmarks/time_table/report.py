"""Print where a run's time goes, as Markdown, from the files of benchmarks.time_table.collect.

python -m benchmarks.time_table.report FILE... [--steps STEP...]
"""

import argparse
import bisect
import lzma
from collections import Counter, defaultdict
from pathlib import Path

import msgspec
import numpy as np

from swarmpipe.testbed.results.activity import LATENCY_BUCKET_RATIO, generalize_reason

WORKER_PHASES = {
    "update_lodged": "Hops: the step's last update is submitted",
    "contributed": "The plan has arrived",
    "contribution_sent": "Contribution",
    "tiles_aggregated": "Aggregation",
    "step_stored": "Publication: the result is stored",
    "step_applied": "Apply",
}
STAGE_PHASES = {
    "result_s": "The result is announced",
    "proven_s": "Storage proof",
    "replayed_s": "Verification, and the proof",
    "lab_stored_s": "Lab copy, and both of those",
}


def format_cell(cell):
    if not isinstance(cell, float):
        return str(cell)
    return f"{cell:,.0f}" if abs(cell) >= 100 else f"{cell:.3g}"


def print_table(header, rows):
    print("\n| " + " | ".join(header) + " |\n" + "|---" * len(header) + "|")
    for row in rows:
        cells = (format_cell(cell) for cell in row)
        print("| " + " | ".join(cells) + " |")


def compute_percentiles(values, ranks=(50, 90, 100)):
    return [float(value) for value in np.percentile(values if len(values) else [np.nan], ranks)]


class Run:
    def __init__(self, paths):
        self.machines = [msgspec.msgpack.decode(lzma.decompress(Path(path).read_bytes())) for path in paths]
        self.start_s, self.end_s = self.machines[0]["window"]
        self.workers = [worker for machine in self.machines for worker in machine["workers"]]
        self.events, self.counts = defaultdict(list), defaultdict(Counter)
        for record in sorted((r for m in self.machines for r in m["lab_events"]), key=lambda r: r["time"]):
            self.events[record["event"]].append(record)
        for machine in self.machines:
            for name, values in machine["counts"].items():
                self.counts[name].update(values)
        self.cutoff_times = {record["step"]: record["time"] for record in self.events["round_started"][::-1]}
        self.commit_times = {record["step"]: record["time"] for record in self.events["step_saved"][::-1]}
        self.steps = sorted(s for s, time in self.commit_times.items() if s and self.start_s <= time <= self.end_s)
        self.samples = {
            machine["machine_index"]: [s for s in machine["resources"] if self.start_s <= s["seconds"] <= self.end_s]
            for machine in self.machines
        }

    def list_step_events(self, event, step):
        return [record for record in self.events[event] if record["step"] == step]

    def list_worker_times(self, event, step):
        return [(w["steps"][event][step], w) for w in self.workers if step in w["steps"].get(event, ())]

    def list_stage_times(self, key, step):
        """Return the times of each stage's last round."""
        records = {r["stage_index"]: r for r in self.list_step_events("round_prepared", step) if key in r}.values()
        return [r["time"] - max(r.get(name, 0) for name in STAGE_PHASES) + r[key] for r in records]

    def count_events(self, event, start_s, end_s, key=id):
        return len({key(record) for record in self.events[event] if start_s < record["time"] <= end_s})


def print_steps(run):
    rows = []
    for step in sorted(run.commit_times)[1:]:
        cutoff_s, commit_s = run.cutoff_times[step], run.commit_times[step]
        previous_s = run.commit_times.get(step - 1, np.nan)
        prepared = run.list_step_events("round_prepared", step)
        rows.append(
            [
                *(step, round(commit_s), commit_s - previous_s, commit_s - cutoff_s),
                run.count_events("round_restarted", cutoff_s, commit_s),
                len(run.list_step_events("tiles_rejected", step) + run.list_step_events("round_repaired", step)),
                run.count_events("flagged", previous_s, commit_s, lambda record: record["flagged_id"]),
                run.count_events("member_lost", previous_s, commit_s),
                prepared[-1]["stage_index"] if prepared else "",
            ]
        )
    print_table(["Step", "At, s", "Length", "Save", "Restarts", "Revisions", "Flags", "Lost", "Last stage"], rows)
    for name, column in (("Step", 2), ("Save", 3)):
        values = [row[column] for row in rows if row[0] in run.steps]
        print(f"\n{name}: median, 90% and maximum {np.round(compute_percentiles(values), 1)} s of {len(values)}")


def print_phases(run):
    verdict_times = [record["time"] for record in run.events["audit_verdict"]]

    def list_verdict_times(step):
        bounds = (bisect.bisect(verdict_times, times[step]) for times in (run.cutoff_times, run.commit_times))
        return verdict_times[slice(*bounds)]

    def list_first_times(event, key, step):
        return list({r[key]: r["time"] for r in run.list_step_events(event, step)[::-1]}.values())

    phases = {
        "Cutoff (stages)": lambda step: list_first_times("round_started", "stage_index", step),
        "Verification (verdicts on tiles)": list_verdict_times,
        "The step is proposed (leader)": lambda step: list_first_times("step_proposed", "name", step),
        "Commit (lab processes)": lambda step: list_first_times("step_saved", "name", step),
    }
    for event, name in WORKER_PHASES.items():
        phases[f"{name} (workers)"] = lambda step, event=event: [t for t, _ in run.list_worker_times(event, step)]
    for key, name in STAGE_PHASES.items():
        phases[f"{name} (stages)"] = lambda step, key=key: run.list_stage_times(key, step)
    rows = []
    for name, list_times in phases.items():
        samples = [np.array(times) - run.cutoff_times[step] for step in run.steps if (times := list_times(step))]
        if samples:
            ranks = np.array([compute_percentiles(sample) for sample in samples])
            count = round(np.median([len(sample) for sample in samples]))
            rows.append([name, count, *map(float, np.median(ranks, axis=0)), float(ranks[:, 2].max())])
    header = ["Seconds after the first cutoff; median over the steps", "Count", "50%", "90%", "Last", "Worst step"]
    print_table(header, sorted(rows, key=lambda row: row[2]))


def print_requests(run):
    def list_waits(event, is_initial):
        times = [w["first_times"] for w in run.workers if w["is_initial"] == is_initial and not w["is_cheater"]]
        return [item[event] - item["started"] for item in times if event in item]

    buckets = run.counts["round_trip"]
    samples = {
        "A microbatch's round trip": np.repeat([LATENCY_BUCKET_RATIO**key for key in buckets], list(buckets.values())),
        "Admission at the start": list_waits("registered", True),
        "Admission of a later arrival": list_waits("registered", False),
        "From an arrival to its first complete hop": list_waits("backward", False),
    }
    rows = [[name, len(values), *compute_percentiles(values, (50, 90, 99, 100))] for name, values in samples.items()]
    print_table(["Request, s", "Count", "50%", "90%", "99%", "Last"], rows)


def print_shares(run):
    """The compute thread, the uplink and the disk work concurrently, so each is a share of the same wall time."""
    groups = {"All": [w for w in run.workers if w["usage"] and not w["is_cheater"]]}
    for worker in sorted(groups["All"], key=lambda w: (w["slowdown"], -w["upload_mbps"])):
        groups.setdefault(f"{worker['slowdown']:g}x, {worker['upload_mbps']:g} Mbps", []).append(worker)
    totals = {name: Counter() for name in groups}
    for name, workers in groups.items():
        for worker in workers:
            totals[name].update(worker["usage"])
    keys = [key for key, value in totals["All"].items() if value > 0.002 * totals["All"]["time"]]
    keys = sorted({key for key in keys if "_s" in key.split(".")[0]} | {"disk_s", "process_cpu_s"})
    rows = [[key, *(100 * total[key] / total["time"] for total in totals.values())] for key in keys]
    rows.append(["Hops in 100 s", *(100 * total["backward_count"] / total["time"] for total in totals.values())])
    print_table(["% of honest workers' time", *groups], rows)


def print_periods(run):
    totals = defaultdict(Counter)
    for name, value in run.counts["periods"].items():
        period_s, key = name.split()
        totals[int(period_s)][key] = value
    groups = {
        "% in passes": ("compute_s.forward", "compute_s.backward", "compute_s.weight_gradient"),
        "Audits": ("compute_s.audit", "compute_s.screen", "compute_s.probe"),
        "Salvage": ("compute_s.salvage",),
        "Updates": ("compute_s.update",),
        "No microbatch": ("core_s.idle_no_microbatch",),
        "Hops in 100 s": ("backward_count",),
    }
    rows = [
        [period_s, *(100 * sum(total[key] for key in keys) / total["time"] for keys in groups.values())]
        for period_s, total in sorted(totals.items())
    ]
    print_table(["All workers from, s", *groups], rows)


def print_tails(run):
    """Compare the workers after the 90th percentile with all that took part in the phase."""
    waits = {
        index: np.mean([sample["worker"].get("run_queue_wait", 0) for sample in samples])
        for index, samples in run.samples.items()
        if samples and samples[0]["worker_count"]
    }
    max_wait = np.percentile(list(waits.values()), 90)
    upload_mbps, slowdown = (np.median([w[key] for w in run.workers]) for key in ("upload_mbps", "slowdown"))
    restarts = {(record["step"], record["stage_index"]) for record in run.events["round_restarted"]}
    causes = {
        "Thin uplink": lambda worker, _: worker["upload_mbps"] < upload_mbps,
        "Slow CPU": lambda worker, _: worker["slowdown"] > slowdown,
        "Aggregator": lambda worker, step: step in worker["steps"].get("tiles_aggregated", ()),
        "Cheater": lambda worker, _: worker["is_cheater"],
        "Repeated round": lambda worker, step: (step, worker["stage_index"]) in restarts,
        "Joined in the last 60 s": lambda worker, step: worker["first_times"]["started"] > run.cutoff_times[step] - 60,
        "Busiest tenth of the machines": lambda worker, _: waits.get(worker["machine_index"], 0) >= max_wait,
    }
    rows = []
    for event, name in list(WORKER_PHASES.items())[1:]:
        everyone, tail = [], []
        for step in run.steps:
            ordered = sorted(run.list_worker_times(event, step), key=lambda item: item[0])
            flags = [[has_cause(worker, step) for has_cause in causes.values()] for _, worker in ordered]
            everyone += flags
            tail += flags[len(flags) * 9 // 10 :]
        if tail:
            pairs = zip(np.mean(tail, axis=0), np.mean(everyone, axis=0), strict=True)
            rows.append([name, *(f"{late:.0%} ({usual:.0%})" for late, usual in pairs)])
    print_table(["The last tenth (everyone)", *causes], rows)


def print_machines(run):
    processes, machines = defaultdict(list), []
    for index, samples in sorted(run.samples.items()):
        for sample in samples:
            for name, usage in sample["lab"].items():
                processes[name] += [usage] * ("cpu" in usage)
        if len(samples) > 1:
            change = {key: value - samples[0]["machine"][key] for key, value in samples[-1]["machine"].items()}
            rates = [change.pop(key) * 8e-6 for key in ("sent_bytes", "received_bytes")]
            duration_s, total_s = samples[-1]["time"] - samples[0]["time"], sum(change.values())
            shares = [100 - 100 * (change["idle"] + change["iowait"]) / total_s, 100 * change["steal"] / total_s]
            wait = float(np.median([sample["worker"].get("run_queue_wait", 0) for sample in samples]))
            machines.append([index, samples[-1]["worker_count"], *shares, wait, *(r / duration_s for r in rates)])
    rows = [row for row in machines if not row[1]]
    if worker_rows := [row[1:] for row in machines if row[1]]:
        rows += [
            [f"Workers', {rank}%", *map(float, np.percentile(worker_rows, rank, axis=0))] for rank in (50, 90, 100)
        ]
    print_table(["Machine", "Workers", "% busy", "% stolen", "Run-queue wait", "Mbps sent", "Mbps received"], rows)
    rows = []
    for name, usages in sorted(processes.items()):
        if usages:
            cores, memory = [u["cpu"] for u in usages], [round(u["pss_mib"]) for u in usages]
            stages = sorted({r["stage_index"] for r in run.events["round_started"] if r["name"] == name})
            sizes = [memory[0], memory[len(memory) // 2], memory[-1]], [round(usages[i]["disk_mib"]) for i in (0, -1)]
            rows.append([name, stages or "", float(np.mean(cores)), float(max(cores)), *sizes])
    print_table(["Process", "Stages", "Mean cores", "Peak", "MiB: first, middle, last", "Disk MiB"], rows)


def print_reasons(run):
    for event in ("round_restarted", "member_lost", "paused"):
        run.counts[event] = Counter(generalize_reason(record["reason"]) for record in run.events[event])
    for name in ("round_restarted", "member_lost", "paused", "dropped_hops", "honest_hop_outcomes", "verdicts"):
        print_table([name, "Count"], run.counts[name].most_common(12))
    print("\nElections:", [(record["time"], record["name"]) for record in run.events["leader_elected"]])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+")
    parser.add_argument("--steps", type=int, nargs="+", help="of the phases; default: those in the collected window")
    arguments = parser.parse_args()
    run = Run(arguments.files)
    run.steps = arguments.steps or run.steps
    for print_part in (print_steps, print_phases, print_requests, print_shares, print_periods, print_tails):
        print_part(run)
    print_machines(run)
    print_reasons(run)


if __name__ == "__main__":
    main()
