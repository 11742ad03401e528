"""An operator's tasks in Chromium, on a run of 24 stages and 10,008 workers."""

import asyncio
import contextlib
import math
import re
import shutil

import pytest
from aiohttp import ClientSession, test_utils, web
from msgspec.structs import replace
from playwright.async_api import async_playwright, expect

from swarmpipe.config.lab import LabSettings
from swarmpipe.dashboard.server import serve_dashboard
from swarmpipe.dashboard.status import DiskRow
from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog import entries
from swarmpipe.runlog.appeals import Appeal
from swarmpipe.runtime.errors import UnavailableError
from tests.dashboard.synthetic_run import MARKUP_NAME
from tests.ledger.run_log import START_TIME, complete_check, open_check

BROWSER_FLAGS = ["--disable-quic", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
# The lowest WCAG contrast ratio of any text.
MIN_CONTRAST_SCRIPT = """() => {
  const getLuminance = (color) => color.match(/[0-9.]+/g).slice(0, 3).reduce(
    (sum, value, index) => sum + [0.2126, 0.7152, 0.0722][index] * ((value / 255 + 0.055) / 1.055) ** 2.4, 0.05);
  const listStyles = (element) => (element ? [getComputedStyle(element), ...listStyles(element.parentElement)] : []);
  return Math.min(...[...document.querySelectorAll("body *")].filter((element) => element.innerText).map((element) => {
    const styles = listStyles(element);
    const background = styles.find((style) => !style.backgroundColor.startsWith("rgba")).backgroundColor;
    const ratio = getLuminance(styles[0].color) / getLuminance(background);
    return styles.some((style) => style.opacity < 1) ? 0 : Math.max(ratio, 1 / ratio);
  }));
}"""
expect.set_options(timeout=30_000)


@contextlib.asynccontextmanager
async def serve_proxy(upstream_url):
    """Yield the URL of a reverse proxy that has a path prefix, and sends another Host header."""

    async def forward_request(request):
        response = await session.get(upstream_url + request.match_info["path"], headers={"Host": "example.org"})
        return web.Response(status=response.status, body=await response.read(), headers=response.headers)

    application = web.Application()
    application.router.add_get("/run/{path:.*}", forward_request)
    async with ClientSession() as session, test_utils.TestServer(application) as server:
        yield str(server.make_url("/run/"))


@contextlib.asynccontextmanager
async def open_page(run, is_public=False, **options):
    executable = shutil.which("chromium")
    assert executable, "chromium is not on PATH; `make test` installs it"
    async with serve_dashboard(run, "127.0.0.1", 0, is_public) as port, async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=executable, args=BROWSER_FLAGS)
        page, errors = await browser.new_page(**options), []
        page.on("pageerror", lambda error: errors.append(error))
        await page.add_init_script("const set = setTimeout; setTimeout = (call, delay) => set(call, delay / 5);")
        await page.goto(f"http://127.0.0.1:{port}/")
        await expect(page.locator("#liveness")).to_have_text("live")
        yield page
        assert not errors
        await browser.close()


def test_public_page_without_signup_names_the_contact_and_charts_benchmarks(small_run):
    small_run.observed = {"lab_settings": LabSettings(contact=MARKUP_NAME)}
    for step in (9, 3):
        small_run.log.append_entry(entries.BenchmarksMeasured(step, {"arc_easy/acc": step / 20}))

    async def use_page():
        async with open_page(small_run, is_public=True) as page:
            await expect(page.locator("#about")).to_contain_text(f"ask {MARKUP_NAME} for an invite")
            await expect(page.locator("#benchmarks h2")).to_have_text("arc_easy/acc 0.4500 at step 9")
            await expect(page.locator("#benchmarks polyline")).to_have_count(1)

    asyncio.run(use_page())


def test_operator_finds_any_account_and_the_details_of_a_flag(run):
    async def use_page():
        async with open_page(run) as page:
            await expect(page.locator(".banner")).to_have_count(0)
            await expect(page.locator("#core-time td")).to_have_text(["products", "61%", "90%, stage 1"])
            await expect(page.locator("polyline")).to_have_count(4)
            await expect(page.locator(".bottleneck td").first).to_have_text("1")
            await page.fill("#search", run.log.state.nodes[101].account.upper())
            account = page.locator(".account").first
            await expect(account).to_contain_text(
                re.compile(r"Node 101, stage 1.* and 0 void credits; 24 refused hops")
            )
            await expect(account).to_contain_text("24 hops refused (stale): too many steps old")
            await expect(account).to_contain_text(re.compile(r"credits are in escrow.*about 2026-01-18 10:10 UTC"))
            await page.locator("#flags").get_by_role("link", name="Node 100").click()
            for text in (MARKUP_NAME, "after step 12", "differs from its replay", "00" * 32, "1 to 12 of stage 0"):
                await expect(account.locator(".flag")).to_contain_text(text)
            await expect(account).to_contain_text("swarmpipe admin evidence RUN 100")
            assert await page.title() == "swarmpipe"
            await page.fill("#search", "nobody")
            await expect(page.locator("#accounts")).to_have_text("No account matches.")

    asyncio.run(use_page())


def test_faults_are_named_at_the_top_and_stale_figures_are_not_live(run):
    async def use_page():
        async with open_page(run) as page:
            run.block_stage(9, "replicas are ready on 2 hosts")
            await expect(page.locator("#alerts")).to_contain_text("because of stage 9: replicas are ready on 2")
            await expect(page.locator(".blocking td").first).to_have_text("9")
            await expect(page.locator(".bottleneck")).to_have_count(0)
            await expect(page.locator("#goodput-chart svg")).to_have_attribute("aria-label", "Latest value: 0")
            run.keep_replicas([2, 3, 5, 7, 11], 0)
            await expect(page.locator("#alerts")).to_contain_text("3 hosts are in stages 2, 3, 5, 7 and 11")
            await expect(page.locator(".blocking")).to_have_count(5)
            await expect(page.locator("#worker-chart svg")).to_have_attribute("aria-label", f"Latest value: {19 * 417}")
            run.observed = {"stale_stage_indices": [4]}
            await expect(page.locator("#liveness")).to_have_text("not live")
            run.observed = {"log_error": "etcd has no leader"}
            await expect(page.locator("#alerts")).to_contain_text("lost the quorum")
            assert "etcd has no leader" not in await page.inner_text("#alerts")
            await expect(page.locator("#liveness")).to_have_text("not live")
            run.observed = {}
            await expect(page.locator("#liveness")).to_have_text("live")
            run.is_reachable = False
            await expect(page.locator("#alerts")).to_contain_text(re.compile("the figures below are .* old"))
            await expect(page.locator("#liveness")).to_have_text("not live")

    asyncio.run(use_page())


@pytest.mark.parametrize(("width", "color_scheme"), [(360, "dark"), (768, "light")])
def test_page_fits_the_screen_and_its_text_has_contrast(run, width, color_scheme):
    async def use_page():
        async with open_page(run, viewport={"width": width, "height": 740}, color_scheme=color_scheme) as page:
            run.observed = {"log_error": "etcd has no leader"}
            await page.fill("#search", "100")
            await expect(page.locator(".stale #accounts .flag")).to_be_visible()
            assert await page.evaluate("document.documentElement.scrollWidth") == width
            assert await page.evaluate(MIN_CONTRAST_SCRIPT) >= 4.5

    asyncio.run(use_page())


def test_public_view_behind_a_proxy_names_no_account_address_or_fault_of_the_referee(run):
    async def use_page():
        async with open_page(run, is_public=True) as page, serve_proxy(page.url) as url:
            await page.goto(url)
            await expect(page.locator("#stages tr")).to_have_count(25)
            await expect(page.locator("#progress")).to_contain_text(
                "1.0% of 1,200 steps. At the recent rate, the run ends in 8 days"
            )
            await expect(page.locator("#search")).to_be_hidden()
            status_text = await (await page.request.get(url + "status.json")).text()
            assert not re.search("volunteer-|example.org|referee|node_id|<img|audit", status_text)
            assert '"heldout_losses":[]' in status_text
            await expect(page.locator("#loss-chart svg")).to_have_attribute("aria-label", "Latest value: 3")
            for path in ("accounts.json?query=volunteer", "metrics"):
                assert (await page.request.get(url + path)).status == 404

    run.observed = {"referee_silences_s": {Contact(20, "referee", 7450): 60}}
    asyncio.run(use_page())


def test_appealed_flag_says_what_to_do_and_survives_a_refresh(small_run):
    async def use_page():
        async with open_page(small_run, timezone_id="UTC") as page:
            await expect(page.locator("#progress")).to_have_text("No end is set for this run.")
            flag = page.locator("#flags .flag", has_text="Node 101")
            await flag.locator(".alert", has_text="appealed").click()
            for text in ("17 Jan 2026, 08:00 UTC", "roll back to step 0.", "my `memory` was faulty"):
                await expect(flag).to_contain_text(text)
            await expect(flag.locator("code").last).to_have_text("swarmpipe admin answer RUN 101 TEXT")
            await expect(page.locator("#appeals")).to_contain_text("admin compensate RUN --node 102")
            await flag.locator("blockquote").select_text()
            log.flag_node(103)
            await expect(page.locator("#flags .flag")).to_have_count(3)
            await expect(flag).to_have_attribute("open", "")
            assert await page.evaluate("getSelection().toString()") == "my `memory` was faulty"

    log = small_run.log
    log.record_checks(*complete_check(101, 12))
    log.save_step(log.create_work(102, [5]), unix_time=START_TIME + 7800)
    log.record_checks(open_check(102, 1))
    log.append_entry(entries.NodesFlagged([entries.Flag(101, "mismatch", bytes(32))], START_TIME + 2 * 86400))
    for node_id in (101, 102):
        log.append_entry(entries.AppealFiled(Appeal(node_id, "my `memory` was faulty", START_TIME, 13, "")))
    asyncio.run(use_page())


def test_paused_run_shows_no_end_time(small_run):
    async def use_page():
        async with open_page(small_run) as page:
            await expect(page.locator("#progress")).to_contain_text("the run ends in")
            small_run.log.append_entry(entries.PauseChanged(True))
            await expect(page.locator("#progress")).to_contain_text("The time of the end is unknown")

    small_run.log.append_entry(entries.SettingsChanged({"total_steps": 128}))
    asyncio.run(use_page())


def test_loss_axis_excludes_the_steps_that_a_rollback_abandoned(small_run):
    async def use_page():
        async with open_page(small_run) as page:
            await expect(page.locator("#loss-chart .mark")).to_have_count(1)
            labels = await page.locator("#loss-chart text[text-anchor=end]").all_text_contents()
            assert max(map(float, labels)) < 10

    log = small_run.log
    log.save_step(unix_time=log.state.last_saved.unix_time + 600)
    log.append_entry(entries.HeldoutMeasured(log.state.step, 80.0))
    log.append_entry(entries.RollbackRequested(10, [b"", b""]))
    small_run.save_steps(2)
    asyncio.run(use_page())


def test_worker_chart_has_no_line_across_a_stall(small_run):
    async def use_page():
        async with open_page(small_run) as page:
            await expect(page.locator("#worker-chart polyline")).to_have_count(2)

    small_run.save_steps(1, interval_s=10**5)
    small_run.save_steps(2)
    asyncio.run(use_page())


def test_long_run_shows_its_divergence_rollback_referees_and_end(small_run):
    async def use_page():
        async with open_page(small_run) as page:
            await expect(page.locator(".fault")).to_contain_text(
                ["loss diverged", "referee at referee-1:7450", "0 B free"]
            )
            await expect(page.locator("#disks td")).to_have_text(["referee", "100%", "0.0 GB"])
            await expect(page.locator(".fault").nth(1)).to_contain_text("have taken over")
            assert "`" not in await page.inner_text("#alerts")
            points = await page.locator("polyline").evaluate_all("lines => lines.map(line => line.points.length)")
            assert all(128 <= points[index] <= 513 for index in (0, 1, 3))
            await expect(page.locator("#loss-chart text").last).to_have_text("600")
            log.append_entry(entries.RollbackRequested(500, [b"", b""]))
            small_run.save_steps(1)
            await expect(page.locator("#loss-chart .mark")).to_have_text("Step 533 is a rollback to step 500")
            await expect(page.locator(".bottleneck")).to_have_count(0)
            for entry in (entries.TrainingEnded(), entries.RunFinished()):
                log.append_entry(entry)
            await expect(page.locator("#liveness")).to_have_text("ended")
            small_run.is_reachable = False
            for _ in range(2):
                await page.wait_for_event("response", lambda response: response.status == 503)
            await expect(page.locator("#alerts")).to_have_text("The run finished at step 533.")

    log = small_run.log
    small_run.save_steps(520)
    log.append_entry(entries.HeldoutMeasured(532, math.nan, "the held-out loss diverged"))
    silences_s = {Contact(20 + index, f"referee-{index}", 7450): 60 * index for index in range(2)}
    small_run.observed = {
        "referee_silences_s": silences_s,
        "disks": [DiskRow("referee", 0, 10**12)],
        "stage_statuses": dict.fromkeys((0, 1), small_run.stage_statuses[0]),
    }
    asyncio.run(use_page())


@pytest.mark.parametrize("source_step", [0, 2])
def test_loss_axis_shows_the_curve_before_a_rollback_to_an_early_step(small_run, source_step):
    async def use_page():
        async with open_page(small_run) as page:
            await expect(page.locator("#loss-chart .mark")).to_have_count(1)
            labels = list(map(float, await page.locator("#loss-chart text[text-anchor=end]").all_text_contents()))
            assert min(labels) <= 2.07 and max(labels) >= 5.74

    log = small_run.log
    log.append_entry(entries.RollbackRequested(source_step, [b"", b""]))
    log.save_step(unix_time=log.state.last_saved.unix_time + 600)
    log.append_entry(entries.HeldoutMeasured(log.state.step, 5.74))
    asyncio.run(use_page())


@pytest.mark.parametrize("is_public", [False, True])
def test_headline_has_no_loss_of_abandoned_weights(small_run, is_public):
    async def use_page():
        async with open_page(small_run, is_public) as page:
            loss = page.locator(".figure").filter(has_text="loss").locator("strong")
            await expect(loss).to_have_text("3.000" if is_public else "2.064")
            log.append_entry(entries.RollbackRequested(2, [b"", b""]))
            log.save_step(unix_time=log.state.last_saved.unix_time + 600, training_loss=3.0)
            await expect(loss).to_have_text("\N{EN DASH}")

    log = small_run.log
    asyncio.run(use_page())


def test_stopped_local_run_says_so_and_keeps_the_search_result(small_run):
    async def fetch_final_status():
        return replace(small_run.get_status(), is_final=True, is_current=False)

    async def refuse_request(*_):
        raise UnavailableError("no coordinator answered")

    async def use_page():
        async with open_page(small_run) as page:
            await page.fill("#search", "101")
            await expect(page.locator(".account")).to_have_count(1)
            small_run.fetch_status, small_run.find_accounts = fetch_final_status, refuse_request
            await expect(page.locator("#liveness")).to_have_text("stopped")
            for _ in range(2):
                await page.wait_for_event("response", lambda response: response.status == 503)
            await expect(page.locator("#progress")).to_have_text("Training is stopped.")
            await expect(page.locator(".account")).to_have_count(1)

    asyncio.run(use_page())


def test_goodput_figure_and_its_axis_ignore_the_backlog_of_a_stall(small_run):
    async def use_page():
        async with open_page(small_run) as page:
            await expect(page.locator(".figure").filter(has_text="Goodput").locator("strong")).to_have_text("162")
            labels = await page.locator("#goodput-chart text[text-anchor=end]").all_text_contents()
            assert max(map(float, labels)) == 200

    small_run.save_steps(10)
    for interval_s in (10**5, 60):
        small_run.save_steps(1, interval_s)
    asyncio.run(use_page())
