"""Kills the whole lab under 5,000 workers' sessions, restarts it, and times their return.

python -m benchmarks.lab_cost.returns [--worker-count 5000] [--host-count 12] [--outage-s 20] [--starve 6]

The lab's processes, the sessions and their TLS connections are real. The run is paused, so a worker has only a session.
With --starve N, the coordinators share one core with busy loops, so that each has 1/N of it.
"""

import argparse
import asyncio
import contextlib
import os
import queue
import random
import time

from nacl.signing import SigningKey

from benchmarks.lab_cost.lab import (
    COORDINATOR_COUNT,
    FORK,
    STAGE_COUNT,
    create_lab,
    fork_processes,
    print_usage,
    run_lab_process,
)
from swarmpipe.protocol.contact import COORDINATORS, FIRST_WORKER_ID, Contact
from swarmpipe.protocol.session_messages import FlowControl, Heartbeat, StageView, Wiring
from swarmpipe.runlog import entries
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.transport import endpoint as endpoint_module
from swarmpipe.transport.certificates import Credentials
from swarmpipe.transport.endpoint import Endpoint
from swarmpipe.worker.session import Session

CLIENT_PROCESS_COUNT = 20  # With more than a few hundred sessions each, these would be the bottleneck.
ADMISSION_COUNT = 2500  # in one entry
START_S = 20  # for the first registrations
TIMEOUT_S = 60


async def run_sessions(lab, seeds, welcomes):
    authority = lab.load_authority()
    endpoint_module.control_uplink = lambda *_: asyncio.sleep(0)  # Thousands of these timers would fill the machine.

    async def run_session(node_id, seed):
        certificate = authority.issue(bytes(SigningKey(seed).verify_key), node_id, "worker")
        directory = lab.path.parent / "workers" / str(node_id)
        endpoint = Endpoint(Credentials.save(directory, seed, certificate, authority.certificate_pem))
        for message_type in (FlowControl, StageView, Wiring):
            endpoint.register(message_type, lambda *_: None, COORDINATORS)
        await asyncio.sleep(random.uniform(0, START_S))
        contact = Contact(node_id, "127.0.0.1", 1)  # Nothing dials it.
        await Session(endpoint, lab.description.coordinators, 1).run(
            lambda: asyncio.sleep(0, contact),
            lambda _: welcomes.put((node_id, time.monotonic())),
            lambda: Heartbeat(-1, 1.0, 0.0, is_accepting=True),
        )

    await asyncio.gather(*map(run_session, seeds, seeds.values()))


def wait_for_welcomes(welcomes, worker_count, start_time):
    """Return the sorted seconds from start_time to each worker's latest welcome, and the number of welcomes."""
    times, count = {}, 0
    while len(times) < worker_count:
        node_id, welcome_time = welcomes.get(timeout=TIMEOUT_S)
        if welcome_time > start_time:
            times[node_id], count = welcome_time - start_time, count + 1
    return sorted(times.values()), count


def print_welcomes(name, times, count):
    first, median, high = (times[int(fraction * len(times))] for fraction in (0, 0.5, 0.9))
    durations = f"first after {first:.1f} s, 50% {median:.1f} s, 90% {high:.1f} s, last {times[-1]:.1f} s"
    print(f"{name}: {count} welcomes; {durations}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--worker-count", type=int, default=5000)
    parser.add_argument("--host-count", type=int, default=12)
    parser.add_argument("--outage-s", type=float, default=20)
    parser.add_argument("--starve", type=int, default=0)
    arguments = parser.parse_args()
    shared_core, *other_cores = sorted(os.sched_getaffinity(0))
    if arguments.starve:
        os.sched_setaffinity(0, other_cores)
    seeds = {FIRST_WORKER_ID + index: os.urandom(32) for index in range(arguments.worker_count)}
    nodes = [
        entries.NodeRecord(key, bytes(SigningKey(seed).verify_key), str(key), b"", str(key), key % STAGE_COUNT)
        for key, seed in seeds.items()
    ]

    async def admit_nodes(coordinator):
        state = coordinator.state
        while len(state.nodes) < len(nodes):
            await asyncio.sleep(0.1)
            if coordinator.is_leader and len(state.supervisor_hosts) == arguments.host_count:
                for entry in (entries.RunStarted(), entries.PauseChanged(True)):
                    await coordinator.log.append(lambda entry=entry: (entry, []))
                part = nodes[len(state.nodes) :][:ADMISSION_COUNT]
                await coordinator.log.append(lambda part=part: (entries.NodesAdmitted(part), []))

    async def run_process(item):
        if arguments.starve and (item is None or item.etcd_endpoints):
            os.sched_setaffinity(0, [shared_core])
        while item is None:
            pass
        await run_lab_process(item, usages, admit_nodes)

    with create_lab(arguments.host_count) as settings, contextlib.ExitStack() as clients:
        lab, welcomes, usages = LabDirectory.open(settings[0].directory), FORK.Queue(), FORK.Queue()
        settings += [None] * (arguments.starve - COORDINATOR_COUNT)
        with fork_processes(run_process, settings):
            groups = [dict(list(seeds.items())[i::CLIENT_PROCESS_COUNT]) for i in range(CLIENT_PROCESS_COUNT)]
            clients.enter_context(fork_processes(lambda group: run_sessions(lab, group, welcomes), groups))
            print_welcomes("start", *wait_for_welcomes(welcomes, len(seeds), time.monotonic()))
        time.sleep(arguments.outage_s)
        start_time, usages, samples = time.monotonic(), FORK.Queue(), []
        with fork_processes(run_process, settings):
            times, count = wait_for_welcomes(welcomes, len(seeds), start_time)
            with contextlib.suppress(queue.Empty):
                while (usage := usages.get(timeout=1)).time < start_time + times[-1]:
                    samples.append(usage)
    print_usage(samples)
    print_welcomes("return", times, count)


if __name__ == "__main__":
    main()
