"""The settings of audits and credit."""

import math

from swarmpipe.config.membership import MembershipConfig
from swarmpipe.config.types import Count, Fraction, Positive

HOLDING_S = 72 * 3600.0
MIN_RETAINED_STEPS = 64
MAX_RETAINED_STEPS = 1024


class VerificationConfig(MembershipConfig, frozen=True, kw_only=True):
    audit_rate: Fraction = 0.02  # the floor
    probation_audit_rate: Fraction = 1.0  # caps the rate of a node with little escrow; below 1, new keys can profit
    screening: bool = True
    screen_interval_hops: Count = 32  # between random screens, besides one screen a replica at each cutoff
    probe_rate: Fraction = 0.002
    audit_deadline_s: Positive = 72 * 3600.0
    holding_steps: Count = 432  # of runs stored without it; create_config derives it from HOLDING_S

    @property
    def revertible_step_count(self) -> int:
        """How many steps before its latest one a replica can rebuild for an audit."""
        return self.max_staleness + 3

    @property
    def referee_retained_steps(self) -> int:
        """Cover audit_deadline_s, unless steps are so short that this would fill the disk."""
        step_count = math.ceil(self.audit_deadline_s / self.step_interval_s)
        return max(step_count, MIN_RETAINED_STEPS) if step_count <= MAX_RETAINED_STEPS else MIN_RETAINED_STEPS
