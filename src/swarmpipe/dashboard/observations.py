"""What a coordinator knows about its run besides the log."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field

from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog.messages import StageStatus


@dataclass(frozen=True, kw_only=True)
class Observations:
    """The defaults describe a stored run."""

    unix_time: float
    is_live: bool = False
    coordinators: Sequence[Contact] = ()
    live_indices: Collection[int] = ()  # of the coordinators
    stage_statuses: Mapping[int, StageStatus] = field(default_factory=dict)
    path_scores: Mapping[int, float] = field(default_factory=dict)
    pause_reasons: Sequence[str] = ()
    log_error: str = ""  # why the state may lack committed entries
    referee_silences_s: Mapping[Contact, float] = field(default_factory=dict)  # of every referee, in order
    running_s: float = float("inf")  # since this coordinator began to serve, or the run was last stopped on purpose
