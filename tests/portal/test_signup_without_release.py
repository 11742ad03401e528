"""Signup before a release is published, through the real portal, coordinator and provider."""

import pytest

from tests.portal.provider import publish_release, sign_up
from tests.portal.test_outage_page import site as site

pytestmark = pytest.mark.swarm


def test_signup_gives_no_install_command_without_a_release(site):
    page = sign_up(site.browser, site.url, "ada")
    assert page.request.get(f"{site.url}releases/install.sh").status == 404
    assert "releases/install.sh" not in page.inner_text("main")
    assert page.is_visible("#no-release")
    publish_release(site)
    page.reload()
    assert (
        page.inner_text(".command")
        == f"curl -fsSL {site.url}releases/install.sh | sh -s -- {page.inner_text('#invite')}"
    )
