"""The bytes that a stage's replicas upload and write: for each hop, for each round, and for checks."""

import bisect
import itertools
import statistics
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

from swarmpipe.config.pipeline import ACTIVATION_CHUNK_ROWS
from swarmpipe.config.run import RunConfig
from swarmpipe.config.uplinks import MIN_AGGREGATOR_RATIO, Uplink, get_full_rate, list_size_ratios
from swarmpipe.model.layout import StageLayout, get_published_size, get_quantized_size
from swarmpipe.optimization.contribution_format import get_contribution_size, get_mean_bit_ratio, get_size_ratio
from swarmpipe.optimization.proof_format import count_proof_bytes, count_verification_bytes, prefers_sketches
from swarmpipe.optimization.state import get_state_size
from swarmpipe.optimization.tile_loads import get_duty_ratio, list_load_shares
from swarmpipe.planning.requirements import estimate_download_bytes, get_activation_size
from swarmpipe.protocol.work import get_token_dtype

# Of the nominal size, in a trained model. The first steps need about half; journal/planning.md.
ENTROPY_CODED_FRACTION = 0.88
RECEIPT_BYTES = 1000  # of one message, besides its tensors
STATEMENT_BYTES = 250  # with each tile of a contribution
UPDATE_OFFSET_STEPS = 2.5  # The passes of one update subtract the offsets of this many steps.
PASS_OFFSET_STEPS = 1.0  # and one pass does
SAMPLE_COUNT = 100  # replicas that stand for a stage


def get_screen_share(config: RunConfig) -> float:
    """Return the hops that a replica's screens of one step amount to: a chunk of two passes."""
    return config.verification.screening * min(1.0, 2 * ACTIVATION_CHUNK_ROWS / config.microbatch_tokens)


class Duty(NamedTuple):
    """One replica's part in a round."""

    size_ratio: float  # of its contribution to a full one
    load_ratio: float  # of its tiles to the mean replica's


@dataclass
class StageTraffic:
    layout: StageLayout
    replica_count: int

    @cached_property
    def hop_bytes(self) -> float:
        """A hop sends its activation with the tokens, and its input gradient."""
        config = self.layout.config
        message_bytes = ENTROPY_CODED_FRACTION * get_activation_size(config) + RECEIPT_BYTES
        forward_bytes = message_bytes + config.microbatch_tokens * int(get_token_dtype(config)[-1])
        return forward_bytes * (not self.layout.is_last) + message_bytes * (not self.layout.is_first)

    @cached_property
    def contribution_bytes(self) -> float:
        return get_contribution_size(self.layout) + STATEMENT_BYTES * len(self.layout.tiles)

    @cached_property
    def published_bytes(self) -> float:
        """The mean replica uploads this much, since each tile goes to every other replica and to the lab."""
        return get_published_size(self.layout)

    @cached_property
    def duty_ratio(self) -> float | None:
        return get_duty_ratio(self.layout, self.replica_count)

    @cached_property
    def verification_bytes(self) -> float:
        return count_verification_bytes(self.layout, self.replica_count)

    @cached_property
    def download_bytes(self) -> float:
        return estimate_download_bytes(self.layout)

    @cached_property
    def step_offset_bytes(self) -> float:
        optimizer = self.layout.config.optimizer
        return optimizer.local_steps * get_quantized_size(self.layout, optimizer.offset_bits)

    def count_hop_check_bytes(self, audit_rate: float) -> float:
        """Return a hop's share of the inputs of audited updates, and of the inputs and offsets of sampled passes."""
        verification = self.layout.config.verification
        pass_rate = verification.pass_audit_share * verification.audit_rate
        pass_bytes = PASS_OFFSET_STEPS * self.step_offset_bytes + self.hop_bytes / 2
        return audit_rate * self.hop_bytes + pass_rate * pass_bytes

    def count_step_check_bytes(self, audit_rate: float) -> float:
        """Return one screen, and the offsets of each audited update."""
        config = self.layout.config
        offset_bytes = config.optimizer.local_steps * UPDATE_OFFSET_STEPS * self.step_offset_bytes
        return self.hop_bytes * get_screen_share(config) + audit_rate * offset_bytes

    def count_round_bytes(self, duty: Duty) -> float:
        contributed_bytes = duty.size_ratio * self.contribution_bytes * max(0, 1 - duty.load_ratio / self.replica_count)
        return contributed_bytes + duty.load_ratio * (self.published_bytes + self.verification_bytes)

    def count_written_bytes(self, duty: Duty) -> float:
        """Return a step's writes besides the inputs of its hops: offsets, the checkpoint, tiles' proofs and states.

        An aggregator and an auditor each write a tile's state, and the aggregator's proof includes the previous one.
        """
        layout, count = self.layout, self.replica_count
        snapshot_bytes = 4 * layout.parameter_count / layout.config.membership.snapshot_steps
        proof_bytes = count_proof_bytes(layout, count, prefers_sketches(layout, count))
        tile_bytes = duty.load_ratio * (proof_bytes + 3 * sum(map(get_state_size, layout.tiles))) / count
        return self.step_offset_bytes + snapshot_bytes + self.published_bytes + tile_bytes

    def list_duties(self, uplinks: Sequence[Uplink], fractions: Sequence[float]) -> list[Duty]:
        """Apply a supervisor's rules to a stage that has these fractions of uplinks. A fraction can be zero."""
        bounds = list(itertools.accumulate(fractions))
        sample = [uplinks[bisect.bisect(bounds, bounds[-1] * (i + 0.5) / SAMPLE_COUNT)] for i in range(SAMPLE_COUNT)]
        all_rates, interval_s = sorted(uplink.rate for uplink in sample), self.layout.config.optimizer.step_interval_s
        median_rate, upper_rate = statistics.median_low(all_rates), all_rates[3 * SAMPLE_COUNT // 4]
        full_rate = get_full_rate(median_rate, self.contribution_bytes, interval_s, upper_rate)
        min_rate = MIN_AGGREGATOR_RATIO * full_rate
        aggregators = [uplink for uplink in sample if uplink.rate >= min_rate]

        def find_duty(uplink: Uplink) -> Duty:
            size_ratio = get_size_ratio(get_mean_bit_ratio(list_size_ratios([uplink, *sample], full_rate)[0]))
            shares = list_load_shares([uplink, *aggregators], self.duty_ratio)
            share = shares[0] * (len(aggregators) + 1) / len(aggregators)
            return Duty(size_ratio, SAMPLE_COUNT * share * (uplink.rate >= min_rate))

        return list(map(find_duty, uplinks))
