"""The costs of a real stage, from which `plan` and the testbed's emulation derive theirs.

reference_stage.json is one line of the output of benchmarks/real_stage.py; docs/benchmarks.md names the machine.
"""

from pathlib import Path

import msgspec

PASS_KINDS = ("forward", "recompute", "backward", "weight_gradient")


class StageMeasurement(msgspec.Struct, frozen=True):
    parameter_count: int
    activation_value_count: int  # of one microbatch
    microbatch_tokens: int
    thread_count: int
    hops_per_step: float
    outer_step_core_s: float  # of all tiles; a stage's replicas share them
    mean_s: dict[str, float]  # by operation, on all threads
    core_s_per_step: dict[str, float]  # by category of worker/core_time.py

    @property
    def hop_s(self) -> float:
        """The duration of a hop that recomputes its trace."""
        return sum(self.mean_s[kind] for kind in PASS_KINDS)

    @property
    def operation_rate(self) -> float:
        """The FLOP/s of the passes."""
        return 2 * len(PASS_KINDS) * self.parameter_count * self.microbatch_tokens / self.hop_s

    @property
    def product_core_s(self) -> float:
        """The time of one core for each parameter and token of a forward pass."""
        return self.get_parameter_core_s("forward") / self.microbatch_tokens

    @property
    def hop_codec_core_s(self) -> float:
        return self.core_s_per_step["codecs"] / self.hops_per_step

    @property
    def codec_value_core_s(self) -> float:
        """The time of one core for each value that a hop exchanges with one neighbour, in both directions."""
        return self.hop_codec_core_s / 2 / self.activation_value_count

    def get_parameter_core_s(self, operation: str) -> float:
        return self.thread_count * self.mean_s[operation] / self.parameter_count

    def get_round_parameter_core_s(self, replica_count: float) -> float:
        """Return the time of one core for each parameter of a step's averaging and save."""
        core_s = self.core_s_per_step["averaging"] + self.core_s_per_step["saving"]
        return (core_s + self.outer_step_core_s / replica_count) / self.parameter_count


REFERENCE_STAGE = msgspec.json.decode(Path(__file__).with_suffix(".json").read_bytes(), type=StageMeasurement)
