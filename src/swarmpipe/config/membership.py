"""The settings of storage and membership."""

from typing import Annotated

import msgspec
from msgspec import Meta

from swarmpipe.config.types import Count, Index

MIN_HOLDER_COUNT = 3
HEARTBEATS_PER_TIMEOUT = 4


class MembershipConfig(msgspec.Struct, frozen=True, kw_only=True):
    snapshot_steps: Count = 8
    retained_steps: Annotated[int, Meta(ge=16)] | None = None  # in the store; see RunConfig.retained_step_count
    state_backup_steps: Count | None = None  # by default, get_backup_steps derives it from the replica count
    heartbeat_timeout_s: Annotated[float, Meta(ge=3, le=3600)] = 4.0
    rebalance_after_s: Annotated[float, Meta(ge=0)] = 20.0
    min_wire_version: Index = 0  # older releases are refused; raise it before using a key that they lack
    start_worker_count: Index = 0  # step 0 waits for this many workers, and for three hosts in each stage
