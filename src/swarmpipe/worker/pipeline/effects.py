"""What the pipeline's state machines ask their driver to do. Each on_result runs in PipelineMachine.complete."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Literal, NamedTuple

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import ForwardAck, HopStatus, Message
from swarmpipe.worker.pipeline.open_hop import OpenHop
from swarmpipe.worker.work_items import Hop, JobOutput, Pass

# A lost reply wastes the leased batches, or every hop of the claimed path. A new supervisor ends the call earlier.
SUPERVISOR_TIMEOUT_S = 60.0

JobKind = Literal["forward", "recompute", "backward", "accumulate", "probe"]


@dataclass(frozen=True, slots=True)
class Call:
    """on_result gets the reply or an UnavailableError. Without a contact, the request goes to the supervisor."""

    contact: Contact | None
    message: Message
    reply_type: type
    timeout_s: float
    on_result: Callable[[Any], None]


@dataclass(frozen=True, slots=True)
class Send:
    contact: Contact
    message: Message


@dataclass(frozen=True, slots=True)
class Connect:
    contact: Contact


@dataclass(frozen=True, slots=True)
class Reply:
    """Answers the request that was passed to PipelineMachine.handle_message."""

    request: object
    result: ForwardAck | HopStatus


class JobResult(NamedTuple):
    queue_s: float
    run_s: float
    cpu_s: float  # less than run_s when other processes share the core
    deferred_job_count: int  # of the weight gradients that remain
    output: JobOutput
    unsynced_pass: Pass | None = None  # The job has completed it, and its output must wait for a SyncPass.


@dataclass(frozen=True, slots=True)
class RunJob:
    """on_result gets a JobResult or the job's exception."""

    kind: JobKind
    open_hop: OpenHop | None  # None for "accumulate"
    segment_index: int  # in the order of positions
    chunks: list[bytes] | None  # the input segment, unless the hop has the whole tensor
    on_result: Callable[[JobResult | Exception], None]


@dataclass(frozen=True, slots=True)
class SyncPass:
    """Makes the evidence of a pass durable. on_result gets the duration in seconds, or an OSError."""

    hop: Hop
    result: Pass
    on_result: Callable[[float | OSError], None]


@dataclass(frozen=True, slots=True)
class ReleasePass:
    """Frees what the trainer keeps of a pass that was dropped or starts again."""

    hop: Hop


@dataclass(frozen=True, slots=True)
class Emit:
    event: str
    fields: dict[str, object]
    is_verbose: bool = False


Effect = Call | Send | Connect | Reply | RunJob | SyncPass | ReleasePass | Emit
