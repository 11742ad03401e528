"""What the components of one replica share."""

import time
from collections.abc import Callable, Collection, Sequence
from contextlib import AbstractAsyncContextManager, nullcontext
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from swarmpipe.config.run import RunConfig
from swarmpipe.model.gpu.card import Card
from swarmpipe.model.layout import StageLayout
from swarmpipe.protocol.contact import Contact, Role
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.session_messages import StageView
from swarmpipe.protocol.signing import Signer
from swarmpipe.protocol.work import is_fresh
from swarmpipe.runtime.events import EventLog
from swarmpipe.runtime.tasks import Notifier, TaskSet
from swarmpipe.transport.endpoint import Connection, Endpoint, Priority
from swarmpipe.worker.audit.evidence import EvidenceStore
from swarmpipe.worker.compute import ComputeThread
from swarmpipe.worker.session import Session

Handlers = dict[type, tuple[Callable[[Connection, Any], Any], Collection[Role]]]


@dataclass(kw_only=True)
class ReplicaContext:
    config: RunConfig
    layout: StageLayout
    directory: Path  # of this stage
    endpoint: Endpoint
    contact: Contact
    signer: Signer
    grant_public_key: bytes
    events: EventLog
    session: Session
    compute: ComputeThread
    evidence: EvidenceStore
    view: StageView
    card: Card | None = None
    former_grant_keys: Sequence[bytes] = ()
    max_memory_bytes: float | None = None  # the volunteer's cap
    flagged_ids: frozenset[int] = frozenset()
    last_submit_time: float = 0.0  # monotonic; an update submitted later misses the next cutoff
    commit_times: dict[int, float] = field(default_factory=dict)  # monotonic, when each recent step was announced
    announce_other_job: Callable[[], AbstractAsyncContextManager[None]] = nullcontext  # around an audit's replay
    tasks: TaskSet = field(default_factory=TaskSet)
    changes: Notifier = field(default_factory=Notifier)  # of the view, the held step or the local weights

    @property
    def node_id(self) -> int:
        return self.signer.node_id

    @property
    def stage_index(self) -> int:
        return self.layout.stage_index

    @property
    def saved_step(self) -> int:
        """The run's latest saved step, which this replica may not hold yet."""
        return self.view.recent_steps[-1].step if self.view.recent_steps else -1

    @property
    def spill_directory(self) -> Path:
        return self.directory / "spill"

    @property
    def has_session_expired(self) -> bool:
        return self.session.has_expired

    @property
    def supervisor_round_trip_s(self) -> float:
        return self.session.round_trip.value

    @property
    def tensor_priority(self) -> Priority:
        return Priority.URGENT_TENSOR if self.config.pipeline.has_long_passes else Priority.TENSOR

    def get_upload_rate(self) -> float:
        return self.endpoint.get_upload_rate()

    def get_upload_backlog_s(self) -> float:
        return self.endpoint.get_upload_backlog_s(self.tensor_priority)

    def depends_on_flagged(self, path: bytes) -> bool:
        return bool(self.flagged_ids) and not self.flagged_ids.isdisjoint(unpack_ids(path))

    def will_be_fresh(self, version: int) -> bool:
        """Return whether a gradient accumulated now will be fresh at the step that it is bound for."""
        parent_step = self.saved_step + (time.monotonic() > self.last_submit_time)
        is_recent = is_fresh(min(version, parent_step), parent_step, self.config.pipeline.max_staleness)
        return is_recent and version >= self.view.min_version
