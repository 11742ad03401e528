"""The workers that are connected to one stage's supervisor."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.hosts import HostKey
from swarmpipe.protocol.session_messages import PipelineReport
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import Grant, UpdateHeader
from swarmpipe.runlog.entries import RefusalReason
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.averages import MovingAverage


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
    """A worker with a session. Each group of fields has one writer."""

    # Roster, from the registration and the heartbeats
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
    is_drained: bool = False  # it is about to move, and reports no unsaved work
    has_unsubmitted_work: bool = False
    is_confirmed: bool = False  # it has sent a heartbeat since it registered
    is_isolated: bool = False  # A link survey has found it outside the side that trains: no traffic and no round.
    is_silent: bool = False  # its heartbeat is overdue: no traffic and no new round, but the session continues
    service_s: float = 0.0
    return_s: float = 0.0
    core_shares: dict[str, float] = field(default_factory=dict)
    pipeline: PipelineReport = field(default_factory=PipelineReport)
    release: str = ""
    join_step: int = 0  # the latest saved step at the start of the session
    max_connection_count: int = 0  # 0 is no limit
    # AdmissionControl
    submitted: dict[int, SubmittedUpdate] = field(default_factory=dict)  # unresolved, by sequence
    # LinkSurvey
    is_paused: bool = False  # It accepted no work when it last held the latest step.
    # record_saved_hops
    saved_hops: MovingAverage = field(default_factory=lambda: MovingAverage(0.0))  # Each saved step adds a count.
    latest_hop_count: int = 0  # The average alone would confirm a GPU's capacity only after many steps.
    # The current round
    is_cut_off: bool = False  # It exchanged no tiles in one round, and has stored no round's result since.
    plan_index: int = -1  # among the replicas of its latest round
    # set_states, add_state and remove_state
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

    def is_synced(self, state: RunState) -> bool:
        """Return whether it can store the next step. Heartbeats may lag the latest commit by one step."""
        return self.step >= max(state.min_version, state.step - 1) or state.step < 0

    def set_states(self, roots: Sequence[bytes], byte_counts: Sequence[int]) -> None:
        self.state_roots, self.state_sizes = set(roots), dict(zip(roots, byte_counts, strict=False))

    def remove_state(self, root: bytes) -> None:
        self.state_roots.discard(root)

    def add_state(self, root: bytes, byte_count: int) -> None:
        self.state_roots.add(root)
        self.state_sizes[root] = byte_count


@dataclass(frozen=True)
class Sessions:
    """A read-only view of the Roster's two tables, by node id."""

    members: Mapping[int, Member]
    detached_subjects: Mapping[int, Member]  # These have no session, because they are revoked, but serve their checks.

    def get_subject(self, node_id: int) -> Member | None:
        """Return the node if it is connected, and can therefore serve the evidence of a check."""
        return self.members.get(node_id) or self.detached_subjects.get(node_id)
