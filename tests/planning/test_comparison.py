import re

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.planning.comparison import TOKEN_RATIOS, project_presets
from swarmpipe.planning.roofline import Machine, Swarm, estimate_run
from tests.cli.commands import run_command

CONFIGS = {name: create_config({"model": name, "stage_count": 24, "vocabulary_size": 49152}) for name in TOKEN_RATIOS}


def create_swarm(gflops):
    machine = Machine(operation_rate=1e9 * gflops, upload_mbps=40, rtt_s=0.125)
    return Swarm(replica_counts=[167] * 24, machines=[machine], churn_per_hour=0.15)


def test_comparison_is_the_same_from_either_preset():
    swarm = create_swarm(800)
    expected = project_presets(CONFIGS["20b"], swarm, 4e11)
    actual = project_presets(CONFIGS["20b-moe"], swarm, expected["20b-moe"].token_count)
    for name, config in CONFIGS.items():
        assert actual[name] == pytest.approx(expected[name], rel=0.01)
        goodput = estimate_run(config, swarm).goodput_tokens_per_s
        assert actual[name].duration_s == pytest.approx(actual[name].token_count / goodput, rel=0.01)
    assert expected["20b-moe"].token_count > TOKEN_RATIOS["20b-moe"] * 4e11  # Its steps are larger.


@pytest.mark.parametrize("model", TOKEN_RATIOS)
@pytest.mark.parametrize(("gflops", "expected_preset"), [(300, "20b-moe"), (25_000, "20b")])
def test_plan_recommends_experts_only_where_compute_is_the_limit(model, gflops, expected_preset):
    output = run_command("plan", "--model", model, "--gflops", gflops)
    assert re.search(r"recommended preset +(\S+)", output)[1] == expected_preset


def test_other_shapes_are_not_compared():
    assert "same loss" not in run_command("plan", "--model", "small")
