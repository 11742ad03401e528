"""Receives a round's documents, the plan and the results, from the supervisor or from peers, and relays them."""

from collections import deque
from collections.abc import Callable

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import COORDINATORS, WORKERS
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.protocol.peer_messages import RelayDocument
from swarmpipe.protocol.round_schedule import list_child_indices
from swarmpipe.protocol.session_messages import DocumentMissing, RoundNotice, RoundPlan, RoundResult
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.transport.endpoint import Connection
from swarmpipe.worker.context import Handlers, ReplicaContext

NOTICE_TIMEOUT_S = 2.0  # a relayed document is dropped if the supervisor has not named it by then
REMEMBERED_DIGEST_COUNT = 8


class DocumentReceiver:
    """A peer's document counts only if the supervisor has named its digest. They are delivered in its order."""

    def __init__(
        self, context: ReplicaContext, on_plan: Callable[[RoundPlan], None], on_result: Callable[[RoundResult], None]
    ) -> None:
        self._context = context
        self._on_plan = on_plan
        self._on_result = on_result
        self._plan: RoundPlan | None = None
        self._round_id = b""  # the latest that the supervisor has named
        self._pending: dict[bytes, RoundPlan | RoundResult | RoundNotice] = {}  # by digest
        self._delivered_digests: deque[bytes] = deque(maxlen=REMEMBERED_DIGEST_COUNT)
        self._changes = Notifier()
        self.handlers: Handlers = {
            RoundPlan: (self.handle_announcement, COORDINATORS),
            RoundResult: (self.handle_announcement, COORDINATORS),
            RoundNotice: (self.handle_announcement, COORDINATORS),
            RelayDocument: (self.handle_relayed, WORKERS),
        }

    def handle_announcement(self, connection: Connection, message: RoundPlan | RoundResult | RoundNotice) -> None:
        digest = message.digest if isinstance(message, RoundNotice) else hash_bytes(encode(message))
        if digest in self._delivered_digests:
            return
        if message.round_id != self._round_id:
            self._round_id, self._pending = message.round_id, {}
        self._pending[digest] = message
        self._deliver_documents()
        if isinstance(message, RoundNotice):
            self._context.tasks.spawn(self._request_if_missing(message))

    async def handle_relayed(self, connection: Connection, message: RelayDocument) -> None:
        digest = hash_bytes(message.document)
        await self._changes.wait_until(lambda: digest in (*self._pending, *self._delivered_digests), NOTICE_TIMEOUT_S)
        if isinstance(notice := self._pending.get(digest), RoundNotice):
            data = message.document
            self._pending[digest] = decode(data, RoundPlan) if notice.is_plan else decode(data, RoundResult)
            self._deliver_documents()

    async def _request_if_missing(self, notice: RoundNotice) -> None:
        if not await self._changes.wait_until(lambda: notice.digest not in self._pending, notice.timeout_s):
            self._context.session.send(DocumentMissing(notice.round_id))

    def _deliver_documents(self) -> None:
        self._changes.notify()
        for digest, document in list(self._pending.items()):
            if isinstance(document, RoundNotice):
                return
            del self._pending[digest]
            self._delivered_digests.append(digest)
            self._plan = document if isinstance(document, RoundPlan) else self._plan
            self._relay_document(document)
            if isinstance(document, RoundPlan):
                self._on_plan(document)
            else:
                self._on_result(document)

    def _relay_document(self, document: RoundPlan | RoundResult) -> None:
        if self._plan is None or self._plan.round_id != document.round_id:
            return
        replicas, data = self._plan.replicas, encode(document)
        own_index = [contact.node_id for contact in replicas].index(self._context.node_id)
        for index in list_child_indices(own_index, len(replicas), len(data)):
            self._context.endpoint.send(replicas[index], RelayDocument(data))
