"""The public page while the lab is down, through the real portal and coordinator."""

import signal
import time

import pytest
from playwright.sync_api import expect

from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.portal.lab_client import MAX_VIEW_AGE_S
from tests.cli.deployment import Deployment
from tests.portal.provider import open_browser, serve_provider, start_portal

pytestmark = pytest.mark.swarm

RUN_NAME = "Open model"


@pytest.fixture
def site(tmp_path):
    prepare_stdlib_corpus(dataset := tmp_path / "dataset")
    with serve_provider() as issuer, Deployment(tmp_path, dataset) as site:
        site.start_lab("coordinator-0", "referee")
        site.wait_for_status(lambda status: any(row["is_leader"] for row in status["coordinators"]))
        site.path.write_text(site.path.read_text().replace("[lab]\n", f'[lab]\nname = "{RUN_NAME}"\n'))
        site.url = start_portal(site, issuer)
        with open_browser() as site.browser:
            yield site


def test_public_page_names_the_run_while_the_lab_is_down(site):
    (page := site.browser.new_page()).goto(site.url)
    page.get_by_role("heading", name=RUN_NAME).wait_for()
    site.stop_process("coordinator-0", signal.SIGKILL)
    time.sleep(MAX_VIEW_AGE_S + 1)
    page.reload()
    expect(page.locator("#alerts")).to_contain_text("No status has arrived", timeout=60_000)
    assert RUN_NAME in page.inner_text("body") and page.inner_text("#liveness") == "not live"
