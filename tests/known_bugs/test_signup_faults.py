"""Open bugs of the public page and signup, through the real portal, coordinator and provider."""

import signal
import time

import pytest

from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.portal.lab_client import MAX_VIEW_AGE_S
from tests.cli.deployment import Deployment
from tests.known_bugs.marks import mark_open, require_setup
from tests.portal.provider import open_browser, serve_provider, sign_up, start_portal

pytestmark = [pytest.mark.known_bug, pytest.mark.swarm]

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


@mark_open("pages-s11: the page does not ask whether a release is published")
def test_signup_gives_no_install_command_without_a_release(site):
    page = sign_up(site.browser, site.url, "ada")
    require_setup(page.request.get(f"{site.url}releases/install.sh").status == 404, "an absent installer")
    assert "releases/install.sh" not in page.inner_text("main")


@mark_open("pages-s13: the portal discards an old view")
def test_public_page_names_the_run_while_the_lab_is_down(site):
    (page := site.browser.new_page()).goto(site.url)
    page.get_by_role("heading", name=RUN_NAME).wait_for()
    site.stop_process("coordinator-0", signal.SIGKILL)
    time.sleep(MAX_VIEW_AGE_S + 1)
    page.reload()
    page.wait_for_timeout(5000)
    assert RUN_NAME in page.inner_text("body")
