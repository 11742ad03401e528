"""The settings of audits and credit."""

import msgspec

from swarmpipe.config.types import Count, Fraction, Positive

HOLDING_S = 72 * 3600.0


class VerificationConfig(msgspec.Struct, frozen=True, kw_only=True):
    audit_rate: Fraction = 0.02  # the floor
    probation_audit_rate: Fraction = 1.0  # caps the rate of a node with little escrow; below 1, new keys can profit
    pass_audit_share: Fraction = 0.5  # of audit_rate: the rate at which a hop of an unsampled update is checked
    screening: bool = True
    screen_interval_hops: Count = 32  # This is the mean number of hops between random screens.
    probe_rate: Fraction = 0.002
    heldout_token_count: Count | None = None  # of each dataset; None follows the model's size
    # Each byte of a tile stands for this many when a round chooses its proofs. Only a scenario's [emulation] sets it.
    emulated_size_ratio: Positive = 1.0
    holding_steps: Count  # The holding period without holding_s, from which create_config derives it.
    holding_s: Positive | None = None  # of training time. create_config sets it unless holding_steps is given.
