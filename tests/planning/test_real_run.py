"""What `plan` and `doctor` print bounds or matches a swarm of real processes."""

import numpy as np
import pytest

from swarmpipe.config.run import RunConfig
from swarmpipe.data.writer import write_dataset
from swarmpipe.model.layout import create_layout, get_published_size
from swarmpipe.optimization.contribution_format import get_contribution_size
from swarmpipe.planning.lab_requirements import estimate_lab_requirements
from swarmpipe.planning.report import estimate_worker_requirements
from swarmpipe.planning.roofline import Machine, StageModel, Swarm
from swarmpipe.planning.traffic import ENTROPY_CODED_FRACTION
from swarmpipe.runtime.events import EVENTS_FILE_NAME
from tests.testbed.local_runs import read_report, run_command

pytestmark = pytest.mark.swarm

REPLICA_COUNT, VOCABULARY_SIZE, MIB = 3, 2048, 1 << 20
SWARM = Swarm(
    replica_counts=[REPLICA_COUNT] * 2,
    machines=[Machine(operation_rate=2e11, upload_mbps=40, rtt_s=0.02)],
    churn_per_hour=0,
)
SCENARIO = f"""
duration_s = 240
dataset = "dataset"
[run]
model = "small"
stage_count = 2
total_steps = 12
step_interval_s = 2.0
audit_rate = 0.2
probation_audit_rate = 0.2
[swarm]
replicas_per_stage = {REPLICA_COUNT}
pin_cores = false
[[profiles]]
rtt_ms = [10, 30]
slowdown = 4
"""


def test_estimates_of_traffic_memory_and_disk_hold(tmp_path):
    """Tokens that hardly repeat give incompressible tensors. Those of text need half as much in the first steps."""
    documents = map(bytes, np.random.default_rng(0).integers(VOCABULARY_SIZE, size=(1000, 2000), dtype="<u2"))
    write_dataset(
        tmp_path / "dataset", documents, vocabulary_size=VOCABULARY_SIZE, tokenizer_json=None, heldout_fraction=0.02
    )
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    run_command("local", "--scenario", tmp_path / "scenario.toml", "--output-directory", tmp_path / "run")
    report = read_report(tmp_path / "run")
    config, uploads, step_count = RunConfig(report["config"]), report["upload_bytes"], report["saved_step_count"]
    stages = [StageModel(create_layout(config, index), REPLICA_COUNT, SWARM) for index in range(2)]
    batch_count = report["microbatch_latency_s"]["count"]

    hop_bytes = batch_count * sum(stage.traffic.hop_bytes for stage in stages)
    exchanged_bytes = sum(get_contribution_size(stage.layout) + get_published_size(stage.layout) for stage in stages)
    step_bytes = REPLICA_COUNT * sum(stage.count_step_bytes(SWARM.main_machine) for stage in stages)
    total_bytes = batch_count * sum(stage.audited_hop_bytes for stage in stages) + step_count * step_bytes
    sent_hop_bytes = uploads["Forward"] + uploads["Backward"]
    # After the last step a successor refuses hops, so their activations are sent repeatedly.
    forward_count = sum(path.read_text().count('"event":"routed"') for path in tmp_path.rglob(EVENTS_FILE_NAME))
    batch_bytes = uploads["Forward"] / forward_count + uploads["Backward"] / batch_count
    assert batch_bytes == pytest.approx(hop_bytes / batch_count / ENTROPY_CODED_FRACTION, rel=0.1)
    expected_bytes = step_count * (REPLICA_COUNT - 1) * exchanged_bytes
    assert uploads["Contribute"] + uploads["Publish"] == pytest.approx(expected_bytes, rel=0.25)
    assert sum(uploads.values()) - sent_hop_bytes == pytest.approx(total_bytes - hop_bytes, rel=0.35)

    worker, lab = estimate_worker_requirements(config), estimate_lab_requirements(config, SWARM, step_count, 2.0)
    # A sample omits the processes that have exited, as they do after the last step.
    workers = [sample["worker"] for sample in report["resources"] if sample["worker"]]
    referees = [sample["lab"]["referee"] for sample in report["resources"] if "referee" in sample["lab"]]
    assert MIB * max(item["pss_mib"] for item in workers) < worker.memory_bytes
    assert MIB * max(item["disk_mib"] for item in workers) < worker.disk_bytes
    assert MIB * max(item["pss_mib"] for item in referees) < lab.referee_memory_bytes
