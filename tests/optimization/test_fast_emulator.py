"""The C++ copy of the emulated swarm, against the production code."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.convergence import multiplier
from benchmarks.convergence.fast import runner
from swarmpipe.config.presets import PRESETS
from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus

CPU_INFO_PATH = Path("/proc/cpuinfo")
HAS_BFLOAT16 = CPU_INFO_PATH.exists() and "avx512_bf16" in CPU_INFO_PATH.read_text()
STEP_COUNT, STEP_TOKENS, REPLICA_COUNT = 60, 4096, 2
requires_emulator = pytest.mark.skipif(
    not (HAS_BFLOAT16 and shutil.which("g++")), reason="the emulator needs AVX-512 BF16 and g++"
)


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("corpora")
    prepare_stdlib_corpus(directory / "stdlib")
    return directory


def measure_loss(module_name, *arguments):
    command = [sys.executable, "-m", f"benchmarks.convergence.{module_name}", *arguments]
    output = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True, check=True).stdout
    return json.loads(output)["loss"]


@requires_emulator
def test_copy_reaches_the_loss_of_the_production_code(data_directory, tmp_path):
    """The two draw different weights and batches. Seeds have a deviation of 0.025 in each."""
    experts = {"expert_count": 6, "active_expert_count": 2}
    shape = {"stage_count": 2, "feed_forward_width": 192, "tile_rows": 16, "microbatch_size": 2, **experts}
    swarm = {"corpus": "stdlib", "replica_count": REPLICA_COUNT}
    experiment = swarm | {
        "name": "test",
        "run": {key: PRESETS["20b"][key] for key in multiplier.TARGET_KEYS} | shape | {"model": "tiny"},
        "duration_s": STEP_COUNT + 1,
        "tokens_per_s": STEP_TOKENS,
        "round_trip_s": multiplier.ROUND_TRIP_STEPS,
        "averaging_delay_s": multiplier.SAVE_STEPS,
    }
    (tmp_path / "plan.jsonl").write_text(json.dumps({"experiment": experiment}))
    changes = swarm | shape | {"total_steps": STEP_COUNT, "step_tokens": STEP_TOKENS, "flag_rate": 0, "crash_rate": 0}
    expected = measure_loss("run", tmp_path / "plan.jsonl", data_directory)
    assert measure_loss("fast.runner", data_directory, json.dumps(changes)) == pytest.approx(expected, abs=0.1)


@requires_emulator
@pytest.mark.parametrize("round_trip_steps", [0, 2])
def test_recomputation_changes_the_loss_only_if_weights_change_during_a_pass(data_directory, round_trip_steps):
    changes = {"corpus": "stdlib", "stage_count": 2, "total_steps": 10, "step_tokens": 1024, "replica_count": 2}
    changes |= {"expert_count": 6, "active_expert_count": 2, "round_trip_steps": round_trip_steps}
    default_loss, recomputed_loss = (
        measure_loss("fast.runner", data_directory, json.dumps(changes | values))
        for values in ({}, {"recomputing_replica_count": 2})
    )
    assert (default_loss == recomputed_loss) == (round_trip_steps == 0)


@requires_emulator
def test_input_weights_restore_the_loss_of_output_weights(data_directory):
    changes = {"corpus": "stdlib", "stage_count": 2, "total_steps": 10, "step_tokens": 1024, "replica_count": 2}
    trained_loss = measure_loss("fast.runner", data_directory, json.dumps(changes | {"output_weights": "trained"}))
    changes |= {"input_weights": "trained", "learning_rate": 0, "local_learning_rate": 0}
    assert measure_loss("fast.runner", data_directory, json.dumps(changes)) == trained_loss


def test_run_that_would_repeat_tokens_is_refused(data_directory):
    with pytest.raises(ValueError, match="would repeat"):
        runner.run_experiment({"corpus": "stdlib", "total_steps": 100_000}, data_directory)
