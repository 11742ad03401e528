"""`check` verifies the causes that the log gives for an exception, and exits 3 where it cannot."""

import pytest
from msgspec.structs import replace

from swarmpipe.data.mix_records import DatasetRecord
from swarmpipe.runlog import entries
from tests.testbed.test_checker_boundary import check_lab, create_run


@pytest.fixture
def run(tmp_path):
    return create_run(tmp_path)


def record_checks(run, *checks):
    run.log.append(entries.AuditsRecorded.create(0, entries.AuditOutcomes(checks=list(checks))))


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


@pytest.mark.parametrize("cause", ["pass", "overturned flag"])
def test_repeated_opening_does_not_reopen_a_closed_check(run, capsys, cause):
    record_checks(run, opened := entries.CheckOpened(b"repeated", node_id := run.path[0], 1, -1, b""))
    if cause == "pass":
        record_checks(run, entries.CheckClosed(opened.check_id, node_id, "passed"))
    else:
        run.flag_node(node_id)
        run.log.append(entries.FlagOverturned(node_id, 1.0))
    record_checks(run, opened)
    run.log += [entries.TrainingEnded(), entries.RunFinished()]
    assert check_lab(run, capsys)[0] == 0
