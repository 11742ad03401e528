"""Times what every process of the lab spends on one step's log entries, with 10,008 workers and 960 tiles a stage.

python -m benchmarks.lab_cost.replay [--step-count 60] [--profile FILE]

50,000 nodes are admitted. Each figure is the median CPU time of the last ten steps, when escrows are full.
"""

import argparse
import contextlib
import cProfile
import gc
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import psutil

from benchmarks.synthetic_log import SyntheticLog
from swarmpipe.config.defaults import create_config
from swarmpipe.coordinator.process import YOUNG_COLLECTION_THRESHOLD
from swarmpipe.protocol.encoding import encode
from swarmpipe.runlog.decoding import decode_record
from swarmpipe.runlog.entries import LOG_FORMAT_VERSION, RunCreated
from swarmpipe.runlog.replica import Replay
from swarmpipe.storage.archive import Archive

WORKER_COUNT = 10_008
NODE_COUNT = 50_000
JOINER_COUNT = 70  # in each step: 15% an hour, at 170 s a step
TILE_COUNT = 960
MEASURED_STEP_COUNT = 10


def measure_steps(archive, step_count, profile):
    config = create_config({"model": "tiny", "stage_count": 24, "step_interval_s": 170})
    archive.append_entries(0, [encode(RunCreated(LOG_FORMAT_VERSION, config, 1 << 40, b""))])
    replay, times = Replay(archive), defaultdict(list)
    log = SyntheticLog(replay.state, WORKER_COUNT, JOINER_COUNT, step_count)

    def measure(name, function, *arguments):
        start_s = time.process_time()
        result = profile.runcall(function, *arguments) if profile and is_measured else function(*arguments)
        times[name] += [time.process_time() - start_s] * is_measured
        return result

    for step in range(step_count):
        is_measured = step >= step_count - MEASURED_STEP_COUNT
        for entry, records in log.iterate_step(is_full=True, tile_count=TILE_COUNT):
            if not records:
                replay.apply_entry(entry, records)
                continue
            blobs = measure("encode the records (leader)", list, map(encode, records))
            records = measure("decode the records", list, map(decode_record, blobs))
            measure("check the records (leader)", list, map(replay.state.find_record_fault, records))
            measure("apply, before the workers are told", replay.begin_entry, entry, records)
            measure("apply, afterwards", replay.complete_entry, entry)
        if step == 0:
            for entry, records in log.iterate_admissions(range(replay.state.next_node_id, NODE_COUNT)):
                replay.apply_entry(entry, records)
        if replay.is_snapshot_due:
            measure("write a snapshot (thread)", measure("encode a snapshot", replay._prepare_snapshot))
            replay._confirm_snapshot()
            print(f"step {step}: {psutil.Process().memory_info().rss / 1e6:.0f} MB resident", flush=True)
    for name, values in times.items():
        if values:
            print(f"{name}: {1000 * statistics.median(values):.0f} ms, in {len(values)} of {MEASURED_STEP_COUNT} steps")
    print(f"all: {1000 * sum(map(sum, times.values())) / MEASURED_STEP_COUNT:.0f} ms a step")
    print(f"records: {sum(map(len, blobs)) / 1e6:.2f} MB a step")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--step-count", type=int, default=60)
    parser.add_argument("--profile", type=Path, help="write cProfile's statistics of the measured steps")
    arguments = parser.parse_args()
    gc.freeze()
    gc.set_threshold(YOUNG_COLLECTION_THRESHOLD)
    profile = cProfile.Profile() if arguments.profile else None
    with tempfile.TemporaryDirectory() as directory, contextlib.closing(Archive(Path(directory) / "a")) as archive:
        measure_steps(archive, arguments.step_count, profile)
        print(f"archive without records: {sum(path.stat().st_size for path in Path(directory).iterdir()) / 1e6:.0f} MB")
    if profile:
        profile.dump_stats(arguments.profile)


if __name__ == "__main__":
    main()
