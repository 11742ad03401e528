import json

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import encode
from swarmpipe.runlog import entries
from swarmpipe.storage.archive import Archive
from swarmpipe.testbed.history import ScenarioClock, read_history
from swarmpipe.testbed.launch.machine import CoreAllocator
from swarmpipe.testbed.plan import NodePlan
from swarmpipe.testbed.report.builder import ReportBuilder
from swarmpipe.testbed.report.distributions import describe_values
from swarmpipe.testbed.results.activity import NodeTask, summarize_machine, summarize_node

ORIGIN_TIME = 1000.0
CONFIG = create_config({"model": "tiny", "stage_count": 2, "max_staleness": 1, "audit_rate": 0.0})
HONEST_ID, CHEATER_ID, FAILED_ID, JOINER_ID = 100, 101, 102, 103


def write_records(path, records):
    path.parent.mkdir(parents=True, exist_ok=True)
    lines = [json.dumps({"event": event, "time": ORIGIN_TIME + s, **fields}) for event, s, fields in records]
    path.write_text("\n".join([*lines, '{"event": "trunc']))


def write_archive(directory):
    """Step 1 saves batches 0-3 at stage 0 and 0-2 at stage 1. Step 2 saves batch 4, whose lease stays open."""
    archive = Archive(directory / "lab/coordinator-0/archive.sqlite")

    def create_step(step, *stage_batch_ids):
        blobs = []
        for stage_index, batch_ids in enumerate(stage_batch_ids):
            updates = [entries.SavedUpdate(step, b"", 0, batch_ids, False)] if batch_ids else []
            work = [entries.NodeWork(HONEST_ID + stage_index, step, updates, 1.0, {"stale": step})]
            blobs.append(
                encode(
                    entries.StageRecord(stage_index, step, b"", b"", b"", [], work, b"", [], entries.AuditOutcomes())
                )
            )
        archive.put_blobs(blobs)
        return entries.StepSaved(step, list(map(hash_bytes, blobs)), 0.0, 1.0, 1.0, 0.01)

    log = [
        entries.RunCreated(entries.LOG_FORMAT_VERSION, CONFIG, 100, b""),
        entries.NodesAdmitted([entries.NodeRecord(n, b"", str(n), b"", "", 0) for n in (CHEATER_ID, FAILED_ID)]),
        create_step(0, [], []),
        entries.BatchesLeased([0, 1, 2, 3, 5], b""),
        create_step(1, [0, 1, 2, 3], [0, 1, 2]),
        entries.BatchesLeased([4], b""),
        create_step(2, [4], [4]),
        entries.NodesFlagged([entries.Flag(CHEATER_ID, "replay", b""), entries.Flag(FAILED_ID, "replay", b"")]),
    ]
    archive.append_entries(0, list(map(encode, log)))
    archive.close()


def build_report(directory):
    history = read_history(directory)
    return ReportBuilder(directory, history, summarize_machine(directory, history)).build_report([])


@pytest.fixture
def report(tmp_path):
    write_archive(tmp_path)
    history = [("clock_started", 0, {"origin_time": ORIGIN_TIME, "seconds": 0}), ("stopped", 20, {"seconds": 20})]
    for index, node_id in enumerate((HONEST_ID, CHEATER_ID, FAILED_ID, JOINER_ID)):
        name, strategy = f"worker-{index}", "skip_layers" if node_id == CHEATER_ID else None
        history.append(("planned", -9, {"name": name, "role": "worker", "strategy": strategy}))
        history.append(("started", 6 if node_id == JOINER_ID else -8, {"name": name}))
        history.append(("identity", 7, {"name": name, "node_id": node_id}))
    history += [("paused", 3, {"name": "worker-2"}), ("event_ended", 9, {"action": "pause", "names": ["worker-2"]})]
    write_records(tmp_path / "history.jsonl", history)

    def create_hop(event, seconds, batch_id, lease_step=0):
        return event, seconds, {"batch_id": batch_id, "stage_index": 0, "lease_step": lease_step}

    honest_events = [create_hop("forward", 1, batch_id) for batch_id in (0, 1, 2, 3, 5)]
    honest_events += [create_hop("backward", 1.5, 0), create_hop("forward", 2, 4, lease_step=1)]
    honest_events += [("routed", seconds, {"successor_id": FAILED_ID}) for seconds in (2, 3.5, 4.25, 12)]
    honest_events += [("usage", s, {"compute_s": {"forward": 0.9 * s, "audit": 0.1 * s}}) for s in (5, 10)]
    write_records(tmp_path / "workers/worker-0/events.jsonl", honest_events)
    forgery = {"node_id": CHEATER_ID, "stage_index": 1, "saved_step": 0, "value": "activation"}
    cheats = [("cheated", 1 + index, forgery | {"batch_id": index}) for index in (2, 3)]
    write_records(tmp_path / "workers/worker-1/events.jsonl", cheats)
    write_records(tmp_path / "workers/worker-3/events.jsonl", [create_hop("backward", 8.5, 9, lease_step=2)])
    lab_events = [("step_saved", seconds, {"step": step}) for step, seconds in enumerate((0, 4, 7))]
    lab_events += [("round_started", 3, {"step": 1}), ("flagged", 8, {"flagged_id": CHEATER_ID})]
    write_records(tmp_path / "lab/coordinator-0/events.jsonl", lab_events)
    write_records(tmp_path / "lab/referee/events.jsonl", [("heldout_loss", 5, {"step": 1, "loss": 4.5})])
    return build_report(tmp_path)


def test_progress_figures(report):
    assert (report["saved_step_count"], report["max_save_gap_s"]) == (2, 13)
    assert report["goodput_tokens_per_s"] == pytest.approx(4 * CONFIG.microbatch_tokens / 20, abs=0.1)
    assert report["heldout_loss"] == [{"step": 1, "seconds": 4, "tokens": 3 * CONFIG.microbatch_tokens, "loss": 4.5}]
    assert report["missing_pair_fraction"] == 1 / 8
    assert report["refused_hops"] == {"stale": 6}


def test_cheating_and_credit_figures(report):
    (cheater,) = report["cheaters"]
    assert (cheater["dishonest_operation_count"], cheater["first_cheat_s"], cheater["flagged_s"]) == (2, 3, 8)
    assert report["honest_flagged_count"] == report["falsified_saved_hop_count"] == 1
    assert report["dishonest_credit_fraction"] == pytest.approx(1 / 9, abs=1e-6)
    assert report["honest_unpaid_fraction"] == 1 / 5
    assert report["audit_compute_fraction"] == pytest.approx(0.1)


def test_hops_of_the_last_leases_count_once_training_has_ended(report, tmp_path):
    archive = Archive(tmp_path / "lab/coordinator-0/archive.sqlite")
    archive.append_entries(archive.count_entries(), [encode(entries.TrainingEnded())])
    archive.close()
    assert build_report(tmp_path)["honest_unpaid_fraction"] == pytest.approx(2 / 7, abs=1e-6)


@pytest.mark.parametrize(("is_honest", "expected_waits"), [(True, [("rejoin", None)]), (False, [])])
def test_only_an_honest_worker_counts_as_never_useful(tmp_path, is_honest, expected_waits):
    (path := tmp_path / "events.jsonl").touch()
    assert summarize_node(NodeTask(path, is_honest, [0, 5], [(5, "rejoin")], [])).waits == expected_waits


def test_timing_figures(report):
    assert report["reroute_s"]["max"] == 1.25
    assert report["join_s"]["max"] == 2.5
    assert report["rejoin_s"] is None
    assert report["save_s"]["max"] == 1
    assert report["microbatch_latency_s"]["p50"] == pytest.approx(0.5, rel=0.01)


@pytest.mark.parametrize(("proposal_seconds", "expected_seconds"), [([5, 6], 6), ([], 4)])
def test_step_without_a_save_event_ignores_the_leader_clock(report, tmp_path, proposal_seconds, expected_seconds):
    """The entries have unix_time=0, which is ORIGIN_TIME seconds early."""
    events = [("step_saved", 0, {"step": 0}), ("step_saved", 4, {"step": 1})]
    events += [("step_proposed", seconds, {"step": 2}) for seconds in proposal_seconds]
    write_records(tmp_path / "lab/coordinator-0/events.jsonl", events)
    rebuilt = build_report(tmp_path)
    assert [step["seconds"] for step in rebuilt["steps"]] == [0, 4, expected_seconds]
    assert rebuilt["cheaters"][0]["flagged_s"] == expected_seconds


def test_percentiles_use_the_nearest_rank():
    assert describe_values(range(1, 201)) == {"p50": 100, "p90": 180, "p99": 198, "max": 200, "count": 200}


def test_clock_stands_still_between_a_stop_and_a_resume():
    clock = ScenarioClock(
        [
            {"event": "clock_started", "origin_time": 100, "seconds": 0},
            {"event": "stopped", "seconds": 10},
            {"event": "clock_started", "origin_time": 490, "seconds": 10},
            {"event": "stopped", "seconds": 30},
        ]
    )
    assert [clock.convert_time(time) for time in (105, 300, 505)] == [5, 10, 15]
    assert clock.elapsed_s == 30


def test_pinning_stays_within_the_affinity_and_reuses_cores():
    def create_node(name, role="worker"):
        return NodePlan(name=name, role=role, index=0, host_id="", machine_index=0, rtt_ms=0)

    allocator = CoreAllocator({4, 5, 8, 9}, worker_count=2, pin_cores=None)
    assert [allocator.assign_cores(create_node(name)) for name in "ab"] == [[4], [5]]
    assert allocator.assign_cores(create_node("referee", "referee")) == [8, 9]
    allocator.release_cores("a")
    assert allocator.assign_cores(create_node("c")) == [4]
    assert CoreAllocator({4, 5}, worker_count=3, pin_cores=None).assign_cores(create_node("a")) == [4, 5]
