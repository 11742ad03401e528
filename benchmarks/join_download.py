"""The time in which a joiner gets the weights of a `medium` stage from 11 idle replicas, on default shaped links."""

import tempfile
import time
from pathlib import Path
from unittest import mock

from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_layout
from swarmpipe.protocol.peer_messages import FetchChunks
from swarmpipe.protocol.session_messages import Sources
from swarmpipe.replication.catch_up import StageFollower
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.download import select_chunks
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.transport.endpoint import Priority
from tests.replication import test_catch_up
from tests.testbed.test_shaper import start_shaped_node
from tests.transport.network import Network

LAYOUT = create_layout(create_config({"model": "medium", "stage_count": 2}), 1)
SOURCE_COUNT = 11
REPEAT_COUNT = 3


async def measure_joins(network: Network, directory: Path) -> None:
    with mock.patch.multiple(test_catch_up, CONFIG=LAYOUT.config, LAYOUT=LAYOUT):
        checkpoints, _, history, _ = test_catch_up.train_steps(directory / "holder", 15)
    holder = StageFollower(await network.start_node(99), SavedWeights(LAYOUT), checkpoints)
    await holder.catch_up(Sources(history, []))
    contacts = []
    for index in range(SOURCE_COUNT):
        source = await start_shaped_node(network, 100 + index, 40, 200, 50 + 15 * index)
        source.register(
            FetchChunks, lambda _, item: select_chunks(checkpoints.get_blob(item.root), item), ["worker"], Priority.BULK
        )
        contacts.append(source.contact)
    for step in (8, 12, 15) * REPEAT_COUNT:
        for needs_earlier_steps in (True, False):
            node_id = 200 + len(network.endpoints)
            endpoint = await start_shaped_node(network, node_id, 40, 200, 125)
            joiner_checkpoints = Checkpoints(directory / str(node_id), LAYOUT)
            joiner = StageFollower(endpoint, SavedWeights(LAYOUT), joiner_checkpoints, needs_earlier_steps)
            start_time = time.monotonic()
            await joiner.catch_up(Sources(history[: step + 1], contacts))
            method = "snapshot and updates" if needs_earlier_steps else "latest step"
            print(f"step {step}, {method}: {time.monotonic() - start_time:.2f} s", flush=True)


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        network = Network(Path(directory))
        network.run(lambda: measure_joins(network, Path(directory)))


if __name__ == "__main__":
    main()
