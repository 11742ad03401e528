"""Writes the directory of a made-up, correct run. A test edits one part before write_files, to plant a violation."""

import asyncio
import contextlib
import shutil

import msgspec
import numpy as np
from msgspec.structs import replace

from swarmpipe.compression.tiles import encode_tile
from swarmpipe.model.layout import create_initial_weights, create_layout
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.encoding import encode, pack_ids
from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.replication.checkpoints import get_checkpoint_directory
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.replication.stored_steps import put_snapshot, put_update
from swarmpipe.runlog import entries
from swarmpipe.runlog.stored_log import create_entry_key, get_record_key
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.blob_directory import BlobDirectory
from swarmpipe.store.directory import ObjectDirectory
from swarmpipe.testbed.layout import Manifest, get_node_directory, save_manifest
from swarmpipe.testbed.plan import create_plan
from swarmpipe.testbed.scenario import Scenario
from tests.ledger.run_log import open_check
from tests.store.memory import MemoryStore

LEARNING_RATE = 0.01
STEP_INTERVAL_S = 10
HOP_PRICES = (100, 150)
COORDINATOR_NAMES = ["coordinator-0", "coordinator-1", "coordinator-2"]
SCENARIO = {
    "duration_s": 100,
    "run": {"model": "tiny", "stage_count": 2, "width": 32, "feed_forward_width": 32, "audit_rate": 1.0},
    "swarm": {"replicas_per_stage": 5, "host_count": 4, "coordinator_count": 3},
    "cheaters": [{"strategy": "noise_activation", "stage": 0}],
}


def copy_snapshot(weights):
    snapshot = weights.get_snapshot()
    return Blob(list(map(bytes, snapshot.chunks)), snapshot.digests)


class SyntheticRun:
    """Two stages of five workers on four hosts, with max_staleness=2. The cheater is in stage 0."""

    def __init__(self, directory):
        self.directory = directory
        scenario = msgspec.convert(SCENARIO, Scenario)
        self.manifest = Manifest(run_id="test", scenario=scenario, addresses=["127.0.0.1"], etcd_ports=[])
        self.config = scenario.create_run_config().replace_values(max_staleness=2)
        workers = [node for node in create_plan(scenario).nodes.values() if node.role == "worker"]
        self.nodes = dict(enumerate(workers, 100))
        self.cheater_id = next(node_id for node_id, node in self.nodes.items() if node.cheat)
        self.holder_ids = [self._choose_holders(stage_index) for stage_index in range(2)]
        self.path = [ids[0] for ids in self.holder_ids]
        self.step = -1
        self.history = [
            {"event": "identity", "time": 0, "name": node.name, "node_id": node_id}
            for node_id, node in self.nodes.items()
        ]
        self.events = {name: [] for name in COORDINATOR_NAMES + [node.name for node in workers]}
        self.log = [
            entries.RunCreated(entries.LOG_FORMAT_VERSION, self.config, 4, b""),
            entries.RolesAssigned(0, [0, 0]),
        ]
        records = [entries.NodeRecord(i, b"", n.name, b"", n.host_id, n.stage_index) for i, n in self.nodes.items()]
        self.log.append(entries.NodesAdmitted(records))
        self.records = {}  # by step and stage; write_files computes their digests
        self.stored_blobs = []  # (node id, stage index, blob)
        self.store = MemoryStore()  # of the steps
        self._weights = [SavedWeights(create_layout(self.config, stage_index)) for stage_index in range(2)]
        self._copies = {}  # of the weights, by step and stage
        self._pending_updates = {}
        self._lease_steps = {}
        self._sequence = 0
        self.save_step()

    def _choose_holders(self, stage_index):
        honest = {n.host_id: i for i, n in self.nodes.items() if n.stage_index == stage_index and not n.cheat}
        return list(honest.values())[:3]

    def emit(self, node, event, **fields):
        name, node_id = (node, 1) if isinstance(node, str) else (self.nodes[node].name, node)
        time = fields.pop("time", (self.step + 1) * STEP_INTERVAL_S)
        self.events[name].append({"event": event, "time": time, "node_id": node_id, **fields})

    def find_events(self, node_id, event):
        return [item for item in self.events[self.nodes[node_id].name] if item["event"] == event]

    def lease_batches(self, *batch_ids):
        self.log.append(entries.BatchesLeased(list(batch_ids), b""))
        self._lease_steps.update(dict.fromkeys(batch_ids, self.step))

    def compute_batch(self, batch_id, path=None, forward_step=None):
        """Record all passes of the batch. They claim the current step as their version."""
        first_id, last_id = path = path or self.path
        forward_step = self.step if forward_step is None else forward_step
        for node_id, event, stage_index, weights_step, hop_path in (
            (first_id, "forward", 0, forward_step, path[:1]),
            (last_id, "backward", 1, self.step, path),
            (first_id, "backward", 0, self.step, path),
        ):
            fields = {"batch_id": batch_id, "stage_index": stage_index, "version": self.step}
            lease_step = self._lease_steps.get(batch_id, self.step)
            path_hex = pack_ids(hop_path).hex()
            self.emit(node_id, event, **fields, weights_step=weights_step, lease_step=lease_step, path=path_hex)

    def submit_update(self, node_id, *batch_ids, version=None, is_sampled=False):
        """Put an update in the next step. Its header names no dependency but its own node."""
        self._sequence += 1
        version = self.step if version is None else version
        update = entries.SavedUpdate(self._sequence, b"update %d" % self._sequence, version, [*batch_ids], is_sampled)
        fields = {"sequence": update.sequence, "update_id": update.update_id.hex(), "version": version}
        self.emit(node_id, "update_lodged", **fields, batch_ids=batch_ids, dependencies=pack_ids([node_id]).hex())
        self._pending_updates.setdefault(node_id, []).append(update)

    def train_batch(self, batch_id, path=None, is_sampled=False):
        """Lease, compute and submit one batch, and save a step."""
        self.lease_batches(batch_id)
        self.compute_batch(batch_id, path)
        for node_id in path or self.path:
            self.submit_update(node_id, batch_id, is_sampled=is_sampled)
        self.save_step()

    def advance_step(self):
        """Save a step with a batch that no test names."""
        self.train_batch(1000 + self.step)

    def flag_node(self, node_id):
        self.emit(self.cheater_id, "cheated")
        self.log.append(entries.NodesFlagged([entries.Flag(node_id, "forward mismatch", b"evidence")]))

    def save_step(self, weights_step=None):
        """With weights_step, the new step has the weights of that one."""
        step = self.step + 1
        for stage_index, weights in enumerate(self._weights):
            blob = self._advance_weights(weights, step, weights_step)
            self._copies[step, stage_index] = weights.read_weights(step).copy()
            blobs = [blob] if step % self.config.membership.snapshot_steps else [blob, copy_snapshot(weights)]
            if step and weights_step is None:
                asyncio.run(put_update(self.store, stage_index, step, blob))
            else:
                asyncio.run(put_snapshot(self.store, weights.layout, step, blob))
            round_id = b"round %d %d" % (step, stage_index)
            work = []
            for node_id, updates in self._pending_updates.items():
                if self.nodes[node_id].stage_index == stage_index:
                    update_ids = [update.update_id.hex() for update in updates]
                    self.emit(node_id, "contributed", step=step, round_id=round_id.hex(), update_ids=update_ids)
                    work.append(entries.NodeWork(node_id, updates[-1].sequence, updates, 1.0, {}))
            for node_id in self.holder_ids[stage_index]:
                self.stored_blobs += [(node_id, stage_index, item) for item in blobs]
                for event in ("step_stored", "step_applied"):
                    self.emit(node_id, event, step=step, stage_index=stage_index, weights_root=weights.root.hex())
            checks = [open_check(item.node_id, u.sequence) for item in work for u in item.updates if u.is_sampled]
            holders = [entries.Holder(node_id, f"claimed-{node_id}") for node_id in self.holder_ids[stage_index]]
            self.records[step, stage_index] = entries.StageRecord(
                stage_index,
                step,
                round_id,
                blob.root if weights_step is None else b"",
                weights.root,
                holders,
                work,
                b"",
                [],
                entries.AuditOutcomes(checks=checks, hop_price=HOP_PRICES[stage_index]),
            )
        self.log.append(entries.StepSaved(step, [], 0.0, 1.0, 1.0, LEARNING_RATE))
        for event in ("step_proposed", "step_saved"):
            self.emit("coordinator-0", event, step=step)
        self.step, self._pending_updates = step, {}

    def _advance_weights(self, weights, step, weights_step):
        """Return what a holder stores: the snapshot of step 0 or of a rollback, or the published update."""
        if step == 0 or weights_step is not None:
            weights.reset(
                step,
                self._copies[weights_step, weights.layout.stage_index]
                if step
                else create_initial_weights(weights.layout),
            )
            return copy_snapshot(weights)
        shapes = [(tile.row_count, tile.column_count) for tile in weights.layout.tiles]
        tiles = [np.random.default_rng(step).standard_normal(shape, np.float32) for shape in shapes]
        update = Blob([encode_tile(values, self.config.optimizer.published_bits) for values in tiles])
        weights.advance(StepSummary(step, LEARNING_RATE, update.root, b""), update)
        return update

    def edit_record(self, step, stage_index, **fields):
        self.records[step, stage_index] = replace(self.records[step, stage_index], **fields)

    def get_blob_directory(self, node_id, stage_index):
        node_directory = get_node_directory(self.directory, self.nodes[node_id].name)
        return BlobDirectory(get_checkpoint_directory(node_directory, stage_index) / "00000000")

    def write_archive(self, name, log, has_records=True):
        directory = get_node_directory(self.directory, name)
        directory.mkdir(parents=True, exist_ok=True)
        for path in directory.glob("archive.sqlite*"):
            path.unlink()
        blobs = {key: encode(record) for key, record in self.records.items()}
        encoded_entries = [
            encode(
                replace(entry, record_digests=[hash_bytes(blobs[entry.step, index]) for index in range(2)])
                if isinstance(entry, entries.StepSaved)
                else entry
            )
            for entry in log
        ]
        archive = Archive(directory / "archive.sqlite")
        archive.append_entries(0, encoded_entries)
        archive.put_blobs(list(blobs.values()) if has_records else [])
        archive.close()
        shutil.rmtree(directory / "store", ignore_errors=True)
        with contextlib.closing(ObjectDirectory(directory / "store")) as store:
            for key, data in self.store.objects.items():
                store.write_object(key, 1, data)
            position = LogPosition()
            for data in encoded_entries:
                store.write_object(create_entry_key(0, position, data).format(), 1, data)
                position = position.add_entry(data)
            for data in blobs.values() if has_records else ():
                store.write_object(get_record_key(hash_bytes(data)), 1, data)

    def write_files(self):
        save_manifest(self.directory, self.manifest)
        encoder = msgspec.json.Encoder()
        (self.directory / "history.jsonl").write_bytes(encoder.encode_lines(self.history))
        for name, events in self.events.items():
            directory = get_node_directory(self.directory, name)
            directory.mkdir(parents=True, exist_ok=True)
            (directory / "events.jsonl").write_bytes(encoder.encode_lines(events) + b'{"event":"trunc')
        for name in COORDINATOR_NAMES:
            self.write_archive(name, self.log)
        for node_id, stage_index, blob in self.stored_blobs:
            self.get_blob_directory(node_id, stage_index).put(blob, durable=False)
