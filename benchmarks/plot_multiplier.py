"""Plots final losses against tokens, with one panel for each prefix of experiment names. Requires matplotlib.

    python benchmarks/plot_multiplier.py benchmarks/convergence/multiplier_results.jsonl \\
        docs/images/token-multiplier.svg 24-text 24-go
"""

import argparse
import json
from pathlib import Path
from statistics import mean

import matplotlib.pyplot as plt

CORPUS_TITLES = {"text": "English text", "go": "Go source code, which no setting was tuned on", "stdlib": "Python"}


def plot_panel(axes, results, prefix):
    references, swarms = (
        [result for result in results if result["experiment"]["name"] == f"{prefix}/{name}"]
        for name in ("reference", "swarm")
    )
    counts = sorted({result["token_count"] for result in references})
    losses = [mean(result["loss"] for result in references if result["token_count"] == count) for count in counts]
    axes.plot([count / 1e6 for count in counts], losses, "o-", label="Synchronous Muon, one schedule for each point")
    swarm_points = [(result["token_count"] / 1e6, result["loss"]) for result in swarms]
    axes.plot(*zip(*swarm_points, strict=True), "s", label="Emulated swarm with flags and churn")
    axes.set(title=CORPUS_TITLES[swarms[0]["experiment"]["corpus"]], xlabel="Million tokens", xlim=(0, None))
    axes.grid(alpha=0.3)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("input_path", type=Path)
    parser.add_argument("output_path", type=Path)
    parser.add_argument("prefixes", nargs="+")
    arguments = parser.parse_args()
    results = [json.loads(line) for line in arguments.input_path.read_text().splitlines()]
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "swarmpipe"})
    figure, (panels,) = plt.subplots(1, len(arguments.prefixes), figsize=(10, 3.4), layout="constrained", squeeze=False)
    for axes, prefix in zip(panels, arguments.prefixes, strict=True):
        plot_panel(axes, results, prefix)
    panels[0].set(ylabel="Final held-out loss, nats a token")
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside lower center", ncols=2)
    figure.savefig(arguments.output_path, metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    main()
