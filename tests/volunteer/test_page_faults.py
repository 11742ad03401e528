"""The volunteer's page while the lab, the worker or `volunteer open` does not answer."""

import contextlib
import shutil
import time
from importlib.resources import files

import pytest
from playwright.sync_api import expect, sync_playwright

from tests.dashboard.test_browser import BROWSER_FLAGS

CREDIT = {"final": 5, "pending": 0, "held": 0, "void": 0, "compensation": 0, "open_audit_count": 0}
MACHINE = {"node_id": 100, "state": "working", "release": "1.0", "credit": CREDIT, "is_counted": True}
ACCOUNT = {"account": "ada", "public_name": "", "credit": CREDIT, "active_count": 1, "machines": [MACHINE]}
WORKER = {"state": "working", "activity": "working", "is_running": True, "node_id": 100, "stage_index": 0, "step": 3}
WORKER |= {"hop_count": 5, "open_audit_count": 0, "month_traffic_bytes": 0, "update_notice": "", "options": {}}


@contextlib.contextmanager
def open_page():
    """Yield the volunteer's page, and the handlers that answer its requests in place of `volunteer open`."""
    handlers = {
        "worker": lambda route: route.fulfill(json=WORKER | {"updated_unix_time": time.time()}),
        "account": lambda route: route.fulfill(json=ACCOUNT),
    }

    def handle_request(route):
        name = route.request.url.rpartition("/")[2] or "page.html"
        return handlers[name](route) if name in handlers else route.fulfill(path=files("swarmpipe.volunteer") / name)

    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=BROWSER_FLAGS).new_page()
        page.route("**/*", handle_request)
        page.clock.install()
        page.goto("http://127.0.0.1/")
        page.wait_for_selector("#machines tr")
        assert page.inner_text("#state") == "working", "a working machine"
        yield page, handlers


def advance_clock(page, duration_s):
    for _ in range(duration_s):
        page.clock.run_for(1000)
        page.wait_for_timeout(20)


def test_page_shows_no_machine_as_working_while_the_lab_is_down():
    with open_page() as (page, handlers):
        handlers["account"] = lambda route: route.fulfill(status=503, body="no coordinator answered")
        advance_clock(page, 60)
        assert page.inner_text("#account-error"), "the error"
        assert "working" not in page.inner_text("#machines")


@pytest.mark.parametrize("fault", ["hung worker", "hung server", "ended server"])
def test_page_does_not_show_an_old_state_as_working(fault):
    with open_page() as (page, handlers):
        status = WORKER | {"updated_unix_time": time.time() - 600}
        handlers["worker"] = {
            "hung worker": lambda route: route.fulfill(json=status),
            "hung server": lambda route: None,
            "ended server": lambda route: route.abort(),
        }[fault]
        advance_clock(page, 60)
        assert page.inner_text("#state") != "working"


def test_saved_public_name_is_confirmed():
    with open_page() as (page, handlers):
        handlers["account"] = lambda route: route.fulfill(json=ACCOUNT | {"public_name": "Ada"})
        page.get_by_label("Public name").fill("Ada")
        page.get_by_role("button", name="Save name").click()
        expect(page.locator("#listing-result")).not_to_be_empty()
        assert "not listed" not in page.inner_text("#listing-result")


def test_page_recovers_with_its_server_and_uses_the_clock_of_the_server():
    with open_page() as (page, handlers):
        handlers["worker"] = lambda route: route.abort()
        expect(page.locator("#machines")).to_contain_text("unknown", timeout=60_000)
        assert page.get_by_role("button", name="Pause").is_disabled()
        status, headers = WORKER | {"updated_unix_time": 0.0}, {"Date": "Thu, 01 Jan 1970 00:00:05 GMT"}
        handlers["worker"] = lambda route: route.fulfill(json=status, headers=headers)
        advance_clock(page, 20)
        for selector in ("#state", "#machines"):
            expect(page.locator(selector)).to_contain_text("working", timeout=60_000)
