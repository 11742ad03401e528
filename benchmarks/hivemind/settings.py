"""The swarm's shape and the benchmark's settings."""

import argparse

import msgspec

from swarmpipe.config.defaults import create_config

STAGE_COUNT, REPLICA_COUNT = 4, 3
WORKER_COUNT = STAGE_COUNT * REPLICA_COUNT
MODEL_CONFIG = create_config({"model": "small", "stage_count": STAGE_COUNT})


class Settings(msgspec.Struct, frozen=True, kw_only=True):
    """Each field is a command-line option. The defaults come from the search in journal/hivemind-baseline.md."""

    duration_s: float = 600.0  # the learning rate decays linearly to 0 at this time
    warmup_s: float = 20.0
    snapshot_count: int = 20
    learning_rate: float = 1.4e-3
    momentum: float = 0.5  # AdamW beta1
    microbatch_size: int = 2  # sequences
    in_flight_count: int = 40  # microbatches, over all trainers
    step_size: int = 12  # sequences for each AdamW step of a replica
    averaging_period_s: float = 5.0
    rpc_timeout_s: float = 5.0
    ban_s: float = 30.0
    precision: str = "bf16"  # or fp32, which is faster on a CPU without native bf16
    seed: int = 0

    def get_learning_rate(self, elapsed_s: float) -> float:
        decay_factor = (self.duration_s - elapsed_s) / (self.duration_s - self.warmup_s)
        return self.learning_rate * max(0.0, min(elapsed_s / self.warmup_s, decay_factor))

    def list_snapshot_times(self) -> list[float]:
        return [self.duration_s * (index + 1) / self.snapshot_count for index in range(self.snapshot_count)]


def parse_settings(parser: argparse.ArgumentParser) -> tuple[argparse.Namespace, Settings]:
    """Add an option for each field of Settings, and parse the command line."""
    for field in msgspec.structs.fields(Settings):
        option_name = "--" + field.name.replace("_", "-")
        parser.add_argument(option_name, type=field.type, default=field.default, help=f"default: {field.default}")
    options = parser.parse_args()
    settings = Settings(**{name: getattr(options, name) for name in Settings.__struct_fields__})
    if settings.duration_s <= settings.warmup_s:
        parser.error(f"--duration-s={settings.duration_s} must exceed --warmup-s={settings.warmup_s}")
    return options, settings
