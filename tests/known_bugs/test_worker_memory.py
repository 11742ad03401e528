"""The open bug of a worker's memory estimate. Its test needs 16 GB of memory and over 30 GB of disk."""

import re
import time

import pytest

from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from tests.cli.commands import run_command
from tests.cli.deployment import Deployment
from tests.known_bugs.marks import mark_open, require_setup

CAP_RATIO = 1.025
LAST_STEP = 3
TIMEOUT_S = 1200
# Each stage has 285M parameters.
SETTINGS = """
width = 4864
feed_forward_width = 13072
blocks_per_stage = 1
sequence_length = 32
sequence_chunk_count = 1
microbatch_size = 1
max_window_size = 2
heldout_token_count = 256
step_interval_s = 20
probation_audit_rate = 0.25
rebalance_after_s = 1e6
pause_on_divergence = false
"""


@pytest.mark.known_bug
@pytest.mark.swarm
@pytest.mark.timeout(TIMEOUT_S + 300)
@mark_open("limits-9: the memory outside the heap budget can exceed its estimate", strict=False)
def test_worker_stays_within_a_cap_just_above_the_planned_memory(tmp_path):
    prepare_stdlib_corpus(dataset := tmp_path / "dataset")
    with Deployment(tmp_path, dataset, settings=SETTINGS, model="20b") as run:
        plan = run_command("plan", run.path, "--replicas=3")
        cap_gb = CAP_RATIO * float(re.search(r"Each worker needs\s+memory\s+([\d.]+) GB", plan)[1])
        run.start_lab("coordinator-0", "referee", "relay-0")
        invite, names = run.create_invite("lab", "--trusted"), [f"worker-{index}" for index in range(6)]
        for name in names:
            options = "--directory", tmp_path / name, "--host-id", name, "--account", name, "--threads=1", "--dedicated"
            run.start_command(
                name, "join", invite, *options, "--listen-host=127.0.0.1", f"--max-memory-gb={cap_gb:.2f}"
            )
        deadline = time.monotonic() + TIMEOUT_S
        while not (exited_names := [name for name in names if run.processes[name].poll() is not None]):
            if (status := run.get_status()) and status["step"] >= LAST_STEP:
                break
            require_setup(time.monotonic() < deadline, f"step {LAST_STEP} after {TIMEOUT_S} s")
            time.sleep(5)
        for log in map(run.read_log, exited_names):
            require_setup("of memory, above its cap" in log, f"workers without other errors:\n{log[-1200:]}")
    assert exited_names == []
