"""Prints the fp32 loss that `transformers` computes for a model on a dataset's first held-out sequences.

python -m benchmarks.transformers_loss MODEL DATASET --sequence-count 47 256
"""

import argparse

import numpy as np
import torch
from transformers import AutoModelForCausalLM

from swarmpipe.config.defaults import create_config
from swarmpipe.data.dataset import Dataset


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", help="a directory or a Hub name")
    parser.add_argument("dataset")
    parser.add_argument("--sequence-count", type=int, nargs="+", default=[256])
    parser.add_argument("--sequence-length", type=int, default=256)
    arguments = parser.parse_args()
    config = create_config({"model": "small", "stage_count": 2, "sequence_length": arguments.sequence_length})
    tokens = Dataset.open(arguments.dataset).read_heldout(config, "report", max(arguments.sequence_count))
    model = AutoModelForCausalLM.from_pretrained(arguments.model, dtype=torch.float32)
    with torch.no_grad():
        losses = [model(row, labels=row).loss.item() for row in torch.from_numpy(tokens.astype(np.int64)).split(1)]
    for sequence_count in arguments.sequence_count:
        print(f"{sequence_count} sequences: {np.mean(losses[:sequence_count]):.6f}")


if __name__ == "__main__":
    main()
