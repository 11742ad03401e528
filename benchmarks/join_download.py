"""The time until a worker that joins a middle stage of `20b` has computed its first forward pass.

The production follower, scheduler and shaper move the real bytes in real time over loopback. The sources' other
uploads occupy their uplinks without being written. A run needs 10 GB of disk. See journal/join-time.md.
"""

import argparse
import asyncio
import functools
import json
import random
import tempfile
import time
from importlib.resources import files
from pathlib import Path

import numpy as np

from swarmpipe.compression.byte_planes import pack_floats
from swarmpipe.compression.tiles import encode_tile
from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_layout
from swarmpipe.optimization.published import compute_saved_tile
from swarmpipe.optimization.schedule import get_outer_rate_ratio
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.contact import REFEREE_ID, Contact
from swarmpipe.protocol.encoding import decode
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.protocol.session_messages import Sources, StepSummary
from swarmpipe.protocol.weights_tree import hash_weight_tile
from swarmpipe.replication import catch_up, download
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.download import select_chunks
from swarmpipe.replication.saved_weights import SavedWeights, view_bytes
from swarmpipe.testbed.shaper import LinkSettings, ShapedLink
from swarmpipe.transport.endpoint import Endpoint, Priority
from swarmpipe.worker.process import REPLY_PRIORITIES
from tests.transport.network import Network, Note

CONFIG = create_config({"model": "20b", "stage_count": 24})
LAYOUT = create_layout(CONFIG, 1)
SNAPSHOT_STEPS = CONFIG.membership.snapshot_steps
HISTORY_LENGTH = 2 * SNAPSHOT_STEPS + CONFIG.pipeline.max_staleness
STEP_INTERVAL_S = 150.0
AVERAGING_S = 54.0  # All uplinks are full for this long before each commit.
MAX_JOIN_STEP_COUNT = 20
HOP_BYTES = 7_500_000
TILE_BYTES = 3_000_000
AVERAGING_FRAME_BYTES = 2_000_000
OTHER_BULK_MBPS = 2.0  # 45 other joins an hour, spread over 167 replicas


class LoadedLink(ShapedLink):
    def get_frame_weight(self, header: bytes, body: bytes) -> float:
        """A Note occupies the uplink for as many bytes as its index states."""
        return decode(body, Note).index / len(body) if header.endswith(b"Note") else 1.0


def create_steps(join_step: int) -> tuple[list[StepSummary], dict[bytes, Blob]]:
    """Return the steps from SNAPSHOT_STEPS on, and their blobs by root. Tiles of one shape and rate share memory."""
    generator, bits = np.random.default_rng(0), CONFIG.optimizer.published_bits
    keys = [(tile.row_count, tile.column_count, get_outer_rate_ratio(CONFIG, tile)) for tile in LAYOUT.tiles]
    tiles = dict(zip(keys, LAYOUT.tiles, strict=True))
    weights = {key: generator.standard_normal(tile.size, np.float32) for key, tile in tiles.items()}
    history, blobs, payloads = [], {}, {}

    def create_blob(chunks: dict, hash_chunk) -> Blob:
        digests = {key: hash_chunk(chunk) for key, chunk in chunks.items()}
        return Blob([chunks[key] for key in keys], b"".join(digests[key] for key in keys))

    for step in range(SNAPSHOT_STEPS, join_step + MAX_JOIN_STEP_COUNT):
        for key, tile in tiles.items():
            if key not in payloads or tile.kind == "gain":  # New gains give each update its own root.
                payloads[key] = encode_tile(generator.standard_normal(key[:2], np.float32), bits)
            weights[key] = compute_saved_tile(CONFIG, tile, weights[key], [(payloads[key], 0.01)])
        update = create_blob(payloads, hash_bytes)
        snapshot = create_blob({key: view_bytes(values) for key, values in weights.items()}, hash_weight_tile)
        blobs[update.root] = update
        if step >= join_step or step % SNAPSHOT_STEPS == 0:
            blobs[snapshot.root] = snapshot
        history.append(StepSummary(step, 0.01, update.root, snapshot.root))
    return history, blobs


async def send_load(source: Endpoint, sink: Contact, byte_count: int, mbps: float, priority: Priority) -> None:
    while True:
        await asyncio.sleep(random.uniform(0, 2) * 8e-6 * byte_count / mbps)
        source.send(sink, Note(byte_count), priority)


async def send_averaging(source: Endpoint, sink: Contact, commit_time: float) -> None:
    while True:
        is_averaging = (time.monotonic() - commit_time) % STEP_INTERVAL_S > STEP_INTERVAL_S - AVERAGING_S
        backlog_s = source.get_upload_backlog_s(Priority.AVERAGING) - source.get_upload_backlog_s(
            Priority.URGENT_TENSOR
        )
        if is_averaging and backlog_s < 0.4:
            source.send(sink, Note(AVERAGING_FRAME_BYTES), Priority.AVERAGING)
        await asyncio.sleep(0.2)


async def start_referee(
    network: Network, blobs: dict[bytes, Blob], history: list[StepSummary], mbps: float
) -> Endpoint:
    """Like a referee, it rebuilds and packs each requested tile of a step, for one request of the joiner at a time."""
    steps, lock = {summary.weights_root: summary.step for summary in history}, asyncio.Lock()
    base, update = blobs[history[0].weights_root], blobs[history[1].update_root]

    def read_chunks(request: FetchChunks) -> Chunks:
        for index in range(request.start, request.stop) if request.root in steps else ():
            values = np.frombuffer(base.chunks[index], np.float32)
            updates = [(update.chunks[index], 0.01)] * (steps[request.root] % SNAPSHOT_STEPS)
            pack_floats(bytes(view_bytes(compute_saved_tile(CONFIG, LAYOUT.tiles[index], values, updates))))
        return select_chunks(blobs.get(request.root), request)

    async def handle_fetch(_, request: FetchChunks) -> Chunks:
        async with lock:
            return await asyncio.to_thread(read_chunks, request)

    referee = await network.start_node(REFEREE_ID, "referee", link=ShapedLink(LinkSettings("lab", mbps, mbps, 125)))
    referee.register(FetchChunks, handle_fetch, ["worker"], Priority.BULK)
    return referee


async def print_progress(endpoint: Endpoint, start_time: float) -> None:
    while True:
        await asyncio.sleep(10)
        print(f"{time.monotonic() - start_time:.0f} s: {endpoint.received_byte_count / 1e9:.2f} GB", flush=True)


async def measure_join(network: Network, arguments: argparse.Namespace) -> None:
    join_step = SNAPSHOT_STEPS + (arguments.absent_steps or SNAPSHOT_STEPS // 2)
    history, blobs = create_steps(join_step)
    checkpoints = Checkpoints(network.directory / "joiner", LAYOUT)
    if arguments.absent_steps:
        checkpoints.put_candidate(SNAPSHOT_STEPS, blobs[history[0].weights_root])
    sink, sources, loads = (await network.start_node(99)).contact, [], []
    for index in range(arguments.source_count):
        link = LoadedLink(LinkSettings(str(index), 40, 200, random.uniform(50, 200)))
        sources.append(source := await network.start_node(100 + index, link=link))
        source.register(
            FetchChunks,
            lambda _, item: select_chunks(blobs.get(item.root), item),
            ["worker"],
            REPLY_PRIORITIES[FetchChunks],
        )
    await asyncio.gather(*(source.connect(sink) for source in sources))
    endpoint = await network.start_node(98, link=ShapedLink(LinkSettings("joiner", 40, arguments.download_mbps, 125)))
    joiner = catch_up.StageFollower(endpoint, SavedWeights(LAYOUT), checkpoints)
    start_time = time.monotonic()
    commit_time = start_time - arguments.phase_s
    joiner.on_step = lambda summary: print(f"step {summary.step}: {time.monotonic() - start_time:.1f} s", flush=True)
    for source in sources:
        loads += [
            asyncio.create_task(send_load(source, sink, HOP_BYTES, random.uniform(11, 20), Priority.URGENT_TENSOR)),
            asyncio.create_task(send_load(source, sink, TILE_BYTES, OTHER_BULK_MBPS, Priority.BULK)),
            asyncio.create_task(send_averaging(source, sink, commit_time)),
        ]
    if arguments.lab_mbps:
        sources.append(await start_referee(network, blobs, history, arguments.lab_mbps))
    loads.append(asyncio.create_task(print_progress(endpoint, start_time)))
    while joiner.durable_step < (step := join_step + int((time.monotonic() - commit_time) / STEP_INTERVAL_S)):
        assert step <= history[-1].step, f"the join takes more than {MAX_JOIN_STEP_COUNT} steps"
        committed = [summary for summary in history if summary.step <= step][-HISTORY_LENGTH:]
        await joiner.catch_up(Sources(committed, [source.contact for source in sources]))
    mean_s = json.loads((files("swarmpipe.planning") / "reference_stage.json").read_text())["mean_s"]
    first_hop_s = time.monotonic() - start_time + mean_s["load"] + mean_s["forward"]
    requested_gb = sum(source.sent_bytes["FetchChunks"] for source in sources) / 1e9
    print(json.dumps({**vars(arguments), "first_hop_s": round(first_hop_s), "requested_gb": round(requested_gb, 2)}))
    for task in loads:
        task.cancel()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--absent-steps", type=int, default=0, help="the age of the joiner's snapshot; 0 is a newcomer")
    parser.add_argument("--phase-s", type=float, default=0.0, help="the seconds from the latest commit to the join")
    parser.add_argument("--download-mbps", type=float, default=200.0, help="what the pacer leaves of the downlink")
    parser.add_argument("--source-count", type=int, default=catch_up.JOIN_SOURCE_COUNT)
    parser.add_argument("--lab-mbps", type=float, default=0.0, help="the uplink of a referee that also serves")
    parser.add_argument("--referee-request-count", type=int, default=download.REFEREE_REQUEST_COUNT)
    arguments = parser.parse_args()
    download.REFEREE_REQUEST_COUNT = arguments.referee_request_count
    catch_up.JOIN_SOURCE_COUNT = max(catch_up.JOIN_SOURCE_COUNT, arguments.source_count)
    download.pack_floats = functools.cache(download.pack_floats)  # All sources share the joiner's process.
    with tempfile.TemporaryDirectory() as directory:
        network = Network(Path(directory))
        network.run(lambda: measure_join(network, arguments))


if __name__ == "__main__":
    main()
