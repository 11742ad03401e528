"""Cheats that compute and submit correct hops, and waste the work of other stages."""

from collections.abc import Iterator

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.peer_messages import Abort, Backward, ForwardSegment
from swarmpipe.protocol.work import Receipt
from swarmpipe.testbed.cheaters.interception import Interceptor, Message
from swarmpipe.testbed.cheaters.routing import LateGradient

VICTIM_STAGE_INDEX = 1  # the first whose replicas have predecessors to report them


class WithholdGradient(Interceptor):
    """Accumulates its weight gradient, which is paid, and does not send the input gradient."""

    async def intercept_call(self, contact: Contact, message: Message) -> Message | None:
        is_withheld = isinstance(message, Backward) and self.try_cheat(step=self.context.saved_step)
        return None if is_withheld else message


class AbortVictimPaths(Interceptor):
    """Aborts, after its own backward pass, only the microbatches that crossed one honest replica.

    A coalition agrees on the victim without a message: the lowest id that its paths have in VICTIM_STAGE_INDEX.
    """

    _victim_id: int | None = None
    sends_abort = True

    async def intercept_call(self, contact: Contact, message: Message) -> Message | None:
        if not (self.is_targeted(message) and self.try_cheat(step=self.context.saved_step)):
            return message
        if self.sends_abort and isinstance(message, Backward):
            self.send(contact, Abort(message.receipt.read(Receipt).batch_id, True))
        return None

    def is_targeted(self, message: Message) -> bool:
        if not isinstance(message, Backward):
            return False
        node_id = unpack_ids(message.receipt.read(Receipt).path)[VICTIM_STAGE_INDEX]
        self._victim_id = min(node_id, self._victim_id or node_id)
        return node_id == self._victim_id


class DropVictimPaths(AbortVictimPaths):
    """Sends no Abort, so that every earlier node of the path reaches its timeout."""

    sends_abort = False


class DelayVictimPaths(AbortVictimPaths, LateGradient):
    """Delays the victim's gradients like LateGradient."""

    async def intercept_call(self, contact: Contact, message: Message) -> Message:
        return await LateGradient.intercept_call(self, contact, message) if self.is_targeted(message) else message


class DuplicateSegments(Interceptor):
    """Sends the unsigned segments of each activation to all successors, and the signed last one to only one."""

    def intercept_send(self, contact: Contact, message: Message) -> Iterator[Message]:
        yield message
        if isinstance(message, ForwardSegment) and self.try_cheat(step=self.context.saved_step):
            for successor in self.pipeline.state.router.successors.values():
                if successor.contact != contact:
                    self.send(successor.contact, message, self.context.tensor_priority)
