"""The webhook, and the files for Prometheus and Grafana."""

import asyncio
import json
import re
import shutil
import subprocess
import sys
from pathlib import Path
from unittest.mock import AsyncMock

import pytest
from aiohttp import test_utils, web

from swarmpipe.dashboard.metrics import render_metrics
from swarmpipe.dashboard.webhook import REMINDER_INTERVAL_S, RESOLVE_DELAY_S, AlertNotifier
from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog import entries

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"
SILENT_REFEREE = {"referee_silences_s": {Contact(20, "referee", 7450): 3600.0}}


def run_promtool(*arguments, text=None):
    executable = shutil.which("promtool") or shutil.which("promtool", path=Path(sys.executable).parent)
    assert executable, "promtool is not on PATH; `make test` installs it"
    result = subprocess.run([executable, *arguments], input=text, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def test_webhook_gets_each_incident_once_despite_failures(small_run):
    posts, errors, failure_statuses = [], [], [500, 302]
    healthy = small_run.get_status()
    small_run.observed = {"live_indices": [0, 1]}
    faulty = small_run.get_status()
    small_run.observed = {"log_error": "no quorum"}
    isolated = small_run.get_status()

    async def receive_post(request):
        if failure_statuses:
            return web.Response(status=failure_statuses.pop())
        posts.append(await request.json())
        return web.Response(status=204)

    async def post_changes():
        application, notifier = web.Application(), AlertNotifier("coordinator 0", errors.append)
        application.router.add_post("/secret", receive_post)
        async with test_utils.TestServer(application) as server:
            later = REMINDER_INTERVAL_S + 10
            for now, status, is_leader, expected in [
                (0, faulty, False, []),
                (1, faulty, True, []),
                (2, faulty, True, []),
                (3, faulty, True, ["coordinator firing"]),
                (4, healthy, True, []),
                (5, faulty, True, []),
                (later, faulty, True, ["coordinator firing"]),
                (later + 100, isolated, False, ["quorum firing"]),
                (later + 200, healthy, False, ["coordinator resolved", "quorum resolved"]),
                (later + 300, healthy, True, []),
            ]:
                post_count = len(posts)
                await notifier.post_changes(str(server.make_url("/secret")), status, is_leader, now)
                assert [f"{post['kind']} {post['status']}" for post in posts[post_count:]] == expected, now

    asyncio.run(post_changes())
    assert "Coordinator 2 at coordinator-2.example.org:7400 is down. Restart it" in posts[0]["text"]
    assert len(errors) == 2 and "secret" not in str(errors)


def test_rules_and_panels_are_valid_and_name_existing_metrics(small_run, tmp_path):
    small_run.log.append_entry(entries.BenchmarksMeasured(1, {'a"b\\/acc': 0.5}))
    run_promtool("check", "metrics", text=(metrics := render_metrics(small_run.get_status())))
    assert 'swarmpipe_benchmark_score{metric="a\\"b\\\\/acc"} 0.5' in metrics
    run_promtool("check", "config", DEPLOY_DIRECTORY / "prometheus.yml")
    panels = json.loads((DEPLOY_DIRECTORY / "grafana-dashboard.json").read_text())["panels"]
    rules = [{"record": f"panel_{i}", "expr": item["expr"]} for i, p in enumerate(panels) for item in p["targets"]]
    (path := tmp_path / "panels.yml").write_text(json.dumps({"groups": [{"name": "panels", "rules": rules}]}))
    run_promtool("check", "rules", "--lint=none", path)
    names = set(
        re.findall(r"swarmpipe_\w+", path.read_text() + (DEPLOY_DIRECTORY / "prometheus-rules.yml").read_text())
    )
    assert names <= set(re.findall(r"# TYPE (\w+)", metrics))


def test_rules_fire_for_the_metrics_of_a_stalled_run_only(small_run, tmp_path):
    def create_case(status, expected_alerts):
        samples = [line.rpartition(" ") for line in render_metrics(status).splitlines() if not line.startswith("#")]
        series = [{"series": name, "values": f"{value}+0x40"} for name, _, value in samples]
        expected = [{"labels": labels, "value": 1} for labels in expected_alerts]
        check = {"expr": "count by (alertname, kind) (ALERTS)", "eval_time": "35m", "exp_samples": expected}
        series.append({"series": 'up{job="swarmpipe"}', "values": "1+0x40"})
        return {"interval": "1m", "input_series": series, "promql_expr_test": [check]}

    cases = [
        create_case(small_run.get_status(), []),
        create_case(small_run.get_status(10**5), ['{alertname="SwarmpipeNotSaving",kind="saving"}']),
    ]
    document = {"rule_files": [str(DEPLOY_DIRECTORY / "prometheus-rules.yml")], "tests": cases}
    (path := tmp_path / "test.yml").write_text(json.dumps(document))
    run_promtool("test", "rules", path)


@pytest.mark.parametrize("has_restart", [False, True])
def test_webhook_gets_the_end_of_an_alert_after_a_restart(small_run, tmp_path, monkeypatch, has_restart):
    monkeypatch.setattr(AlertNotifier, "_post_alerts", post_alerts := AsyncMock(return_value=True))
    healthy, notifier = small_run.get_status(), AlertNotifier("coordinator 0", print, tmp_path / "incidents.json")
    small_run.observed = SILENT_REFEREE
    asyncio.run(notifier.post_changes("url", small_run.get_status(), True, 0.0))
    if has_restart:
        notifier = AlertNotifier("coordinator 0", print, tmp_path / "incidents.json")
    for now in (1.0, 2 * RESOLVE_DELAY_S):
        asyncio.run(notifier.post_changes("url", healthy, True, now))
    assert ("url", healthy, "referee") in [call.args for call in post_alerts.call_args_list]


@pytest.mark.parametrize(("takeover_time", "post_count"), [(RESOLVE_DELAY_S + 10, 1), (3 * RESOLVE_DELAY_S, 0)])
def test_next_leader_posts_the_end_of_a_recent_alert(small_run, monkeypatch, takeover_time, post_count):
    monkeypatch.setattr(AlertNotifier, "_post_alerts", post_alerts := AsyncMock(return_value=True))
    healthy, notifier = small_run.get_status(), AlertNotifier("coordinator 1", print)
    small_run.observed = SILENT_REFEREE
    asyncio.run(notifier.post_changes("url", small_run.get_status(), False, 0.0))
    for now in range(10, 300, 10):
        asyncio.run(notifier.post_changes("url", healthy, now >= takeover_time, now))
    assert [call.args for call in post_alerts.call_args_list] == [("url", healthy, "referee")] * post_count


@pytest.mark.parametrize("max_ages_s", [[1200.0], [1200.0, 172_800.0]])
def test_manual_backup_does_not_silence_the_alert_for_a_scheduled_one(small_run, max_ages_s):
    run = small_run
    state = run.log.state
    for max_age_s in max_ages_s:
        run.log.append_entry(entries.BackupFinished(b"id", state.step, state.last_saved.unix_time, max_age_s))
    run.save_steps(6)
    assert "backup" in [alert.kind for alert in run.get_status().alerts]


def test_daily_schedule_replaces_a_shorter_one(small_run):
    state = small_run.log.state
    for max_age_s in (1200.0, 172_800.0):
        small_run.log.append_entry(
            entries.BackupFinished(b"id", state.step, state.last_saved.unix_time, max_age_s, True)
        )
    small_run.save_steps(6)
    assert "backup" not in [alert.kind for alert in small_run.get_status().alerts]
