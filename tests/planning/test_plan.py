import dataclasses
import re
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_layout
from swarmpipe.planning.calibration import calibrate_swarm, read_calibration
from swarmpipe.planning.lab_requirements import estimate_lab_requirements
from swarmpipe.planning.reference_stage import REFERENCE_STAGE
from swarmpipe.planning.requirements import count_hop_operations, estimate_requirements
from swarmpipe.planning.roofline import Machine, Swarm, _get_placement_gain, estimate_run
from swarmpipe.protocol.encoding import encode_json
from tests.cli.commands import get_error, run_command

CONFIG = create_config(
    {"model": "20b", "stage_count": 24, "activation_bits": 8, "gradient_bits": 8, "step_interval_s": 600}
).replace_values(kept_activation_mib=0, local_steps=4)
TINY_CONFIG = create_config({"model": "tiny", "stage_count": 3, "step_interval_s": 2, "kept_activation_mib": 1024})
CPU_DESKTOP = Machine(operation_rate=1e12, upload_mbps=40, rtt_s=0.125)


def estimate_swarm(replica_counts=(167,) * 24, **changes):
    machine = dataclasses.replace(CPU_DESKTOP, **changes)
    return estimate_run(CONFIG, Swarm(replica_counts=replica_counts, machines=[machine], churn_per_hour=0.15))


def test_hop_costs_eight_operations_a_parameter_and_token():
    layout = create_layout(CONFIG, 1)
    assert count_hop_operations(layout) == pytest.approx(8 * 833e6 * 2048, rel=0.04)


def test_cpu_desktops_are_compute_bound_and_gpu_desktops_upload_bound():
    cpu, gpu = estimate_swarm(), estimate_swarm(operation_rate=25e12)
    assert [estimate.bottleneck.split(",")[0] for estimate in (cpu, gpu)] == ["compute", "upload"]
    assert 0.8 < cpu.roofline_tokens_per_s / 167 / (1e12 / 8 / 833e6) < 1
    assert 0.7 < gpu.roofline_tokens_per_s / 167 / (5e6 / 2 / 5888) < 1
    assert gpu.hop_upload_rate + gpu.step_upload_rate < 5e6
    assert cpu.step_interval_s * CONFIG.pipeline.max_staleness > cpu.round_trip_s + cpu.save_s


def test_kept_traces_raise_the_goodput_and_audits_of_newcomers_lower_it():
    swarm = Swarm(replica_counts=[167] * 24, machines=[CPU_DESKTOP], churn_per_hour=0)
    kept, recomputed = (estimate_run(CONFIG.replace_values(kept_activation_mib=size), swarm) for size in (8192, 0))
    newcomers = estimate_run(CONFIG, dataclasses.replace(swarm, newcomer_s=3000))
    assert 0 == recomputed.kept_fraction < kept.kept_fraction < 1
    assert newcomers.goodput_tokens_per_s < recomputed.goodput_tokens_per_s < kept.goodput_tokens_per_s


def test_audits_that_outlast_a_short_run_do_not_fill_its_uplinks():
    config = create_config({"model": "20b", "stage_count": 3, "vocabulary_size": 49152})
    machine = dataclasses.replace(CPU_DESKTOP, operation_rate=1.3e12, thread_count=4)
    estimate = estimate_run(config, Swarm(replica_counts=[4] * 3, machines=[machine], churn_per_hour=0, newcomer_s=660))
    assert estimate.bottleneck == "compute, stage 1"


def test_joins_cost_more_in_a_stage_with_few_sources():
    swarms = [
        Swarm(replica_counts=[count] * 24, machines=[CPU_DESKTOP], churn_per_hour=0, sessions_per_hour=1 / 6)
        for count in (8, 167)
    ]
    small, large = (estimate_run(CONFIG, swarm).lost_fraction for swarm in swarms)
    assert small > 1.5 * large


def test_smallest_stage_sets_the_goodput():
    estimate = estimate_swarm([80 if index == 9 else 167 for index in range(24)])
    assert estimate.bottleneck == "compute, stage 9"
    assert estimate.goodput_tokens_per_s == pytest.approx(estimate_swarm().goodput_tokens_per_s * 80 / 167, rel=0.02)


def test_chunks_shorten_the_round_trip_and_a_long_queue_buys_little_goodput():
    def estimate(**settings):
        swarm = Swarm(replica_counts=[167] * 24, machines=[CPU_DESKTOP], churn_per_hour=0)
        return estimate_run(CONFIG.replace_values(critical_batch_tokens=10**9, **settings), swarm)

    whole = {"sequence_chunk_count": 1, "weight_gradient_slice_count": 0}
    assert estimate(queue_factor=0.3).round_trip_s < estimate(**whole).round_trip_s / 3
    assert estimate(queue_factor=0.3).goodput_tokens_per_s > estimate(**whole).goodput_tokens_per_s
    assert estimate(queue_factor=4).round_trip_s > 3 * estimate().round_trip_s
    assert 1 < estimate(queue_factor=4).goodput_tokens_per_s / estimate().goodput_tokens_per_s < 1.2


@pytest.mark.parametrize("faults", [{"churn_per_hour": 0.15}, {"churn_per_hour": 0, "flags_per_hour": 15}])
def test_churn_and_flags_each_lower_the_goodput(faults):
    estimate = estimate_run(CONFIG, Swarm(replica_counts=[167] * 24, machines=[CPU_DESKTOP], **faults))
    assert 0.01 < estimate.lost_fraction < 0.2


def test_emulation_is_planned_as_the_run_that_it_stands_for():
    output = run_command("plan", Path(__file__).parents[2] / "scenarios" / "emulated_20b.toml")
    assert output.startswith("20b:") and re.search(r"churn an hour +15%", output)


def test_target_stage_fits_in_16_gb():
    assert 2 * 4 * 833e6 < estimate_requirements(CONFIG, CONFIG.model.arithmetic).memory_bytes < 14e9


def test_command_plans_a_preset_and_a_scenario(tmp_path):
    output = run_command("plan", "--model", "20b")
    assert "CPU desktops" in output and "GPU desktops" in output and "The lab supplies" in output
    assert "never" in run_command("plan", "--model", "20b", "--upload-mbps", "0.01")
    path = tmp_path / "scenario.toml"
    path.write_text('duration_s = 9\n[run]\nmodel = "tiny"\nstage_count = 2\n[swarm]\nreplicas_per_stage = [5, 3]')
    assert "stage 1" in run_command("plan", path)


def test_log_of_the_target_includes_the_checks_of_tiles_and_contributions():
    """4,008 workers with these tiles added over 20 MB to the log in a step, at higher audit rates."""
    monthly_gb = float(re.search(r"coordinator disk, a month +(\S+) GB", run_command("plan", "--model", "20b"))[1])
    assert 12e6 < monthly_gb * 1e9 / (30 * 86400 / 160) < 20e6


def test_shared_cores_limit_the_whole_swarm_and_not_its_smallest_stage():
    def estimate_goodput(replica_counts, core_share):
        swarm = Swarm(replica_counts=replica_counts, machines=[CPU_DESKTOP], churn_per_hour=0, core_share=core_share)
        estimate = estimate_run(CONFIG, swarm)
        assert estimate.bottleneck == "shared cores"
        return estimate.goodput_tokens_per_s

    goodput = estimate_goodput([160] * 24, 0.25)
    assert estimate_goodput([120, 200] * 12, 0.25) == pytest.approx(goodput, rel=0.01)
    assert estimate_goodput([160] * 24, 0.5) == pytest.approx(2 * goodput, rel=0.1)


def write_report(path, run_queue_wait=0.5, step_count=20):
    """12 workers use 0.1 cores each, half of it in passes, and save 20 microbatches every 2 s."""
    worker = {"cpu": 0.1, "run_queue_wait": run_queue_wait}
    report = {
        "duration_s": 40,
        "config": TINY_CONFIG,
        "steps": [{"seconds": 2 * i, "tokens": 20 * i * TINY_CONFIG.microbatch_tokens} for i in range(step_count)],
        "resources": [{"seconds": seconds, "worker_count": 12, "worker": worker} for seconds in range(5, 40, 5)],
        "compute_s": {"forward": 8, "backward": 16, "audit": 1},
    }
    path.write_bytes(encode_json(report))
    return path


def test_calibration_reproduces_its_own_run_and_scales_with_the_cores(tmp_path, monkeypatch):
    calibration = read_calibration(write_report(tmp_path / "report.json"), TINY_CONFIG)
    batch_operations = sum(count_hop_operations(create_layout(TINY_CONFIG, index), 1.0) for index in range(3))
    assert calibration.operation_rate == pytest.approx(10 * batch_operations / 0.6, rel=0.25)

    def estimate_goodput(replica_count):
        swarm = Swarm(replica_counts=[replica_count] * 3, machines=[CPU_DESKTOP], churn_per_hour=0)
        swarm = calibrate_swarm(swarm, read_calibration(tmp_path / "report.json", TINY_CONFIG))
        return estimate_run(TINY_CONFIG, swarm).goodput_tokens_per_s

    expected_goodput = 10 * TINY_CONFIG.microbatch_tokens
    assert estimate_goodput(4) == pytest.approx(expected_goodput, rel=0.001)
    assert estimate_goodput(40) > 10 * expected_goodput  # More replicas also share the outer step.
    monkeypatch.setattr("swarmpipe.planning.roofline.REFERENCE_STAGE", replace(REFERENCE_STAGE, outer_step_core_s=0))
    assert estimate_goodput(40) == pytest.approx(10 * expected_goodput, rel=0.001)


def test_workers_that_rarely_waited_for_a_core_have_a_whole_one(tmp_path):
    assert read_calibration(write_report(tmp_path / "report.json", run_queue_wait=0.01), TINY_CONFIG).core_share == 1


def test_command_validates_the_calibration(tmp_path):
    command, path = ("plan", "--model", "tiny", "--calibration"), tmp_path / "report.json"
    assert "is not a report.json" in get_error(*command, path)
    assert "raise duration_s" in get_error(*command, write_report(path, step_count=7))
    assert "shared cores" in run_command(*command, write_report(path))
    assert "shared cores" not in run_command(*command, path, "--core-share", 1)
    assert "has width=64; expected 256" in get_error("plan", "--model", "small", "--calibration", path)
    assert "is above 1" in get_error(*command, path, "--core-share", 2)


def test_starved_workers_lengthen_the_step_instead_of_stopping():
    machine = dataclasses.replace(CPU_DESKTOP, operation_rate=1e11, overhead_factor=9)
    estimate = estimate_run(
        TINY_CONFIG, Swarm(replica_counts=[9] * 3, machines=[machine], churn_per_hour=0, core_share=0.005)
    )
    assert estimate.step_interval_s > 2 * TINY_CONFIG.optimizer.step_interval_s
    assert estimate.goodput_tokens_per_s > 0


def test_window_limits_the_microbatches_in_flight():
    config = TINY_CONFIG.replace_values(max_window_size=1)
    estimate = estimate_run(config, Swarm(replica_counts=[4] * 3, machines=[CPU_DESKTOP], churn_per_hour=0))
    assert estimate.bottleneck == "max_window_size"
    assert estimate.roofline_tokens_per_s < 4 * config.microbatch_tokens / (3 * CPU_DESKTOP.rtt_s)


def test_store_of_the_target_needs_at_most_4_5_tb_whatever_the_churn():
    config = create_config({"model": "20b", "stage_count": 24})

    def estimate_store_bytes(step_count, **faults):
        swarm = Swarm(replica_counts=[167] * 24, machines=[CPU_DESKTOP], **{"churn_per_hour": 0} | faults)
        return estimate_lab_requirements(config, swarm, step_count, interval_s=160).store_bytes

    assert estimate_store_bytes(0) == pytest.approx(4 * 20e9, rel=0.01)
    calm_bytes = estimate_store_bytes(50_000)
    assert estimate_store_bytes(500) < calm_bytes == estimate_store_bytes(50_000, churn_per_hour=0.15)
    assert calm_bytes < estimate_store_bytes(50_000, flags_per_hour=15) < 4.5e12


def test_stages_of_equal_capacity_gain_nothing_from_moves():
    capacity = 45.093  # 1000 * capacity / capacity is below 1000.
    stage = SimpleNamespace(get_capacity=lambda _: capacity, replica_count=4, swarm=SimpleNamespace(is_rebalanced=True))
    assert _get_placement_gain([stage, stage], interval_s=1.0) == 1
