"""Evidence files: everything that a conviction was computed from, so that anyone can repeat it offline."""

import asyncio
import contextlib
import mmap
import tempfile
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import numpy as np

from swarmpipe.config.types import Precision
from swarmpipe.model.layout import StageLayout, create_layout
from swarmpipe.model.self_test import verify_kernels
from swarmpipe.model.stage import StageExecutor
from swarmpipe.protocol.audit_messages import Task, Verdict
from swarmpipe.protocol.blobs import get_digest, hash_bytes
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.protocol.signing import Signed
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.checked_blobs import DamagedFileError
from swarmpipe.storage.mapped_chunks import split_buffer
from swarmpipe.verification.evidence_format import EarlierEvidenceError, EvidenceHeader, hash_weights, verify_evidence
from swarmpipe.verification.materials import (
    ChunkFetcher,
    ExecutorCache,
    Materials,
    MissingWeightsError,
    ReplayWeights,
    TileReader,
    create_tile_reader,
)
from swarmpipe.verification.passes import INEXACT_REASON
from swarmpipe.verification.stored_evidence import collect_chunks
from swarmpipe.verification.verifier import list_convictions, verify_task

T = TypeVar("T")


def create_header(
    task: Task,
    seed: bytes,
    attestations: list[Signed],
    node_id: int,
    reason: str,
    materials: Materials,
    steps: Mapping[int, TileReader],
) -> tuple[EvidenceHeader, dict[int, bytes]]:
    """Return the header and the weights root of each step. Raises DamagedFileError for a changed chunk. Blocking."""
    layout, fetcher, digests, weights_roots = materials.layout, materials.fetcher, {}, {}
    chunks = collect_chunks(fetcher)
    if any(hash_bytes(chunk) != get_digest(fetcher.digests[root], index) for (root, index), chunk in chunks.items()):
        raise DamagedFileError("a chunk of the evidence has changed since its download")
    for step, read_tile in steps.items():
        digests[step], weights_roots[step] = hash_weights(read_tile(tile).tobytes() for tile in layout.tiles)
    header = EvidenceHeader(
        layout.config,
        task,
        seed,
        attestations,
        node_id,
        reason,
        dict(materials.public_keys),
        materials.grant_public_key,
        dict(fetcher.digests),
        [(root, index, len(chunk)) for (root, index), chunk in chunks.items()],
        digests,
        list(materials.former_grant_keys),
    )
    return header, weights_roots


class LocalReplayer:
    """Computes in the calling thread, on weights that are already at hand."""

    def __init__(self, layout: StageLayout, steps: Mapping[int, Floats]) -> None:
        self._layout = layout
        self._steps = steps
        self._cache = ExecutorCache()

    async def open_step(self, step: int) -> TileReader:
        if step not in self._steps:
            raise MissingWeightsError(f"step={step} is not among the steps {sorted(self._steps)}")
        return create_tile_reader(self._steps[step])

    async def compute(self, function: Callable[[], T]) -> T:
        return function()

    def reserve_memory(self, byte_count: int) -> contextlib.AbstractAsyncContextManager[None]:
        return contextlib.nullcontext()

    async def execute(self, weights: ReplayWeights, precision: Precision, function: Callable[[StageExecutor], T]) -> T:
        return function(self._cache.load_executor(self._layout, weights, precision))


@dataclass(frozen=True)
class EvidenceReplay:
    evidence_id: bytes
    header: EvidenceHeader
    verdict: Verdict
    weights_roots: dict[int, bytes]  # of the steps in the file

    @property
    def is_confirmed(self) -> bool:
        return self.header.node_id in list_convictions(self.header.task, self.header.attestations, self.verdict)

    def __str__(self) -> str:
        header, task, verdict = self.header, self.header.task, self.verdict
        return "\n".join(
            [
                f"evidence {self.evidence_id.hex()}",
                f"task     {type(task).__name__} of node {task.node_id} in stage {task.stage_index}",
                f"referee  node {header.node_id}: {header.reason}",
                f"replay   {verdict.outcome}" + (f": {verdict.reason}" if verdict.reason else ""),
                "The conviction is confirmed." if self.is_confirmed else "The conviction is NOT confirmed.",
            ]
        )


def replay_evidence(path: Path, grant_keys: Sequence[bytes] = ()) -> EvidenceReplay:
    """Verify the task again from the file. Call it outside an event loop.

    grant_keys are those of the log. If the referee had another key, a verdict that they change proves nothing.
    """
    verify_kernels()
    evidence = verify_evidence(path)
    with path.open("rb") as file:
        data = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    header = evidence.header
    layout = create_layout(header.config, header.task.stage_index)
    sizes = [size for _, _, size in header.chunks] + [4 * layout.parameter_count] * len(header.weights_digests)
    parts = iter(split_buffer(data, evidence.data_offset, sizes))
    chunks = {(root, index): next(parts) for root, index, _ in header.chunks}
    steps = {step: np.frombuffer(next(parts), np.float32) for step in header.weights_digests}

    async def request_chunks(request: FetchChunks) -> Chunks:
        keys = [(request.root, index) for index in range(request.start, request.stop)]
        if not all(key in chunks for key in keys):
            raise UnavailableError("it is not in the evidence file")
        return Chunks([bytes(chunks[key]) for key in keys], header.digests[request.root])

    async def verify(directory: Path, further_keys: Sequence[bytes]) -> Verdict:
        fetcher, replayer = ChunkFetcher(request_chunks, header.config, directory), LocalReplayer(layout, steps)
        keys = header.public_keys
        materials = Materials(
            layout,
            fetcher,
            replayer,
            keys,
            header.grant_public_key,
            "fp32",
            True,
            former_grant_keys=[*header.former_grant_keys, *filter(None, further_keys)],
        )
        return await verify_task(header.task, header.seed, materials)

    def replay_task(further_keys: Sequence[bytes] = ()) -> Verdict:
        with tempfile.TemporaryDirectory() as directory:
            return asyncio.run(verify(Path(directory), further_keys))

    verdict = replay_task()
    if grant_keys and header.grant_public_key not in grant_keys and replay_task(grant_keys).reason != verdict.reason:
        verdict = Verdict("withheld", "the referee's run.secret was not that of the log")
    if (verdict.outcome, verdict.reason) == ("withheld", INEXACT_REASON):
        raise EarlierEvidenceError(f"{path} is intact, but {INEXACT_REASON}")
    return EvidenceReplay(evidence.evidence_id, header, verdict, evidence.weights_roots)
