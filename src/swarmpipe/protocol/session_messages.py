"""Messages between a worker and the coordinators. Those without a documented reply are one-way."""

from typing import Annotated, Literal

import msgspec

from swarmpipe.config.run import RunConfig
from swarmpipe.config.types import Fraction
from swarmpipe.protocol.access import AccessList
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Message, Seconds
from swarmpipe.protocol.save_receipt import SaveReceipt
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import MAX_UPDATE_HOPS, Count, Digest, PathSignatures, Ticket

# "finishing" saves the last step, and "settling" audits what is in escrow.
RunPhase = Literal["training", "finishing", "settling", "finished"]
MAX_REPORTED_NEIGHBOURS = 32
MAX_REPORTED_FAILURES = 256
MAX_PROBED_PEERS = 32
ROOT_PREFIX_SIZE = 8  # bytes; a collision would only keep an obsolete file for one more step

Label = Annotated[str, msgspec.Meta(max_length=128)]


class JoinRequest(Message, frozen=True):
    """Sent anonymously; repeating it is harmless. Reply: JoinReply.

    account, host_id and stage_index need a trusted invite.
    """

    token: Digest
    public_key: Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
    account: Label = ""
    host_id: Label = ""
    stage_index: Count | None = None
    signature: bytes = b""  # by public_key; see sign_join_request


class JoinReply(Message, frozen=True):
    rejection: str = ""
    certificate_pem: bytes = b""
    relays: list[Contact] = []
    coordinators: list[Contact] = []  # A restored lab may number them differently than the invite does.


class Register(Message, frozen=True):
    """Opens a session with the supervisor of the sender's stage. Reply: RegisterReply.

    An empty contact.host stands for the address that the coordinator observes.
    """

    contact: Contact
    incarnation: Count
    entry_count: Count = 0  # of the reply that opened the previous session; a supervisor with a shorter log refuses
    last_update: Signed | None = None  # the header of the latest update, which is checked if training ends
    save_receipt: SaveReceipt | None = None  # the latest that this directory has received
    process_id: Annotated[bytes, msgspec.Meta(max_length=8)] = b""  # random; two supervisors can grant one incarnation
    release: Annotated[str, msgspec.Meta(pattern=r"\A[0-9A-Za-z.+]{0,32}\Z")] = ""  # only for `status`


class StepSummary(Message, frozen=True):
    """What a replica needs to reach a saved step from its parent and to check the result."""

    step: int
    learning_rate: float
    update_root: bytes  # the published tiles; none for step 0 and for a rollback
    weights_root: bytes


class StageView(Message, frozen=True):
    """The supervisor's view of the run, pushed on every change."""

    recent_steps: list[StepSummary]  # the latest saved steps, oldest first; empty before step 0
    resolved_sequence: int  # the receiver's updates up to this one are saved or refused
    flagged_ids: bytes
    is_paused: bool
    step_interval_s: float
    cutoff_in_s: float
    rate_factor: float  # of the local learning rate
    min_version: int = 0  # after a rollback or new settings, older work is stale, whatever max_staleness is
    phase: RunPhase = "training"
    settings_step: int = 0  # the first version of work with the present settings
    replica_count: int = 1
    round_trip_s: float = 0.0  # the stage's median of PipelineReport.round_trip_s, or 0
    first_aggregators: list[Contact] = []  # until the run's first round with contributions
    settings_count: int = 0  # of applied changes; when it rises, the receiver registers again to get the configuration
    save_receipt: SaveReceipt | None = None  # of the latest saved step
    has_penalty: bool = False  # The receiver gets no work until that ends, or
    awaits_checks: bool = False  # until its disputed, held or many open checks have passed.
    reassigned_batch_ids: list[int] = []  # The receiver has a grant for these, but another replica has taken them.


class Welcome(Message, frozen=True):
    config: RunConfig
    stage_index: int
    grant_public_key: bytes
    contact: Contact
    coordinators: list[Contact]
    view: StageView
    access_list: AccessList = AccessList()
    former_grant_keys: list[bytes] = []


class RegisterReply(Message, frozen=True):
    welcome: Welcome | None = None
    redirect: Contact | None = None
    rejection: str = ""  # final: the node is flagged, or it is revoked and has no open check
    entry_count: int = 0  # of the supervisor's log, with a welcome


class HopFailure(Message, frozen=True):
    """A microbatch whose gradient did not return from this successor, or returned late or with a lowered version."""

    batch_id: Count
    lease_step: Count
    successor_id: Count


class PipelineReport(Message, frozen=True):
    """What a replica measures of its hops. Its supervisor acts only on medians and statistics of these."""

    queue_s: Seconds = 0.0  # a hop's waits at this replica
    busy_s: Seconds = 0.0  # a hop's time on its core or its uplink, whichever is longer
    link_s: Seconds = 0.0  # This is the typical round trip of a tensor to a predecessor, without its upload.
    round_trip_s: Seconds = 0.0  # A microbatch's gradient returns to this replica after this long.
    step_upload_s: Seconds = 0.0  # The uploads of one step take this much time from its hops.
    submit_margin_s: Seconds = 0.0  # It needs this long to close and submit an update.
    failures: Annotated[list[HopFailure], msgspec.Meta(max_length=MAX_REPORTED_FAILURES)] = []
    upload_rate: Annotated[float, msgspec.Meta(ge=0, le=1e15)] = 0.0  # bytes a second; 0 is no report
    hop_share: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.0  # of upload_rate
    false_receipts: Annotated[
        list[Signed], msgspec.Meta(max_length=MAX_REPORTED_NEIGHBOURS)
    ] = []  # of rejected senders
    core_wait_share: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.0  # of the duration of its passes


class Heartbeat(Message, frozen=True):
    """Reply: None. It fails if the sender has no session, and the sender then registers again."""

    step: int  # the saved step that the worker holds, or -1
    service_s: Seconds
    return_s: Seconds  # first stage only: how long after a commit gradients of the previous step still arrive
    is_accepting: bool  # False while it drains, is paused or is out of disk
    losses: Annotated[list[tuple[int, float]], msgspec.Meta(max_length=4096)] = []  # (batch_id, loss); last stage only
    pipeline: PipelineReport = PipelineReport()
    max_connection_count: Count = 0  # 0 is no limit
    # The share of each category in the core time since the previous report. Most heartbeats have none.
    core_shares: Annotated[dict[Label, Fraction], msgspec.Meta(max_length=32)] = {}
    has_unsaved_work: bool = True
    is_audit_only: bool = False  # It downloads no step, as after its traffic cap is spent.
    has_unsubmitted_work: bool = False  # The last step of a pause waits for it.


class Leave(Message, frozen=True):
    """Reply: whether the session has ended. If awaits_checks, an open check prevents that."""

    awaits_checks: bool = False


class Wiring(Message, frozen=True):
    successors: list[Contact]
    permit: Signed  # WiringPermit
    tag_key: bytes  # for the recipient's PathLinks
    shares: list[float] = []  # of the recipient's microbatches, for each successor; equal ones by default


class FlowControl(Message, frozen=True):
    """To a first-stage replica."""

    window_size: float  # microbatches in flight
    rate: float  # The replica starts at most this many microbatches a second.


class ProbePeers(Message, frozen=True):
    """Asks a replica to send GetLoad to each of contacts, and then PeersReached to its supervisor."""

    survey_id: int
    contacts: list[Contact]
    timeout_s: float


class PeersReached(Message, frozen=True):
    survey_id: Count
    node_ids: Annotated[list[Count], msgspec.Meta(max_length=MAX_PROBED_PEERS)]


class GetSources(Message, frozen=True):
    """Asks the supervisor of a stage where to download it. Reply: Sources."""

    stage_index: Count


class Sources(Message, frozen=True):
    history: list[StepSummary]  # consecutive steps that cover the last two snapshots
    contacts: list[Contact]


class RequestLeases(Message, frozen=True):
    """Reply: Leases."""

    count: Annotated[int, msgspec.Meta(ge=1, le=64)]


class Leases(Message, frozen=True):
    batches: list[tuple[Ticket, bytes]]  # with the tokens


class Claim(Message, frozen=True):
    """Sent by the last stage with its predecessor's receipt. Reply: ClaimReply."""

    ticket: Ticket
    receipt: Signed
    path_signatures: PathSignatures = b""


class ClaimRepair(Message, frozen=True):
    """Asks to replace the failed replica of the sender's stage on a path. Reply: ClaimReply, with an amended grant.

    If the sender is that replica, the reply has the same grant, and only confirms the signature of gradient_receipt.
    """

    grant: bytes  # encoded
    gradient_receipt: Signed


class ClaimReply(Message, frozen=True):
    grant: Signed | None = None
    is_probe: bool = False


class QueryHop(Message, frozen=True):
    """A substitute has asked for a hop of the receiver, which answers with ReleaseHop if it has lost that hop."""

    batch_id: Count


class ReleaseHop(Message, frozen=True):
    """The sender neither holds nor has completed this hop, so its supervisor may grant it to a substitute."""

    batch_id: Count


class SubmitUpdate(Message, frozen=True):
    header: Signed  # UpdateHeader
    hop_records: Annotated[list[bytes], msgspec.Meta(max_length=MAX_UPDATE_HOPS)]  # the chunks of header.hops_root
    admission: Signed | None = None  # The Admission of an earlier session prevents a second sample.


class AbandonUpdate(Message, frozen=True):
    """An unresolved update of an earlier process. Sent in each new session, so that its hops are counted as refused."""

    header: Signed  # UpdateHeader


class StatesHeld(Message, frozen=True):
    """The roots of all optimizer states that the sender holds. Sent in each new session and after a deletion."""

    roots: Annotated[list[Digest], msgspec.Meta(max_length=1 << 16)]
    sizes: Annotated[list[int], msgspec.Meta(max_length=1 << 16)] = []  # in bytes, in the order of roots


class TileDuty(Message, frozen=True):
    aggregator_id: int
    parent_root: bytes = b""  # the optimizer state to start from; none for the zero state
    source_ids: list[int] = []  # the replicas that serve that state, unless the aggregator holds it
    has_inputs: bool = False  # The same session of the aggregator had this tile in the round that this one repeats.
    is_proxied: bool = False  # The aggregator asks source_ids through the supervisor, with ProxyFetch.


class RoundSchedule(Message, frozen=True):
    """The durations from which each node derives its deadlines, counted from when it got the plan."""

    contribution_s: float
    publication_s: float
    timeout_s: float  # of a phase in which most nodes are late


class RoundPlan(Message, frozen=True):
    """Starts a round, and cancels any earlier one. It is the same for all replicas, which relay it to each other."""

    round_id: bytes
    step: int
    replicas: list[Contact]
    contributors: dict[int, list[tuple[bytes, int]]]  # node id -> (update id, hop count) of its admitted updates
    tiles: list[TileDuty]
    schedule: RoundSchedule
    retained_prefixes: list[bytes] = []  # of the roots of the optimizer states that the log still names
    deferred_ids: list[int] = []  # the replicas that get the published tiles last, since the step needs only a majority
    bit_ratios: dict[int, float] = {}  # by the id of a replica with a thin uplink: the mean share of its tiles' bits
    is_sketched: bool = False  # Auditors check each sum from sketches, instead of from its inputs.


class RoundNotice(Message, frozen=True):
    """Stands for a RoundPlan or a RoundResult that other replicas will relay."""

    round_id: bytes
    digest: bytes
    is_plan: bool
    timeout_s: float  # afterwards the receiver sends DocumentMissing


class DocumentMissing(Message, frozen=True):
    """Asks for the round's plan and latest result, because no replica has relayed one of them."""

    round_id: Digest


class ContributorLost(Message, frozen=True):
    """Tells the replicas of a round not to wait for the contributions or the tiles of those that have left."""

    round_id: bytes
    node_ids: list[int]


class TilesDue(Message, frozen=True):
    """Tells an aggregator to stop waiting for contributions, because its report is about to be too late."""

    round_id: bytes


class TilesAggregated(Message, frozen=True):
    round_id: Digest
    statements: list[Signed]  # AggregateStatement; a tile without its parent state is left out


class ProveTiles(Message, frozen=True):
    """Answers TilesAggregated in a round with sketches. Nobody could know seed before that commitment."""

    round_id: bytes
    seed: bytes
    exact_index: int | None = None  # The proof of this tile must open every input, so its sum has no tolerance.


class TilesProven(Message, frozen=True):
    round_id: Digest
    proofs: list[Signed]  # a ProofStatement for each reported statement that has a sum_root, in the same order
    false_sketch: Signed | None = None  # a contributor's statement that the sender has found false
    opened_count: int = 0  # the most inputs that one proof opens, for which an auditor gets more time


class RoundResult(Message, frozen=True):
    round_id: bytes
    step: int
    learning_rate: float
    digests: bytes  # of the published tiles; an omitted tile is the empty chunk. Empty if all are omitted
    revision: int = 0  # each later one replaces the result with one that omits unavailable tiles


class RestoreWeights(Message, frozen=True):
    """A rollback's round: store these weights of an earlier step as step, and answer with StepStored."""

    round_id: bytes
    step: int
    weights_root: bytes
    may_download: bool  # False: use only this replica's disk


class TilesMissing(Message, frozen=True):
    """The sender could get no valid copy of these tiles. Without tile_indices, it cannot write to its disk."""

    round_id: Digest
    tile_indices: list[Count]
    revision: Count = 0


class StepStored(Message, frozen=True):
    """The sender has fsynced the round's step."""

    round_id: Digest
    weights_root: Digest
    revision: Count = 0


class StorageChallenge(Message, frozen=True):
    round_id: bytes
    tile_index: int
    leaf_index: int
    revision: int = 0


class StorageProof(Message, frozen=True):
    round_id: Digest
    tile_roots: bytes
    leaf_digests: bytes
    leaf: bytes
    revision: Count = 0


class GetCredit(Message, frozen=True):
    """Reply: Credit of the sender, in hops."""


class Credit(Message, frozen=True):
    final: int = 0
    pending: int = 0
    void: int = 0
    refused: dict[str, int] = {}  # by reason
    open_audit_count: int = 0
    held: int = 0  # the part of pending that waits for those checks
