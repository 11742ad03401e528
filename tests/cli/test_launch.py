"""A stranger signs up, installs, earns credit, takes an update and is paid, all through the real programs."""

import json
import os
import re
import shlex
import shutil
import signal
import subprocess
from pathlib import Path

import psutil
import pytest
from playwright.sync_api import expect

from swarmpipe.portal import releases
from tests.cli.commands import run_command
from tests.cli.deployment import Deployment
from tests.cli.volunteer_builds import copy_build, create_build
from tests.ledger.paying_lab import read_csv
from tests.portal.provider import open_browser, serve_provider, set_secret, sign_up, start_portal

pytestmark = pytest.mark.swarm

SETTINGS = "step_interval_s = 2.0\nholding_steps = 3\nsnapshot_steps = 2\naudit_rate = 0.2\n"
SYSTEM_PROGRAMS = "cat chmod curl dirname gzip ln mkdir mktemp mv readlink rm rmdir sed sh sha256sum sync tar tr uname"
OPTIONS = "--auto-update --no-port-mapping --listen-host=127.0.0.1 --threads=1 --upload-mbps=3 --dedicated"
CROSS_SITE_SCRIPT = """([url, token]) => {
  const options = { method: "POST", body: '{"is_paused": true}', headers: { Authorization: `Bearer ${token}` } };
  return Promise.all([fetch(url, { ...options, mode: "no-cors" }), fetch(url, options).catch(() => null)]);
}"""


class Machine:
    """A home directory whose PATH has no Python. Its systemctl does nothing, so start_service runs the unit."""

    def __init__(self, run):
        self.run, self.home = run, run.directory / "home"
        (programs := run.directory / "bin").mkdir()
        self.home.mkdir()
        for name in SYSTEM_PROGRAMS.split():
            (programs / name).symlink_to(shutil.which(name))
        (programs / "systemctl").symlink_to(shutil.which("true"))
        self.options = {"env": {"HOME": str(self.home), "PATH": f"{programs}:{self.home}/.local/bin"}, "cwd": self.home}

    def run_shell(self, command):
        result = subprocess.run(command, shell=True, capture_output=True, text=True, **self.options)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    def start_process(self, name, command):
        with (self.run.directory / f"{name}.log").open("ab") as log:
            self.run.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, **self.options)

    def start_service(self):
        unit = (self.home / ".config/systemd/user/swarmpipe-worker.service").read_text()
        self.start_process("service", shlex.split(re.search("ExecStart=(.*)", unit)[1].replace("$$", "$")))

    def get_status(self):
        return json.loads(run_command("volunteer", "status", "--json", "--directory", self.home / ".swarmpipe"))

    def wait_for_status(self, is_expected):
        return self.run.wait_until(lambda: is_expected(status := self.get_status()) and status)

    def list_mapped_paths(self):
        (worker,) = psutil.Process(self.run.processes["service"].pid).children()
        return [mapping.path for mapping in worker.memory_maps()]


def get_ledger_row(run, account):
    rows = map(json.loads, run_command("ledger", "export", run.lab, "--format=jsonl").splitlines())
    (row,) = [row for row in rows if row["account"] == account]
    return row


def compromise_portal():
    """An honest portal would replace the altered copy before the worker sees it."""
    set_secret()
    releases._has_hash = lambda path, _: path.exists()


def publish_tampered_release(run, build, key, machine):
    """The portal first serves an altered copy of the build, and then the intact one."""
    cache = run.lab / "portal/releases"
    run_command(
        "admin", "sign-release", build.parent, "--key", key, "--at-step", get_step(run) + 5, "--spread-minutes=0"
    )
    (signed_path,) = build.parent.glob("signed/*.tar.gz")
    data = bytearray(signed_path.read_bytes())
    data[len(data) // 2] ^= 1
    (cache / signed_path.name).write_bytes(data)
    run_command("admin", "release", run.lab, build.parent)
    machine.wait_for_status(lambda status: re.match("refused the release.*hash", status["update_notice"]))
    assert machine.get_status()["release"] == "7.0"
    Path(shutil.copy(signed_path, run.directory)).replace(cache / signed_path.name)


def get_step(run):
    return run.wait_for_status(bool)["step"]


def assert_every_hop_is_resolved(run, machine, row):
    """A worker that left without a drain would have hops that the ledger neither credits nor refuses as stale."""
    events = [json.loads(line) for line in (machine.home / ".swarmpipe/events.jsonl").read_text().splitlines()]
    assert [event["event"] for event in events if event["event"] in ("started", "left")] == ["started", "left"] * 2
    hop_count = sum(len(event["batch_ids"]) for event in events if event["event"] == "update_lodged")
    hops = map(json.loads, run_command("ledger", "export", run.lab, "--hops", "--format=jsonl").splitlines())
    states = [hop["state"] for hop in hops if hop["node_id"] == row["node_id"]]
    assert set(states) == {"final"} and len(states) + row["refused"] == hop_count


def check_page(run, machine, portal_url, row):
    machine.start_process("page", ["swarmpipe", "volunteer", "open", "--no-browser"])
    url = run.wait_until(lambda: re.search(r"http://\S+", run.read_log("page")))[0]
    origin, _, token = url.partition("/#")
    with open_browser() as browser:
        other_site = browser.new_page(bypass_csp=True)
        other_site.goto(portal_url)
        with other_site.expect_response(f"{origin}/pause") as refusal:
            other_site.evaluate(CROSS_SITE_SCRIPT, [f"{origin}/pause", token])
        assert refusal.value.status == 403
        page = browser.new_page(viewport={"width": 1000, "height": 860})
        page.goto(url)
        expect(page.locator("#paid")).to_have_text(f"{row['amount']} USD", timeout=60_000)
        expect(page.get_by_label("Public name")).to_have_value("Ada")
        page.get_by_label("Public name").fill("Countess")
        page.get_by_role("button", name="Save name").click()
        expect(page.locator("#listing-result")).to_contain_text("Saved", timeout=60_000)
        page.screenshot(path=run.directory / "page.png", full_page=True)
        expect(other_site.locator("body")).to_contain_text("Countess", timeout=60_000)
    assert not machine.get_status()["is_paused"]


@pytest.mark.timeout(900)
def test_stranger_signs_up_installs_updates_and_is_paid(tmp_path, dataset, monkeypatch):
    monkeypatch.setattr("tests.portal.provider.set_secret", compromise_portal)
    first_build = create_build(tmp_path / "builds", "7.0")
    second_build, key = copy_build(first_build, "7.1"), tmp_path / "key"
    with serve_provider() as issuer, Deployment(tmp_path, dataset, settings=SETTINGS) as run:
        run.start_lab("coordinator-0", "referee", "relay-0")
        run.start_lab_workers()
        portal_url, machine = start_portal(run, issuer), Machine(run)
        run_command("admin", "new-release-key", key, "--url", f"{portal_url}releases")
        run_command("admin", "release", run.lab, first_build.parent, "--key", key)
        run.wait_until(lambda: machine.run_shell(f"curl -fs {portal_url}releases/timestamp.json || true"))
        with open_browser() as browser:
            first_page, second_page = (sign_up(browser, portal_url, "ada", "Ada") for _ in range(2))
            account, command = first_page.inner_text("#account"), first_page.locator(".command").first.inner_text()
            assert f"your account {account} has an invite" in second_page.inner_text("#error")
        machine.run_shell(f"{command} {OPTIONS}")
        machine.start_service()
        run.wait_until(lambda: (machine.get_status()["credit"] or {}).get("final"))
        assert run.get_status()["release_counts"]["7.0"] == 1
        mapped_paths = [path for path in machine.list_mapped_paths() if "python" in path or "swarmpipe" in path]
        assert mapped_paths and all(Path(path).is_relative_to(machine.home) for path in mapped_paths)

        node_id = machine.get_status()["node_id"]
        publish_tampered_release(run, second_build, key, machine)
        status = machine.wait_for_status(lambda status: status["release"] == "7.1" and status["hop_count"])
        assert status["node_id"] == node_id
        assert "7.0" not in run.wait_for_status(lambda item: "7.1" in item["release_counts"])["release_counts"]
        run.wait_until(lambda: machine.run_shell("swarmpipe --version").startswith("swarmpipe 7.1"))

        run_command("ledger", "payout", run.lab, "--budget=100", "--currency=USD", "--output", tmp_path / "payout.csv")
        (payout_row,) = [row for row in read_csv(tmp_path / "payout.csv") if row["account"] == account]
        assert float(payout_row["amount"]) > 0
        check_page(run, machine, portal_url, payout_row)

        assert run.stop_process("service", signal.SIGTERM) == 0
        run.wait_until(lambda: not get_ledger_row(run, account)["pending"])
        row = get_ledger_row(run, account)
        assert (row["void"], row["held"]) == (0, 0)
        assert_every_hop_is_resolved(run, machine, row)
        machine.start_service()  # The unit names the first build, which starts the current one.
        machine.wait_for_status(lambda status: status["release"] == "7.1" and status["state"] == "working")
        assert "/7.1/" in os.readlink(f"/proc/{run.processes['service'].pid}/exe")
        assert "stopped" in machine.run_shell("swarmpipe volunteer uninstall") and run.wait_for_exit("service") == 0
        run_command("check", run.lab)
        run.check_logs()
        assert "Traceback" not in (machine.home / ".swarmpipe/volunteer/errors.log").read_text()
