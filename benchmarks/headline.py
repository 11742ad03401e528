"""Run one scenario and print its goodput, loss curve and safety figures as one line of JSON.

    taskset -c 0-15 python benchmarks/headline.py
    taskset -c 0-15 python benchmarks/headline.py --set activation_bits=4 --check-export
    PYTHONPATH=BASELINE_CHECKOUT/src taskset -c 0-15 python benchmarks/headline.py

The last form measures another checkout, such as the tag baseline-v1, whose C extensions have been built in place.
`curve` holds [seconds, thousands of saved tokens, held-out loss] of saved steps. plot_loss.py reads these lines.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

SCENARIO_DIRECTORY = Path(__file__).resolve().parent.parent / "scenarios"
SWARMPIPE = Path(sys.executable).with_name("swarmpipe")
HELDOUT_SEQUENCE_COUNT = 256
MAX_VIOLATION_CHARACTERS = 160


def override_scenario(text, settings, duration_s, seed):
    """Return the scenario text with KEY=VALUE settings added to [run], and duration_s and seed replaced if given."""
    text = text.replace("[run]\n", "\n".join(["[run]", *settings, ""]))
    for key, value in (("duration_s", duration_s), ("seed", seed)):
        if value is not None:
            text = re.sub(rf"^{key} = .*$", f"{key} = {value}", text, count=1, flags=re.MULTILINE)
    return text


def run_scenario(text, run_directory):
    """Return the report of `swarmpipe local`, which exits with 1 after a violation but still writes the report."""
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(text)
        file.flush()
        command = [SWARMPIPE, "local", "--scenario", file.name, "--output-directory", run_directory]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
    return json.loads((run_directory / "report.json").read_text())


def sample_curve(report, max_point_count):
    """Return at most max_point_count evaluations after step 0, evenly spaced and including the last."""
    points = [point for point in report["heldout_loss"] if point["step"]]
    count = min(max_point_count, len(points))
    points = [points[(index + 1) * len(points) // count - 1] for index in range(count)]
    return [[round(point["seconds"]), round(point["tokens"] / 1000), round(point["loss"], 3)] for point in points]


def find_time_to_loss(report, target_loss):
    """Return the save time of the first evaluated step with a loss of at most target_loss, or None."""
    return next((round(point["seconds"], 1) for point in report["heldout_loss"] if point["loss"] <= target_loss), None)


def summarize_report(report, max_point_count):
    violations = report["promise_violations"]
    return {
        "goodput": round(report["goodput_tokens_per_s"]),
        "steps": report["saved_step_count"],
        "audit": round(report["audit_compute_fraction"], 4),
        "missing": round(report["missing_pair_fraction"], 4),
        "honest_flagged": report["honest_flagged_count"],
        "crashes": len(report["crashes"]),
        "violations": [len(violations), *(text[:MAX_VIOLATION_CHARACTERS] for text in violations[:1])],
        "curve": sample_curve(report, max_point_count),
    }


def measure_export_loss(run_directory):
    """Export the latest saved step and return its held-out loss as computed by transformers."""
    import torch
    from transformers import AutoModelForCausalLM

    from swarmpipe.data.dataset import Dataset
    from swarmpipe.testbed.layout import load_manifest

    export_directory = run_directory / "export"
    command = [SWARMPIPE, "export", run_directory, "--output-directory", export_directory]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    config = load_manifest(run_directory).scenario.create_run_config()
    heldout = Dataset.open(str(run_directory / "dataset")).read_heldout(config, "report", HELDOUT_SEQUENCE_COUNT)
    tokens = torch.from_numpy(heldout.astype("int64"))
    with torch.no_grad():
        return AutoModelForCausalLM.from_pretrained(export_directory)(tokens, labels=tokens).loss.item()


def create_parser(description):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--set", nargs="*", default=[], metavar="KEY=VALUE", help="additional run settings")
    parser.add_argument("--duration-s", type=float, help="default: the scenario's")
    parser.add_argument("--seed", type=int, help="default: the scenario's")
    parser.add_argument("--point-count", type=int, default=20, help="the maximum length of a curve")
    parser.add_argument("--output-directory", type=Path, help="keeps the run; default: a temporary directory")
    return parser


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--scenario", type=Path, default=SCENARIO_DIRECTORY / "peer.toml")
    parser.add_argument("--target-losses", nargs="*", type=float, default=[], help="report the time to each")
    parser.add_argument("--check-export", action="store_true", help="also compute the final loss with transformers")
    arguments = parser.parse_args()
    text = override_scenario(arguments.scenario.read_text(), arguments.set, arguments.duration_s, arguments.seed)
    with tempfile.TemporaryDirectory() as directory:
        run_directory = arguments.output_directory or Path(directory, "run")
        report = run_scenario(text, run_directory)
        result = {"bits": report["config"]["activation_bits"], **summarize_report(report, arguments.point_count)}
        if arguments.target_losses:
            result["time_to_loss"] = {loss: find_time_to_loss(report, loss) for loss in arguments.target_losses}
        if arguments.check_export:
            result["report_loss"] = round(report["heldout_loss"][-1]["loss"], 5)
            result["export_loss"] = round(measure_export_loss(run_directory), 5)
    print(json.dumps(result, separators=(",", ":")))


if __name__ == "__main__":
    main()
