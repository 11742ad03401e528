"""Real workers on the CPU and on a GPU. Without one, they load the emulator in place of the driver."""

import tomllib
from pathlib import Path

import pytest

from benchmarks.gpu.swarm import run_swarm
from swarmpipe.model.gpu.driver import KERNELS_PATH
from tests.gpu.emulation import has_gpu

pytestmark = [pytest.mark.swarm, pytest.mark.skipif(not KERNELS_PATH.exists(), reason="only nvcc builds the PTX")]

SCENARIO_PATH = Path(__file__).parents[2] / "scenarios/cuda.toml"
SHAPE = {"model": "tiny", "arithmetic": "int8", "sequence_length": 32, "microbatch_size": 1, "feed_forward_width": 48}


def test_gpus_and_cpus_audit_each_other_and_flag_only_the_cheaters(monkeypatch, tmp_path, emulator_path):
    if not has_gpu():
        monkeypatch.setenv("LD_LIBRARY_PATH", str(emulator_path.parent))
    scenario = tomllib.loads(SCENARIO_PATH.read_text())
    scenario["run"] |= SHAPE | {"step_interval_s": 2.0, "audit_rate": 1.0, "max_window_size": 1}
    scenario["swarm"]["replicas_per_stage"] = [6, 3]
    for profile in scenario["profiles"]:
        profile |= {"rtt_ms": [150, 200]}  # With max_window_size, this keeps the load within two cores.
    assert run_swarm(tmp_path / "run", scenario)["failures"] == []
