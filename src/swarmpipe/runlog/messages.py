"""Messages among the lab's processes: coordinators, the referee and the operator's commands."""

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.protocol.peer_messages import Message
from swarmpipe.protocol.referee_messages import CandidateStatus
from swarmpipe.runlog.entries import AuditsRecorded, DatasetLoss, Flag, OperatorEntry, StageRecord


class CountEntries(Message, frozen=True):
    """To a coordinator. Reply: the number of entries in its archive."""

    needs_quorum: bool = False  # a coordinator first reads the log, so the number includes every committed entry


class ReadCurrentLog(Message, frozen=True):
    """From any other process of the lab to a coordinator. Reply: a Page of the entries after position."""

    position: LogPosition
    is_linearizable: bool  # the coordinator first reads the log again
    announced_bytes: int = 0
    grant_keys: list[bytes] = []  # of the labs whose entries the requester has


class Page(Message, frozen=True):
    """Encoded entries."""

    items: list[bytes]
    announced_bytes: int = 0  # Instead of large items, their size. The requester asks again, with a timeout that fits.
    is_last: bool = False  # of ReadCurrentLog: the coordinator has just read the log, and no entry follows
    rejection: str = ""  # why the requester must exit


class AnnouncePresence(Message, frozen=True):
    """Sent periodically to all the others by each coordinator and supervisor host whose copy of the log is current."""

    contact: Contact
    silent_indices: list[int]  # of the processes whose announcements it does not receive, as in supervisor_indices
    unix_time: float
    redirects: dict[int, int]  # the stage of each worker that it has sent to another process since, by node id
    referee_links: dict[int, bool] = {}  # by stage index: whether a referee answers; omitted after a recent change


class GetDiskSpace(Message, frozen=True):
    """From a coordinator to another or a referee. Reply: the free and the total bytes of its directory's disk."""


class LogAdvanced(Message, frozen=True):
    """A hint from the leader that new entries can be read."""

    position: LogPosition  # that the store has


class RecordAnnounced(Message, frozen=True):
    """From a supervisor to all followers of the log: a StageRecord that the next step may name. It may be lost."""

    data: bytes


class EntryAnnounced(Message, frozen=True):
    """From the leader to the supervisor hosts and the referees: the stored entry after position. It may be lost."""

    position: LogPosition
    data: bytes


class ReplicaStatus(Message, frozen=True):
    contact: Contact
    host_id: str
    step: int
    capacity: float  # hops a second
    condition: str  # "working", "syncing", "idle" or "suspended"
    holder_account: str = ""  # empty if the operator vouches for the host
    may_hold: bool = True  # False while a penalty or a partition bars it, or it only answers audits
    is_confirmed: bool = True  # False until it shows that the supervisor's replies reach it
    is_drained: bool = False
    is_paused: bool = False  # It accepted no work when it last held the latest step, whatever its condition is.
    release: str = ""  # as the worker reports it
    sending_weight: float = 1.0  # a factor of capacity, below 1 while microbatches fail on its outgoing edges


class StageTraffic(Message, frozen=True):
    """The typical PipelineReport of a stage's working replicas. A field is 0 until one has measured it."""

    queue_s: float = 0.0
    service_s: float = 0.0
    link_s: float = 0.0
    round_trip_s: float = 0.0
    step_upload_s: float = 0.0
    submit_margin_s: float = 0.0
    core_shares: dict[str, float] = {}  # the mean of Heartbeat.core_shares


class ReplicaGroup(Message, frozen=True):
    """Replicas of one stage that reach each other."""

    member_ids: list[int]
    reached_ids: list[int]  # the other workers, of any stage, that have answered a probe of a member


class StageStatus(Message, frozen=True):
    """Sent periodically by a supervisor to every coordinator and supervisor host."""

    stage_index: int
    replicas: list[ReplicaStatus]
    pause_reason: str
    return_s: float  # first stage only: the median of its replicas' Heartbeat.return_s
    training_loss: float  # last stage only
    traffic: StageTraffic = StageTraffic()
    empty_step: int = -1  # the step for which the stage has prepared a record without work
    wait_reason: str = ""  # what a round has long been waiting for from the lab
    prepared_step: int = -1  # the step for which it has prepared any record
    abandoned_step: int = -1  # the step whose round a flag has abandoned, until the log has its RoundsRepeated
    is_salvaging: bool = False  # With abandoned_step: the replicas still get time to repeat their passes.
    hop_failures: list[tuple[int, int]] = []  # Each is the id of a replica, and of a batch that failed beyond it.
    dataset_errors: dict[int, str] = {}  # first stage only: why it could not read a dataset lately, by index
    groups: list[ReplicaGroup] | None = None  # the result of a current link survey
    isolated_count: int = 0  # of the replicas that are "suspended" because they are outside the side that trains
    is_settled: bool = False  # Training has ended, and each check of a connected node has a logged result or is held.
    entry_count: int = 0  # of the supervisor's log


class StagePrepared(Message, frozen=True):
    """From a supervisor to the leader, repeated until the step is saved. No record withdraws the previous one."""

    stage_index: int
    record: StageRecord | None
    entry_count: int = 0  # of the sender's log
    stored: CandidateStatus | None = None  # a referee's answer for the record
    passed_ids: list[int] = []  # the aggregators whose tiles have passed a replay


class LeaseBatches(Message, frozen=True):
    """From the first stage's supervisor to the leader. Reply: BatchLease."""

    count: int
    max_issued_ids: dict[int, int] = {}  # see BatchesLeased


class BatchLease(Message, frozen=True):
    step: int
    batch_ids: list[int]
    entry_count: int = 0  # The entries before this count determine the tokens of these batches.


class DelaySaves(Message, frozen=True):
    """From a referee to every coordinator, repeated from a conviction until the log has its verdict."""

    entry_counts: dict[int, int]  # Each Flag.entry_count, by node id. The sender's log may lack a later overturn.


class FlagNode(Message, frozen=True):
    """From the referee to the leader. Reply: None, once the log has the flag or the conviction."""

    flag: Flag


class ReportLoss(Message, frozen=True):
    """From the referee to the leader. Reply: None, once the held-out loss is in the log."""

    step: int
    datasets: list[DatasetLoss]  # starting with the first dataset
    sequence_count: int
    other_losses: dict[int, float]  # of the first dataset, by the sequence count of an earlier sample


class RecordAudits(Message, frozen=True):
    """From a supervisor to the leader, repeated until the log has it. entry_count is that of the sender's state."""

    entry: AuditsRecorded
    entry_count: int


class AddReferee(Message, frozen=True):
    """From a new referee to the leader. Reply: OperateReply."""

    contact: Contact


class Operate(Message, frozen=True):
    """From the operator to the leader, which commits it at most once. Reply: OperateReply."""

    entry: OperatorEntry
    first_index: int  # the log's length when the command began; an equal entry from there on is this command's
    is_confirmed: bool = False  # the operator accepts an implausible change
    command_id: bytes = b""  # random, and equal in all attempts


class OperateReply(Message, frozen=True):
    rejection: str = ""
