"""A replica that runs the production averager and auditor on synthetic local updates. It holds no weights."""

import asyncio
import contextlib
import os
import random
import shutil
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import numpy as np

from benchmarks.averaging.memoization import memoize_computations
from benchmarks.averaging.protocol import (
    HOPS_PER_UPDATE,
    STAGE_INDEX,
    Alive,
    Collected,
    Depart,
    Enrol,
    GetUsage,
    HoldStates,
    Hop,
    Setup,
    Stop,
    Usage,
    create_state,
    issue_credentials,
)
from swarmpipe.compression.activations import get_nominal_size
from swarmpipe.compression.tiles import encode_tile
from swarmpipe.model.hardware import configure_process
from swarmpipe.model.layout import StageLayout, create_layout
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.contact import COORDINATORS, WORKERS, Contact
from swarmpipe.protocol.encoding import encode_blob
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.protocol.session_messages import RoundPlan, StageView
from swarmpipe.protocol.signing import Signer
from swarmpipe.protocol.work import UpdateHeader
from swarmpipe.replication.download import select_chunks
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.events import EventLog
from swarmpipe.testbed.shaper import LinkSettings, ShapedLink
from swarmpipe.transport.endpoint import Connection, Endpoint, Priority
from swarmpipe.worker.audit.evidence import EvidenceStore
from swarmpipe.worker.auditor import Auditor
from swarmpipe.worker.averaging.averager import Averager
from swarmpipe.worker.averaging.machine import StoreStep
from swarmpipe.worker.compute import ComputeThread
from swarmpipe.worker.context import ReplicaContext
from swarmpipe.worker.process import REPLY_PRIORITIES, SIDE_THREAD_COUNT
from swarmpipe.worker.session import HEARTBEAT_INTERVAL_S, Session
from swarmpipe.worker.work_items import LocalUpdate

ENROL_ATTEMPT_COUNT = 60
FREEZE_S = 20.0
HOP_TIMEOUT_S = 30.0
HEAP_BYTES = 4 << 30


def create_update(layout: StageLayout, signer: Signer, sequence: int, seed: int) -> LocalUpdate:
    """Return Gaussian noise that repeats one payload for all tiles of a shape, so that it needs no storage."""
    generator = np.random.default_rng([seed, sequence])
    shapes = [(tile.row_count, tile.column_count) for tile in layout.tiles]
    payloads = {
        shape: encode_tile(generator.standard_normal(shape, np.float32), layout.config.optimizer.update_bits)
        for shape in set(shapes)
    }
    tiles = Blob([payloads[shape] for shape in shapes])
    header = UpdateHeader(STAGE_INDEX, sequence, 0, list(range(HOPS_PER_UPDATE)), b"", tiles.root, b"")
    signed_header = signer.sign(header)
    return LocalUpdate(header, signed_header, encode_blob(signed_header), tiles, Blob([]), Blob([]))


class MeteredAverager(Averager):
    initial_bytes: Counter[str]  # that the endpoint had sent before the latest round

    def start_round(self, plan: RoundPlan) -> None:
        self.initial_bytes = self.context.endpoint.sent_bytes.copy()
        super().start_round(plan)


def multiply_forever() -> None:
    """Occupy a core, as the passes of a replica do during a round."""
    matrix = np.ones((1024, 1024), np.float32)
    while True:
        matrix @ matrix


async def send_hops(context: ReplicaContext, averager: Averager, interval_s: float, delays_s: list[float]) -> None:
    """Send an activation and a gradient every interval_s, in segments, to aggregators that stand for the neighbours."""
    config, generator = context.config, random.Random(context.node_id)
    segment_count = 2 * config.pipeline.sequence_chunk_count
    hop = Hop(bytes(sum(get_nominal_size(config, is_gradient=value) for value in (False, True)) // segment_count))

    async def send_segment(contact: Contact) -> None:
        start_time = time.monotonic()
        with contextlib.suppress(UnavailableError):  # the neighbour may be one that departs
            await context.endpoint.call(contact, hop, type(None), HOP_TIMEOUT_S, context.tensor_priority)
            delays_s.append(time.monotonic() - start_time)

    neighbours: list[Contact] = []
    while True:
        await asyncio.sleep(generator.uniform(0, 2) * interval_s / segment_count)
        if neighbours:
            context.tasks.spawn(send_segment(generator.choice(neighbours)))
        elif averager.round:
            others = averager.round.sources
            neighbours = generator.sample(others, min(len(others), 2 * config.pipeline.successor_count))


async def request_setup(endpoint: Endpoint, coordinator: Contact, port: int) -> Setup:
    for _ in range(ENROL_ATTEMPT_COUNT):
        with contextlib.suppress(UnavailableError):
            return await endpoint.call(coordinator, Enrol(port), Setup, 10.0)
        await asyncio.sleep(1.0)
    raise UnavailableError(f"the coordinator at {coordinator.host}:{coordinator.port} did not answer")


async def run_replica(node_id: int, coordinator: Contact, port: int, authority: Path, directory: Path) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(SIDE_THREAD_COUNT))
    configure_process()
    credentials = issue_credentials(authority, directory, node_id, "worker")
    enrolment = Endpoint(credentials)
    setup = await request_setup(enrolment, coordinator, port)
    await enrolment.close()
    link_settings = LinkSettings(str(node_id), setup.upload_mbps, setup.download_mbps, setup.rtt_ms)
    link = ShapedLink(link_settings) if setup.upload_mbps and setup.rtt_ms else None
    cap_mbps = None if link else setup.upload_mbps
    endpoint = Endpoint(credentials, link=link, upload_mbps=cap_mbps, max_connections=setup.max_connection_count)
    await endpoint.listen("0.0.0.0", port)
    if setup.memoized_time_scale:
        memoize_computations(setup.memoized_time_scale)
    await serve_rounds(endpoint, setup, coordinator, directory, ComputeThread())


async def serve_rounds(
    endpoint: Endpoint, setup: Setup, coordinator: Contact, directory: Path, compute: ComputeThread
) -> None:
    credentials, node_id = endpoint.credentials, endpoint.credentials.peer.node_id
    session = Session(endpoint, [coordinator], 0)
    session.supervisor = coordinator
    context = ReplicaContext(
        config=setup.config,
        layout=create_layout(setup.config, STAGE_INDEX),
        directory=directory,
        endpoint=endpoint,
        contact=Contact(node_id, "", 0),
        signer=Signer(node_id, credentials.seed),
        grant_public_key=b"",
        events=EventLog(directory),
        session=session,
        compute=compute,
        evidence=EvidenceStore(directory / "evidence"),
        view=StageView([], -1, b"", False, setup.config.optimizer.step_interval_s, 0.0, 1.0),
    )
    context.evidence.heap_budget.max_bytes = HEAP_BYTES
    updates = [
        create_update(context.layout, context.signer, sequence, 0 if setup.memoized_time_scale else node_id)
        for sequence in range(setup.config.optimizer.local_steps)
    ]
    averager = MeteredAverager(context, lambda: updates)
    hop_delays_s: list[float] = []

    def report_update(effect: StoreStep) -> None:
        connections = endpoint._node.connections if isinstance(endpoint, Endpoint) else ()
        socket_count = sum(1 + connection.stream.subflow_count for connection in connections)
        result = effect.result
        session.send(Collected(result.round_id, result.revision, effect.update.root, socket_count, hop_delays_s.copy()))
        hop_delays_s.clear()

    def get_usage(*_: object) -> Usage:
        cpu_s = {**context.compute.cpu_seconds, "event_loop": time.thread_time(), "process": time.process_time()}
        return Usage(cpu_s, dict(endpoint.sent_bytes - averager.initial_bytes))

    async def hold_states(connection: Connection, message: HoldStates) -> None:
        for index in message.tile_indices:
            await averager.states.store(create_state(context.layout.tiles[index]), is_durable=False)

    async def handle_fetch(connection: Connection, request: FetchChunks) -> Chunks:
        return select_chunks(context.evidence.get(request.root) or await averager.states.load(request.root), request)

    async def send_heartbeats() -> None:
        is_reconnected = False
        while True:
            update_ids = [update.update_id for update in updates]
            message = Alive(update_ids, is_reconnected, endpoint.get_upload_rate(), endpoint.max_connections)
            is_reconnected = True
            with contextlib.suppress(UnavailableError):
                await endpoint.call(coordinator, message, type(None), setup.config.membership.heartbeat_timeout_s / 2)
                is_reconnected = False
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    def exit_process(delay_s: float) -> None:
        time.sleep(delay_s)  # blocks the event loop, so that peers get neither an answer nor a reset
        shutil.rmtree(directory, ignore_errors=True)
        os._exit(0)

    auditor = Auditor(context, mock.Mock(), mock.Mock(), averager)  # The replay of a tile reads no weights.
    handlers = {**averager.handlers, **auditor.handlers, FetchChunks: (handle_fetch, WORKERS)}
    endpoint.register(HoldStates, hold_states, COORDINATORS)
    endpoint.register(GetUsage, get_usage, COORDINATORS)
    for message_type, (handler, roles) in handlers.items():
        endpoint.register(message_type, handler, roles, REPLY_PRIORITIES.get(message_type, Priority.CONTROL))
    averager.store_step = report_update
    endpoint.register(Depart, lambda *_: exit_process(FREEZE_S), COORDINATORS)
    endpoint.register(Stop, lambda *_: exit_process(0.0), COORDINATORS)
    endpoint.register(Hop, lambda *_: None, WORKERS)
    if setup.hop_interval_s:
        context.tasks.spawn(send_hops(context, averager, setup.hop_interval_s, hop_delays_s))
    if setup.is_busy:
        threading.Thread(target=multiply_forever, daemon=True).start()
    context.tasks.spawn(send_heartbeats())
    await context.tasks.run()
