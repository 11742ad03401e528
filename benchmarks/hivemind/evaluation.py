"""Held-out loss of the workers' weight snapshots, computed after the run."""

from collections.abc import Iterator
from pathlib import Path

import torch
from model import PipelineStage
from settings import MODEL_CONFIG, REPLICA_COUNT, STAGE_COUNT, WORKER_COUNT, Settings

from swarmpipe.data.dataset import Dataset

HELDOUT_SEQUENCE_COUNT = 256
EVALUATION_BATCH_SIZE = 32


@torch.inference_mode()
def compute_loss(stages: list[PipelineStage], replica_weights: list[list[dict]], tokens: torch.Tensor) -> float:
    """Return nats a token, with each stage's weights set to the mean of replica_weights[stage_index]."""
    for stage, replicas in zip(stages, replica_weights, strict=True):
        stage.load_state_dict({name: sum(item[name] for item in replicas) / len(replicas) for name in replicas[0]})
    losses = []
    for batch in tokens.split(EVALUATION_BATCH_SIZE):
        hidden = batch[:, :-1]
        for stage in stages[:-1]:
            hidden = stage(hidden)
        losses.append(stages[-1](hidden, batch[:, 1:]))
    return torch.cat(losses).mean().item()


def evaluate_snapshots(settings: Settings, dataset: Dataset, output_directory: Path) -> Iterator[tuple[float, float]]:
    """Yield for each snapshot the loss of the replicas' mean weights, and the loss of replica 0 of each stage."""
    tokens = torch.from_numpy(dataset.read_heldout(MODEL_CONFIG, "report", HELDOUT_SEQUENCE_COUNT).astype("int64"))
    stages = [PipelineStage(stage_index, settings) for stage_index in range(STAGE_COUNT)]
    snapshots = [torch.load(output_directory / f"snapshots{index}.pt", mmap=True) for index in range(WORKER_COUNT)]
    for weights in zip(*snapshots, strict=True):
        by_stage = [list(weights[start : start + REPLICA_COUNT]) for start in range(0, WORKER_COUNT, REPLICA_COUNT)]
        yield compute_loss(stages, by_stage, tokens), compute_loss(stages, [item[:1] for item in by_stage], tokens)
