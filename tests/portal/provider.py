"""A run with signup, a real OpenID Connect provider on loopback, and a visitor's browser."""

import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import urlopen

from playwright.sync_api import sync_playwright

from tests.cli.commands import run_command
from tests.volunteer.releases import write_build

TERMS = "You give <b>computer time</b>.\nWe pay for verified work."
PORTAL_PORT_OFFSET = 16
BROWSER_FLAGS = ["--disable-quic", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]


@contextlib.contextmanager
def serve_provider():
    """Yield the issuer. It logs in any subject, and ada has a verified email address."""
    with tempfile.TemporaryDirectory() as directory:
        command = [sys.executable, Path(__file__).with_name("provider_server.py"), f"{directory}/provider.sqlite"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
            try:
                yield f"http://127.0.0.1:{int(server.stdout.readline())}/o"
            finally:
                server.kill()


def start_portal(deployment, issuer, **settings):
    """Add [signup] to a running Deployment, start its portal, and return the URL of the public page."""
    address, lab = f"127.0.0.1:{deployment.port + PORTAL_PORT_OFFSET}", deployment.lab
    (deployment.directory / "terms.txt").write_text(TERMS)
    values = {"issuer": issuer, "client_id": "run", "public_url": f"http://{address}", "terms": "terms.txt"} | settings
    table = "".join(f"{key} = {value!r}\n" for key, value in values.items())
    deployment.path.write_text(f"{deployment.path.read_text()}\n[signup]\n{table}")
    run_command("admin", "update", lab, deployment.path)
    run_command("admin", "add-portal", lab / "coordinator-0", "--output-directory", lab / "portal")
    deployment.start_command("portal", "portal", lab / "portal", "--listen", address, prepare=set_secret)
    deployment.wait_until(lambda: "public page at" in deployment.read_log("portal"))
    return f"http://{address}/"


def set_secret():
    os.environ["SWARMPIPE_CLIENT_SECRET"] = "client-secret"


@contextlib.contextmanager
def open_browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"), args=BROWSER_FLAGS)


def log_in(browser, url, subject):
    """Return a page of a new profile, which shows the terms."""
    page = browser.new_page()
    page.goto(url)
    page.get_by_role("link", name="Sign up").click()
    page.get_by_placeholder("sub").fill(subject)
    page.get_by_role("button", name="Authorize").click()
    page.wait_for_selector("#terms")
    return page


def sign_up(browser, url, subject, public_name="", has_lost_invite=False):
    """Return the last page. It has #account, #invite and each .command, or else #waiting or #error."""
    page = log_in(browser, url, subject)
    page.get_by_label("I accept").check()
    page.get_by_label("Public name").fill(public_name)
    page.get_by_label("I have lost").set_checked(has_lost_invite)
    page.get_by_role("button", name="Get my invite").click()
    page.wait_for_selector("#invite, #waiting, #error")
    return page


def publish_release(site):
    """Publish a release, and wait until the portal serves it."""
    key, builds = site.directory / "release-key", site.directory / "builds"
    write_build(builds, "1.0")
    run_command("admin", "new-release-key", key, "--url", f"{site.url}releases")
    run_command("admin", "sign-release", builds, "--key", key)
    site.start_command("release", "admin", "release", site.lab, builds)  # A browser occupies this event loop.
    assert site.wait_for_exit("release") == 0, site.read_log("release")

    def is_served():
        with contextlib.suppress(HTTPError), urlopen(f"{site.url}releases/install.sh"):
            return True

    site.wait_until(is_served)
