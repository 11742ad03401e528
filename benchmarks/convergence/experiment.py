"""The description of one training run, as it appears in plan and result files."""

from pathlib import Path
from typing import Any, Literal

import msgspec

from swarmpipe.config.defaults import create_config
from swarmpipe.config.run import RunConfig
from swarmpipe.data.dataset import Dataset
from swarmpipe.model.evaluation import compute_heldout_loss
from swarmpipe.runtime.arrays import Floats, Tokens

HELDOUT_TOKEN_COUNT = 131_072


class Experiment(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The defaults describe scenarios/peer.toml."""

    name: str
    run: dict[str, Any] = {}  # keys of the run configuration
    corpus: Literal["stdlib", "text", "c", "go", "java"] = "stdlib"
    trainer: Literal["swarm", "adamw", "muon"] = "swarm"
    process_count: int = 1  # changes the wall-clock time only
    duration_s: float = 120.0
    tokens_per_s: float = 38_000.0
    replica_count: int = 3
    round_trip_s: float = 0.8  # of a microbatch, from the first stage to the last and back
    averaging_delay_s: float = 0.7  # from a cutoff until replicas hold the new step
    slow_fraction: float = 0.0  # share of replicas that receive a quarter of the traffic of the others
    # Of the whole swarm. Each loses a replica's unsaved updates. A flag also discards its stage's optimizer states,
    # and a crash returns the replica's tiles to their backups, which are one step old.
    flags_per_step: float = 0.0
    crashes_per_step: float = 0.0
    keeps_traces: bool = True  # False recomputes each forward pass with the current weights
    link: Literal["production", "exact", "stochastic", "bottleneck"] = "production"
    bottleneck_width: int = 0

    def load_dataset(self, data_directory: Path) -> Dataset:
        return Dataset.open(str(data_directory / self.corpus))

    def create_config(self, dataset: Dataset) -> RunConfig:
        """Resolve `run`, with a schedule that ends at the last step saved within duration_s."""
        values = {"model": "small", "stage_count": 4, "vocabulary_size": dataset.vocabulary_size, **self.run}
        total_steps = int((self.duration_s - self.averaging_delay_s) / create_config(values).optimizer.step_interval_s)
        return create_config({**values, "total_steps": total_steps})


def read_heldout_tokens(config: RunConfig, dataset: Dataset) -> Tokens:
    return dataset.read_heldout(config, "report", HELDOUT_TOKEN_COUNT // config.model.sequence_length)


def measure_heldout_loss(config: RunConfig, dataset: Dataset, weights: list[Floats]) -> float:
    tokens = read_heldout_tokens(config, dataset)
    return round(compute_heldout_loss(config, weights.__getitem__, tokens, "bf16"), 4)
