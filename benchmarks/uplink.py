"""Account for the uplinks of each stage in a finished run, in percent of their capacity.

    python benchmarks/headline.py --output-directory /tmp/run && python benchmarks/uplink.py /tmp/run

The period is the last two thirds of the run, without its final sample. Workers must keep their stages.
"""

import argparse
import json
from collections import Counter, defaultdict
from pathlib import Path

from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.transport.link import PACKET_HEADER_BYTES, SEGMENT_BYTES

HEADER_SHARE = PACKET_HEADER_BYTES / SEGMENT_BYTES + 25 / 16384  # TCP/IP, then a TLS record with its fragment header
CATEGORIES = {
    "Forward": "activations",
    "Backward": "gradients",
    "Contribute": "contributions",
    "Publish": "publications",
    "FetchChunks": "audits_and_screens",
}


def measure_worker(path):
    """Return the worker's stage index, and its bytes and passes a second by name."""
    events = list(map(json.loads, path.read_text().splitlines()))
    stage_index = next(event["stage_index"] for event in events if event["event"] == "synced")
    samples = [event for event in events if event["event"] == "usage"]
    first, last = samples[len(samples) // 3], samples[-3]
    counts = Counter(last["sent_bytes"]) - Counter(first["sent_bytes"])
    counts["hops"] = last["backward_count"] - first["backward_count"]
    return stage_index, Counter({name: count / (last["time"] - first["time"]) for name, count in counts.items()})


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run_directory", type=Path)
    parser.add_argument("--upload-mbps", type=float, default=40, help="the mean of the workers")
    arguments = parser.parse_args()
    config = json.loads((arguments.run_directory / "report.json").read_text())["config"]
    microbatch_tokens = config["microbatch_size"] * config["sequence_length"]
    stages = defaultdict(list)
    for path in arguments.run_directory.glob(f"workers/*/{EVENTS_FILE_NAME}"):
        stage_index, rates = measure_worker(path)
        stages[stage_index].append(rates)
    for stage_index, workers in sorted(stages.items()):
        rates, capacity = sum(workers, Counter()), len(workers) * arguments.upload_mbps * 125_000
        token_rate = rates.pop("hops") * microbatch_tokens
        shares = {category: rates.pop(name, 0) / capacity for name, category in CATEGORIES.items()}
        shares["other"] = rates.total() / capacity
        shares["headers"] = HEADER_SHARE * sum(shares.values())
        shares["idle"] = 1 - sum(shares.values())
        bits = [8 * shares[name] * capacity / token_rate / config["width"] for name in ("activations", "gradients")]
        print(
            f"stage={stage_index} tokens_per_s={token_rate:.0f} bits={bits[0]:.2f}+{bits[1]:.2f}",
            *(f"{name}={100 * share:.1f}" for name, share in shares.items()),
        )


if __name__ == "__main__":
    main()
