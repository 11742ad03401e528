"""Times the commands and pages of a real coordinator on a made-up run.

python -m benchmarks.commands write DIR --size long
python -m benchmarks.commands measure DIR [--only TEXT ...]

`measure` changes the run a little, and may be repeated. benchmarks.volunteer_commands times the volunteer's commands.
"""

import argparse
import asyncio
import contextlib
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

from benchmarks.stored_run import write_run
from swarmpipe.operations.client import LiveRun
from swarmpipe.operations.messages import GetProgress, RunProgress
from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runlog.messages import Page, ReadCurrentLog
from swarmpipe.runtime.errors import UnavailableError

REPEAT_COUNT = 3
TIMEOUT_S = 600
FULL_STEP_COUNT = 128  # The records of 4,008 workers for five months would take over 40 GB.
SIZES = {  # stages, workers, new nodes a step, and steps of 200 s
    "small": (2, 6, 1, FULL_STEP_COUNT),
    "short": (24, 4008, 3, FULL_STEP_COUNT),
    "long": (24, 4008, 3, 65_024),  # five months, with 199,000 nodes of 50,000 accounts
}


def print_durations(name, durations_s):
    print(f"  {name:56} median {statistics.median(durations_s):.2f} s, worst {max(durations_s):.2f} s", flush=True)


def delete_path(path):
    shutil.rmtree(path) if path.is_dir() else path.unlink(missing_ok=True)


def time_command(*arguments, output_path=None, repeat_count=REPEAT_COUNT, label="", may_fail=False):
    """output_path is deleted before each repetition. A callable argument is called with the repetition's index."""
    durations_s = []
    name = label or " ".join(str(argument) for argument in arguments if isinstance(argument, str | int))
    for index in range(repeat_count):
        if output_path:
            delete_path(output_path)
        values = [str(argument(index) if callable(argument) else argument) for argument in arguments]
        start_time = time.perf_counter()
        try:
            command = [sys.executable, "-m", "swarmpipe", *values]
            streams = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE}
            subprocess.run(command, **streams, check=not may_fail, timeout=TIMEOUT_S)
        except subprocess.SubprocessError as error:
            reason = error.stderr.decode()[-300:].strip() if error.stderr else error
            print(f"  {name:56} failed after {time.perf_counter() - start_time:.2f} s: {reason}", flush=True)
            return
        durations_s.append(time.perf_counter() - start_time)
    print_durations(name, durations_s)


def time_page(port, path, label):
    durations_s = []
    for _ in range(REPEAT_COUNT):
        time.sleep(1)  # beyond the status's cache
        start_time = time.perf_counter()
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://127.0.0.1:{port}{path}"
        ) as page:
            page.read()
        durations_s.append(time.perf_counter() - start_time)
    print_durations(f"{label} {path}", durations_s)


@contextlib.contextmanager
def run_coordinator(lab):
    """Yield its port and step. A single coordinator needs a referee's confirmation, which this process gives."""
    referee = LabDirectory.open(lab / "referee")
    contacts, start_time = referee.description.coordinators, time.perf_counter()
    options = [lab / "coordinator-0", f"--public-dashboard=127.0.0.1:{contacts[0].port + 5}"]
    with subprocess.Popen(
        [sys.executable, "-m", "swarmpipe", "coordinator", *options], stderr=subprocess.DEVNULL
    ) as job:
        try:
            while True:
                assert job.poll() is None, f"the coordinator exited with status {job.returncode}"
                with contextlib.suppress(UnavailableError):
                    request = ReadCurrentLog(LogPosition(), is_linearizable=False)
                    LiveRun(referee, contacts).execute(lambda client: client.query(request, Page))  # noqa: B023
                    admin = LiveRun(LabDirectory.open(lab / "admin"), contacts)
                    step = admin.execute(lambda client: client.query(GetProgress(), RunProgress)).step
                    break
                time.sleep(0.1)
            print_durations("coordinator, until it answers", [time.perf_counter() - start_time])
            yield contacts[0].port, step
        finally:
            job.terminate()


def measure_run(directory, scratch, selections):
    lab, output, tag = directory / "lab", scratch / "output", os.urandom(4).hex()
    coordinator, backup, table_path = lab / "coordinator-0", scratch / "backup", scratch / "accounts.csv"
    table_path.write_text("account\n" + "".join(f"{tag}-{index}\n" for index in range(1000)))

    def is_selected(name):
        return not selections or any(text in name for text in selections)

    def measure(*arguments, label="", **options):
        if is_selected(label or " ".join(argument for argument in arguments if isinstance(argument, str))):
            time_command(*arguments, label=label, **{"output_path": output} | options)

    measure("--help")
    measure("plan", directory / "run.toml")
    measure("init", directory / "run.toml", "--output-directory", output)
    with run_coordinator(lab) as (port, step):
        cache_path, last_steps = lab / "admin/log-cache.sqlite", ("--from-step", step - 60, "--to-step", step - 20)
        measure("admin", "flags", lab, label="admin flags, without a cache", output_path=cache_path, repeat_count=1)
        measure("status", lab)
        for path in ("/", "/status.json", "/metrics", "/accounts.json?query=volunteer") * is_selected("dashboard"):
            time_page(port + 3, path, "dashboard")
        for path in ("/", "/status.json") * is_selected("public page"):
            time_page(port + 5, path, "public page")
        measure("admin", "flags", lab)
        measure("admin", "appeals", lab)
        measure("admin", "steps", lab)
        measure("ledger", "export", lab)
        measure("ledger", "export", lab, "--accounts", *last_steps)
        measure("ledger", "explain", lab, "--account", "volunteer-25")
        measure("ledger", "unverified", lab)
        measure("ledger", "payout", lab, "--budget=100000", "--currency=USD", "--output", output)
        measure("ledger", "payout", lab, "--reprint=1", "--output", output)
        measure("invite", "create", lab, "--account", lambda index: f"{tag}-new-{index}")
        measure("invite", "import", lab, table_path, "--output", output, repeat_count=1)
        measure("invite", "list", lab)
        measure("invite", "signups", lab)
        measure("invite", "revoke", lab, "--account", lambda index: f"volunteer-{30 + index}")
        measure("admin", "pause", lab)
        measure("admin", "resume", lab)
        measure("admin", "learning-rate", lab, "0.009", "--yes")
        measure("admin", "update", lab, directory / "run.toml")
        measure("admin", "new-key", coordinator, "--node=referee", "--output-directory", output)
        measure("admin", "add-portal", coordinator, "--output-directory", output)
        for role in ("referee", "supervisor"):
            options = f"--index={int(role == 'referee')}", f"--address=127.0.0.1:{port + 6 + (role == 'referee')}"
            measure(
                "admin", f"add-{role}", coordinator, *options, "--output-directory", output, label=f"admin add-{role}"
            )
        measure("export", lab, "--output-directory", output)
        measure("export", lab, "--step", step - 64, "--output-directory", output, repeat_count=1)
        measure("admin", "backup", lab, "--output-directory", backup, label="admin backup, the first", repeat_count=1)
        measure("admin", "backup", lab, "--output-directory", backup, label="admin backup, repeated")
    measure("status", coordinator, label="status, from disk")
    measure("ledger", "export", coordinator, label="ledger export, from disk")
    for option in ("--transfers", "--hops"):
        label = f"ledger export {option}, 41 steps from disk"
        measure("ledger", "export", coordinator, option, *last_steps, label=label, repeat_count=1)
    for options in (["--full"], []):  # It finds violations, such as the made-up flags without evidence.
        measure("check", coordinator, *options, repeat_count=1, may_fail=True)
    if backup.exists():
        measure("ledger", "export", backup, label="ledger export, from a backup", repeat_count=1)
        hidden_lab = lab.rename(directory / "lost")  # The restore would fence it.
        try:
            measure(
                "admin",
                "restore",
                backup,
                directory / "run.toml",
                "--yes",
                "--output-directory",
                output,
                repeat_count=1,
            )
            if (output / "coordinator-0").exists():
                with run_coordinator(output):
                    pass
        finally:
            hidden_lab.rename(lab)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("action", choices=["write", "measure"])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--only", nargs="+", metavar="TEXT", help="time only the commands whose names contain a TEXT")
    arguments = parser.parse_args()
    directory = arguments.directory.resolve()
    if arguments.action == "write":
        asyncio.run(write_run(directory, *SIZES[arguments.size], FULL_STEP_COUNT))
    else:
        with tempfile.TemporaryDirectory(dir=directory) as name:
            os.environ["XDG_CACHE_HOME"] = os.environ["XDG_STATE_HOME"] = name  # of `check` and `ledger payout`
            measure_run(directory, Path(name), arguments.only)


if __name__ == "__main__":
    main()
