"""Open bugs of a lab that is short of CPU time."""

import os
from pathlib import Path

import pytest

from tests.faults.swarm import Swarm
from tests.testbed.local_runs import start_command

OVERLOAD_SCENARIO_PATH = Path(__file__).parents[2] / "scenarios/scale/overload_1000.toml"
OVERLOAD_WORKER_COUNT = 1008


@pytest.mark.known_bug
@pytest.mark.skipif(os.cpu_count() < 32, reason="1,008 worker processes need 32 cores")
@pytest.mark.timeout(900)
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="K40: a step lasts a round trip of about 30 s")
def test_overloaded_swarm_keeps_its_sessions_and_saves(tmp_path):
    swarm = Swarm(tmp_path / "run")
    with start_command(
        "local", "--scenario", OVERLOAD_SCENARIO_PATH, "--output-directory", swarm.directory
    ) as launcher:
        launcher.communicate()
    swarm.read_records()
    if (session_count := len(swarm.find_records("member_joined"))) >= 3 * OVERLOAD_WORKER_COUNT:
        pytest.fail(f"session_count={session_count} for {OVERLOAD_WORKER_COUNT} workers")
    assert max(record["step"] for record in swarm.find_records("step_saved")) >= 10
