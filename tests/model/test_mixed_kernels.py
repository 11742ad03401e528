"""Real workers with every build of the kernels train together, in the formats of the large presets."""

import pytest

from benchmarks.verification.swarm_runs import read_events
from swarmpipe.config.presets import PRESETS
from swarmpipe.native.kernels import list_instruction_sets
from tests.model.test_builds_agree import FORMAT_KEYS
from tests.testbed.local_runs import read_report, run_command

pytestmark = pytest.mark.swarm

STEP_COUNT = 4
KERNELS = [name for name in ("avx512", "avx_vnni", "avx2", "portable") if name in list_instruction_sets()]


@pytest.mark.parametrize("experts", ["", "expert_count = 4\nactive_expert_count = 2"], ids=["20b", "20b-moe"])
def test_workers_compute_the_referees_weights_with_any_kernels(tmp_path, experts):
    formats = [f"{key} = {str(value).lower()}" for key, value in PRESETS["20b"].items() if key in FORMAT_KEYS]
    run = ['model = "tiny"\nstage_count = 2\nwidth = 128\nhead_width = 128\narithmetic = "int8"', *formats, experts]
    run += [f"sequence_length = 32\nmicrobatch_size = 1\nmax_window_size = 2\ntotal_steps = {STEP_COUNT}"]
    swarm = "[swarm]\nreplicas_per_stage = 4\npin_cores = false"
    profiles = [f'[[profiles]]\nfraction = {1 / len(KERNELS)}\nkernels = "{name}"' for name in KERNELS]
    lines = ["duration_s = 200\n[run]\nheldout_token_count = 1024", *run, swarm, *profiles]
    (scenario_path := tmp_path / "scenario.toml").write_text("\n".join(lines))
    run_command("local", "--scenario", scenario_path, "--output-directory", tmp_path / "run")
    events, report = read_events(*tmp_path.glob("run/**/events.jsonl")), read_report(tmp_path / "run")
    assert report["saved_step_count"] >= STEP_COUNT and report["honest_flagged_count"] == 0
    roots = {(item["stage_index"], item["step"], item["weights_root"]) for item in events["step_applied"]}
    assert len(roots) == len({root[:2] for root in roots}) > STEP_COUNT
    assert [item for item in events["sync_failed"] if "do not match" in item["reason"]] == []
    assert [item for item in events["offense_recorded"] if "weights_root" in item["reason"]] == []
