import signal

import pytest

from tests.cli.commands import capture_command, get_error, run_command
from tests.cli.deployment import Deployment

pytestmark = pytest.mark.swarm


def test_supervisor_host_trains_and_is_replaced_by_a_newer_directory(tmp_path, dataset):
    with Deployment(tmp_path, dataset, settings="step_interval_s = 1.0\n") as run:

        def create_arguments(name, address, index=0):
            options = ("--index", index, "--address", address, "--output-directory", run.lab / name)
            return "admin", "add-supervisor", run.lab / "coordinator-0", *options

        def wait_for_hosts(*addresses):
            run.wait_for_status(lambda status: tuple(row["address"] for row in status["supervisor_hosts"]) == addresses)

        first_address, second_address = (f"127.0.0.1:{run.port + offset}" for offset in (4, 5))
        assert "must be below 32" in get_error(*create_arguments("supervisor-0", first_address, index=32))
        assert "cannot be dialled" in get_error(*create_arguments("supervisor-0", "0.0.0.0:7470"))
        assert "another process" in get_error(*create_arguments("supervisor-0", f"127.0.0.1:{run.port}"))
        run.start_lab("coordinator-0", "referee", "relay-0")
        run.wait_for_status(bool)
        run_command(*create_arguments("supervisor-0", first_address))
        assert not (run.lab / "supervisor-0" / "authority").exists()
        assert "role='supervisor'; expected 'coordinator'" in get_error("coordinator", run.lab / "supervisor-0")
        run.start_lab("supervisor-0")
        run.wait_until(lambda: "supervising stages [0, 1]" in run.read_log("supervisor-0"))
        run.start_lab_workers()
        run.wait_for_status(lambda status: status["token_count"])
        run.wait_until(lambda: f"{first_address} (" in capture_command("status", run.lab)[1])

        run_command(*create_arguments("supervisor-new", second_address))
        run.start_lab("supervisor-new")
        assert run.wait_for_exit("supervisor-0") == 1
        assert "a newer supervisor directory with index=0" in run.read_log("supervisor-0")
        wait_for_hosts(second_address)
        run.wait_until(lambda: capture_command("admin", "retire-keys", run.lab, "--node", "supervisor-0")[0] == 0)
        run.wait_for_steps(2)

        run.stop_process("supervisor-new", signal.SIGKILL)
        wait_for_hosts()
        run.wait_for_steps(2)
        run.check_logs()
