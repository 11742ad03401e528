"""Two Windows workers under Wine earn audited credit in a Linux swarm.

Wine is not Windows: see docs/guides/volunteering.md.

benchmarks/wine/install.sh /tmp/wine && python -m benchmarks.wine.swarm /tmp/wine/python 2>&1 | cat

The pipe is needed because Python under Wine 8 cannot use a file as a standard stream.
One worker accepts connections. The other listens on an address that nobody dials, so it needs NAT traversal.
"""

import argparse
import json
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from tests.cli.commands import run_command
from tests.cli.deployment import Deployment

LISTEN_HOSTS = {"direct": "127.0.0.1", "behind-nat": "127.0.0.2"}
SETTINGS = "step_interval_s = 2.0\nholding_steps = 3\nsnapshot_steps = 2\n"
STEP_COUNT = 15


def run_swarm(python: Path, directory: Path) -> None:
    def run_volunteer_command(name: str, command: str, *arguments: str) -> None:
        print(f"$ swarmpipe volunteer {command}  # {name}", flush=True)
        options = ["--directory", f"Z:{directory / name}"]
        subprocess.run([python, "-m", "swarmpipe", "volunteer", command, *arguments, *options], check=True)

    prepare_stdlib_corpus(directory / "dataset")
    with Deployment(directory, directory / "dataset", settings=SETTINGS) as run:
        run.start_lab("coordinator-0", "referee", "relay-0")
        run.start_lab_workers()
        run.wait_for_steps(3)
        invites = {name: run.create_invite(name) for name in LISTEN_HOSTS}
        for _ in range(2):  # The second start reuses the identity and the checkpoints.
            try:
                for name, host in LISTEN_HOSTS.items():
                    run_volunteer_command(name, "install", invites[name], "--threads=1", f"--listen-host={host}")
                for name in LISTEN_HOSTS:
                    run.wait_for_progress(name, "state    working")
                run.wait_for_steps(STEP_COUNT)
            finally:
                for name in LISTEN_HOSTS:
                    run_volunteer_command(name, "uninstall")
        run.wait_for_steps(5)
        hops = list(map(json.loads, run_command("ledger", "export", run.lab, "--hops", "--format=jsonl").splitlines()))
        for row in map(json.loads, run_command("ledger", "export", run.lab, "--format=jsonl").splitlines()):
            if (name := row["account"]) in LISTEN_HOSTS:
                run_volunteer_command(name, "ledger")
                run_volunteer_command(name, "support-bundle", f"--output=Z:{directory / name}.zip")
                counts = Counter(
                    (hop["state"], hop["verification"]) for hop in hops if hop["node_id"] == row["node_id"]
                )
                errors = (directory / name / "volunteer" / "errors.log").read_text()
                print(f"{name}: {dict(counts)}\n{errors}")
                assert counts["final", "replayed"] and not row["void"] and not errors, row
        print(run_command("admin", "flags", run.lab))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("python", type=Path, help="the script that install.sh writes")
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_swarm(parser.parse_args().python, Path(temporary_directory))
