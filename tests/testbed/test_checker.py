"""Each test plants one violation in a correct run, and expects the checker to report it under the right promise."""

import json
import os
import shutil

import pytest
from msgspec.structs import replace

from swarmpipe.checker import real_run
from swarmpipe.checker.findings import MAX_FINDINGS_PER_PROMISE, Promise
from swarmpipe.cli.main import main
from swarmpipe.ledger.escrow import Escrow
from swarmpipe.reports.hops import iterate_hops
from swarmpipe.runlog import entries
from swarmpipe.runlog.credit import Ledger
from swarmpipe.testbed.checker import check
from swarmpipe.testbed.node.injection import UNSYNCED_MODE_BIT
from swarmpipe.testbed.results.bundle import is_sampled
from tests.ledger.run_log import complete_check
from tests.testbed.synthetic_run import COORDINATOR_NAMES, SyntheticRun


@pytest.fixture
def run(tmp_path):
    run = SyntheticRun(tmp_path)
    for batch_id in range(4):
        run.train_batch(batch_id)
    return run


def list_violations(run, edit_files=lambda: None):
    run.write_files()
    edit_files()
    return check.check_run(run.directory)


def assert_violation(run, promise, text, edit_files=lambda: None):
    violations = list_violations(run, edit_files)
    assert any(line.startswith(f"promise {promise.value} ") and text in line for line in violations), violations


def test_command_reports_each_promise(run, capsys):
    run.write_files()
    assert main(["check", str(run.directory)]) == 0
    output = capsys.readouterr().out
    assert "8 saved hops, 6 copies on disk, 8 traced hops, 8 ledger rows" in output
    assert output.count("kept") == 5

    run.lease_batches(*[0] * 100)
    run.write_files()
    assert main(["check", str(run.directory)]) == 1
    output = capsys.readouterr().out
    assert "3. at most once: VIOLATED (count=100)" in output
    assert output.count("reissues batch 0") == MAX_FINDINGS_PER_PROMISE


def test_saved_hops_are_the_ledger_rows_and_the_undelivered_hops(run):
    work = run.records[run.step, 0].work
    work[0] = replace(work[0], delivered_share=0.4)
    run.write_files()
    findings = check.examine_run(run.directory)
    assert findings.list_violations() == []
    undelivered_count = sum(len(update.batch_ids) for update in work[0].updates)
    counts = [findings.coverage[key] for key in ("saved hops", "ledger rows", "undelivered hops")]
    assert undelivered_count and counts == [8, 8 - undelivered_count, undelivered_count]


def test_parallel_check_has_the_same_findings(run, monkeypatch):
    run.lease_batches(*[0] * 100)
    run.flag_node(run.path[1])
    for step in (2, 3):
        run.edit_record(step, 0, audits=entries.AuditOutcomes(complete_check(run.path[0], 1, auditor_ids=run.path[:1])))
    run.write_files()
    expected = check.examine_run(run.directory)
    assert all(any(text in line for line in expected.list_violations()) for text in ("never cheated", "same host"))
    monkeypatch.setattr(check, "MIN_PARALLEL_BYTES", 0)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0, 1})
    monkeypatch.setattr(check, "iterate_log", None)  # only other processes can run the check now
    actual = check.examine_run(run.directory)
    assert (actual.list_violations(), actual.coverage) == (expected.list_violations(), expected.coverage)


def test_command_rejects_a_directory_without_a_run(run, capsys):
    assert main(["check", str(run.directory)]) == 1
    assert "holds no run" in capsys.readouterr().err
    run.write_files()
    shutil.rmtree(run.directory / "lab")
    assert main(["check", str(run.directory)]) == 1
    assert "no coordinator's archive" in capsys.readouterr().err


# Durability


def test_holders_that_share_a_true_host(run):
    node_ids = [node_id for node_id, node in run.nodes.items() if node.stage_index == 1]
    pair = next([a, b] for a in node_ids for b in node_ids if a < b and run.nodes[a].host_id == run.nodes[b].host_id)
    other_id = next(node_id for node_id in node_ids if node_id not in pair)
    run.edit_record(2, 1, holders=[entries.Holder(node_id, f"claimed-{node_id}") for node_id in [*pair, other_id]])
    assert_violation(run, Promise.DURABILITY, "on 2 hosts")


def test_flagged_holder(run):
    run.flag_node(run.cheater_id)
    run.save_step()
    run.edit_record(5, 0, holders=[*run.records[5, 0].holders[:2], entries.Holder(run.cheater_id, "other")])
    assert_violation(run, Promise.DURABILITY, "on 2 hosts")


def test_holder_that_never_stored_the_step(run):
    run.find_events(run.holder_ids[0][1], "step_stored")[2]["weights_root"] = "00"
    assert_violation(run, Promise.DURABILITY, "never stored")


@pytest.mark.parametrize("damage", ["deleted", "flipped", "unsynced"])
@pytest.mark.parametrize("step", [0, 4], ids=["snapshot", "update"])
def test_damaged_copy(run, damage, step):
    path = run.get_blob_directory(run.holder_ids[1][2], 1).get_path(run.records[step, 1].update_root)

    def damage_file():
        if damage == "deleted":
            path.unlink()
        elif damage == "unsynced":
            path.chmod(path.stat().st_mode | UNSYNCED_MODE_BIT)
        else:
            data = bytearray(path.read_bytes())
            data[-300] ^= 0x40
            path.write_bytes(data)

    assert_violation(run, Promise.DURABILITY, "rebuild step 4 of stage 1 on 2 hosts", damage_file)
    assert path.exists() == (damage != "deleted")


def test_copy_that_the_testbed_wiped_is_not_a_violation(run):
    node_id = run.holder_ids[1][2]
    run.stored_blobs = [item for item in run.stored_blobs if item[0] != node_id]
    run.history.append({"event": "wiped", "time": 60, "name": run.nodes[node_id].name})
    assert list_violations(run) == []


def test_record_on_a_minority_of_coordinators(run):
    def remove_records():
        for name in COORDINATOR_NAMES[1:]:
            run.write_archive(name, run.log[:3], has_records=False)

    assert_violation(run, Promise.DURABILITY, "is on 1 of the store's 3 machines", remove_records)


def test_saved_step_that_the_log_lost(run):
    run.log.pop()
    assert_violation(run, Promise.DURABILITY, "the archives end at step 3")


def test_resumption_from_an_earlier_step(run):
    run.emit("coordinator-1", "started")
    run.emit("coordinator-1", "caught_up", step=3)
    assert_violation(run, Promise.DURABILITY, "resumed from step 3")


# Staleness


@pytest.mark.parametrize("source", ["header", "forward_pass", "lease"])
@pytest.mark.parametrize("staleness", [2, 3])
def test_staleness_limit(run, source, staleness):
    """Only `source` is old: in the last two cases, the update's header claims the current step."""
    run.lease_batches(4)
    for _ in range(staleness if source == "lease" else 0):
        run.advance_step()
    old_step = run.step - staleness
    run.compute_batch(4, forward_step=old_step if source == "forward_pass" else None)
    run.submit_update(run.path[1], 4, version=old_step if source == "header" else None)
    run.save_step()
    if staleness <= run.config.pipeline.max_staleness:
        assert list_violations(run) == []
    else:
        assert_violation(run, Promise.STALENESS, "staleness=3")


def test_gradient_of_an_expired_lease_under_a_new_lease(run):
    run.lease_batches(4)
    run.compute_batch(4)
    for _ in range(3):
        run.save_step()
    run.lease_batches(4)
    run.submit_update(run.path[0], 4)
    run.save_step()
    assert_violation(run, Promise.STALENESS, "the gradient of batch 4")


# At most once


def test_batch_saved_twice_by_two_replicas(run):
    run.compute_batch(3, [run.path[0], run.holder_ids[1][1]])
    run.submit_update(run.holder_ids[1][1], 3)
    run.save_step()
    assert_violation(run, Promise.AT_MOST_ONCE, "saves batch 3 at stage 1 a second time")


def test_batch_saved_without_a_lease(run):
    run.compute_batch(9)
    run.submit_update(run.path[0], 9)
    run.save_step()
    assert_violation(run, Promise.AT_MOST_ONCE, "without a lease")


@pytest.mark.parametrize(
    ("step_count", "batch_id", "expected"), [(2, 4, "can still be saved"), (3, 5, "skips batch 4"), (3, 4, None)]
)
def test_reissue_of_an_unsaved_batch(run, step_count, batch_id, expected):
    run.lease_batches(4)
    for _ in range(step_count):
        run.advance_step()
    run.train_batch(batch_id)
    if expected:
        assert_violation(run, Promise.AT_MOST_ONCE, expected)
    else:
        assert list_violations(run) == []


@pytest.mark.parametrize(("deferred_count", "expected_status"), [(1, 1), (2, 0)])
def test_deferred_batches_are_counted_and_cause_a_warning(run, capsys, deferred_count, expected_status):
    run.lease_batches(4, 5)
    for _ in range(3):
        run.advance_step()
    run.log.append(entries.BatchesLeased([6], b"", {}, deferred_count))
    run.write_files()
    assert main(["check", str(run.directory)]) == expected_status
    expected_text = "skips batch 4" if expected_status else "unsaved batches were not reissued"
    assert expected_text in capsys.readouterr().out


def test_failed_dataset_does_not_excuse_more_batches_than_deferred_count(run):
    run.lease_batches(4, 5)
    for _ in range(3):
        run.advance_step()
    run.log.append(entries.BatchesLeased([6], b"", {}, deferred_count=1, failed_indices=[0]))
    assert_violation(run, Promise.AT_MOST_ONCE, "skips batch 4")


# Credit and exclusion


def test_work_saved_before_a_flag_stands(run):
    run.train_batch(4, [run.cheater_id, run.path[1]])
    run.flag_node(run.cheater_id)
    run.train_batch(5)
    assert list_violations(run) == []


@pytest.mark.parametrize("is_path_forged", [False, True])
def test_gradient_computed_from_a_flagged_node(run, is_path_forged):
    """Neither the header nor the record names the flagged node. With is_path_forged, no receipt does either."""
    run.lease_batches(4)
    run.compute_batch(4, [run.cheater_id, run.path[1]])
    if is_path_forged:
        first, *_, last = run.find_events(run.path[1], "backward")
        last["path"] = first["path"]
    run.submit_update(run.path[1], 4)
    run.flag_node(run.cheater_id)
    run.save_step()
    assert_violation(run, Promise.CREDIT_AND_EXCLUSION, f"depends on the flagged nodes [{run.cheater_id}]")


def test_flagged_aggregator(run):
    run.flag_node(run.cheater_id)
    run.save_step()
    run.edit_record(5, 0, tiles=[entries.TileRecord(aggregator_id=run.cheater_id)])
    assert_violation(run, Promise.CREDIT_AND_EXCLUSION, "the record of stage 0")


def test_flagged_honest_node(run):
    run.flag_node(run.path[1])
    assert_violation(run, Promise.CREDIT_AND_EXCLUSION, "never cheated")


@pytest.mark.parametrize(
    ("event", "expected"),
    [
        ("backward", "never computed"),
        ("forward", "no node computed its passes at stages [0]"),
        ("update_lodged", "never submitted"),
        ("contributed", "than those that it contributed"),
    ],
)
def test_credit_for_work_that_was_not_done(run, event, expected):
    run.find_events(run.path[0], event)[-1]["event"] = "other"
    assert_violation(run, Promise.CREDIT_AND_EXCLUSION, expected)


@pytest.mark.parametrize(
    ("edit_rows", "expected"),
    [
        (lambda rows: [*rows, rows[-1]], "differ from its saved hops"),
        (lambda rows: rows[:-1], "differ from its saved hops"),
        (lambda rows: [*rows[:-1], replace(rows[-1], epoch=7)], "differ from its saved hops"),
        (lambda rows: [*rows, replace(rows[-1], sequence=99)], "is in no saved step"),
        (lambda rows: [*rows[:-1], replace(rows[-1], state="final")], "was released after only 0 later updates"),
        (lambda rows: [*rows[:-1], replace(rows[-1], state="void")], "has no flag or forfeit"),
        (lambda rows: [*rows[:-1], replace(rows[-1], verification="replayed")], "without a passed audit"),
    ],
    ids=["doubled", "lost", "other_epoch", "unsaved", "early", "void", "unaudited"],
)
def test_wrong_ledger_row(run, monkeypatch, edit_rows, expected):
    monkeypatch.setattr(real_run, "iterate_hops", lambda archive: edit_rows(list(iterate_hops(archive))))
    assert_violation(run, Promise.CREDIT_AND_EXCLUSION, expected)


def test_ledger_that_ignores_an_open_audit(run, monkeypatch):
    for batch_id in range(4, 7):
        run.train_batch(batch_id, is_sampled=batch_id == 4)
    assert list_violations(run) == []
    monkeypatch.setattr(
        Escrow, "release_credit", lambda self, *_: self._create_transfers(self._take_lots(), "pending", "final")
    )
    assert_violation(run, Promise.CREDIT_AND_EXCLUSION, "has a sampled audit that has not passed")


def test_payment_of_a_sampled_update_whose_check_was_never_opened(run):
    run.train_batch(4, is_sampled=True)
    run.edit_record(run.step, 0, audits=replace(run.records[run.step, 0].audits, checks=[]))
    run.log += [entries.TrainingEnded(), entries.RunFinished()]
    assert_violation(run, Promise.CREDIT_AND_EXCLUSION, "has a sampled audit that has not passed")


def test_ledger_that_ignores_a_flag(run, monkeypatch):
    run.train_batch(4, [run.cheater_id, run.path[1]])
    run.flag_node(run.cheater_id)
    monkeypatch.setattr(Ledger, "apply_flag", lambda *arguments: None)
    assert_violation(run, Promise.CREDIT_AND_EXCLUSION, "was not voided")


def test_audit_paid_twice(run, monkeypatch):
    def close_check_without_memory(ledger, step, balance, closed):
        close_check(ledger, step, balance, closed)
        balance.closed_checks.clear()

    close_check = Ledger._close_check
    monkeypatch.setattr(Ledger, "_close_check", close_check_without_memory)
    audits = entries.AuditOutcomes(complete_check(run.path[0], 1, auditor_ids=[run.holder_ids[0][1]], audit_amount=100))
    run.edit_record(2, 0, audits=audits)
    assert list_violations(run) == []
    run.edit_record(3, 0, audits=audits)
    assert_violation(run, Promise.CREDIT_AND_EXCLUSION, "has 2 credits, but its saved work earns 1")


# Partitions


def test_archives_that_disagree(run):
    forked_log = [*run.log[:-1], replace(run.log[-1], unix_time=1.0)]
    assert_violation(
        run, Promise.PARTITIONS, "different entries", lambda: run.write_archive("coordinator-2", forked_log)
    )


def test_step_number_saved_twice(run):
    run.log.append(run.log[-1])
    assert_violation(run, Promise.PARTITIONS, "step 4 is saved again")


def test_worker_that_applied_other_contents(run):
    run.find_events(run.path[1], "step_applied")[3]["weights_root"] = "ff"
    assert_violation(run, Promise.PARTITIONS, "step 3 of stage 1")


@pytest.mark.parametrize(
    ("isolated_names", "killed_names", "is_violation"),
    [
        (["coordinator-0"], [], True),
        (["coordinator-1", "coordinator-2"], [], True),
        (["coordinator-1"], ["coordinator-2"], True),
        (["coordinator-1"], [], False),
        (["coordinator-0", "coordinator-1"], [], False),
    ],
)
def test_save_on_the_minority_side(run, isolated_names, killed_names, is_violation):
    partition = {"event_index": 0, "action": "partition", "names": isolated_names}
    run.history += [
        {"event": "event_started", "time": 15, **partition},
        {"event": "event_ended", "time": 25, **partition},
    ]
    run.history += [{"event": "killed", "time": 5, "name": name} for name in killed_names]
    violations = list_violations(run)
    assert len(violations) == is_violation
    assert all(line.startswith("promise 5 (partitions): coordinator-0 saved step 2 ") for line in violations)


def test_merged_directory_with_sampled_events(run):
    run.manifest = replace(run.manifest, is_merged=True, sampling_stride=2)
    run.events.update({n.name: [e for e in run.events[n.name] if is_sampled(e, 2)] for n in run.nodes.values()})
    run.stored_blobs = []

    def write_disk_files(holder_count):
        for stage_index, holder_ids in enumerate(run.holder_ids):
            for index, node_id in enumerate(holder_ids):
                roots = (
                    {stage_index: {4: run.records[4, stage_index].weights_root.hex()}} if index < holder_count else {}
                )
                (run.directory / "workers" / run.nodes[node_id].name / "disk.json").write_text(json.dumps(roots))

    assert list_violations(run, lambda: write_disk_files(3)) == []
    assert_violation(run, Promise.DURABILITY, "on 2 hosts", lambda: write_disk_files(2))
    run.find_events(run.path[0], "forward")[0]["weights_step"] = -3
    assert_violation(run, Promise.STALENESS, "the gradient of batch 0")
