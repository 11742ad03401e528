"""Open bugs of signup, through the real portal, coordinator and provider."""

import pytest

from tests.known_bugs.marks import mark_open, require_setup
from tests.portal.provider import sign_up
from tests.portal.test_outage_page import site as site

pytestmark = [pytest.mark.known_bug, pytest.mark.swarm]


@mark_open("pages-s11: the page does not ask whether a release is published")
def test_signup_gives_no_install_command_without_a_release(site):
    page = sign_up(site.browser, site.url, "ada")
    require_setup(page.request.get(f"{site.url}releases/install.sh").status == 404, "an absent installer")
    assert "releases/install.sh" not in page.inner_text("main")
