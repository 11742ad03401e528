"""What a coordinator knows about its run besides the log."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field

from swarmpipe.config.lab import LabSettings
from swarmpipe.dashboard.status import DiskRow, MachineCosts
from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog.messages import StageStatus


@dataclass(frozen=True, kw_only=True)
class Observations:
    """The defaults describe a stored run."""

    unix_time: float
    is_live: bool = False
    lab_settings: LabSettings = field(default_factory=LabSettings)  # unless the log has some
    machine_costs: MachineCosts | None = None
    coordinators: Sequence[Contact] = ()
    live_indices: Collection[int] = ()  # of the coordinators
    stage_statuses: Mapping[int, StageStatus] = field(default_factory=dict)
    stale_stage_indices: Collection[int] = ()  # whose supervisor has sent no recent status
    path_scores: Mapping[int, float] = field(default_factory=dict)
    pause_reasons: Sequence[str] = ()
    is_log_unconfirmed: bool = False  # The read for this status was too slow, so the log may have later entries.
    log_error: str = ""  # why the state may lack committed entries
    referee_silences_s: Mapping[Contact, float] = field(default_factory=dict)  # of every referee, in order
    heldout_errors: Mapping[Contact, str] = field(default_factory=dict)  # why a referee cannot read the first dataset
    referee_task_count: int = 0
    disks: Sequence[DiskRow] = ()
    store_faults: Mapping[int, str] = field(default_factory=dict)  # of each coordinator's directory, by index
    release_fault: str = ""  # why the leader cannot delete what the store no longer needs
    state_fault: str = ""  # why the leader cannot put the run's state in the store
    record_loss: str = ""  # why this coordinator cannot copy a stage record before its stored state from the store
    failed_etcd_endpoints: Sequence[str] = ()
    unlinked_indices: Sequence[int] = ()  # of the live coordinators that this one cannot reach directly
    unreachable_supervisors: Sequence[Contact] = ()  # that lost a stage because its workers could not reach them
    clock_error_s: float = 0.0  # this coordinator's clock minus the median of the lab's
    running_s: float = float("inf")  # since this coordinator began to serve, or since its first outage after a save
    unpaused_s: float = float("inf")  # since the run was last stopped on purpose
