"""Plot held-out loss against time and against tokens. Requires matplotlib.

    python benchmarks/plot_loss.py benchmarks/results/emulated.jsonl journal/images/emulated-loss.svg --max-loss 3
    python benchmarks/plot_loss.py benchmarks/results/peer.jsonl docs/images/peer-loss.svg \\
        --labels "hivemind, tuned" 0.2.0 0.3.0 "0.3.0, 50 s"

Each input line is the output of headline.py or reference.py with a `label` added. Equal labels share a color.
"""

import argparse
import json
from pathlib import Path

import matplotlib.pyplot as plt


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("input_path", type=Path)
    parser.add_argument("output_path", type=Path)
    parser.add_argument("--max-loss", type=float, default=2.6, help="the top of the loss axis")
    parser.add_argument("--labels", nargs="+", help="plot only the runs with these labels")
    arguments = parser.parse_args()
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "swarmpipe"})
    figure, (time_axes, token_axes) = plt.subplots(1, 2, figsize=(10, 3.8), sharey=True, layout="constrained")
    colors = {}
    for run in map(json.loads, arguments.input_path.read_text().splitlines()):
        if arguments.labels and run["label"] not in arguments.labels:
            continue
        label = None if run["label"] in colors else run["label"]
        color = colors.setdefault(run["label"], f"C{len(colors)}")
        seconds, kilotokens, losses = zip(*run["curve"], strict=True)
        time_axes.plot(seconds, losses, color=color, linewidth=1, label=label)
        token_axes.plot([count / 1000 for count in kilotokens], losses, color=color, linewidth=1)
    time_axes.set(xlabel="Seconds", ylabel="Held-out loss, nats a byte", xlim=(0, None), ylim=(0.8, arguments.max_loss))
    token_axes.set(xlabel="Million tokens", xlim=(0, None))
    time_axes.legend()
    for axes in (time_axes, token_axes):
        axes.grid(alpha=0.3)
    figure.savefig(arguments.output_path, metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    main()
