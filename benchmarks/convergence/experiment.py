"""The description of one training run, as it appears in plan and result files."""

from pathlib import Path
from typing import Any, Literal

import msgspec

from swarmpipe.config.defaults import create_config
from swarmpipe.config.run import RunConfig
from swarmpipe.data.dataset import Dataset
from swarmpipe.model.evaluation import compute_heldout_loss
from swarmpipe.model.stage import select_precision
from swarmpipe.runtime.arrays import Floats, Tokens

HELDOUT_TOKEN_COUNT = 131_072
INTERMEDIATE_HELDOUT_TOKEN_COUNT = 4_096


class Experiment(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The defaults describe scenarios/peer.toml."""

    name: str
    run: dict[str, Any] = {}  # keys of the run configuration
    corpus: Literal["stdlib", "text"] = "stdlib"
    trainer: Literal["swarm", "adamw", "muon"] = "swarm"
    process_count: int = 1  # changes the wall-clock time only
    duration_s: float = 120.0
    tokens_per_s: float = 38_000.0
    replica_count: int = 3
    round_trip_s: float = 0.8  # of a microbatch, from the first stage to the last and back
    averaging_delay_s: float = 0.7  # from a cutoff until replicas hold the new step
    slow_fraction: float = 0.0  # share of replicas that receive a quarter of the traffic of the others
    flags_per_step: float = 0.0  # each discards one stage's states; 15 an hour are 0.83 in a step of 200 s
    link: Literal["production", "exact", "stochastic", "bottleneck"] = "production"
    bottleneck_width: int = 0
    evaluation_interval_steps: int = 0  # also reports "heldout_losses" at this interval, on fewer tokens; 0 disables it

    def load_dataset(self, data_directory: Path) -> Dataset:
        return Dataset.open(str(data_directory / self.corpus))

    def create_config(self, dataset: Dataset) -> RunConfig:
        """Resolve `run`, with a schedule that ends at the last step saved within duration_s."""
        values = {"model": "small", "stage_count": 4, "vocabulary_size": dataset.vocabulary_size, **self.run}
        total_steps = int((self.duration_s - self.averaging_delay_s) / create_config(values).optimizer.step_interval_s)
        return create_config({**values, "total_steps": total_steps})


def read_heldout_tokens(config: RunConfig, dataset: Dataset, token_count: int = HELDOUT_TOKEN_COUNT) -> Tokens:
    return dataset.read_heldout(config, "report", token_count // config.model.sequence_length)


def measure_heldout_loss(
    config: RunConfig, dataset: Dataset, weights: list[Floats], token_count: int = HELDOUT_TOKEN_COUNT
) -> float:
    tokens = read_heldout_tokens(config, dataset, token_count)
    return round(compute_heldout_loss(config, weights.__getitem__, tokens, select_precision()), 4)
