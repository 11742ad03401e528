"""Starts the `swarmpipe` command for tests that need a swarm of real processes."""

import contextlib
import json
import subprocess
import sys
import time

import psutil

from swarmpipe.testbed.history import read_history

COMMAND = [sys.executable, "-c", "import sys; from swarmpipe.cli.main import main; sys.exit(main())"]
TIMEOUT_S = 300


def write_scenario(directory, duration_s, swarm="", tables="", replica_count=3):
    """Write two stages of a tiny model. Slow uplinks keep the load within two cores."""
    path = directory / "scenario.toml"
    path.write_text(
        f'duration_s = {duration_s}\n[run]\nmodel = "tiny"\nstage_count = 2\nstep_interval_s = 1.0\n'
        f"[swarm]\nreplicas_per_stage = {replica_count}\npin_cores = false\n{swarm}\n"
        f"[[profiles]]\nupload_mbps = 4\nrtt_ms = [10, 30]\n{tables}\n"
    )
    return path


@contextlib.contextmanager
def start_command(*arguments):
    process = subprocess.Popen(
        [*COMMAND, *map(str, arguments)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    with process:
        try:
            yield process
        finally:
            process.kill()


def finish_command(process, expected_status=0):
    output, _ = process.communicate(timeout=TIMEOUT_S)
    assert process.returncode == expected_status, output
    assert "Traceback" not in output, output
    return output


def run_command(*arguments, expected_status=0):
    with start_command(*arguments) as process:
        return finish_command(process, expected_status)


def read_report(directory):
    return json.loads((directory / "report.json").read_text())


def find_records(directory, event):
    return [record for record in read_history(directory) if record["event"] == event]


def wait_until(is_done):
    deadline_s = time.monotonic() + TIMEOUT_S
    while not is_done():
        assert time.monotonic() < deadline_s, f"the condition was false for {TIMEOUT_S} s"
        time.sleep(0.1)


def has_ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True
