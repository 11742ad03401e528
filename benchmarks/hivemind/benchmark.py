"""Train a SWARM-style pipeline on hivemind and print its held-out loss curve, then one JSON line. See run.sh."""

import argparse
import contextlib
import json
import os
import signal
import statistics
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import msgspec
import psutil
from evaluation import evaluate_snapshots
from node import NodeSpecification
from process_group import ProcessGroup
from settings import MODEL_CONFIG, WORKER_COUNT, Settings, parse_settings

from swarmpipe.data.dataset import Dataset
from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus

CORE_COUNT = 16  # 12 for workers, 3 for trainers, 1 for the delay line
TRAINER_CORE_COUNT = 3
BOOTSTRAP_HOST_INDEX, FIRST_WORKER_HOST_INDEX = 1, 2


def run_swarm(options: argparse.Namespace, settings: Settings, output_directory: Path) -> tuple[list[float], dict]:
    """Train for settings.duration_s. Return each microbatch's completion time since the start, and diagnostics."""
    cores = sorted(os.sched_getaffinity(0))[:CORE_COUNT]
    with contextlib.ExitStack() as exit_stack:

        def start_node(script_name, process_index, host_index, core_index, bootstrap_address):
            address = f"{options.subnet}.{host_index}"
            specification = NodeSpecification(
                settings, process_index, address, bootstrap_address, str(output_directory)
            )
            node = ProcessGroup(
                script_name, specification, f"{options.namespace_prefix}{host_index}", cores[core_index]
            )
            exit_stack.callback(node.terminate_processes)
            return node

        address = start_node("node", 0, BOOTSTRAP_HOST_INDEX, WORKER_COUNT, None).wait_for_event("ready")["address"]
        workers, trainers = [], []
        for index in range(WORKER_COUNT):
            host_index, trainer_core_index = FIRST_WORKER_HOST_INDEX + index, WORKER_COUNT + index % TRAINER_CORE_COUNT
            workers.append(start_node("worker", index, host_index, index, address))
            trainers.append(start_node("trainer", index, host_index, trainer_core_index, address))
        for node in workers + trainers:
            node.wait_for_event("ready")

        initial_bytes, start_time = [worker.read_uploaded_bytes() for worker in workers], time.time()
        for node in workers + trainers:
            node.send_start_time(start_time)
        psutil.cpu_percent(percpu=True)
        time.sleep(settings.duration_s)
        cpu_percent = psutil.cpu_percent(percpu=True)
        upload_mbps = [
            round((worker.read_uploaded_bytes() - byte_count) * 8e-6 / settings.duration_s)
            for worker, byte_count in zip(workers, initial_bytes, strict=True)
        ]
        for worker in workers:
            worker.wait_for_event("saved")
        if failed_nodes := [node for node in workers + trainers if node.process.poll() is not None]:
            raise RuntimeError(f"a node exited during the run:\n{failed_nodes[0].log_path.read_text()}")

    def collect_events(nodes, kind):
        return [event for node in nodes for event in node.read_events(kind)]

    microbatches, averaging_calls = collect_events(trainers, "microbatch"), collect_events(workers, "averaging")
    return [event["time"] - start_time for event in microbatches], {
        "median_latency_s": round(statistics.median(event["seconds"] for event in microbatches), 2),
        "rpc_error_count": len(collect_events(trainers, "rpc_error")),
        "averaging_group_size_counts": Counter(event["group_size"] for event in averaging_calls),
        "cpu_percent_by_core": [round(cpu_percent[core]) for core in cores],
        "upload_mbps_by_host": upload_mbps,
    }


def measure_training(options: argparse.Namespace, settings: Settings, output_directory: Path) -> dict:
    prepare_stdlib_corpus(output_directory / "dataset")
    dataset = Dataset.open(str(output_directory / "dataset"))
    completion_times, diagnostics = run_swarm(options, settings, output_directory)
    microbatch_tokens = settings.microbatch_size * MODEL_CONFIG.model.sequence_length
    losses, curve = evaluate_snapshots(settings, dataset, output_directory), []
    print("seconds      tokens  mean of replicas  single replica")
    for elapsed_s, (loss, replica_loss) in zip(settings.list_snapshot_times(), losses, strict=True):
        token_count = microbatch_tokens * sum(completion_s <= elapsed_s for completion_s in completion_times)
        print(f"{elapsed_s:7.0f} {token_count:11,} {loss:17.4f} {replica_loss:15.4f}", flush=True)
        curve.append([round(elapsed_s, 1), token_count, round(loss, 4)])
    return {
        "settings": msgspec.to_builtins(settings),
        "dataset_digest": dataset.digest.hex()[:16],
        **diagnostics,
        "seconds_tokens_loss": curve,
        "tokens_per_s": round(token_count / settings.duration_s),
        "single_replica_loss": round(replica_loss, 4),
        "heldout_loss": round(loss, 4),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--namespace-prefix", required=True, help="set by run.sh")
    parser.add_argument("--subnet", required=True, help="set by run.sh")
    parser.add_argument("--output-directory", type=Path, help="an empty directory that keeps logs and snapshots")
    options, settings = parse_settings(parser)
    if len(os.sched_getaffinity(0)) < CORE_COUNT:
        parser.error(f"{len(os.sched_getaffinity(0))} cores are available; expected at least {CORE_COUNT}")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with tempfile.TemporaryDirectory(prefix="swarmpipe-baseline-") as temporary_directory:
        result = measure_training(options, settings, options.output_directory or Path(temporary_directory))
    print(json.dumps(result, separators=(",", ":")))


if __name__ == "__main__":
    main()
