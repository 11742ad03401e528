import json
import shutil
import signal
import ssl
import urllib.request

import pytest

from swarmpipe.operations.runs import locate_run
from swarmpipe.runlog.replica import load_state
from swarmpipe.testbed.cheaters.factory import CheatPlan, create_cheater_class
from swarmpipe.volunteer import runner
from tests.cli.commands import get_error, run_command
from tests.cli.deployment import Deployment

pytestmark = pytest.mark.swarm

SETTINGS = "step_interval_s = 1.0\nholding_steps = 3\nsnapshot_steps = 4\n"


def install_cheater():
    plan = CheatPlan("flip_gradient", 1.0, lambda: True, set, 0)
    runner.Worker = create_cheater_class(runner.Worker, plan)


def check_flag(run):
    run.start_worker("cheater", run.create_invite("cheater"), prepare=install_cheater)
    (flag,) = run.wait_for_status(lambda status: status["flags"])["flags"]
    assert flag["account"] == "cheater" and run.wait_for_exit("cheater") == 1
    assert "is flagged" in run.read_log("cheater")
    assert flag["evidence_id"][:16] in run_command("admin", "flags", run.lab)
    path = run.directory / "evidence.bin"
    assert "is confirmed" in run_command("admin", "evidence", run.lab, flag["node_id"], "--output", path)
    assert flag["evidence_id"] in run_command("admin", "replay", path)
    return flag["node_id"]


def read_files(directory):
    """The model card is omitted, since it has the scores that are logged after a step."""
    return {path.name: path.read_bytes() for path in directory.iterdir() if path.name != "README.md"}


def read_url(url, context=None):
    handlers = [urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)]
    with urllib.request.build_opener(*handlers).open(url, timeout=30) as response:
        return response.read().decode()


def test_run_is_administered_backed_up_and_restored_after_losing_every_machine(tmp_path, dataset):
    with Deployment(tmp_path, dataset, settings=SETTINGS) as run:
        run.start_lab("coordinator-0", "referee", "relay-0")
        assert "stage 0" in run.wait_for_status(lambda status: status["pause_reasons"])["pause_reasons"][0]
        run.start_lab_workers()
        cheater_id = check_flag(run)
        run.wait_for_status(lambda status: status["step"] >= 5 and status["heldout_losses"] and status["token_count"])
        run.wait_for_status(lambda status: all(sum(stage["core_shares"].values()) > 0.5 for stage in status["stages"]))
        assert "swarmpipe_heldout_loss " in read_url(f"http://127.0.0.1:{run.port + 3}/metrics")

        assert "at most 1" in get_error("admin", "learning-rate", run.lab, 3)
        assert "not flagged" in get_error("admin", "overturn", run.lab, 100)
        assert "not flagged" in get_error("admin", "evidence", run.lab, 100)
        run_command("admin", "learning-rate", run.lab, 0.005)
        run.wait_for_status(lambda status: status["learning_rate"] == 0.005)

        # With only the admin directory, everything comes over the network.
        admin = shutil.copytree(run.lab / "admin", tmp_path / "laptop")
        live = [f"127.0.0.1:{run.port}", "--admin-directory", admin]
        late_invite = run.create_invite("late")
        run_command("admin", "pause", *live)
        assert "the operator paused the run" in run_command("status", *live)
        run_command("admin", "backup", *live, "--output-directory", tmp_path / "backup")
        step = json.loads(run_command("status", tmp_path / "backup", "--json"))["step"]
        run_command("export", *live, "--step", step - 1, "--output-directory", tmp_path / "earlier")
        run_command("export", *live, "--step", step, "--output-directory", tmp_path / "live")
        run_command("export", tmp_path / "backup", "--output-directory", tmp_path / "stored")
        assert read_files(tmp_path / "live") == read_files(tmp_path / "stored") != read_files(tmp_path / "earlier")
        assert not [path for path in (tmp_path / "backup").rglob("*") if path.suffix in (".key", ".secret")]
        expected_ledger = run_command("ledger", "export", *live, "--to-step", step)
        run_command("admin", "resume", *live)
        run.start_worker("late", late_invite)  # the backup's log lacks its node
        run.wait_for_status(lambda status: status["admitted_node_count"] == 8)
        lost_status = run.wait_for_steps(14)  # Workers now have no snapshot from before the backup.
        run.check_logs()

        for name in ("coordinator-0", "referee", "relay-0"):
            run.stop_process(name, signal.SIGKILL)
        assert "no coordinator answered" in get_error("status", *live)
        authority = shutil.move(run.lab / "coordinator-0/authority", tmp_path / "offline")
        shutil.rmtree(run.lab)
        restore = ["admin", "restore", tmp_path / "backup", run.path, "--output-directory"]
        assert f"Everything after step {step}" in get_error(*restore, run.lab, "--authority", authority)
        restore.insert(2, "--yes")
        assert "holds no intact authority.key" in get_error(*restore, run.lab, "--authority", admin)
        assert "Every invite is revoked" in run_command(*restore, tmp_path / "keyless")
        state = load_state(locate_run(str(tmp_path / "keyless")).open_stored_archive())
        assert state.revoked_invite_ids == state.invites.keys()
        assert "stay valid" in run_command(*restore, run.lab, "--authority", authority)
        run.start_lab("coordinator-0", "referee", "relay-0")
        restored_status = run.wait_for_status(bool)
        assert restored_status["step"] in (step, step + 1)  # a pause lets the step in progress be saved
        assert restored_status["run_id"] != lost_status["run_id"]
        assert "belongs to another run" in get_error("invite", "list", *live)
        run_command("admin", "resume", run.lab)
        run.wait_for_status(lambda status: sum(len(stage["replicas"]) for stage in status["stages"]) == 7)
        assert run.get_status()["admitted_node_count"] == 8
        run.wait_for_status(lambda status: status["token_count"] > restored_status["token_count"])
        run.wait_for_status(lambda status: status["step"] > lost_status["step"])
        assert run_command("ledger", "export", run.lab, "--to-step", step) == expected_ledger
        payout = "ledger", "payout", run.lab, "--budget=10", "--currency=USD", "--output", tmp_path / "payout.csv"
        assert "--last-payout" in get_error(*payout)
        run_command(*payout, "--last-payout=none")
        assert "1 replayed flags" in run_command("check", run.lab)
        run_command("admin", "overturn", run.lab, cheater_id)
        assert run.get_status()["flags"] == []
        assert [run.stop_process(name, signal.SIGTERM) for name in ("relay-0", "referee", "coordinator-0")] == [0] * 3
        run.check_logs()

        # Without the workers and the authority's key, only the backup can supply the weights.
        run.kill_processes()
        shutil.rmtree(run.lab)
        run_command(*restore, run.lab)
        run.start_lab("coordinator-0", "referee", "relay-0")
        run.start_lab_workers("new-worker")
        run_command("admin", "resume", run.lab)
        run.wait_for_status(lambda status: status["token_count"] > restored_status["token_count"])
        assert run_command("ledger", "export", run.lab, "--to-step", step) == expected_ledger
        run.check_logs()


def test_replacement_coordinator_catches_up_and_completes_a_majority(tmp_path, dataset):
    with Deployment(tmp_path, dataset, coordinator_count=3) as run:

        def kill_machine(name):
            for process_name in (name, f"etcd-{name}"):
                run.stop_process(process_name, signal.SIGKILL)

        run.start_without_referee("coordinator-0", "coordinator-1", "coordinator-2")
        run.create_invite("first")
        context = ssl.create_default_context(cafile=run.lab / "coordinator-0/etcd/ca.pem")
        with pytest.raises(OSError):  # etcd requires a client certificate.
            read_url(f"https://127.0.0.1:{run.port + 1}/health", context)

        run.stop_process("etcd-coordinator-0", signal.SIGKILL)
        status = run.wait_for_status(lambda status: any(alert["kind"] == "etcd" for alert in status["alerts"]))
        assert [disk["name"] for disk in status["disks"]] == [f"coordinator-{index}" for index in range(3)]
        run.stop_process("coordinator-0", signal.SIGKILL)
        shutil.rmtree(run.lab / "coordinator-0")
        run.create_invite("second")
        survivor, replacement = run.lab / "coordinator-1", run.lab / "coordinator-0"
        run_command("admin", "replace-coordinator", survivor, "--index=0", "--output-directory", replacement)
        (tmp_path / "coordinator-0.log").unlink()
        run.start_lab("coordinator-0")
        run.wait_until(lambda: "leader 127" in run.read_log("coordinator-0"))

        kill_machine("coordinator-1")
        run.create_invite("third")
        accounts = [line.split()[1] for line in run_command("invite", "list", run.lab).splitlines()[1:]]
        assert accounts == ["first", "second", "third"]
        run.check_logs()
