"""Receives the segments that precede a Forward or a Backward.

They are not signed. They only start work early: nothing is signed or accumulated before the final message is validated.
"""

from swarmpipe.compression.segments import join_segments
from swarmpipe.protocol.peer_messages import Backward, BackwardSegment, Forward, ForwardSegment
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.worker.pipeline import hop_inputs
from swarmpipe.worker.pipeline.open_hop import EXCHANGE_PHASES, OpenHop, PassProgress
from swarmpipe.worker.pipeline.scheduler import Scheduler
from swarmpipe.worker.pipeline.state import PipelineState

MAX_ABANDONED_SHARE = 0.3  # of a predecessor's recent activations, beyond which only its complete ones are accepted
ABANDONED_WEIGHT = 0.1  # One activation has this weight in that share.
MAX_GRADIENT_STREAM_COUNT = 3  # of one hop, since each costs a recomputation


class Streams:
    def __init__(self, state: PipelineState, scheduler: Scheduler) -> None:
        self._state = state
        self._scheduler = scheduler
        self._abandoned_shares: dict[int, tuple[float, int]] = {}  # Each predecessor id has a share and its step.

    def accepts_segments(self, sender_id: int) -> bool:
        return self._get_abandoned_share(sender_id) < MAX_ABANDONED_SHARE

    def record_activation(self, sender_id: int, is_abandoned: bool) -> None:
        share = (1 - ABANDONED_WEIGHT) * self._get_abandoned_share(sender_id) + ABANDONED_WEIGHT * is_abandoned
        self._abandoned_shares[sender_id] = share, self._state.replica.saved_step

    def _get_abandoned_share(self, sender_id: int) -> float:
        """Each step counts as a finished activation, because a sender whose segments are refused routes elsewhere."""
        share, step = self._abandoned_shares.get(sender_id, (0.0, 0))
        return share * (1 - ABANDONED_WEIGHT) ** (self._state.replica.saved_step - step)

    def find_partial_hop(self, sender_id: int, message: Forward | ForwardSegment) -> OpenHop | None:
        """Return the hop whose activation message continues."""
        open_hop = self._state.open_hops.get(message.ticket.batch_id)
        is_match = (
            open_hop
            and open_hop.is_partial
            and (open_hop.return_contacts[0].node_id, open_hop.ticket) == (sender_id, message.ticket)
            and open_hop.forward.input_count == message.segment_index
        )
        return open_hop if is_match else None

    def add_segment(self, progress: PassProgress, message: ForwardSegment | BackwardSegment) -> None:
        hop_inputs.validate_segment(self._state.config, message, progress.input_count)
        progress.inputs.append(message.chunks)
        progress.input_count += 1
        progress.deadline = self._state.now + self._state.segment_timeout_s
        self._state.request_tick(progress.deadline)

    def expire_streams(self) -> None:
        """A stalled pass would hold its memory. If its sender continues, it is asked for the whole tensor."""
        state = self._state
        for open_hop in list(state.open_hops.values()):
            progress = open_hop.forward if open_hop.is_partial else open_hop.backward
            if progress.inputs and state.now < progress.deadline:
                state.request_tick(progress.deadline)
            elif open_hop.is_partial:
                state.drop_hop(open_hop, "segment_timeout")
            elif progress.inputs:
                self._scheduler.restart_pass(open_hop)
                self._scheduler.remove_hop(open_hop)
                open_hop.backward, open_hop.gradient_sender_id = PassProgress(), None

    def join_activation(self, open_hop: OpenHop, message: Forward) -> list[bytes]:
        hop_inputs.validate_segment(self._state.config, message, open_hop.forward.input_count)
        return join_segments(self._state.config, [*open_hop.forward.inputs, message.chunks])

    def handle_gradient_segment(self, sender_id: int, message: BackwardSegment) -> None:
        open_hop = self._state.open_hops.get(message.batch_id)
        if not (open_hop and open_hop.phase in EXCHANGE_PHASES and open_hop.successor_id == sender_id):
            return
        if message.segment_index == 0 and open_hop.gradient_stream_count < MAX_GRADIENT_STREAM_COUNT:
            open_hop.gradient_stream_count += 1
            self.begin_gradient(open_hop)
            open_hop.gradient_sender_id = sender_id
        if (sender_id, message.segment_index) == (open_hop.gradient_sender_id, open_hop.backward.input_count):
            self.add_segment(open_hop.backward, message)
        else:
            open_hop.gradient_sender_id = None

    def join_gradient(self, sender_id: int, batch_id: int, message: Backward) -> list[bytes]:
        """Return the chunks of the whole gradient. If segments are missing, the sender repeats it as one message."""
        if not message.segment_index:
            return message.chunks
        open_hop = self._state.open_hops.get(batch_id)
        expected = open_hop and (open_hop.gradient_sender_id, open_hop.backward.input_count)
        if open_hop is None or (sender_id, message.segment_index) != expected:
            raise UnavailableError(f"the earlier segments of the gradient of batch {batch_id} are not here")
        hop_inputs.validate_segment(self._state.config, message, open_hop.backward.input_count)
        return join_segments(self._state.config, [message.chunks, *reversed(open_hop.backward.inputs)])

    def begin_gradient(self, open_hop: OpenHop) -> None:
        """A new gradient replaces the segments of one whose sender failed or started again."""
        if open_hop.backward.input_count:
            self._scheduler.restart_pass(open_hop)
        else:
            open_hop.gradient_time = self._state.now
        open_hop.backward = PassProgress(self._state.now)
        self._scheduler.add_hop(open_hop)
