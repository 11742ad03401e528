"""Run `authority` once and copy its directory to every machine. Then start one `coordinator` and the replicas."""

import argparse
import json
import tempfile
from pathlib import Path

from benchmarks.averaging.coordinator import Experiment, run_coordinator
from benchmarks.averaging.replica import run_replica
from swarmpipe.config.defaults import create_config
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, FIRST_WORKER_ID, Contact
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.transport.certificates import CertificateAuthority


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.averaging", description=__doc__)
    parser.add_argument("--authority-directory", type=Path, required=True)
    parser.add_argument("--coordinator-port", type=int, default=7400)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("authority")
    replica = commands.add_parser("replica")
    replica.add_argument("--index", type=int, required=True, help="it listens on coordinator-port + 1 + index")
    replica.add_argument("--coordinator-host", required=True)
    coordinator = commands.add_parser("coordinator")
    coordinator.add_argument("--config", type=json.loads, default={}, help="JSON overrides of the 20b preset")
    coordinator.add_argument("--replica-count", type=int, default=150)
    coordinator.add_argument("--round-count", type=int, default=1)
    coordinator.add_argument("--aggregator-fraction", type=float, default=1.0)
    coordinator.add_argument("--departure-times-s", type=float, nargs="*", default=[10.0, 30.0, 50.0])
    coordinator.add_argument("--upload-mbps", type=float, default=40.0, help="0 leaves shaping to the network")
    coordinator.add_argument("--download-mbps", type=float, default=200.0)
    coordinator.add_argument(
        "--rtt-ms", type=float, nargs=2, default=[50.0, 200.0], help="0 0 uses that of the network"
    )
    coordinator.add_argument("--slow-fraction", type=float, default=0.0, help="of replicas with half the upload rate")
    coordinator.add_argument("--limited-fraction", type=float, default=0.0, help="of replicas with 200 connections")
    coordinator.add_argument("--busy", action="store_true", help="each replica also multiplies matrices throughout")
    coordinator.add_argument("--hop-interval-s", type=float, default=0.0, help="0 sends no activations or gradients")
    coordinator.add_argument("--memoized", action="store_true", help="see memoization.py")
    coordinator.add_argument(
        "--time-scale", type=float, default=1.0, help="slows the links and the memoized computations, to spare the CPU"
    )
    coordinator.add_argument("--seed", type=int, default=0)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    authority, port = arguments.authority_directory, arguments.coordinator_port
    if arguments.command == "authority":
        return CertificateAuthority.create("averaging benchmark").save(authority)
    with tempfile.TemporaryDirectory() as directory:
        if arguments.command == "replica":
            coordinator = Contact(FIRST_COORDINATOR_ID, arguments.coordinator_host, port)
            node_id, listen_port = FIRST_WORKER_ID + arguments.index, port + 1 + arguments.index
            return run_event_loop(run_replica(node_id, coordinator, listen_port, authority, Path(directory)))
        scale = arguments.time_scale
        experiment = Experiment(
            config=create_config({"model": "20b", "stage_count": 24, "audit_rate": 0, **arguments.config}),
            replica_count=arguments.replica_count,
            round_count=arguments.round_count,
            aggregator_fraction=arguments.aggregator_fraction,
            departure_times_s=arguments.departure_times_s,
            upload_mbps=arguments.upload_mbps / scale or None,
            download_mbps=arguments.download_mbps / scale,
            rtt_range_ms=(scale * arguments.rtt_ms[0], scale * arguments.rtt_ms[1]),
            slow_fraction=arguments.slow_fraction,
            limited_fraction=arguments.limited_fraction,
            is_busy=arguments.busy,
            hop_interval_s=arguments.hop_interval_s,
            memoized_time_scale=arguments.memoized * scale,
            seed=arguments.seed,
        )
        run_event_loop(run_coordinator(experiment, port, authority, Path(directory)))


if __name__ == "__main__":
    main()
