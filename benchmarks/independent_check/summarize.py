"""Reduces one machine's stopped run directory to a summary, from which verify.py judges the whole run.

python -m benchmarks.independent_check.summarize RUN_DIRECTORY OUTPUT_FILE [--limit-kib 250]

It hashes every checkpoint and every object of the store. Only the passes are sampled to fit the limit, by whole
batches and with a period that is a power of two, so the sparsest sample is a subset of all others.
"""

import argparse
import lzma
import stat
from collections import defaultdict
from itertools import accumulate, pairwise
from pathlib import Path

import msgspec

from benchmarks.independent_check import formats
from benchmarks.independent_check.formats import PREFIX_SIZE, hash_bytes, iterate_events

UNSYNCED_MODE_BIT = stat.S_ISVTX  # The testbed marks each file that was written without fsync.
MIN_PASS_BYTES = 16 << 10
HISTORY_EVENTS = {"planned", "identity", "started", "killed", "exited", "leaving", "paused", "resumed", "wiped"}
HISTORY_EVENTS |= {"event_started", "event_ended", "clock_started", "stopped", "command", "forfeit_allowed"}
HISTORY_EVENTS |= {"payout_file", "period_paid", "all_paid", "store_lost", "update_started", "update_ended"}
LAB_EVENTS = {"step_saved", "convicted"}


def get_prefix(hexadecimal):
    return bytes.fromhex(hexadecimal[: 2 * PREFIX_SIZE])


def encode_rows(rows):
    """Return sorted columns, with differences in the first, because those compress better than rows."""
    columns = [list(column) for column in zip(*sorted(rows), strict=True)]
    return [[b - a for a, b in pairwise([0, *columns[0]])], *columns[1:]] if columns else []


def decode_rows(columns):
    return zip(accumulate(columns[0]), *columns[1:], strict=True) if columns else ()


def compress_value(value):
    return lzma.compress(msgspec.msgpack.encode(value), preset=4)


def decompress_value(data):
    return msgspec.msgpack.decode(lzma.decompress(data))


class MachineSummary:
    def __init__(self, directory):
        self.directory = directory
        self.history = [
            event for event in iterate_events(directory / "history.jsonl") if event["event"] in HISTORY_EVENTS
        ]
        self.origin_time = self.history[0]["time"]
        manifest_path = directory / "testbed.json"
        self.manifest = msgspec.json.decode(manifest_path.read_bytes()) if manifest_path.exists() else {}
        self.names, self.lab_events = {}, []
        self.stored = defaultdict(dict)  # by (step, root): the first time in ms, by node id
        self.applied = defaultdict(set)  # by (step, stage index, root): the node ids
        self.forgeries, self.hops = defaultdict(set), defaultdict(list)
        for path in sorted(directory.glob("*/*/events.jsonl")):
            (self.read_worker if path.parent.parent.name == "workers" else self.read_lab_node)(path)

    def read_lab_node(self, path):
        for event in iterate_events(path):
            subject = event.get("step", event.get("flagged_id"))
            if event["event"] in LAB_EVENTS and subject is not None:
                self.lab_events.append((event["event"], path.parent.name, subject, round(event["time"], 3)))

    def read_worker(self, path):
        forward_passes = {}
        for event in iterate_events(path):
            kind, node_id = event["event"], event["node_id"]
            if kind in ("forward", "backward"):
                self.add_pass(event, forward_passes)
            elif kind == "step_stored":
                time_ms = int(1000 * (event["time"] - self.origin_time))
                self.stored[event["step"], get_prefix(event["weights_root"])].setdefault(node_id, time_ms)
            elif kind == "step_applied":
                self.applied[event["step"], event["stage_index"], get_prefix(event["weights_root"])].add(node_id)
            elif kind == "cheated" and event.get("value") and not event.get("is_equivocated"):
                field = next((field for field in ("batch_id", "sequence") if field in event), "saved_step")
                self.forgeries[node_id, event["value"], field].add((event[field], event["saved_step"]))
            if node_id:
                self.names[node_id] = path.parent.name
        for key, (weights_step, has_backward) in forward_passes.items():
            if not has_backward:
                self.add_hop(*key, 0, weights_step, None)

    def add_pass(self, event, forward_passes):
        """A row has both passes of a hop, and its two neighbours in place of the path."""
        stage_index, weights_step = event["stage_index"], event["weights_step"]
        path = (0, *formats.unpack_ids(bytes.fromhex(event["path"])), 0)
        key = event["node_id"], stage_index, event["batch_id"], event["lease_step"], path[stage_index]
        if event["event"] == "forward":
            forward_passes[key] = weights_step, False
        else:
            forward_step = forward_passes.get(key, (weights_step,))[0]  # The last stage records one pass.
            forward_passes[key] = forward_step, True
            self.add_hop(*key, path[stage_index + 2], forward_step, weights_step)

    def add_hop(self, node_id, stage_index, batch_id, lease_step, predecessor_id, successor_id, forward, backward):
        offsets = forward - lease_step, 0 if backward is None else backward - lease_step
        row = batch_id, lease_step, predecessor_id, successor_id, backward is not None, *offsets
        self.hops[node_id, stage_index].append(row)

    def list_checkpoints(self):
        """Return the names of the workers that have an intact and synced file, by its root."""
        names = defaultdict(list)
        for path in self.directory.glob("workers/*/stage-*/checkpoints/*/*.blob"):
            is_synced = not path.stat().st_mode & UNSYNCED_MODE_BIT
            if is_synced and formats.is_blob_intact(path.read_bytes(), bytes.fromhex(path.stem)):
                names[get_prefix(path.stem)].append(path.parents[3].name)
        return names

    def summarize_store(self, objects_directory):
        """Return the content hashes of the intact entries and records, and the write times of the intact steps."""
        entries, records, files = [], [], []
        for path in objects_directory.glob("log/*/[0-9]*"):
            if (data := formats.read_object(objects_directory, path)) is not None:
                entries.append((int(path.name.split("-")[0]), hash_bytes(data)[:PREFIX_SIZE]))
        for path in objects_directory.glob("records/*/[0-9a-f]*"):
            if (data := formats.read_object(objects_directory, path)) is not None:
                records.append(hash_bytes(data)[:PREFIX_SIZE])
        for path in objects_directory.glob("steps/*/*/*"):
            data, root = formats.read_stored_file(objects_directory, path), path.name.split("-")[1]
            if data and formats.is_blob_intact(data, bytes.fromhex(root)):
                key = int(path.parent.name), int(path.parents[1].name), get_prefix(root)
                files.append((*key, int(1000 * ((path / "000000").stat().st_mtime - self.origin_time))))
        evidence_paths = objects_directory.glob("evidence/*")
        evidence = [
            get_prefix(path.name) for path in evidence_paths if formats.read_stored_file(objects_directory, path)
        ]
        return {"entries": encode_rows(entries), "records": records, "files": encode_rows(files), "evidence": evidence}

    def find_stores(self):
        """At their end, lifecycle.py and the testbed copy a bucket into a directory."""
        if (self.directory / "bucket").exists():
            return {"bucket": self.directory / "bucket/store/objects"}
        paths = {path.parents[1].name: path for path in self.directory.glob("lab/*/store/objects")}
        has_bucket = self.manifest and self.manifest["scenario"]["swarm"]["store"] == "s3"
        return {"bucket": paths["coordinator-0"]} if has_bucket else paths

    def compress_hops(self, period):
        samples = {
            key: [(row[0] // period, *row[1:]) for row in rows if not row[0] % period]
            for key, rows in self.hops.items()
        }
        return compress_value([(*key, encode_rows(rows)) for key, rows in samples.items()])

    def encode_summary(self, limit_bytes=float("inf"), period=1):
        facts = compress_value(
            {
                "origin_time": self.origin_time,
                "is_simulated": self.manifest.get("is_simulated", False),
                "history": self.history,
                "names": self.names,
                "lab_events": self.lab_events,
                "stored": sorted((*key, list(times.items())) for key, times in self.stored.items()),
                "applied": sorted((*key, sorted(node_ids)) for key, node_ids in self.applied.items()),
                "forgeries": [(*key, encode_rows(rows)) for key, rows in self.forgeries.items()],
                "checkpoints": self.list_checkpoints(),
                "stores": {name: self.summarize_store(path) for name, path in self.find_stores().items()},
            }
        )
        pass_bytes = max(limit_bytes - len(facts), MIN_PASS_BYTES)
        while len(hops := self.compress_hops(period)) > pass_bytes:
            period *= 2
        return msgspec.msgpack.encode((facts, period, hops))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run_directory", type=Path)
    parser.add_argument("output_file", type=Path)
    parser.add_argument("--limit-kib", type=int, default=250)
    parser.add_argument("--min-period", type=int, default=1, help="a power of two; of the batches that have events")
    options = parser.parse_args()
    data = MachineSummary(options.run_directory).encode_summary(options.limit_kib << 10, options.min_period)
    options.output_file.parent.mkdir(parents=True, exist_ok=True)
    options.output_file.write_bytes(data)
    print(f"Wrote {len(data) >> 10} KiB to {options.output_file}.")


if __name__ == "__main__":
    main()
