"""`volunteer open` in Chromium, and the machines of an account, against three real coordinators without training."""

import functools
import json
import os
import re
import shutil
import signal
import urllib.error
import urllib.request

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect, sync_playwright

from swarmpipe.protocol.invite import format_invite, parse_invite
from tests.cli.commands import get_error, run_command
from tests.cli.deployment import Deployment
from tests.dashboard.test_browser import BROWSER_FLAGS, MIN_CONTRAST_SCRIPT

expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def run(tmp_path_factory, dataset):
    with Deployment(tmp_path_factory.mktemp("run"), dataset, coordinator_count=3) as run:
        run.start_without_referee("coordinator-0", "coordinator-1", "coordinator-2", "relay-0")
        yield run
        run.check_logs()


def start_worker(run, name, invite):
    """Return the worker's node id."""
    run.start_worker(name, invite, "--no-port-mapping")
    run.wait_for_progress(name, "waiting for enough workers")
    return get_worker(run, name)["node_id"]


def get_worker(run, name):
    return json.loads(run_command("volunteer", "status", "--json", "--directory", run.directory / name))


def stop_worker(run, name, node_id):
    assert run.stop_process(name, signal.SIGTERM) == 0
    run.wait_for_status(
        lambda status: all(row[0] != node_id for stage in status["stages"] for row in stage["replicas"])
    )


def open_page(run, name):
    """Return the page's URL."""
    run.start_command(f"{name}-page", "volunteer", "open", "--no-browser", "--directory", run.directory / name)
    return run.wait_until(lambda: re.search(r"http://\S+", run.read_log(f"{name}-page")))[0]


def test_invite_removes_a_machine_whose_directory_is_lost(run):
    invite, other_invite = run.create_invite("ada", "--max-nodes=1"), run.create_invite("eve")
    node_id = start_worker(run, "first", invite)
    command = ["volunteer", "remove-machine", node_id, "--directory", run.directory / "none", "--invite"]
    release = get_worker(run, "first")["release"]
    run.wait_for_status(lambda status: status["release_counts"] == {release: 1})
    assert f"1 on {release}" in run_command("status", run.lab)
    assert "is connected" in get_error(*command, invite)
    stop_worker(run, "first", node_id)
    assert [get_worker(run, "first")[key] for key in ("state", "is_running")] == ["stopped", False]
    run.start_worker("second", invite, "--no-port-mapping")
    assert run.wait_for_exit("second") == 1 and "limit of 1 active machines" in run.read_log("second")

    assert f"account 'eve' has no node {node_id}" in get_error(*command, other_invite)
    for _ in range(2):
        assert "0 machines are active" in run_command(*command, invite)
    second_id = start_worker(run, "second", invite)
    run.start_worker("first", invite, "--no-port-mapping")
    assert run.wait_for_exit("first") == 1 and "was removed" in run.read_log("first")
    stop_worker(run, "second", second_id)
    assert "was removed or revoked" in get_error(
        "volunteer", "remove-machine", second_id, "--directory", run.directory / "first"
    )
    lines = run_command("volunteer", "machines", "--directory", run.directory / "second").splitlines()
    assert "1 of 1 active machines" in lines[0]
    assert [line.split()[:2] for line in lines[2:]] == [[str(second_id), "offline"], [str(node_id), "removed"]]
    run_command("invite", "revoke", run.lab, "--account=ada")
    assert "was revoked" in get_error(*command, invite)


def test_every_coordinator_passes_a_public_name_to_the_leader(run):
    invite = parse_invite(run.create_invite("carl"))
    cases = [("Carl", "appears as 'Carl'"), ("", "not listed"), (" Zoë\u200b ", "appears as 'Zoë'")]
    for contact, (name, expected) in zip(invite.coordinators, cases, strict=True):
        text = format_invite(replace(invite, coordinators=[contact]))
        assert expected in run_command("volunteer", "public-name", name, "--invite", text)
    assert "printable" in get_error("volunteer", "public-name", "a\x1b", "--invite", text)


def set_container_variables(invite, directory):
    os.environ.update(SWARMPIPE_INVITE=invite, SWARMPIPE_DIRECTORY=str(directory))


def test_worker_takes_its_invite_and_directory_from_the_environment(run):
    prepare = functools.partial(set_container_variables, run.create_invite("dora"), run.directory / "volume")
    run.start_command("volume", "join", "--no-port-mapping", "--listen-host=127.0.0.1", "--dedicated", prepare=prepare)
    run.wait_for_progress("volume", "waiting for enough workers")
    assert run.stop_process("volume", signal.SIGTERM) == 0


def test_page_pauses_changes_caps_and_removes_a_machine(run):
    invite = run.create_invite("<b>bob</b>")
    stop_worker(run, "laptop", laptop_id := start_worker(run, "laptop", invite))
    start_worker(run, "desktop", invite)
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=BROWSER_FLAGS).new_page()
        page.on("dialog", lambda dialog: dialog.accept())
        page.goto(open_page(run, "desktop"))
        expect(page.locator("#account-name")).to_have_text("<b>bob</b>")
        expect(page.get_by_label("Upload")).to_have_value("3")
        for label, is_paused in [("Pause", True), ("Resume", False)]:
            page.get_by_role("button", name=label).click()
            expect(page.get_by_role("button", name=label)).to_have_count(0)
            assert get_worker(run, "desktop")["is_paused"] == is_paused

        page.get_by_role("button", name="Remove").click()
        expect(page.locator("#machines tr", has_text=str(laptop_id))).to_contain_text("removed")
        expect(page.locator("#machine-count")).to_have_text("1 of 4 active")

        for value, text in [("1,5", "is not a positive number"), ("0.000001", "Saved")]:
            page.get_by_label("Monthly traffic").fill(value)
            page.get_by_role("button", name="Save caps").click()
            expect(page.locator("#caps-result")).to_contain_text(text)
        expect(page.locator("#activity")).to_contain_text("suspended: ")
        expect(page.locator("#activity")).to_contain_text("of the monthly 1.0 kB is used")
        page.get_by_label("Monthly traffic").fill("")
        page.get_by_role("button", name="Save caps").click()
        expect(page.locator("#state")).to_have_text("waiting")

        page.set_viewport_size({"width": 360, "height": 700})
        assert page.evaluate("document.documentElement.scrollWidth") <= 360
        for color_scheme in ("light", "dark"):
            page.emulate_media(color_scheme=color_scheme)
            assert page.evaluate(MIN_CONTRAST_SCRIPT) >= 4.5
    assert run.stop_process("desktop", signal.SIGTERM) == 0


def test_page_refuses_another_origin_host_or_token(run):
    (run.directory / "stopped/volunteer").mkdir(parents=True)
    origin, _, token = open_page(run, "stopped").partition("/#")

    def request_pause(**headers):
        try:
            return urllib.request.urlopen(
                urllib.request.Request(f"{origin}/pause", b'{"is_paused": true}', headers)
            ).status
        except urllib.error.HTTPError as error:
            return error.code

    authorization = f"Bearer {token}"
    assert request_pause() == request_pause(Authorization=authorization[:-1]) == 403
    for headers in ({"Origin": "http://127.0.0.1:1"}, {"Origin": "null"}, {"Host": "example.org:80"}):
        assert request_pause(Authorization=authorization, **headers) == 403
    assert not get_worker(run, "stopped")["is_paused"]
    assert request_pause(Authorization=authorization, Origin=origin) == 200 and get_worker(run, "stopped")["is_paused"]


def test_caps_of_the_page_survive_another_tab_a_restart_and_a_refused_join(run):
    def save_cap(page, label, value, expected="Saved"):
        page.get_by_label(label).fill(value)
        with page.expect_response("**/caps"):
            page.get_by_role("button", name="Save caps").click()
        expect(page.locator("#caps-result")).to_contain_text(expected)

    def get_caps():
        options = get_worker(run, "capped")["options"]
        return [options[name] for name in ("upload_mbps", "monthly_traffic_gb", "max_memory_gb")]

    start_worker(run, "capped", invite := run.create_invite("cleo"))
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=BROWSER_FLAGS)
        pages, url = [browser.new_page(), browser.new_page()], open_page(run, "capped")
        for page in pages:
            page.goto(url)
            expect(page.get_by_label("Upload")).to_have_value("3")
        pages[0].get_by_label("Upload").fill("2")
        save_cap(pages[1], "Monthly traffic", "100")
        expect(pages[0].get_by_label("Monthly traffic")).to_have_value("100")
        expect(pages[0].get_by_label("Upload")).to_have_value("2")
        save_cap(pages[0], "Upload", "2")
        for label in ("Memory", "Disk"):
            save_cap(pages[0], label, "0.001", f"{label}: a stage needs about")
            pages[0].get_by_label(label).fill("")
        assert get_caps() == [2, 100, None]

        run_command("volunteer", "drain", "--directory", run.directory / "capped")
        assert run.wait_for_exit("capped") == 0
        expect(pages[0].locator("#activity")).to_contain_text("Start it with `swarmpipe join INVITE --directory")
    run.start_worker("capped", run.create_invite("other"), "--no-port-mapping", "--monthly-traffic-gb=none")
    assert run.wait_for_exit("capped") == 1 and get_caps() == [2, 100, None]
    run.start_worker("capped", invite, "--no-port-mapping")
    run.wait_until(lambda: get_worker(run, "capped")["state"] == "waiting")
    assert get_caps() == [2, 100, None]
    assert run.stop_process("capped", signal.SIGTERM) == 0
