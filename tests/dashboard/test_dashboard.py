import asyncio
import re

import aiohttp
import pytest
from msgspec.structs import replace

from swarmpipe.dashboard.metrics import render_metrics
from swarmpipe.dashboard.server import serve_dashboard
from swarmpipe.dashboard.status import DiskRow, RunStatus
from swarmpipe.dashboard.text import render_status
from swarmpipe.data.mix_records import DatasetRecord
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.runlog import entries
from swarmpipe.runlog.appeals import Appeal
from swarmpipe.runlog.progress import MAX_POINT_COUNT, LossPoint, append_point
from swarmpipe.runlog.replica import load_state
from swarmpipe.runtime.errors import UserError
from tests.dashboard.synthetic_run import MARKUP_NAME, SyntheticRun
from tests.ledger.run_log import open_check


def list_alert_kinds(status):
    return [alert.kind for alert in status.alerts]


def test_status_survives_the_wire_and_names_the_bottleneck(run):
    status = decode(encode(run.get_status()), RunStatus)
    assert status == run.get_status()
    assert (status.worker_count, status.bottleneck_stage_index, status.flag_count) == (10_008, 1, 1)
    assert status.stages[0].proven_host_count == 2  # Node 100 is a flagged holder.
    assert re.search(r"\n +1 +417 .* bottleneck\n", render_status(status))


def test_goodput_is_zero_when_saving_stalls(run):
    goodput = run.get_status().goodput_tokens_per_s
    assert goodput == pytest.approx(95 * run.log.config.microbatch_tokens / 600, rel=0.05)
    assert run.get_status(seconds_since_save=6000).goodput_tokens_per_s == 0


def test_terminal_output_has_no_control_character(run):
    run.observed = {"pause_reasons": ["\x1b[2J\rcleared"]}
    assert r"\x1b[2J\rcleared" in render_status(run.get_status(seconds_since_save=6000))


def test_metrics_follow_the_text_format_without_a_series_a_node(run):
    lines = render_metrics(run.get_status()).splitlines()
    samples = dict(line.split(" ") for line in lines if not line.startswith("#"))
    assert all(re.fullmatch(r'swarmpipe_[a-z_]+(\{([a-z]+="\w+",?)+\})?', name) for name in samples)
    assert float(samples["swarmpipe_saved_step"]) == 12
    assert sum(float(value) for name, value in samples.items() if name.startswith("swarmpipe_replicas")) == 10_008
    assert len(samples) < 300


def test_progress_keeps_the_whole_range_in_bounded_memory():
    points = []
    for step in range(20_000):
        append_point(points, LossPoint(step, 1.0))
    steps = [point.step for point in points]
    assert MAX_POINT_COUNT / 2 <= len(steps) <= MAX_POINT_COUNT
    assert steps == sorted(steps) and steps[0] == 0 and steps[-9:] == list(range(19_991, 20_000))


def test_charts_follow_from_the_log_alone(run):
    assert load_state(run.log.archive).progress == run.log.state.progress
    status = run.get_status()
    series = status.heldout_losses, status.goodputs, status.round_trips, status.worker_counts
    assert [points[-1][0] for points in series] == [12, 12, 10, 12]  # the round trip was last measured at step 10


def test_healthy_run_has_no_alert_just_after_a_save_or_during_a_redone_round(run):
    run.observed["stage_statuses"] = {
        index: replace(
            status,
            replicas=[replace(replica, step=replica.step - 1) for replica in status.replicas],
            pause_reason="the round depends on a flagged node",
            prepared_step=-1,
        )
        for index, status in run.stage_statuses.items()
    }
    run.observed["pause_reasons"] = ["stage 0: the round depends on a flagged node"]
    status = run.get_status(seconds_since_save=0.1)
    assert "PAUSED" not in render_status(status)
    assert status.is_current and not status.alerts
    assert all(stage.live_host_count >= stage.working_count > 0 for stage in status.stages)


@pytest.mark.parametrize(
    ("observed", "expected_kinds"),
    [
        ({"log_error": "etcd has no leader", "referee_silences_s": {Contact(20, "referee", 7450): 60}}, ["quorum"]),
        ({"referee_silences_s": {Contact(20, "referee", 7450): 60}}, ["referee"]),
        ({"live_indices": [0, 2]}, ["coordinator"]),
        ({"failed_etcd_endpoints": ["https://etcd:7401"]}, ["etcd"]),
        ({"unlinked_indices": [1], "unreachable_supervisors": [Contact(99, "host", 7470)]}, ["link", "link"]),
        ({"clock_error_s": -3600}, ["clock"]),
        ({"disks": [DiskRow("referee", 10**8, 10**12), DiskRow("coordinator-0", 10**10, 10**12)]}, ["disk"]),
        ({"live_indices": [0], "running_s": 1}, []),
    ],
)
def test_faults_of_the_lab_are_named(run, observed, expected_kinds):
    run.observed = observed
    assert list_alert_kinds(run.get_status()) == expected_kinds
    assert run.get_status().is_current == ("log_error" not in observed)


def test_divergence_is_an_alert_and_a_pause_is_not(tmp_path):
    run = SyntheticRun(tmp_path, stage_count=2, replica_count=8)
    run.log.append_entry(entries.PauseChanged(True))
    status = run.get_status(seconds_since_save=86400)
    assert (status.alerts, status.notice) == ([], "the operator paused the run")
    run.log.append_entry(entries.HeldoutMeasured(12, 9.0, "the held-out loss has diverged"))
    status = run.get_status(seconds_since_save=86400)
    assert (list_alert_kinds(status), status.notice) == (["divergence"], "")
    assert "admin rollback" in render_status(status)


def test_server_explains_a_missing_status_and_a_used_port(run):
    async def request_pages():
        async with serve_dashboard(run, "127.0.0.1", 0) as port, aiohttp.ClientSession() as session:
            response = await session.get(f"http://127.0.0.1:{port}/metrics")
            assert (response.status, await response.text()) == (503, "no coordinator answered")
            with pytest.raises(UserError, match="set --dashboard"):
                async with serve_dashboard(run, "127.0.0.1", port):
                    pass

    run.is_reachable = False
    asyncio.run(request_pages())


def test_private_page_on_loopback_is_refused_under_another_name(run):
    async def request_status(name, is_public):
        async with serve_dashboard(run, "127.0.0.1", 0, is_public) as port, aiohttp.ClientSession() as session:
            return (await session.get(f"http://127.0.0.1:{port}/status.json", headers={"Host": name})).status

    cases = [("localhost:7403", False), ("[::1]:7403", False), ("example.org:7403", False), ("example.org", True)]
    assert [asyncio.run(request_status(*case)) for case in cases] == [200, 200, 403, 200]


def test_open_appeal_is_counted_and_shown_with_its_node(tmp_path):
    run = SyntheticRun(tmp_path, stage_count=2, replica_count=8)
    run.log.append_entry(entries.AppealFiled(Appeal(100, "my memory was faulty", 0.0, 12, "")))
    assert run.get_status().open_appeal_count == 1
    [account] = asyncio.run(run.find_accounts("100")).accounts
    assert account.nodes[0].flag.appeal.message == "my memory was faulty"


def test_end_follows_the_measured_steps_and_ignores_a_pause(small_run):
    status = small_run.get_status()
    assert (status.total_steps, status.estimated_end_unix_time) == (None, None)
    assert "no end is set" in render_status(status)
    small_run.log.append_entry(entries.SettingsChanged({"total_steps": 128}))
    small_run.save_steps(16, interval_s=900)
    status = small_run.get_status()
    assert status.estimated_end_unix_time == status.unix_time + 100 * 900
    assert "21.9% of 128 steps; ends about 2026-01-16 15:01 UTC" in render_status(status)
    small_run.save_steps(1, interval_s=10**6)
    status = small_run.get_status()
    assert status.estimated_end_unix_time - status.unix_time == pytest.approx(99 * 900, rel=0.1)
    small_run.log.append_entry(entries.TrainingEnded())
    status = small_run.get_status()
    assert (status.estimated_end_unix_time, status.goodput_tokens_per_s) == (status.step_times[-1][1], 0)


def test_audit_backlog_and_disks_are_in_the_text_and_the_metrics(small_run):
    small_run.log.record_checks(open_check(101, 20, step=7), open_check(102, 1, step=9))
    small_run.observed = {"disks": [DiskRow("referee", 4 * 10**11, 10**12)], "referee_task_count": 3}
    text, metrics = render_status(small_run.get_status()), render_metrics(small_run.get_status())
    assert "2 open, the oldest from step 7; 3 tasks" in text and "referee: 400.0 GB free of 1.0 TB" in text
    assert "swarmpipe_open_audits 2\n" in metrics and 'disk_free_bytes{process="referee"} 400000000000\n' in metrics


def test_throttled_stage_and_collapsed_goodput_are_alerts(small_run):
    status = small_run.stage_statuses[1]
    throttled = replace(status, replicas=[replace(replica, capacity=0.001) for replica in status.replicas])
    small_run.observed = {"stage_statuses": small_run.stage_statuses | {1: throttled}}
    assert [(alert.kind, alert.stage_indices) for alert in small_run.get_status().alerts] == [("goodput", [1])]
    assert not small_run.get_status().stages[1].is_blocking and small_run.get_status().bottleneck_stage_index == 1
    small_run.observed = {}
    small_run.save_steps(8, interval_s=6000)
    assert "swarmpipe_alerts 1\n" in render_metrics(small_run.get_status())


def test_first_steps_of_a_deep_pipeline_are_no_stall(small_run):
    assert list_alert_kinds(small_run.get_status(seconds_since_save=6000)) == ["saving"]
    small_run.log.state.min_version = 12  # as after step 0, a rollback or new settings
    assert not small_run.get_status(seconds_since_save=6000).alerts


def test_dataset_without_a_heldout_loss_is_an_alert_only_after_the_next_evaluation(small_run):
    log = small_run.log
    log.append_entry(entries.HeldoutMeasured(12, 2.0, "", [entries.DatasetLoss(0, 2.0, 0.004)]))
    datasets = [*log.state.data_phases[0].datasets, DatasetRecord("/code", b"1", 3)]
    log.append_entry(entries.SettingsChanged({}, datasets))
    small_run.save_steps(1)
    assert not small_run.get_status().alerts
    log.append_entry(entries.HeldoutMeasured(13, 2.0, "", [entries.DatasetLoss(0, 2.0, 0.004)]))
    assert [alert.summary for alert in small_run.get_status().alerts] == ["Dataset /code has no held-out loss"]
    assert "(25% of the batches): 2.0000, standard error of its change 0.0040" in render_status(small_run.get_status())


@pytest.mark.parametrize(("query", "expected_account"), [("zoe", "Zoë"), ("ZOË", "Zoë"), ("Node 100", MARKUP_NAME)])
def test_search_finds_invited_accounts_and_ignores_diacritics(small_run, query, expected_account):
    small_run.log.append_entry(entries.InviteCreated(entries.InviteRecord(b"id", "Zoë", 4)))
    assert [item.account for item in asyncio.run(small_run.find_accounts(query)).accounts] == [expected_account]
