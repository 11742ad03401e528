"""Writes the bundles of a made-up, correct run of the size of full_scale.toml, as input for timing `swarmpipe merge`.

python -m benchmarks.merge bundles --step-count 108
time swarmpipe merge bundles --output-directory merged
"""

import argparse
import io
import random
import tarfile
import tempfile
from collections import defaultdict
from pathlib import Path

import msgspec

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import encode, pack_ids
from swarmpipe.runlog import entries
from swarmpipe.storage.archive import Archive
from swarmpipe.testbed.layout import Manifest
from swarmpipe.testbed.plan import create_plan
from swarmpipe.testbed.results.activity import Activity
from swarmpipe.testbed.results.bundle import ACTIVITY_FILE_NAME, BUNDLE_SUFFIX, is_sampled
from swarmpipe.testbed.scenario import Scenario

STAGE_COUNT, REPLICA_COUNT, MACHINE_COUNT = 24, 167, 244
UPDATES_PER_STEP, HOPS_PER_UPDATE, DEPENDENCY_COUNT = 4, 8, 200
STEP_INTERVAL_S = 9
SAMPLING_STRIDE = 16
ROOT = bytes(32)
SCENARIO = {
    "duration_s": 1000,
    "run": {"model": "tiny", "stage_count": STAGE_COUNT},
    "swarm": {"replicas_per_stage": REPLICA_COUNT, "coordinator_count": 5},
}


class LargeRun:
    def __init__(self, archive):
        self.scenario = msgspec.convert(SCENARIO, Scenario)
        self.plan = create_plan(self.scenario, MACHINE_COUNT)
        self.workers = dict(enumerate((node for node in self.plan.nodes.values() if node.role == "worker"), 100))
        self.stage_ids = [[i for i, n in self.workers.items() if n.stage_index == s] for s in range(STAGE_COUNT)]
        self.events = defaultdict(bytearray)
        self.random = random.Random(0)
        self.archive = archive
        nodes = [entries.NodeRecord(i, b"", n.name, b"", n.host_id, n.stage_index) for i, n in self.workers.items()]
        self.append_entry(entries.RunCreated(1, self.scenario.create_run_config(), 10**6, b""))
        self.append_entry(entries.RolesAssigned(0, [0] * STAGE_COUNT))
        self.append_entry(entries.NodesAdmitted(nodes))

    def append_entry(self, entry):
        self.archive.append_entries(self.archive.count_entries(), [encode(entry)])

    def emit_event(self, node_id, event, save_step, **fields):
        record = {"event": event, "time": save_step * STEP_INTERVAL_S, "node_id": node_id, **fields}
        if is_sampled(record, SAMPLING_STRIDE):
            self.events[node_id] += msgspec.json.encode(record) + b"\n"

    def save_step(self, step):
        batch_count = REPLICA_COUNT * UPDATES_PER_STEP * HOPS_PER_UPDATE
        batch_ids = list(range((step - 1) * batch_count, step * batch_count)) if step else []
        if batch_ids:
            self.append_entry(entries.BatchesLeased(batch_ids, b""))
        records = [self.create_record(step, index, batch_ids) for index in range(STAGE_COUNT)]
        paths = {i: [] for i in batch_ids if is_sampled({"event": "forward", "batch_id": i}, SAMPLING_STRIDE)}
        for work in (work for record in records for work in record.work):
            for batch_id in paths.keys() & {i for update in work.updates for i in update.batch_ids}:
                paths[batch_id].append(work.node_id)
        for batch_id, path in paths.items():
            for index, node_id in enumerate(path):
                fields = {"batch_id": batch_id, "stage_index": index, "weights_step": step - 1, "lease_step": step - 1}
                self.emit_event(node_id, "forward", step, **fields, path=pack_ids(path[: index + 1]).hex())
                self.emit_event(node_id, "backward", step, **fields, path=pack_ids(path).hex())
        blobs = list(map(encode, records))
        self.archive.put_blobs(blobs)
        self.append_entry(entries.StepSaved(step, list(map(hash_bytes, blobs)), 0.0, STEP_INTERVAL_S, 1.0, 0.01))

    def create_record(self, step, stage_index, batch_ids):
        remaining_ids, work = self.random.sample(batch_ids, len(batch_ids)), []
        round_id = self.random.randbytes(16)
        for node_id in self.stage_ids[stage_index] if step else ():
            sequences = range(step * UPDATES_PER_STEP, (step + 1) * UPDATES_PER_STEP)
            updates = [self.submit_update(node_id, step, sequence, remaining_ids) for sequence in sequences]
            update_ids = [update.update_id.hex() for update in updates]
            self.emit_event(node_id, "contributed", step, step=step, round_id=round_id.hex(), update_ids=update_ids)
            work.append(entries.NodeWork(node_id, sequences[-1], updates, 1.0, {}))
        for node_id in self.stage_ids[stage_index]:
            for event in ("step_stored", "step_applied"):
                self.emit_event(node_id, event, step, step=step, stage_index=stage_index, weights_root=ROOT.hex())
        holders = [entries.Holder(node_id, "") for node_id in self.stage_ids[stage_index][:7]]
        dependencies = pack_ids(self.workers)
        return entries.StageRecord(
            stage_index, step, round_id, ROOT, ROOT, holders, work, dependencies, [], entries.AuditOutcomes()
        )

    def submit_update(self, node_id, step, sequence, remaining_ids):
        batch_ids = [remaining_ids.pop() for _ in range(HOPS_PER_UPDATE)]
        update = entries.SavedUpdate(sequence, self.random.randbytes(32), step - 1, batch_ids, False)
        if is_sampled({"event": "update_lodged", "sequence": sequence}, SAMPLING_STRIDE):
            dependencies = pack_ids(sorted(self.random.sample(range(100, 4100), DEPENDENCY_COUNT))).hex()
            fields = {"update_id": update.update_id.hex(), "version": step - 1, "dependencies": dependencies}
            self.emit_event(node_id, "update_lodged", step, sequence=sequence, batch_ids=batch_ids, **fields)
        return update

    def list_files(self, machine_index, step_count, archive_path):
        duration_s = step_count * STEP_INTERVAL_S
        manifest = Manifest(
            run_id="benchmark",
            scenario=self.scenario,
            addresses=[f"machine-{index}" for index in range(MACHINE_COUNT)],
            etcd_ports=[],
            machine_index=machine_index,
            sampling_stride=SAMPLING_STRIDE,
        )
        files = {"testbed.json": msgspec.json.encode(manifest), ACTIVITY_FILE_NAME: encode(Activity())}
        usage = {"worker_count": 17, "worker": {"cpu": 0.07, "pss_mib": 62}, "lab": {}, "cpu_pressure": 0.7}
        history = [{"event": "clock_started", "time": 0, "origin_time": 0, "seconds": 0}]
        history += [{"event": "resources", "time": s, "seconds": s, **usage} for s in range(0, duration_s + 1, 5)]
        for node_id, node in self.workers.items():
            if node.machine_index == machine_index:
                history.append({"event": "identity", "time": 0, "name": node.name, "node_id": node_id})
                files[f"workers/{node.name}/events.jsonl"] = self.events[node_id]
                files[f"workers/{node.name}/disk.json"] = msgspec.json.encode(
                    {node.stage_index: {step_count: ROOT.hex()}}
                )
        for name in self.plan.get_names("coordinator"):
            if self.plan.nodes[name].machine_index == machine_index:
                files[f"lab/{name}/archive.sqlite"] = archive_path.read_bytes()
        return files | {"history.jsonl": msgspec.json.Encoder().encode_lines(history)}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--step-count", type=int, default=108)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as directory:
        archive_path = Path(directory, "archive.sqlite")
        run = LargeRun(Archive(archive_path))
        for step in range(arguments.step_count + 1):
            run.save_step(step)
        run.archive.close()
        for index in range(MACHINE_COUNT):
            path = arguments.output_directory / f"machine-{index:04d}{BUNDLE_SUFFIX}"
            with tarfile.open(path, "w:xz", preset=1) as bundle:
                for name, content in run.list_files(index, arguments.step_count, archive_path).items():
                    member = tarfile.TarInfo(name)
                    member.size = len(content)
                    bundle.addfile(member, io.BytesIO(content))


if __name__ == "__main__":
    main()
