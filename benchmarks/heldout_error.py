"""Measures how a change of the held-out loss varies between sequences, while Muon trains a pretrained model.

python -m benchmarks.heldout_error MODEL DATASET --steps 1 2 16 17

The standard error of a change that is measured on n fixed sequences is the printed deviation over sqrt(n).
DATASET must have the tokenizer of MODEL.
"""

import argparse
import itertools

import numpy as np
import torch
from transformers import AutoModelForCausalLM

from swarmpipe.config.defaults import create_config
from swarmpipe.data.dataset import Dataset


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", help="a directory or a Hub name")
    parser.add_argument("dataset")
    parser.add_argument("--steps", type=int, nargs="+", default=[1, 2, 16, 17], help="the steps to evaluate besides 0")
    parser.add_argument("--update-rms", type=float, default=3e-4, help="of each matrix in one step")
    parser.add_argument("--sequence-count", type=int, default=48)
    arguments = parser.parse_args()
    config = create_config({"model": "20b", "stage_count": 2})
    dataset = Dataset.open(arguments.dataset)
    heldout = dataset.read_heldout(config, "report", arguments.sequence_count)
    model = AutoModelForCausalLM.from_pretrained(arguments.model, dtype=torch.float32)
    matrices = [parameter for parameter in model.model.layers.parameters() if parameter.ndim == 2]
    # With match_rms_adamw, an update has an RMS of 0.2 times the learning rate.
    optimizer = torch.optim.Muon(matrices, 5 * arguments.update_rms, 0.0, adjust_lr_fn="match_rms_adamw")

    def compute_loss(tokens: np.ndarray) -> torch.Tensor:
        inputs = torch.from_numpy(tokens.astype(np.int64))
        with torch.autocast("cpu", torch.bfloat16):
            return model(inputs, labels=inputs).loss

    losses = {}
    for step in range(max(arguments.steps) + 1):
        if step in (0, *arguments.steps):
            with torch.no_grad():
                losses[step] = np.array([compute_loss(row[None]).item() for row in heldout])
            print(f"step {step}: loss {losses[step].mean():.4f}, deviation {losses[step].std(ddof=1):.4f}", flush=True)
        compute_loss(dataset.read_batch(config, step)).backward()
        optimizer.step()
        model.zero_grad()
    for first, second in itertools.combinations(losses, 2):
        changes = losses[second] - losses[first]
        print(f"steps {first} to {second}: change {changes.mean():+.4f}, deviation {changes.std(ddof=1):.4f}")


if __name__ == "__main__":
    main()
