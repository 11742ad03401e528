"""What the pipeline's state machines share. They perform no I/O and read no clock: PipelineMachine sets `now`."""

import math
import random
from collections.abc import Callable
from typing import Literal, Protocol

from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import StageLayout
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Abort, CheckHop, ForwardAck, HopStatus
from swarmpipe.protocol.session_messages import StageView
from swarmpipe.protocol.signing import Signer
from swarmpipe.protocol.work import MAX_UPDATE_HOPS
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.worker.pipeline.effects import Call, Effect, Emit, ReleasePass, Reply, Send
from swarmpipe.worker.pipeline.open_hop import OpenHop, Phase
from swarmpipe.worker.pipeline.rejections import Rejections
from swarmpipe.worker.pipeline.routing import MIN_TIMEOUT_S, Router
from swarmpipe.worker.pipeline.statistics import HopStatistics

MAX_SEND_ATTEMPTS = 6
CHECK_TIMEOUT_FRACTION = 3 / 8  # of heartbeat_timeout_s; a supervisor unwires a silent replica after half of it
OVERDUE_RATIO = 1.5  # A microbatch is probably lost after this many round trips.
MAX_LAG_STEPS = 0.5  # A correct replica may need this long, and two round trips, to load a saved step.

CheckResult = Literal["absent", "partial", "complete", "unknown"]


class ReplicaView(Protocol):
    """The facts about its replica that the pipeline reads and never changes."""

    config: RunConfig
    layout: StageLayout
    grant_public_key: bytes
    signer: Signer
    view: StageView
    flagged_ids: frozenset[int]
    commit_times: dict[int, float]

    @property
    def node_id(self) -> int: ...
    @property
    def saved_step(self) -> int: ...
    @property
    def has_session_expired(self) -> bool: ...
    @property
    def supervisor_round_trip_s(self) -> float: ...
    def get_upload_rate(self) -> float: ...
    def get_upload_backlog_s(self) -> float: ...
    def will_be_fresh(self, version: int) -> bool: ...
    def depends_on_flagged(self, path: bytes) -> bool: ...


class PipelineState:
    def __init__(self, replica: ReplicaView, generator: random.Random, now: float) -> None:
        config = replica.config
        self.replica = replica
        self.config = config
        self.layout = replica.layout
        self.now = now
        self.wake_time = math.inf  # when PipelineMachine.tick is due
        self.effects: list[Effect] = []
        self.open_hops: dict[int, OpenHop] = {}  # by batch id
        self.queued_hops: set[OpenHop] = set()
        self.is_accepting = False
        self.max_open_count = MAX_UPDATE_HOPS  # The next local update has room for this many more hops.
        self.max_upload_rate = math.inf  # of hops, in bytes a second; the replica sets it by get_hop_share
        self.statistics = HopStatistics(self.layout)
        self.initial_latency_s = max(0.6, config.optimizer.step_interval_s / 20)
        remaining_stage_count = config.model.stage_count - 1 - self.layout.stage_index
        initial_round_trip_s = max(
            (3 if config.pipeline.has_long_passes else 1) * config.optimizer.step_interval_s,
            0.4 * remaining_stage_count,
        )
        self.router = Router(generator, self.initial_latency_s, initial_round_trip_s)
        self.rejections = Rejections()
        self.on_close: list[Callable[[OpenHop, bool], None]] = []  # with whether a node's failure lost the hop
        self.estimate_wait_s: Callable[[], float] = float

    @property
    def can_open_hop(self) -> bool:
        """A hop beyond max_open_count could be dropped in its backward pass, unpaid in every stage before this one."""
        return self.is_accepting and len(self.open_hops) < self.max_open_count

    @property
    def upload_s(self) -> float:
        return self.statistics.hop_upload_bytes / self.replica.get_upload_rate()

    @property
    def uplink_interval_s(self) -> float:
        """The interval between hops that fills their share of the uplink."""
        return self.statistics.hop_upload_bytes / self.max_upload_rate

    @property
    def service_s(self) -> float:
        """The interval between hops that the compute thread and the uplink can sustain; 0 before the first hop."""
        compute_s = self.statistics.compute_s / (1 - self.statistics.other_share)
        return compute_s and max(compute_s, self.upload_s, self.uplink_interval_s)

    @property
    def expected_service_s(self) -> float:
        """Before the first backward pass, a forward pass counts as a quarter of a hop."""
        return self.service_s or 4 * self.statistics.forward_time.value

    @property
    def segment_timeout_s(self) -> float:
        return max(self.service_s, 0.1 * self.replica.view.step_interval_s)

    def get_min_version(self, open_hop: OpenHop) -> int:
        """A later stage's weights are one step older than the hop only just after that step's commit."""
        age_s = open_hop.send_time - self.replica.commit_times.get(open_hop.hop.version, -math.inf)
        max_lag_s = MAX_LAG_STEPS * self.replica.view.step_interval_s + 2 * self.replica.supervisor_round_trip_s
        return open_hop.hop.version - (age_s < max_lag_s)

    def is_expiring(self, version: int) -> bool:
        """Return whether the next cutoff is the last that admits a hop of this version."""
        return version <= self.replica.saved_step - self.config.pipeline.max_staleness

    def emit(self, event: str, is_verbose: bool = False, **fields: object) -> None:
        self.effects.append(Emit(event, fields, is_verbose))

    def request_tick(self, due_time: float) -> None:
        self.wake_time = min(self.wake_time, due_time)

    def check_hop(
        self, contact: Contact, batch_id: int, on_result: Callable[[CheckResult], None], min_timeout_s: float = 0.0
    ) -> None:
        """Ask contact whether it holds the microbatch. on_result gets HopStatus.state, or "unknown" without a reply."""

        def handle_reply(reply: HopStatus | UnavailableError) -> None:
            on_result(reply.state if isinstance(reply, HopStatus) else "unknown")

        timeout_s = max(min_timeout_s, CHECK_TIMEOUT_FRACTION * self.config.membership.heartbeat_timeout_s)
        self.effects.append(Call(contact, CheckHop(batch_id), HopStatus, timeout_s, handle_reply))

    def schedule_retry(self, open_hop: OpenHop) -> bool:
        """Set retry_time with exponential backoff. Return False if the hop is stale or has no attempt left."""
        if open_hop.retry_count == MAX_SEND_ATTEMPTS or not self.replica.will_be_fresh(open_hop.hop.version):
            return False
        open_hop.retry_time = self.now + MIN_TIMEOUT_S * 2**open_hop.retry_count
        open_hop.retry_count += 1
        self.request_tick(open_hop.retry_time)
        return True

    def set_phase(self, open_hop: OpenHop, phase: Phase) -> None:
        open_hop.set_phase(phase)
        if open_hop.is_queued:
            self.queued_hops.add(open_hop)
        else:
            self.queued_hops.discard(open_hop)

    def count_current_hops(self) -> int:
        """Overdue hops are no load. If they counted, later stages could starve this replica by delaying them."""
        min_send_time = self.now - OVERDUE_RATIO * (self.replica.view.round_trip_s or math.inf)
        hops = self.open_hops.values()
        return sum(item.phase is not Phase.AWAITING or item.send_time > min_send_time for item in hops)

    def create_ack(self, is_accepted: bool) -> ForwardAck:
        wait_s = self.estimate_wait_s() + self.replica.get_upload_backlog_s()
        return ForwardAck(is_accepted, self.count_current_hops(), self.expected_service_s, min(wait_s, 1e6))

    def answer_request(self, open_hop: OpenHop) -> None:
        """Acknowledge the message that brought the hop, once."""
        if open_hop.request is not None:
            self.effects.append(Reply(open_hop.request, self.create_ack(True)))
            open_hop.request = None

    def close_hop(self, open_hop: OpenHop, is_lost: bool = False) -> None:
        self.set_phase(open_hop, Phase.CLOSED)
        del self.open_hops[open_hop.batch_id]
        self.answer_request(open_hop)
        for listener in self.on_close:
            listener(open_hop, is_lost)

    def drop_hop(self, open_hop: OpenHop, reason: str, is_lost: bool = False) -> None:
        """is_lost means that a node failed, as opposed to the gradient being stale or not needed."""
        self.effects.append(ReleasePass(open_hop.hop))
        self.emit("hop_dropped", batch_id=open_hop.batch_id, reason=reason[:80])
        self.close_hop(open_hop, is_lost)
        # The sender of a partial activation routes it again when its Forward is refused.
        contacts = [] if open_hop.is_partial else open_hop.return_contacts[:1]
        for contact in contacts + ([open_hop.successors[-1].contact] if open_hop.stream_permit else []):
            self.effects.append(Send(contact, Abort(open_hop.batch_id, is_lost)))
