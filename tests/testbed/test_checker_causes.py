"""`check` verifies the causes that the log gives for an exception, and exits 3 where it cannot."""

import shutil

import pytest
from msgspec.structs import replace

from swarmpipe.cli.main import main
from swarmpipe.data.mix_records import DatasetRecord
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import VoidCause
from tests.testbed.test_checker_boundary import check_lab, create_run


@pytest.fixture
def run(tmp_path):
    return create_run(tmp_path)


def record_checks(run, *checks):
    run.log.append(entries.AuditsRecorded(0, entries.AuditOutcomes(checks=list(checks)), False))


def forfeit_credit(run, cause, check_id=b"check"):
    opened = entries.CheckOpened(check_id, run.path[0], run.step, -1, b"")
    record_checks(run, opened, entries.CheckClosed(check_id, run.path[0], "expired", cause=cause))


@pytest.mark.parametrize(
    ("cause", "deadline_ratio", "expected_status", "expected_text"),
    [
        (VoidCause("deadline", 4), 1.0, 0, "kept"),
        (VoidCause("withheld", 1), 0.0, 0, "kept"),
        (VoidCause("deadline", 0), 1.0, 1, "its supervisor reached no worker"),
        (VoidCause("settlement", 4), 1.0, 1, "before training had ended"),
        (VoidCause("deadline", 4), 0.5, 3, "instead of audit_deadline_s"),
    ],
)
def test_cause_of_void_credit_needs_no_events(run, capsys, cause, deadline_ratio, expected_status, expected_text):
    forfeit_credit(run, cause)
    run.advance_step()
    run.log[-1] = replace(run.log[-1], unix_time=deadline_ratio * run.config.verification.audit_deadline_s)
    status, output = check_lab(run, capsys)
    assert status == expected_status and expected_text in output


def test_void_credit_of_an_earlier_release_is_not_verified_without_the_events_of_its_supervisor(run, capsys):
    forfeit_credit(run, None)
    run.emit("coordinator-0", "member_lost", stage_index=0, member_id=run.path[0], time=50)
    run.emit("coordinator-0", "audit_forfeited", stage_index=0, subject_id=run.path[0], time=60)
    assert check_lab(run, capsys)[0] == 1
    shutil.rmtree(run.directory / "lab/coordinator-0")
    assert main(["check", str(run.directory / "lab")]) == 3
    assert "rule 6 (lab failures cost no pay): NOT VERIFIED" in capsys.readouterr().out


def test_later_forfeiture_does_not_hide_that_of_a_deposed_supervisor(run, capsys):
    for index, check_id in ((1, b"first"), (0, b"second")):
        forfeit_credit(run, VoidCause("withheld", 4), check_id)
        fields = {"node_id": 1 + index, "subject_id": run.path[0], "check_id": check_id.hex()}
        run.emit(f"coordinator-{index}", "audit_forfeited", stage_index=0, **fields)
    assert check_lab(run, capsys)[1].count("deposed supervisor 2") == 1


def test_forfeiture_that_the_log_repeats_after_a_failover_keeps_its_supervisor(run, capsys):
    run.emit("coordinator-1", "started", node_id=2, time=0)
    forfeit_credit(run, VoidCause("withheld", 4))
    run.emit("coordinator-0", "audit_forfeited", stage_index=0, subject_id=run.path[0])
    run.log += [entries.RolesAssigned(0, [1, 1]), run.log[-1]]
    assert check_lab(run, capsys)[0] == 0


@pytest.mark.parametrize("is_forced", [False, True])
def test_only_a_forced_finish_may_void_the_credit_behind_an_open_check(run, capsys, is_forced):
    record_checks(run, entries.CheckOpened(b"check", run.path[0], 1, -1, b""))
    run.log += [entries.TrainingEnded(), entries.FinishRequested(is_forced), entries.RunFinished(ends_period=True)]
    status, output = check_lab(run, capsys)
    assert (status, "without `--force`" in output) == (int(not is_forced), not is_forced)


@pytest.mark.parametrize("check_step", [None, 1, 2])
def test_step_without_work_needs_a_logged_check_of_a_suspect(run, capsys, check_step):
    for save_step in (run.save_step, run.advance_step):
        if run.step == check_step:
            record_checks(run, entries.CheckOpened(b"check", run.cheater_id, 1, -1, b""))
        save_step()
        run.log[-1] = replace(run.log[-1], suspect_ids=[run.cheater_id] * (run.step == 2))
    status, output = check_lab(run, capsys)
    assert (status, "no check of its suspect_ids" in output) == ((0, False) if check_step else (1, True))


@pytest.mark.parametrize(
    ("batch_ids", "failed_indices", "omitted_indices", "later_weight", "expected_text"),
    [
        ([4, 6, 8, 9, 10, 11], [], [], 1.0, "skips batch 5"),
        ([8, 9], [1], [], 1.0, "skips batch 4"),
        ([4, 6, 8, 9, 10, 11], [], [1], 1.0, "omits the datasets [1]"),
        ([4, 6, 8, 9, 10, 11], [1], [], 1.0, ""),
        ([4, 6, 8, 9, 10, 11], [1], [1], 1.0, ""),
        ([4, 6, 8, 9, 10, 11], [], [], 0.0, ""),
        ([8, 4, 9], [], [], 1.0, ""),
    ],
)
def test_deferred_count_excuses_no_batch(
    run, capsys, batch_ids, failed_indices, omitted_indices, later_weight, expected_text
):
    """Dataset 1 has the odd batch ids."""
    first, second = DatasetRecord("", b"", 1.0), DatasetRecord("second", b"second", 1.0)
    run.log[0] = replace(run.log[0], datasets=[first, second])
    run.lease_batches(1, 2, 3, 4, 5, 6, 7)
    for batch_id in (1, 2, 3):
        for node_id in run.path:
            run.submit_update(node_id, batch_id)
        run.save_step()
    run.log.append(entries.SettingsChanged({}, [first, replace(second, weight=later_weight)]))
    run.log.append(entries.BatchesLeased(batch_ids, b"", {}, 4, omitted_indices, failed_indices))
    status, output = check_lab(run, capsys)
    assert status == bool(expected_text) and expected_text in output


@pytest.mark.parametrize("delivered_share", [0.0, 0.1])
def test_slow_uplink_is_paid_only_if_it_delivered_a_tile(run, capsys, delivered_share):
    (work,) = run.records[1, 0].work
    run.edit_record(1, 0, work=[replace(work, delivered_share=delivered_share, has_slow_uplink=True)])
    status, output = check_lab(run, capsys)
    assert (status, "delivered no tile" in output) == ((0, False) if delivered_share else (1, True))


def test_slow_uplink_does_not_excuse_the_full_price(run, capsys, monkeypatch):
    def list_full_prices(record):
        return [(work, record.audits.hop_price) for work in record.work]

    (work,) = run.records[1, 0].work
    run.edit_record(1, 0, work=[replace(work, delivered_share=0.1, has_slow_uplink=True)])
    monkeypatch.setattr("swarmpipe.runlog.credit.list_hop_prices", list_full_prices)
    assert "but its saved work earns 0" in check_lab(run, capsys)[1]


@pytest.mark.parametrize("cause", ["pass", "forfeiture", "overturned flag"])
def test_repeated_opening_does_not_reopen_a_closed_check(run, capsys, cause):
    record_checks(run, opened := entries.CheckOpened(b"repeated", node_id := run.path[0], 1, -1, b""))
    if cause == "pass":
        record_checks(run, entries.CheckClosed(opened.check_id, node_id, "passed"))
    elif cause == "forfeiture":
        forfeit_credit(run, VoidCause("withheld", 4))
    else:
        run.flag_node(node_id)
        run.log.append(entries.FlagOverturned(node_id, 1.0))
    record_checks(run, opened)
    run.log += [entries.TrainingEnded(), entries.RunFinished(ends_period=True)]
    assert check_lab(run, capsys)[0] == 0
