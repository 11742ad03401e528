import os
import shutil
import signal
import socket
from contextlib import ExitStack

import psutil
import pytest

from swarmpipe.cli.main import main
from swarmpipe.testbed import layout
from swarmpipe.testbed.launch.preparation import find_free_ports
from tests.testbed.local_runs import (
    find_records,
    finish_command,
    has_ended,
    read_report,
    run_command,
    start_command,
    wait_until,
    write_scenario,
)


def test_invalid_environment_gives_one_message(tmp_path, capsys, monkeypatch):
    def get_error(*arguments):
        assert main(["local", *map(str, arguments)]) == 1
        return capsys.readouterr().err

    (tmp_path / "notes.txt").write_text("keep")
    assert "is not empty" in get_error("--output-directory", tmp_path)
    assert "is not a directory that the testbed wrote" in get_error("--output-directory", tmp_path, "--resume")
    assert "absent.toml" in get_error("--output-directory", tmp_path / "run", "--scenario", tmp_path / "absent.toml")
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        assert f"127.0.0.1:{port}" in get_error("--output-directory", tmp_path / "run", "--base-port", port)
    assert [path.name for path in tmp_path.iterdir()] == ["notes.txt"]
    monkeypatch.setattr(layout, "MIN_FREE_BYTES", 1 << 60)
    assert "is full" in get_error("--output-directory", tmp_path / "run")


@pytest.mark.swarm
@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL], ids=["interrupted", "killed"])
def test_stopped_launcher_leaves_no_process_and_resumes(tmp_path, signal_number):
    events = '[[events]]\nat_step = 2\naction = "pause"\ncount = 1\nstage = 0'
    scenario = write_scenario(tmp_path, 15, tables=events)
    directory = tmp_path / "run"
    with start_command("local", "--scenario", scenario, "--output-directory", directory) as launcher:
        wait_until(lambda: find_records(directory, "paused") or launcher.poll() is not None)
        descendants = psutil.Process(launcher.pid).children(recursive=True)
        launcher.send_signal(signal_number)
        finish_command(launcher, 130 if signal_number == signal.SIGINT else -signal.SIGKILL)
    assert len(descendants) == 9
    wait_until(lambda: all(map(has_ended, descendants)))

    output = run_command("local", "--resume", "--output-directory", directory)
    report = read_report(directory)
    assert "swarmpipe export" in output
    assert report["saved_step_count"] > 2
    assert report["heldout_loss"][-1]["step"] == report["saved_step_count"]
    assert (report["promise_violations"], report["crashes"]) == ([], [])
    assert len(find_records(directory, "paused")) == 1


@pytest.mark.swarm
def test_crash_is_reported_and_phase_triggers_an_event(tmp_path):
    events = '[[events]]\nat_step = 1\nphase = "committed"\naction = "power_cut"\ntarget = "all"'
    directory = tmp_path / "run"
    scenario = write_scenario(tmp_path, 20, tables=events, replica_count=4)
    with start_command("local", "--scenario", scenario, "--output-directory", directory) as launcher:
        wait_until(lambda: len(find_records(directory, "started")) == 20 or launcher.poll() is not None)
        victim = next(r for r in find_records(directory, "started")[10:] if r["name"] == "worker-0000")
        os.kill(victim["pid"], signal.SIGKILL)
        assert "logs/worker-0000.log" in finish_command(launcher)
    report = read_report(directory)
    assert [crash["name"] for crash in report["crashes"]] == ["worker-0000"]
    assert [record["name"] for record in find_records(directory, "phase_reached")] == ["coordinator-0"]
    assert len(find_records(directory, "power_cut")) == 10
    assert report["steps"][-1]["seconds"] > report["events"][0]["seconds"] + 1


@pytest.mark.swarm
def test_bundles_of_several_machines_merge_into_one_report(tmp_path):
    events = (
        '[[events]]\nat_s = 2\naction = "join"\nstage = 1\n[[events]]\nat_s = 9\naction = "kill"\nstage = 0\ncount = 1'
    )
    scenario = write_scenario(tmp_path, 12, tables=events)
    machines = ["--scenario", scenario, "--machine-count", 5, "--addresses", "127.0.0.1{index}"]
    base_port = find_free_ports(1)[0]
    run_command("prepare-machines", *machines, "--base-port", base_port, "--output-directory", tmp_path / "prepared")
    machines += ["--prepared-directory", tmp_path / "prepared", "--bundle-directory", tmp_path / "bundles"]
    with ExitStack() as stack:
        launchers = [
            stack.enter_context(
                start_command(
                    *("local", *machines, "--machine-index", index, "--bundle-limit-kib", 1),
                    *("--output-directory", tmp_path / f"machine-{index}"),
                )
            )
            for index in range(5)
        ]
        for launcher in launchers:
            finish_command(launcher)
    run_command("merge", tmp_path / "bundles", "--output-directory", tmp_path / "merged")
    report = read_report(tmp_path / "merged")
    assert report["saved_step_count"] >= 1
    assert [(event["action"], len(event["names"])) for event in report["events"]] == [("join", 1), ("kill", 1)]
    assert report["reroute_s"]["count"] == 1
    assert layout.load_manifest(tmp_path / "merged").sampling_stride > 1
    assert not list((tmp_path / "merged").rglob("run.secret"))

    shutil.copy(*(tmp_path / "bundles" / f"machine-000{index}.bundle.tar.xz" for index in (2, 3)))
    output = run_command("merge", tmp_path / "bundles", "--output-directory", tmp_path / "other", expected_status=1)
    assert "second bundle of machine_index=2" in output
