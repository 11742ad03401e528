"""The share of compute and upload that verification takes on an honest swarm, in probation and afterwards."""

from collections import Counter

from swarm_runs import Run, create_parser, print_table, read_events, run_scenario

PROBATION_S = 20
STEADY_S = 50
KINDS = ("audit", "screen", "probe")
MESSAGES = ("FetchChunks", "AuditReport")  # FetchChunks also serves the referee's copy of each step


def sum_usage(run: Run, start_time: float, stop_time: float) -> tuple[Counter, Counter]:
    compute_s, sent_bytes = Counter(), Counter()
    for path in [*run.directory.glob("workers/*/events.jsonl"), run.directory / "lab/referee/events.jsonl"]:
        usages, is_referee = read_events(path)["usage"], path.parent.name == "referee"
        for sign, limit in ((1, stop_time), (-1, start_time)):
            usage = max((item for item in usages if item["time"] <= limit), key=lambda item: item["time"], default={})
            for kind, seconds in usage.get("compute_s", {}).items():
                if kind != "heldout":
                    compute_s["referee" if is_referee else kind] += sign * seconds
            sent_bytes.update({} if is_referee else {k: sign * v for k, v in usage.get("sent_bytes", {}).items()})
    return compute_s, sent_bytes


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--model", default="small")
    arguments = parser.parse_args()
    scenario = {
        "seed": arguments.seed,
        "duration_s": 150,
        "run": {"model": arguments.model, "stage_count": 4},
        "swarm": {"replicas_per_stage": 3, "pin_cores": False},
    }
    run = run_scenario(arguments.output_directory / f"cost-{arguments.model}-{arguments.seed}", scenario)
    origin = min(event["time"] for event in run.lab_events["step_saved"])
    rows = []
    for start_s, stop_s in ((0, PROBATION_S), (STEADY_S, 150), (0, 150)):
        compute_s, sent_bytes = sum_usage(run, origin + start_s, origin + stop_s)
        shares = [100 * compute_s[kind] / compute_s.total() for kind in (*KINDS, "referee")]
        upload_share = 100 * sum(sent_bytes[name] for name in MESSAGES) / sent_bytes.total()
        rows.append([f"{start_s}-{stop_s} s", *shares, sum(shares), upload_share])
    print_table(["Period", "Audits %", "Screens %", "Probes %", "Referee %", "Compute %", "Upload %"], rows)
    screens = [item for item in run.lab_events["audit_verdict"] if item["task"] == "ScreenTask"]
    print(f"{len(screens)} screens, {sum(item['outcome'] != 'passed' for item in screens)} did not pass")
    print(f"goodput={run.report['goodput_tokens_per_s']}, save_s={run.report['save_s']}, {run.describe_safety()}")


if __name__ == "__main__":
    main()
