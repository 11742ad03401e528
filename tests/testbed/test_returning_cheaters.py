"""The launcher restarts a dismissed cheater with an empty disk and a new account."""

import asyncio

import msgspec

from swarmpipe.testbed.launch.machine import Machine
from swarmpipe.testbed.launch.preparation import LOOPBACK, prepare_lab
from swarmpipe.testbed.layout import get_log_path, get_node_directory
from swarmpipe.testbed.node.processes import USER_ERROR_EXIT_CODE, NodeProcess
from swarmpipe.testbed.plan import create_plan
from swarmpipe.testbed.scenario import Scenario


class UnstartedProcess(NodeProcess):
    def send_signal(self, signal_number):
        pass


class RecordingForkserver:
    def __init__(self):
        self.launches = asyncio.Queue()

    async def start_process(self, launch):
        self.launches.put_nowait(launch)
        return UnstartedProcess(launch.name, 0)

    async def follow_processes(self, handle_stop, handle_exit):
        self.handle_exit = handle_exit
        await asyncio.Future()


def test_dismissed_cheater_returns_with_empty_disk_and_new_account(tmp_path):
    values = {
        "duration_s": 1,
        "run": {"model": "tiny", "stage_count": 2},
        "swarm": {"replicas_per_stage": 3},
        "cheaters": [{"strategy": "random_update", "return_after_s": 0}],
    }
    scenario = msgspec.convert(values, Scenario)
    manifest, plan = prepare_lab(tmp_path, scenario, [LOOPBACK], None), create_plan(scenario)
    (name,) = (name for name, node in plan.nodes.items() if node.cheat)
    key_path = get_node_directory(tmp_path, name) / "node.key"
    get_log_path(tmp_path, name).parent.mkdir()
    get_log_path(tmp_path, name).write_text("the run refuses this machine")

    async def list_accounts():
        forkserver = RecordingForkserver()
        machine = Machine(tmp_path, manifest, plan, forkserver, print)
        follower = asyncio.create_task(machine.follow_processes())
        await asyncio.sleep(0)
        await machine.start_node(name)
        accounts = [(await forkserver.launches.get()).account]
        for _ in range(2):
            key_path.write_text("flagged key")
            machine.processes[name].exit_code = USER_ERROR_EXIT_CODE
            forkserver.handle_exit(machine.processes[name])
            accounts.append((await forkserver.launches.get()).account)
            assert not key_path.exists()
        follower.cancel()
        return accounts

    assert asyncio.run(list_accounts()) == [name, f"{name}.1", f"{name}.2"]
