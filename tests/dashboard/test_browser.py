"""An operator's tasks in Chromium, on a run of 24 stages and 10,008 workers."""

import asyncio
import contextlib
import re
import shutil

from playwright.async_api import async_playwright, expect

from swarmpipe.dashboard.server import serve_dashboard
from swarmpipe.protocol.contact import Contact
from tests.dashboard.synthetic_run import MARKUP_NAME

BROWSER_FLAGS = ["--disable-quic", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
expect.set_options(timeout=30_000)


@contextlib.asynccontextmanager
async def open_page(run, is_public=False, **options):
    executable = shutil.which("chromium")
    assert executable, "chromium is not on PATH; `make test` installs it"
    async with serve_dashboard(run, "127.0.0.1", 0, is_public) as port, async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=executable, args=BROWSER_FLAGS)
        page, errors = await browser.new_page(**options), []
        page.on("pageerror", lambda error: errors.append(error))
        await page.goto(f"http://127.0.0.1:{port}/")
        await expect(page.locator("#liveness")).to_have_text("live")
        yield page
        assert not errors
        await browser.close()


def test_operator_finds_any_account_and_the_details_of_a_flag(run):
    async def use_page():
        async with open_page(run) as page:
            await expect(page.locator(".banner")).to_have_count(0)
            await expect(page.locator("polyline")).to_have_count(4)
            await expect(page.locator(".bottleneck td").first).to_have_text("1")
            await page.fill("#search", run.log.state.nodes[101].account.upper())
            account = page.locator(".account").first
            await expect(account).to_contain_text(re.compile(r"Node 101, stage 1.* pending, 0 void, 24 refused"))
            await expect(account).to_contain_text("24 hops refused (stale): too many steps old")
            await page.fill("#search", "100")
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
            await expect(page.locator("#alerts")).to_contain_text("Stage 9 blocks saving: replicas are ready on 2")
            await expect(page.locator(".blocking td").first).to_have_text("9")
            await expect(page.locator(".bottleneck")).to_have_count(0)
            run.observed = {"log_error": "etcd has no leader"}
            await expect(page.locator("#alerts")).to_contain_text("lost the quorum")
            await expect(page.locator("#liveness")).to_have_text("not live")
            run.observed = {}
            await expect(page.locator("#liveness")).to_have_text("live")
            run.is_reachable = False
            await expect(page.locator("#alerts")).to_contain_text(re.compile("the figures below are .* old"))
            await expect(page.locator("#liveness")).to_have_text("not live")

    asyncio.run(use_page())


def test_page_fits_a_phone_in_dark_mode(run):
    async def use_page():
        async with open_page(run, viewport={"width": 360, "height": 740}, color_scheme="dark") as page:
            await page.fill("#search", "100")
            await expect(page.locator("#accounts .flag")).to_be_visible()
            assert await page.evaluate("document.documentElement.scrollWidth") == 360
            await expect(page.locator("body")).to_have_css("background-color", "rgb(18, 22, 29)")

    asyncio.run(use_page())


def test_public_view_names_no_account_address_or_fault_of_the_referee(run):
    async def use_page():
        async with open_page(run, is_public=True) as page:
            await expect(page.locator("#stages tr")).to_have_count(25)
            await expect(page.locator("#search")).to_be_hidden()
            status_text = await (await page.request.get(page.url + "status.json")).text()
            assert not re.search("volunteer-|example.org|referee|node_id|<img", status_text)
            for path in ("accounts.json?query=volunteer", "metrics"):
                assert (await page.request.get(page.url + path)).status == 404

    run.observed = {"referee_silences_s": {Contact(20, "referee", 7450): 60}}
    asyncio.run(use_page())
