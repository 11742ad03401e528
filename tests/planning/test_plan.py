import dataclasses

import pytest

from swarmpipe.config import create_config
from swarmpipe.model.layout import create_layout
from swarmpipe.planning.requirements import count_hop_operations, estimate_requirements
from swarmpipe.planning.roofline import Machine, Swarm, estimate_run
from tests.cli.commands import run_command

CONFIG = create_config({"model": "20b", "stage_count": 24, "activation_bits": 8})
CPU_DESKTOP = Machine(operation_rate=1e12, upload_mbps=40, rtt_s=0.125)


def estimate_swarm(replica_counts=(167,) * 24, **changes):
    machine = dataclasses.replace(CPU_DESKTOP, **changes)
    return estimate_run(CONFIG, Swarm(replica_counts=replica_counts, machines=[machine], churn_per_hour=0.15))


def test_hop_costs_eight_operations_a_parameter_and_token():
    layout = create_layout(CONFIG, 1)
    assert count_hop_operations(layout) == pytest.approx(8 * 833e6 * 2048, rel=0.04)


def test_cpu_desktops_are_compute_bound_and_gpu_desktops_upload_bound():
    cpu, gpu = estimate_swarm(), estimate_swarm(operation_rate=25e12)
    assert (cpu.bottleneck_resource, gpu.bottleneck_resource) == ("compute", "upload")
    assert 0.8 < cpu.roofline_tokens_per_s / 167 / (1e12 / 8 / 833e6) < 1
    assert 0.7 < gpu.roofline_tokens_per_s / 167 / (5e6 / 2 / 5888) < 1
    assert gpu.hop_upload_rate + gpu.step_upload_rate < 5e6
    assert cpu.step_interval_s * CONFIG.max_staleness > cpu.round_trip_s + cpu.save_s


def test_smallest_stage_sets_the_goodput():
    estimate = estimate_swarm([80 if index == 9 else 167 for index in range(24)])
    assert estimate.bottleneck_stage_index == 9
    assert estimate.goodput_tokens_per_s == pytest.approx(estimate_swarm().goodput_tokens_per_s * 80 / 167, rel=0.02)


def test_target_stage_fits_in_16_gb():
    assert 2 * 4 * 833e6 < estimate_requirements(CONFIG, "fp32").memory_bytes < 16e9


def test_command_plans_a_preset_and_a_scenario(tmp_path):
    output = run_command("plan", "--model", "20b")
    assert "CPU desktops" in output and "GPU desktops" in output and "The lab supplies" in output
    assert "never" in run_command("plan", "--model", "20b", "--upload-mbps", "0.01")
    path = tmp_path / "scenario.toml"
    path.write_text('duration_s = 9\n[run]\nmodel = "tiny"\nstage_count = 2\n[swarm]\nreplicas_per_stage = [5, 3]')
    assert "stage 1" in run_command("plan", path)
