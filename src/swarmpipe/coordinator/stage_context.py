"""What the parts of one stage's supervisor share. They perform no I/O and read no clock: the driver sets `now`."""

import random
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Protocol

import msgspec

from swarmpipe.config.run import RunConfig
from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.model.layout import StageLayout
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.hosts import HostKey
from swarmpipe.protocol.secret import RunSecret
from swarmpipe.protocol.session_messages import MAX_REPORTED_FAILURES, PipelineReport
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import Grant, UpdateHeader
from swarmpipe.runlog.entries import RefusalReason
from swarmpipe.runlog.messages import StageStatus
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.averages import MovingAverage


class Emit(Protocol):
    def __call__(self, event: str, **fields: object) -> None: ...


@dataclass(eq=False, slots=True)
class SubmittedUpdate:
    node_id: int
    update_id: bytes
    header: UpdateHeader
    refusal: RefusalReason | None = None  # It is set if the update was refused at its submission.
    is_sampled: bool = False
    admission: Signed | None = None
    arrival_time: float = 0.0
    grants: Sequence[Grant] = ()  # of its hops


@dataclass(eq=False, slots=True)
class Member:
    """A worker with a session."""

    contact: Contact
    host_id: str
    holder_account: str  # empty if the operator vouches for the host
    incarnation: int
    heard_time: float
    node_id: int = field(init=False)
    join_time: float = field(init=False)
    step: int = -1  # the saved step that it holds
    is_accepting: bool = False
    is_audit_only: bool = False
    is_paused: bool = False  # It accepted no work when it last held the latest step.
    is_drained: bool = False  # it is about to move, and reports no unsaved work
    has_unsubmitted_work: bool = False
    is_leaving: bool = False  # It has asked for a handover, so its copy is not counted on.
    is_confirmed: bool = False  # it has sent a heartbeat since it registered
    is_cut_off: bool = False  # It exchanged no tiles in one round, and has stored no round's result since.
    is_isolated: bool = False  # A link survey has found it outside the side that trains: no traffic and no round.
    is_silent: bool = False  # its heartbeat is overdue: no traffic and no new round, but the session continues
    service_s: float = 0.0
    return_s: float = 0.0
    core_shares: dict[str, float] = field(default_factory=dict)
    pipeline: PipelineReport = field(default_factory=PipelineReport)
    saved_hops: MovingAverage = field(default_factory=lambda: MovingAverage(0.0))  # Each saved step adds a count.
    latest_hop_count: int = 0  # The average alone would confirm a GPU's capacity only after many steps.
    submitted: dict[int, SubmittedUpdate] = field(default_factory=dict)  # unresolved, by sequence
    release: str = ""
    max_connection_count: int = 0  # 0 is no limit
    plan_index: int = -1  # among the replicas of its latest round
    state_roots: set[bytes] = field(default_factory=set)  # the optimizer states that it says it holds
    state_sizes: dict[bytes, int] = field(default_factory=dict)  # in bytes, by root

    def __post_init__(self) -> None:
        self.node_id, self.join_time = self.contact.node_id, self.heard_time

    @property
    def is_reachable(self) -> bool:
        return not (self.is_silent or self.is_isolated)

    @property
    def host_key(self) -> HostKey:
        return self.host_id, self.holder_account

    def add_state(self, root: bytes, byte_count: int) -> None:
        self.state_roots.add(root)
        self.state_sizes[root] = byte_count


@dataclass(kw_only=True)
class StageContext:
    state: RunState
    layout: StageLayout
    secret: RunSecret
    random: random.Random
    send: Callable[[int, msgspec.Struct], None]  # to a member, a coordinator or the referee, by node id
    emit: Emit
    now: float
    members: dict[int, Member] = field(default_factory=dict)
    # These have no session, because they are revoked, but they serve their checks.
    detached_subjects: dict[int, Member] = field(default_factory=dict)
    typical_service_s: float = 0.0  # the members' median at the latest status, or 0
    timeout_count: int = 0  # the rounds since the latest saved step that have failed after their timeout
    aggregation_s: float = 0.0  # the duration of the latest complete Aggregating phase
    statuses: Mapping[int, StageStatus] = field(default_factory=dict)  # the latest of each stage
    # In the last stage, these are the node id and the batch id of the claims that a duplicate on another path has won.
    lost_claims: deque[tuple[int, int]] = field(default_factory=lambda: deque(maxlen=MAX_REPORTED_FAILURES))
    offenses: OffenseTracker = field(init=False)

    def __post_init__(self) -> None:
        self.offenses = OffenseTracker(self.state, self.emit, self.stage_index)

    @property
    def config(self) -> RunConfig:
        return self.state.config

    @property
    def stage_index(self) -> int:
        return self.layout.stage_index

    def get_subject(self, node_id: int) -> Member | None:
        """Return the node if it is connected, and can therefore serve the evidence of a check."""
        return self.members.get(node_id) or self.detached_subjects.get(node_id)

    def find_contact(self, node_id: int) -> Contact | None:
        """Return the contact of a node that is connected to the supervisor of any stage."""
        if subject := self.get_subject(node_id):
            return subject.contact
        status = self.statuses.get(self.state.nodes[node_id].stage_index)
        contacts = (replica.contact for replica in (status.replicas if status else ()))
        return next((contact for contact in contacts if contact.node_id == node_id), None)

    def is_synced(self, member: Member) -> bool:
        """Return whether member can store the next step. Heartbeats may lag the latest commit by one step."""
        return member.step >= max(self.state.min_version, self.state.step - 1) or self.state.step < 0
