"""Production workers behind real kernel NATs, with a coordinator, a referee and a relay."""

import msgspec
import pytest

from benchmarks.nat.swarm_run import NatRun, read_events, run_swarm
from benchmarks.nat.topology import KINDS, is_supported
from swarmpipe.testbed.history import read_history
from swarmpipe.testbed.scenario import Scenario

pytestmark = [
    pytest.mark.swarm,
    pytest.mark.skipif(not is_supported(), reason="needs root, network namespaces and nftables"),
]


def run_workers(directory, kinds, duration_s, events=(), **options):
    """Run two stages of three replicas, which take the first six kinds. Return the workers' summaries."""
    values = {
        "duration_s": duration_s,
        "run": {"model": "tiny", "stage_count": 2, "rebalance_after_s": 1000},
        "swarm": {"replicas_per_stage": 3, "pin_cores": False},
        "profiles": [{"upload_mbps": 4, "rtt_ms": [10, 30]}],
        "events": events,
    }
    homes = {f"worker-{index:04d}": kind for index, kind in enumerate(kinds)}
    report = run_swarm(NatRun(directory=directory, scenario=msgspec.convert(values, Scenario), kinds=homes, **options))
    assert (report["promise_violations"], report["crashes"], report["honest_flagged_count"]) == ([], [], 0)
    assert report["workers"].keys() == homes.keys()
    return report["workers"]


def test_worker_behind_each_kind_of_nat_joins_trains_and_earns_credit(tmp_path):
    """The joiners download the stage from replicas that are all behind NAT."""
    kinds = ["preserving", "symmetric", "rejecting"] * 2 + KINDS
    events = [{"at_s": 2, "action": "join", "stage": stage_index, "count": 2} for stage_index in (0, 1)]
    workers = run_workers(tmp_path / "run", kinds, 30, events)
    for name, worker in workers.items():
        assert worker["credit"] > 0 and worker["void_credit"] == 0, (name, worker)
        assert worker["verdicts"]["passed"] > 0, (name, worker)
    assert all(worker["relayed_byte_count"] == 0 for worker in workers.values() if worker["kind"] == "open")
    assert all(worker["relayed_byte_count"] > 0 for worker in workers.values() if worker["kind"] == "symmetric")
    assert any(event["step"] > 0 for event in read_events(tmp_path / "run", "referee", "heldout_loss"))


def test_workers_resume_after_their_addresses_change(tmp_path):
    """A save needs all three replicas of each stage, so later steps show that the workers are back."""
    directory, kinds = tmp_path / "run", ["open", "preserving", "symmetric"] * 2
    change_times = {"worker-0000": 5, "worker-0002": 5, "worker-0004": 5}
    run_workers(directory, kinds, 35, address_change_s=change_times)
    changes = {r["name"]: r["time"] for r in read_history(directory) if r["event"] == "address_changed"}
    assert changes.keys() == change_times.keys()
    for name, change_time in changes.items():
        assert len(read_events(directory, name, "started")) == 1
        register_times = [e["time"] for e in read_events(directory, name, "registered") if e["time"] > change_time]
        assert register_times, name
        steps = {e["step"] for e in read_events(directory, name, "contributed") if e["time"] > register_times[0]}
        saved_steps = {e["step"] for e in read_events(directory, "coordinator-0", "step_saved") if e["token_count"]}
        assert steps & saved_steps, name
        assert any(e["time"] > register_times[0] for e in read_events(directory, name, "backward")), name
