"""Rebuilds every saved step of a real swarm from its parent and the admitted updates, bit for bit."""

import asyncio
import dataclasses
import itertools
from collections import Counter
from contextlib import closing

import numpy as np
import pytest
from msgspec.structs import replace

from swarmpipe.config.defaults import create_config
from swarmpipe.coordinator.process import Coordinator, CoordinatorSettings
from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.model.layout import create_initial_weights, create_layout
from swarmpipe.model.stage import configure_process
from swarmpipe.optimization.contributions import encode_contribution
from swarmpipe.optimization.outer import aggregate_tile
from swarmpipe.optimization.published import apply_published_tile
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.encoding import encode, merge_ids, pack_ids
from swarmpipe.protocol.invite import Invite
from swarmpipe.protocol.work import Grant
from swarmpipe.referee.process import Referee, RefereeSettings
from swarmpipe.runlog import entries
from swarmpipe.runlog.client import CoordinatorClient
from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME, LabDirectory, create_lab_directories
from swarmpipe.runlog.messages import FlagNode, Operate, OperateReply
from swarmpipe.runlog.replica import iterate_entries
from swarmpipe.storage.archive import Archive
from swarmpipe.testbed.checker.disks import hash_weights
from swarmpipe.testbed.launch.preparation import find_free_ports
from swarmpipe.transport.endpoint import Endpoint
from swarmpipe.worker.pipeline.trainer import Trainer
from swarmpipe.worker.process import Worker
from swarmpipe.worker.replica import Replica
from swarmpipe.worker.settings import WorkerSettings

REASONS = ("stale", "duplicate_batch", "flagged_dependency")
TOKEN = b"token"
CONFIG_VALUES = {
    "model": "tiny",
    "stage_count": 2,
    "width": 32,
    "feed_forward_width": 32,
    "sequence_length": 32,
    "microbatch_size": 1,
    "max_staleness": 1,
    "local_steps": 4,
    "step_interval_s": 0.5,
    "start_worker_count": 7,
    "rebalance_after_s": 1e6,
    "audit_rate": 0.0,
    "screening": False,
    "probe_rate": 0.0,
}


class Swarm:
    """Seven workers and a coordinator on loopback sockets. Some updates get a header that must be refused."""

    def __init__(self, directory):
        self.directory = directory
        self.config = create_config(CONFIG_VALUES)
        self.updates = {}  # every submitted update, by id
        self.spoiled_reasons = {}  # by node id and sequence
        self.spoiled_records = {}  # by root
        self.flagged_id = None
        self.refused_hops = Counter()

    def spoil_header(self, node_id, header):
        """Give every other update one of the three defects. Its tiles remain a real gradient."""
        reason = REASONS[len(self.spoiled_reasons) % len(REASONS)]
        if self.flagged_id is None or header.version < 3 or header.sequence % 2:
            return header
        self.spoiled_reasons[node_id, header.sequence] = reason
        if reason == "stale":
            return replace(header, version=header.version - self.config.pipeline.max_staleness - 1)
        if reason == "duplicate_batch":
            return replace(header, batch_ids=[*header.batch_ids[-8:], header.batch_ids[-1]])
        return replace(header, dependencies=merge_ids([header.dependencies, pack_ids([self.flagged_id])]))

    def create_hop_records(self, node_id, header, record):
        """Return records whose grants agree with a spoiled header, so that it is admission that has to refuse it."""
        secret = LabDirectory.open(self.directory / "coordinator-0").load_secret()
        path = pack_ids([node_id, node_id]) + header.dependencies
        grants = [secret.sign_grant(Grant(batch_id, header.version, path, b"")) for batch_id in header.batch_ids]
        return Blob([encode(replace(record, grant=grant)) for grant in grants])

    def create_worker(self, invite, index):
        swarm = self

        class SpoilingTrainer(Trainer):
            def create_header(self, hops, *arguments):
                header = super().create_header(hops, *arguments)
                if (spoiled := swarm.spoil_header(self.context.node_id, header)) is header:
                    return header
                records = swarm.create_hop_records(self.context.node_id, spoiled, hops[0].get_record())
                swarm.spoiled_records[records.root] = records
                return replace(spoiled, hops_root=records.root)

        class RecordingReplica(Replica):
            trainer_class = SpoilingTrainer

            def submit_update(self, update):
                swarm.updates[update.update_id] = update
                if records := swarm.spoiled_records.get(update.header.hops_root):
                    update = dataclasses.replace(update, hop_records=records)
                super().submit_update(update)

        class RecordingWorker(Worker):
            replica_class = RecordingReplica

        name = f"worker-{index}"
        identity = {"account": name, "host_id": name, "stage_index": index % 2}
        directory = self.directory / name
        return RecordingWorker(
            WorkerSettings(directory=directory, invite=invite, listen_host="127.0.0.1", upload_mbps=1, **identity)
        )

    async def call_leader(self, name, message, reply_type):
        lab = LabDirectory.open(self.directory / name)
        endpoint = Endpoint(lab.credentials)
        await CoordinatorClient(endpoint, lab.description.coordinators).call(message, reply_type, 120)
        await endpoint.close()

    async def run(self):
        prepare_stdlib_corpus(self.directory / "dataset")
        coordinator_address, referee_address = [("127.0.0.1", port) for port in find_free_ports(2)]
        dataset = str(self.directory / "dataset")
        create_lab_directories(self.directory, self.config, dataset, [coordinator_address], [referee_address])
        coordinator = Coordinator(
            CoordinatorSettings(directory=self.directory / "coordinator-0", listen_host="127.0.0.1")
        )
        referee = Referee(
            RefereeSettings(directory=self.directory / "referee", listen_host="127.0.0.1", writes_tensorboard=False)
        )
        tasks = [asyncio.create_task(coordinator.run()), asyncio.create_task(referee.run())]
        record = entries.InviteRecord(hash_bytes(TOKEN), "", 1, is_trusted=True)
        await self.call_leader("admin", Operate(entries.InviteCreated(record), 0), OperateReply)
        coordinator.replica.listeners.append(self.count_refusals)
        lab = coordinator.lab
        invite = Invite(lab.description.coordinators, lab.load_authority().fingerprint, TOKEN)
        workers = [self.create_worker(invite, index) for index in range(7)]
        tasks += [asyncio.create_task(worker.run()) for worker in workers]
        try:
            await wait_until(lambda: coordinator.state.step >= 2)
            flag = entries.Flag(workers[0].node_id, "flagged by the test", b"evidence")
            await self.call_leader("referee", FlagNode(flag), type(None))
            self.flagged_id = flag.node_id
            await wait_until(
                lambda: all(self.refused_hops[reason] for reason in REASONS) and coordinator.state.step > 6
            )
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    def count_refusals(self, entry, records):
        for work in (work for record in records for work in record.work):
            self.refused_hops.update(work.refused_hops)


async def wait_until(is_done):
    async with asyncio.timeout(240):
        while not is_done():
            await asyncio.sleep(0.05)


class StageRebuilder:
    """Computes a stage's steps from submitted updates alone. It reads no contribution and no published tile."""

    def __init__(self, config, stage_index):
        self.config = config
        self.layout = create_layout(config, stage_index)
        self.weights = create_initial_weights(self.layout)
        self.tile_records = [entries.TileRecord()] * len(self.layout.tiles)
        self.states = {}  # by root

    def iterate_aggregates(self, tile, record, updates_by_node):
        """Yield the payload and state of each aggregate whose optimizer state is the recorded one.

        The log omits the order in which contributions arrived, and which were late, so every choice is tried.
        """
        previous, contributions = self.tile_records[tile.index], []
        for updates in updates_by_node:
            hop_counts = [len(update.header.batch_ids) for update in updates]
            payloads = [update.tiles.chunks[tile.index] for update in updates]
            contributions.append((encode_contribution(self.config, tile, payloads, hop_counts), hop_counts))
        for count in reversed(range(len(contributions) + 1)):
            for root in dict.fromkeys([*previous.list_roots(), b""]):
                for inputs in itertools.permutations(contributions, count):
                    payload, state = aggregate_tile(self.config, tile, inputs, self.states.get(root))
                    if Blob([state]).root == record.tiles[tile.index].state_root:
                        yield payload, state

    def apply_step(self, record, learning_rate, updates_by_node):
        """Advance to record's step. Return False, without advancing, if these updates cannot give its weights."""
        choices = [
            dict(self.iterate_aggregates(tile, record, updates_by_node))
            if record.tiles[tile.index].aggregator_id
            else {b"": b""}
            for tile in self.layout.tiles
        ]
        for payloads in itertools.product(*choices):
            if Blob(payloads).root == record.update_root:
                break
        else:
            return False
        for tile, payload, states in zip(self.layout.tiles, payloads, choices, strict=True):
            apply_published_tile(self.config, tile, self.weights[tile.start : tile.stop], payload, learning_rate)
            self.states[Blob([states[payload]]).root] = states[payload]
        self.tile_records = record.tiles
        return hash_weights(self.layout, self.weights) == record.weights_root


@pytest.mark.swarm
def test_saved_weights_contain_exactly_the_admitted_updates(tmp_path):
    configure_process(thread_count=1)
    swarm = Swarm(tmp_path)
    asyncio.run(swarm.run())

    stages = [StageRebuilder(swarm.config, stage_index) for stage_index in range(2)]
    initial_weights = [stage.weights.copy() for stage in stages]
    refused_updates = [
        update
        for update in swarm.updates.values()
        if (update.signed_header.signer_id, update.header.sequence) in swarm.spoiled_reasons
    ]
    learning_rate, is_flagged, control_count = 0.0, False, 0
    with closing(Archive(tmp_path / "coordinator-0" / ARCHIVE_FILE_NAME, read_only=True)) as archive:
        for entry, records in iterate_entries(archive):
            is_flagged |= isinstance(entry, entries.NodesFlagged)
            for stage, record in zip(stages, records, strict=False) if records and entry.step else ():
                admitted = [[swarm.updates[u.update_id] for u in work.updates] for work in record.work if work.updates]
                for update in itertools.chain(*admitted):
                    assert (update.signed_header.signer_id, update.header.sequence) not in swarm.spoiled_reasons
                    dependencies = np.frombuffer(update.header.dependencies, "<u4")
                    assert not (is_flagged and swarm.flagged_id in dependencies)
                # As a control, one refused update more in each contribution must not give the saved weights.
                extra = [update for update in refused_updates if update.header.stage_index == record.stage_index][:1]
                if admitted and extra:
                    assert not stage.apply_step(record, learning_rate, [updates + extra for updates in admitted])
                    control_count += 1
                assert stage.apply_step(record, learning_rate, admitted), f"{record.step=} {record.stage_index=}"
            learning_rate = entry.next_learning_rate if records else learning_rate
    assert control_count
    assert not any(map(np.array_equal, initial_weights, [stage.weights for stage in stages]))
