"""The state of a microbatch between its arrival at a replica and the return of its gradient."""

from dataclasses import dataclass, field
from enum import Enum, auto
from typing import NamedTuple

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Abort, Backward
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import Ticket
from swarmpipe.worker.pipeline.routing import Successor
from swarmpipe.worker.work_items import Hop


class Phase(Enum):
    NEW = auto()
    RECEIVING = auto()  # the last stage waits for the rest of the activation
    FORWARD = auto()  # its forward pass is queued or runs
    ROUTING = auto()  # it waits for an available successor or substitute
    SENDING = auto()  # it waits for that node's acknowledgement
    AWAITING = auto()  # it waits for the gradient
    CHECKING = auto()  # an orphan arrived, which goes to the successor if that still holds the microbatch
    CLAIMING = auto()  # the last stage or a substitute waits for its grant
    BACKWARD = auto()  # its whole gradient is valid; the pass may have begun earlier, on the first segments
    RETURNING = auto()  # it waits for the acknowledgement of its gradient
    CLOSED = auto()


EXCHANGE_PHASES = (Phase.ROUTING, Phase.SENDING, Phase.AWAITING, Phase.CHECKING)
TRANSITIONS = {  # each phase may also end in CLOSED
    Phase.NEW: (Phase.FORWARD, Phase.RECEIVING, Phase.CLAIMING),
    Phase.RECEIVING: (Phase.CLAIMING,),
    Phase.FORWARD: (Phase.ROUTING,),
    Phase.ROUTING: (Phase.SENDING, Phase.BACKWARD),
    Phase.SENDING: (Phase.ROUTING, Phase.AWAITING, Phase.BACKWARD),
    Phase.AWAITING: (Phase.CHECKING, Phase.BACKWARD),
    Phase.CHECKING: (Phase.AWAITING, Phase.ROUTING, Phase.BACKWARD),
    Phase.CLAIMING: (Phase.CLAIMING, Phase.BACKWARD),
    Phase.BACKWARD: (Phase.RETURNING,),
    Phase.RETURNING: (),
    Phase.CLOSED: (),
}


@dataclass(slots=True)
class PassProgress:
    """The segments of one direction, in the order in which they arrive."""

    ready_time: float = 0.0
    input_count: int = 0
    inputs: list[list[bytes]] = field(default_factory=list)  # until the hop has the whole tensor
    outputs: list[list[bytes]] = field(default_factory=list)  # until the pass ends
    deadline: float = 0.0  # of the next segment, while inputs is not empty
    run_s: float = 0.0


class OriginalAttempt(NamedTuple):
    """The state of an OpenHop before its repair, to which it returns if the substitute fails."""

    successor_count: int
    send_time: float


@dataclass(eq=False, slots=True)
class OpenHop:
    hop: Hop
    ticket: Ticket
    start_time: float
    return_contacts: list[Contact] = field(default_factory=list)  # the predecessor, then its predecessor
    predecessor_permit: Signed | None = None
    request: object | None = None  # the unanswered Forward or Repair
    phase: Phase = Phase.NEW
    release_time: float = 0.0  # Its first pass waits until then for the uplink.
    deadline: float = 0.0  # of EXCHANGE_PHASES
    extension_count: int = 0  # of deadline, after it had passed
    forward: PassProgress = field(default_factory=PassProgress)
    backward: PassProgress = field(default_factory=PassProgress)
    recomputed_count: int = 0  # segments
    generation: int = 0  # increases when a pass starts again
    has_job: bool = False
    is_kept: bool = False
    is_probe: bool = False
    gradient_time: float = 0.0  # of the first segment
    gradient_sender_id: int | None = None  # of backward.inputs
    gradient_stream_count: int = 0
    stream_permit: Signed | None = None  # while the latest successor has only some segments
    queue_s: float = 0.0  # at this replica
    cpu_s: float = 0.0  # of this replica's passes
    send_time: float = 0.0  # of the latest attempt
    failure_count: int = 0
    candidates: list[Successor] = field(default_factory=list)  # those asked for their load, until one is chosen
    successors: list[Successor] = field(default_factory=list)  # those that may hold it, the latest last
    orphan: Backward | None = None  # a gradient from two stages on, whose own predecessor failed
    original: OriginalAttempt | None = None  # while the orphan goes or went to a substitute
    retry_count: int = 0  # of the claim or the orphan's repair, and then of the own gradient's return
    retry_time: float = 0.0
    upload_count: int = 0  # of the own gradient, to all return_contacts and in all retries
    relay_count: int = 0  # of the gradients that the predecessor has relayed in a Repair
    is_reported: bool = False  # as late or lost
    abort: Abort | None = None

    @property
    def batch_id(self) -> int:
        return self.hop.batch_id

    @property
    def is_repaired(self) -> bool:
        return self.original is not None

    @property
    def successor_id(self) -> int | None:
        return self.successors[-1].contact.node_id if self.successors else None

    @property
    def is_partial(self) -> bool:
        """Whether the rest of its activation is still to arrive."""
        return bool(self.return_contacts) and self.hop.upstream is None

    @property
    def is_queued(self) -> bool:
        """Whether it occupies one of the replica's slots, which a hop that only waits for a link does not."""
        return self.phase in (
            Phase.FORWARD,
            Phase.RECEIVING,
            Phase.BACKWARD if self.hop.forward is None else Phase.ROUTING,
        )

    def set_phase(self, phase: Phase) -> None:
        assert phase is Phase.CLOSED or phase in TRANSITIONS[self.phase], f"{self.phase} cannot become {phase}"
        self.phase = phase
