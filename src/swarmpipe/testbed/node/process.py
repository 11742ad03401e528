"""The body of a forked node: a production process behind a shaped link and the testbed's fault hooks."""

import asyncio
import signal
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from swarmpipe.coordinator.process import Coordinator, CoordinatorSettings
from swarmpipe.coordinator.supervisor_host import SupervisorHost
from swarmpipe.native.kernels import INSTRUCTION_SETS, restrict_kernels
from swarmpipe.operations.fencing import claim_store
from swarmpipe.operations.service import OperatorService
from swarmpipe.protocol.invite import parse_invite
from swarmpipe.protocol.session_messages import Heartbeat
from swarmpipe.referee.process import Referee, RefereeSettings
from swarmpipe.testbed.cheaters.factory import CheatPlan, create_cheater_class
from swarmpipe.testbed.emulation.compute import create_emulated_thread_class
from swarmpipe.testbed.emulation.link import EmulatedLink
from swarmpipe.testbed.emulation.window import compute_emulated_window_bytes
from swarmpipe.testbed.history import get_true_time
from swarmpipe.testbed.layout import get_node_directory
from swarmpipe.testbed.node.conditions import RELOAD_SIGNAL, load_conditions
from swarmpipe.testbed.node.injection import Injector
from swarmpipe.testbed.node.meters import install_meters
from swarmpipe.testbed.node.processes import NodeLaunch
from swarmpipe.testbed.node.run_view_service import RunViewService
from swarmpipe.testbed.plan import Plan
from swarmpipe.testbed.shaper import LinkSettings, ShapedLink
from swarmpipe.worker.compute import ComputeThread
from swarmpipe.worker.fetch_budget import FetchBudget
from swarmpipe.worker.process import Worker
from swarmpipe.worker.replica import Replica
from swarmpipe.worker.settings import WorkerSettings


async def run_node(directory: Path, plan: Plan, launch: NodeLaunch) -> None:
    """The forkserver blocks RELOAD_SIGNAL and SIGTERM, so that one sent during start-up waits for its handler."""
    node, loop = plan.nodes[launch.name], asyncio.get_running_loop()
    node_directory = get_node_directory(directory, node.name)
    link_settings = LinkSettings(node.name, node.upload_mbps, node.download_mbps, node.rtt_ms, node.role != "worker")
    link = EmulatedLink(link_settings, plan.scenario) if plan.scenario.emulation else ShapedLink(link_settings)
    node_link = link if plan.scenario.swarm.shape_links else None
    injector = Injector(directory, node.name)

    def reload_conditions() -> None:
        conditions = load_conditions(directory)
        injector.apply_conditions(conditions)
        link.set_blocked(*conditions.find_blocked_names(node.name, plan.nodes))
        rates = [event.upload_mbps for event in conditions.find_events("throttle", node.name)]
        link.set_upload_mbps(min(filter(None, rates), default=node.upload_mbps))

    reload_conditions()
    loop.add_signal_handler(RELOAD_SIGNAL, reload_conditions)
    with injector.install_hooks(), install_meters(link):
        process: Coordinator | SupervisorHost | Referee | Worker
        if node.role == "coordinator":
            process = Coordinator(
                CoordinatorSettings(
                    directory=node_directory,
                    listen_host=launch.listen_host,
                    etcd_endpoints=launch.etcd_endpoints,
                    dataset=launch.dataset,
                    is_verbose=True,
                ),
                node_link,
            )
            OperatorService(process)
            process.on_start += [RunViewService(process).register_handler, claim_store]
        elif node.role == "supervisor":
            process = SupervisorHost(
                CoordinatorSettings(
                    directory=node_directory, listen_host=launch.listen_host, dataset=launch.dataset, is_verbose=True
                ),
                node_link,
            )
        elif node.role == "referee":
            process = Referee(
                RefereeSettings(
                    directory=node_directory,
                    listen_host=launch.listen_host,
                    dataset=launch.dataset,
                    thread_count=plan.scenario.swarm.thread_count,
                    is_verbose=True,
                ),
                node_link,
            )
        else:
            settings = WorkerSettings(
                directory=node_directory,
                invite=parse_invite(launch.invite),
                listen_host=launch.listen_host,
                listen_port=launch.listen_port,
                advertised_host=launch.advertised_host,
                account=launch.account,
                host_id=node.host_id,
                stage_index=node.stage_index,
                thread_count=plan.scenario.swarm.thread_count,
                device=select_kernels(node.kernels),
                forfeits_audits=bool(node.cheat),  # A held check would end its cheating.
                is_verbose=True,
            )
            process = create_worker_class(plan, node.name, injector, link)(settings, node_link)
            loop.add_signal_handler(signal.SIGTERM, process.leave, True)
        signal.pthread_sigmask(signal.SIG_SETMASK, ())
        await process.run()


def create_worker_class(plan: Plan, name: str, injector: Injector, link: ShapedLink | None) -> type[Worker]:
    node = plan.nodes[name]
    worker_class = Worker
    if plan.scenario.emulation:
        thread_class = create_emulated_thread_class(plan.scenario, node.slowdown, node.gflops)
        worker_class = create_slow_worker_class(thread_class, link)
    elif node.slowdown != 1:
        worker_class = create_slow_worker_class(create_slow_thread_class(node.slowdown), link)
    if (cheat := node.cheat) is None:
        return worker_class

    def is_active() -> bool:
        origin_time = injector.conditions.origin_time
        return cheat.probability > 0 and origin_time is not None and get_true_time() >= origin_time + cheat.start_s

    def get_partner_ids() -> set[int]:
        node_ids = injector.conditions.coalition_ids
        return {node_ids[partner] for partner in node.partner_names if partner in node_ids}

    seed = plan.scenario.seed * len(plan.nodes) + node.index
    return create_cheater_class(
        worker_class, CheatPlan(cheat.strategy, cheat.probability, is_active, get_partner_ids, seed)
    )


def select_kernels(kernels: str) -> str:
    """Emulate another CPU in this process. Return the device to request."""
    if kernels in INSTRUCTION_SETS:
        restrict_kernels(kernels)
    return "cuda" if kernels == "cuda" else "cpu"


def create_slow_thread_class(slowdown: float) -> type[ComputeThread]:
    """Return a compute thread that sleeps after each job, in proportion to the job's CPU time."""

    class SlowComputeThread(ComputeThread):
        def execute(self, job: Callable[[], Any]) -> Any:
            start_s = time.thread_time()
            result = super().execute(job)
            time.sleep((slowdown - 1) * (time.thread_time() - start_s))
            return result

        def get_cpu_time(self) -> float:
            return slowdown * time.thread_time()

    return SlowComputeThread


def create_slow_worker_class(thread_class: type[ComputeThread], link: ShapedLink | None) -> type[Worker]:
    class SlowReplica(Replica):
        compute_class = thread_class

        async def run(self) -> None:
            if isinstance(link, EmulatedLink):
                link.set_stage(self.context.stage_index)
                self.round_bytes = round(link.round_bytes)
                # Sketches keep their real size, which would exhaust the budget of a tiny stage and stall its replays.
                self._replica_budget = FetchBudget(sys.maxsize)
                self.averager.compute_window = partial(compute_emulated_window_bytes, link, self.context.layout)
            await super().run()

        def create_heartbeat(self) -> Heartbeat:
            """A round's schedule divides the real size of a contribution by the reported upload_rate."""
            heartbeat = super().create_heartbeat()
            if not isinstance(link, EmulatedLink):
                return heartbeat
            upload_rate = heartbeat.pipeline.upload_rate * link.tensor_weight / link.contribution_weight
            return replace(heartbeat, pipeline=replace(heartbeat.pipeline, upload_rate=upload_rate))

    class SlowWorker(Worker):
        replica_class = SlowReplica

    return SlowWorker
