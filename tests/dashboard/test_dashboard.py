import asyncio
import os
import re
import shutil

import aiohttp
import pytest

from swarmpipe.dashboard.collector import MAX_SERIES_POINTS, Series
from swarmpipe.dashboard.metrics import render_metrics
from swarmpipe.dashboard.server import serve_dashboard
from swarmpipe.dashboard.status import RunStatus
from swarmpipe.dashboard.text import render_status
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.runtime.errors import UnavailableError, UserError
from tests.dashboard.synthetic_run import SyntheticRun

BROWSER_FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--virtual-time-budget=1500",
    *(["--no-sandbox"] if os.geteuid() == 0 else []),
]


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    return SyntheticRun(tmp_path_factory.mktemp("run"), stage_count=24, replica_count=167)


async def open_page(get_status, profile_directory, *flags):
    """Return the output of headless Chromium on the dashboard."""
    browser = shutil.which("chromium")
    assert browser, "chromium is not on PATH; `make test` installs it"
    async with serve_dashboard(get_status, "127.0.0.1", 0) as port:
        arguments = [*BROWSER_FLAGS, f"--user-data-dir={profile_directory}", *flags, f"http://127.0.0.1:{port}/"]
        process = await asyncio.create_subprocess_exec(
            browser, *arguments, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.DEVNULL
        )
        return (await process.communicate())[0].decode()


def test_browser_shows_4008_replicas_and_keeps_names_as_text(run, tmp_path, monkeypatch):
    monkeypatch.setattr(run, "pause_reasons", ["stage 9: copies are proven on 2 hosts"])
    page = asyncio.run(open_page(run.get_status, tmp_path, "--dump-dom"))
    assert len(re.findall(r'<i class="cell \w+" title="node ', page)) == 4008
    assert re.search(r'<tr class="bottleneck"><td class="">1</td>', page)
    assert '<li class="">stage 9: copies are proven on 2 hosts</li>' in page
    assert page.count("<polyline") == 2
    assert '>&lt;img src=x onerror="document.title=1"&gt;</td>' in page
    assert "<title>swarmpipe</title>" in page


def test_status_survives_the_wire_and_names_the_bottleneck(run):
    status = decode(encode(run.get_status()), RunStatus)
    assert status == run.get_status()
    assert (status.worker_count, status.bottleneck_stage_index, status.flag_count) == (4008, 1, 1)
    assert status.stages[0].proven_host_count == 2  # Node 100 is a flagged holder.
    assert re.search(r"\n +1 +167 .* bottleneck\n", render_status(status))


def test_goodput_falls_when_saving_stalls(run):
    goodput = run.get_status().goodput_tokens_per_s
    assert goodput == pytest.approx(95 * run.log.config.microbatch_tokens / 600, rel=0.05)
    assert run.get_status(seconds_since_save=6000).goodput_tokens_per_s == pytest.approx(goodput / 2)


def test_terminal_output_has_no_control_character(run, monkeypatch):
    monkeypatch.setattr(run, "pause_reasons", ["\x1b[2J\rcleared"])
    assert r"\x1b[2J\rcleared" in render_status(run.get_status())


def test_metrics_follow_the_text_format_without_a_series_a_node(run):
    lines = render_metrics(run.get_status()).splitlines()
    samples = dict(line.split(" ") for line in lines if not line.startswith("#"))
    assert all(re.fullmatch(r'swarmpipe_[a-z_]+(\{([a-z]+="\w+",?)+\})?', name) for name in samples)
    assert float(samples["swarmpipe_saved_step"]) == 12
    assert sum(float(value) for name, value in samples.items() if name.startswith("swarmpipe_replicas")) == 4008
    assert len(samples) < 250


def test_series_keeps_the_whole_range_in_bounded_memory():
    series = Series()
    for step in range(20_000):
        series.add_points([(step, float(step))])
    steps = [step for step, _ in series.get_points()]
    assert MAX_SERIES_POINTS / 2 <= len(steps) <= MAX_SERIES_POINTS
    assert steps[0] < 100 and steps[-1] == 19_999


def test_server_explains_a_missing_status_and_a_used_port():
    def get_status():
        raise UnavailableError("no quorum")

    async def request_pages():
        async with serve_dashboard(get_status, "127.0.0.1", 0) as port, aiohttp.ClientSession() as session:
            response = await session.get(f"http://127.0.0.1:{port}/metrics")
            assert (response.status, await response.text()) == (503, "no quorum")
            with pytest.raises(UserError, match="set --dashboard"):
                async with serve_dashboard(get_status, "127.0.0.1", port):
                    pass

    asyncio.run(request_pages())
