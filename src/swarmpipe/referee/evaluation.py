"""Passes through the whole model. Each referee computes some of its stages, and passes the activations on."""

import asyncio
import math
import secrets
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from swarmpipe.config.run import RunConfig
from swarmpipe.data.dataset import Dataset
from swarmpipe.model.evaluation import forward_stages
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.referee_messages import ComputeStages, Evaluation, ReadTensor, StagesComputed, WriteTensor
from swarmpipe.referee.heldout_reader import HeldoutReader
from swarmpipe.referee.metrics import measure_norms
from swarmpipe.referee.stages import AccountedThread, StageCopy
from swarmpipe.runlog.referees import POLL_INTERVAL_S, RefereeMonitor
from swarmpipe.runtime.arrays import Floats, Tokens
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.storage.archive import DamagedArchiveError
from swarmpipe.transport.endpoint import Endpoint, Priority
from swarmpipe.verification.materials import MissingWeightsError, TileReader

PART_BYTES = 4 << 20
PART_TIMEOUT_S = 60.0
COMPUTE_TIMEOUT_S = 24 * 3600.0  # the monitor ends the wait for a lost referee
MAX_ACTIVATION_BYTES = 2 << 30  # of the sequences that pass a stage together
MAX_BUFFER_COUNT = 4  # those of abandoned evaluations are dropped, oldest first

Result = tuple[Floats, dict[str, float]]  # activations, gradients or each sequence's loss, and the norms


def split_stages(holders: Sequence[Sequence[Contact]]) -> list[tuple[Contact, range]]:
    """Return consecutive ranges of stages, spread over the holders of each stage. Every stage must have a holder."""
    max_count = math.ceil(len(holders) / len({contact for contacts in holders for contact in contacts}))
    counts: Counter[Contact] = Counter()
    ranges: list[tuple[Contact, range]] = []
    for index, contacts in enumerate(holders):
        if ranges and (contact := ranges[-1][0]) in contacts and counts[contact] < max_count:
            ranges[-1] = contact, range(ranges[-1][1].start, index + 1)
        else:
            contact = min(contacts, key=lambda other: counts[other])
            start = ranges.pop()[1].start if ranges and ranges[-1][0] == contact else index
            ranges.append((contact, range(start, index + 1)))
        counts[contact] += 1
    return ranges


class Evaluator:
    """Its results do not depend on which referees compute them. A failure raises MissingWeightsError."""

    def __init__(
        self,
        endpoint: Endpoint,
        monitor: RefereeMonitor,
        get_config: Callable[[int], RunConfig],
        stages: Sequence[StageCopy],
        open_dataset: Callable[[int], Dataset],
        threads: Mapping[str, AccountedThread],
        get_location_key: Callable[[int], object] = lambda dataset_index: None,
    ) -> None:
        """threads has one for the split "report" and one for "scoring"."""
        self.dataset_errors: dict[tuple[int, str], str] = {}  # of the latest read, by dataset index and split
        self._endpoint = endpoint
        self._monitor = monitor
        self._get_config = get_config
        self._stages = stages
        self._open_dataset = open_dataset
        self._threads = threads
        self.reader = HeldoutReader[Tokens](get_location_key)
        self._node_id = endpoint.credentials.peer.node_id
        self._buffers: dict[bytes, bytearray] = {}  # the input, and then the output, of each transfer
        endpoint.register(WriteTensor, lambda _, message: self._write_part(message), ["referee"])
        endpoint.register(ComputeStages, lambda _, message: self._serve_request(message), ["referee"])
        endpoint.register(ReadTensor, lambda _, message: self._read_part(message), ["referee"], Priority.BULK)

    def get_latest_step(self) -> int:
        """Return the latest step that every stage has reached at some available referee."""
        return min(max(self._get_steps(index).values(), default=-1) for index in range(len(self._stages)))

    async def compute_loss(self, evaluation: Evaluation) -> float:
        return float((await self.compute_sequence_losses(evaluation)).mean(dtype=np.float64))

    async def compute_sequence_losses(self, evaluation: Evaluation) -> Floats:
        model, losses = self._get_config(evaluation.settings_step).model, []
        group_size = max(1, MAX_ACTIVATION_BYTES // (4 * model.sequence_length * model.width))
        failed_contacts: set[Contact] = set()
        for start in range(0, evaluation.sequence_count, group_size):
            count = min(group_size, evaluation.sequence_count - start)
            group = replace(evaluation, first_sequence=evaluation.first_sequence + start, sequence_count=count)
            losses.append(await self._compute_group(group, failed_contacts))
        return np.concatenate(losses)

    async def _compute_group(self, group: Evaluation, failed_contacts: set[Contact]) -> Floats:
        """A referee that fails is added to failed_contacts, and other holders compute its stages if there are any."""
        values: list[Floats] = []
        for contact, indices in self._split_stages(group.step, failed_contacts):
            try:
                values = [(await self._compute_range(contact, group, indices, values))[0]]
            except MissingWeightsError:
                failed_contacts.add(contact)
                if not all(self._list_holders(group.step, failed_contacts)):
                    raise
                return await self._compute_group(group, failed_contacts)
        return values[0]

    async def measure_norms(self, evaluation: Evaluation) -> dict[str, float]:
        ranges = self._split_stages(evaluation.step)
        inputs: list[list[Floats]] = [[]]
        for contact, indices in ranges[:-1]:
            inputs.append([(await self._compute_range(contact, evaluation, indices, inputs[-1]))[0]])
        gradients: list[Floats] = []
        norms: dict[str, float] = {}
        backward = replace(evaluation, is_backward=True)
        for contact, indices in reversed(ranges):
            gradient, values = await self._compute_range(contact, backward, indices, inputs.pop() + gradients)
            gradients, norms = [gradient], norms | values
        return norms

    def _get_steps(self, stage_index: int) -> dict[Contact, int]:
        own_step, monitor = self._stages[stage_index].step, self._monitor
        return {
            contact: own_step if contact.node_id == self._node_id else monitor.get_step(contact, stage_index)
            for contact in monitor.referees
        }

    def _list_holders(self, step: int, excluded: Collection[Contact]) -> list[list[Contact]]:
        return [
            [contact for contact, held_step in steps.items() if held_step >= step and contact not in excluded]
            for steps in map(self._get_steps, range(len(self._stages)))
        ]

    def _split_stages(self, step: int, excluded: Collection[Contact] = ()) -> list[tuple[Contact, range]]:
        holders = self._list_holders(step, excluded)
        if not all(holders):
            raise MissingWeightsError(f"no available referee holds step {step} of stage {holders.index([])}")
        return split_stages(holders)

    async def _compute_range(
        self, contact: Contact, evaluation: Evaluation, indices: range, inputs: Sequence[Floats]
    ) -> Result:
        if contact.node_id == self._node_id:
            return await self._compute_locally(evaluation, indices, inputs)
        task = asyncio.create_task(self._compute_remotely(contact, evaluation, indices, inputs))
        try:
            while not (await asyncio.wait([task], timeout=POLL_INTERVAL_S))[0]:
                if contact.node_id not in self._monitor.statuses:
                    raise UnavailableError("it does not answer")
            return task.result()
        except UnavailableError as error:
            raise MissingWeightsError(f"referee {contact.node_id} did not compute its stages: {error}") from error
        finally:
            task.cancel()

    async def _compute_locally(self, evaluation: Evaluation, indices: range, inputs: Sequence[Floats]) -> Result:
        config, step, index = self._get_config(evaluation.settings_step), evaluation.step, evaluation.dataset_index
        is_cancelled, stages = False, self._stages[indices.start : indices.stop]

        async def open_steps(step: int) -> dict[int, TileReader]:
            return {stage.layout.stage_index: await stage.open_step(step) for stage in stages}

        def read_tokens() -> Tokens:
            try:
                tokens = self._open_dataset(index).read_heldout(
                    config, evaluation.split, evaluation.sequence_count, start=evaluation.first_sequence
                )
            except UserError as error:
                self.dataset_errors[index, evaluation.split] = str(error)
                raise MissingWeightsError(str(error)) from error
            self.dataset_errors.pop((index, evaluation.split), None)
            return tokens

        def compute() -> Result:
            tokens = read_tokens() if further_tokens is None else further_tokens
            activations = inputs[0] if indices.start else None
            if evaluation.is_backward:
                gradient = inputs[-1] if indices.stop < config.model.stage_count else None
                layouts = [stage.layout for stage in stages]
                return measure_norms(layouts, readers, parents, tokens, activations, gradient, evaluation.precision)
            outputs = forward_stages(
                config,
                readers.__getitem__,
                tokens,
                evaluation.precision,
                indices,
                activations,
                is_cancelled=lambda: is_cancelled,
            )
            return outputs, {}

        kind = "heldout" if evaluation.split == "report" else "probe"
        try:
            # No loss is reported without that of the first dataset, so only the others have a timeout.
            further_tokens = await self.reader.read_tokens(index, read_tokens) if index else None
            readers = await open_steps(step)
            parents = await open_steps(step - 1) if evaluation.is_backward and evaluation.has_parent else {}
            return await self._threads[evaluation.split].run(kind, compute)
        except (UnavailableError, DamagedArchiveError, OSError) as error:
            raise MissingWeightsError(str(error)) from error
        finally:
            is_cancelled = True  # Cancelling the task does not interrupt the thread.

    async def _compute_remotely(
        self, contact: Contact, evaluation: Evaluation, indices: range, inputs: Sequence[Floats]
    ) -> Result:
        call, transfer_id = self._endpoint.call, secrets.token_bytes(16)
        values = np.array(inputs, np.float32)
        data = values.reshape(-1).view(np.uint8)
        for offset in range(0, len(data), PART_BYTES):
            part = WriteTensor(transfer_id, data[offset : offset + PART_BYTES].tobytes())
            await call(contact, part, type(None), PART_TIMEOUT_S, Priority.BULK)
        request = ComputeStages(transfer_id, evaluation, indices.start, indices.stop, values.shape)
        reply, output = await call(contact, request, StagesComputed, COMPUTE_TIMEOUT_S), bytearray()
        while len(output) < 4 * math.prod(reply.shape):
            output += await call(contact, ReadTensor(transfer_id, len(output)), bytes, PART_TIMEOUT_S)
        return np.frombuffer(output, np.float32).reshape(reply.shape), reply.norms

    def _open_buffer(self, transfer_id: bytes) -> bytearray:
        buffer = self._buffers.setdefault(transfer_id, bytearray())
        if len(self._buffers) > MAX_BUFFER_COUNT:
            del self._buffers[next(iter(self._buffers))]
        return buffer

    def _write_part(self, message: WriteTensor) -> None:
        self._open_buffer(message.transfer_id).extend(message.data)

    async def _serve_request(self, request: ComputeStages) -> StagesComputed:
        data = self._buffers.pop(request.transfer_id, bytearray())
        if len(data) != 4 * math.prod(request.shape):
            raise UnavailableError(f"the input has {len(data)} bytes, which is not shape={request.shape}")
        inputs = list(np.frombuffer(data, np.float32).reshape(request.shape))
        try:
            output, norms = await self._compute_locally(request.evaluation, range(request.start, request.stop), inputs)
        except MissingWeightsError as error:
            raise UnavailableError(str(error)) from error
        if output.size:
            self._open_buffer(request.transfer_id).extend(output.tobytes())
        return StagesComputed(output.shape, norms)

    def _read_part(self, request: ReadTensor) -> bytes:
        if (buffer := self._buffers.get(request.transfer_id)) is None:
            raise UnavailableError("the output of this transfer was dropped")
        if request.offset + PART_BYTES >= len(buffer):
            del self._buffers[request.transfer_id]
        return bytes(buffer[request.offset : request.offset + PART_BYTES])
