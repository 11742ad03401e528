"""Signup in Chromium, through the real portal, coordinator and provider."""

import asyncio
import contextlib
import csv
import io
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode
from urllib.request import urlopen

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from swarmpipe.config.lab import LabSettings
from swarmpipe.dashboard.status import GetStatus
from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.operations.client import LiveRun
from swarmpipe.operations.messages import DescribeRun, GetLabSettings, GetRoster, RunOffer
from swarmpipe.operations.portal_messages import GetPublicView, Identity, PublicView, RequestInvite, SignupResult
from swarmpipe.operations.restore_settings import describe_unapplied_settings
from swarmpipe.protocol.invite import parse_invite
from swarmpipe.runlog.entries import FinishRequested, PauseChanged
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runlog.messages import CountEntries, Operate
from swarmpipe.runlog.signups import hash_terms
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.transport.anonymous import call_anonymously
from swarmpipe.transport.endpoint import Endpoint
from swarmpipe.volunteer.suitability import probe_run
from swarmpipe.worker.settings import WorkerSettings
from tests.cli.commands import get_error, run_command
from tests.cli.deployment import Deployment
from tests.cli.stored_lab import read_state
from tests.cli.test_key_ownership import open_directory
from tests.portal.provider import (
    TERMS,
    log_in,
    open_browser,
    serve_provider,
    set_secret,
    sign_up,
    start_portal,
)


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with serve_site(tmp_path_factory) as deployment:
        yield deployment


@contextlib.contextmanager
def serve_site(tmp_path_factory):
    prepare_stdlib_corpus(dataset := tmp_path_factory.mktemp("dataset"))
    with serve_provider() as issuer, Deployment(tmp_path_factory.mktemp("run"), dataset) as deployment:
        deployment.start_lab("coordinator-0", "referee")
        deployment.wait_for_status(lambda status: any(row["is_leader"] for row in status["coordinators"]))
        text = deployment.path.read_text().replace("[lab]\n", '[lab]\nname = "Open <i>model</i>"\n')
        deployment.path.write_text(text)
        deployment.url, deployment.issuer = start_portal(deployment, issuer, daily_limit=1000), issuer
        yield deployment
        deployment.check_logs("client-secret")


def describe_invite(text, is_admitted=False):
    invite = parse_invite(text)
    contact, request = invite.coordinators[0], DescribeRun(invite.token, is_admitted=is_admitted)
    call = call_anonymously(contact.host, contact.port, invite.authority_fingerprint, request, RunOffer, 10)
    return asyncio.run(call)[0]


def list_signups(site):
    return {row["subject"]: row for row in csv.DictReader(io.StringIO(run_command("invite", "signups", site.lab)))}


def update_setting(site, previous, current):
    site.path.write_text(site.path.read_text().replace(previous, current))
    run_command("admin", "update", site.lab, site.path)


def create_request(site, subject, index, **claims):
    """Return what the portal sends for a visitor who logged in half an hour ago."""
    invite_id = b"%32d" % index
    query = urlencode({"sub": subject, "nonce": invite_id.hex()} | claims)
    with urlopen(f"{site.issuer.removesuffix('/o')}/id-token?{query}") as response:
        id_token = response.read().decode()
    return RequestInvite(Identity(site.issuer, subject), hash_terms(TERMS), invite_id, "", index > 0, id_token)


def call_coordinator(directory, messages, reply_type=object):
    """Send all messages at once, and return their replies or errors."""

    async def call():
        lab = LabDirectory.open(directory)
        endpoint, contact = Endpoint(lab.credentials), lab.description.coordinators[0]
        calls = (endpoint.call(contact, message, reply_type, 10) for message in messages)
        replies = await asyncio.gather(*calls, return_exceptions=True)
        await endpoint.close()
        return replies

    return asyncio.run(call())


def test_identity_has_one_account_until_the_operator_revokes_it(site):
    with open_browser() as browser:
        page = browser.new_page()
        page.goto(site.url)
        expect(page.locator("h1")).to_have_text("Open <i>model</i>", timeout=30_000)
        for text in ("a month", "of writes a day", "see your IP address"):
            expect(page.locator("#costs")).to_contain_text(text)
        assert log_in(browser, site.url, "ada").inner_text("#terms") == TERMS
        visits = ("ada", False), ("ada", True), ("bob", False)
        pages = [sign_up(browser, site.url, subject, "=Ada", has_lost_invite) for subject, has_lost_invite in visits]
        accounts, invites = ([page.inner_text(selector) for page in pages] for selector in ("#account", "#invite"))
        assert "signed up before" in pages[1].inner_text("main")
    assert accounts[0] == accounts[1] != accounts[2] and len(set(invites)) == 3
    assert [describe_invite(invite).account for invite in invites[1:]] == accounts[1:]
    assert "reported as lost" in describe_invite(invites[0]).rejection
    assert describe_invite(invites[0], is_admitted=True).account == accounts[0]
    row = list_signups(site)["ada"]
    assert (row["account"], row["email"], row["public_name"]) == (accounts[0], "ada@example.org", "'=Ada")
    assert row["terms_hash"] == hash_terms(TERMS).hex() and list_signups(site)["bob"]["email"] == ""

    run_command("invite", "revoke", site.lab, "--account", accounts[0])
    with open_browser() as browser:
        assert "revoked" in sign_up(browser, site.url, "ada").inner_text("#error")
    assert list_signups(site)["ada"]["state"] == "revoked"


def test_doctor_accepts_only_members_with_a_replaced_invite(site, tmp_path):
    def get_level(directory):
        settings = WorkerSettings(directory=directory, invite=parse_invite(invite), listen_host="127.0.0.1")
        return asyncio.run(probe_run(settings))[1][0].level

    with open_browser() as browser:
        invite = sign_up(browser, site.url, "hal").inner_text("#invite")
    open_directory(tmp_path, invite)
    with open_browser() as browser:
        assert sign_up(browser, site.url, "hal", "", True).inner_text("#invite") != invite
    assert (get_level(tmp_path), get_level(tmp_path / "new")) == ("ok", "fail")


def test_visitor_beyond_the_daily_limit_waits_and_is_admitted_when_it_rises(site):
    update_setting(site, "daily_limit = 1000", "daily_limit = 0")
    with open_browser() as browser:
        assert "position is 1" in sign_up(browser, site.url, "carol").inner_text("#waiting")
    assert list_signups(site)["carol"]["state"] == "waiting"
    update_setting(site, "daily_limit = 0\n", "daily_limit = 1000\n")
    with open_browser() as browser:
        assert sign_up(browser, site.url, "carol").inner_text("#invite")


def test_form_keeps_its_entries_after_an_invalid_name(site):
    with open_browser() as browser:
        page = log_in(browser, site.url, "fred")
        page.get_by_label("I accept").check()
        page.get_by_label("Public name").fill("a\x1b")
        page.get_by_role("button", name="Get my invite").click()
        page.get_by_text("printable characters").wait_for()
        assert page.get_by_label("I accept").is_checked()


def test_requests_without_login_consent_or_form_token_get_no_invite(site):
    with open_browser() as browser:
        page, url = log_in(browser, site.url, "dave"), f"{site.url}signup/terms"
        form = {name: page.get_attribute(f"[name={name}]", "value") for name in ("form_token", "accepted_terms")}
        stranger = browser.new_page().request
        responses = [
            page.request.post(url, form=form | {"form_token": "é"}),
            page.request.post(url, form=form | {"accepted_terms": "00"}),
            page.request.post(url, form=form | {"public_name": "a\nb"}),
            page.request.post(url, data=b"\xff", headers={"Content-Type": "application/x-www-form-urlencoded"}),
            stranger.post(url, form=form),
            stranger.get(f"{site.url}signup/callback?code=1&state=2"),
        ]
        state = stranger.get(f"{site.url}signup", max_redirects=0).headers["location"].split("state=")[1].split("&")[0]
        responses += [stranger.get(f"{site.url}signup/callback?code=1&state={value}") for value in ("other", state)]
        assert [response.status for response in responses] == [403, 400, 400, 403, 403, 403, 403, 502]
    assert "dave" not in list_signups(site)


def test_flood_with_the_key_of_the_portal_reaches_the_log_at_a_bounded_rate(site):
    requests = [create_request(site, f"flood-{index}", index) for index in range(300)]
    start_time = time.monotonic()
    for first_index in range(0, 300, 30):
        call_coordinator(site.lab / "portal", requests[first_index : first_index + 30], SignupResult)
    duration_s = time.monotonic() - start_time
    assert 0 < sum(subject.startswith("flood-") for subject in list_signups(site)) <= 1 + 10 * duration_s


def test_key_of_the_portal_obtains_no_invite_without_a_login_for_it(site):
    valid, stolen = (create_request(site, "erin", index) for index in (1000, 1001))
    header, claims, _ = stolen.id_token.split(".")
    forgeries = [
        replace(stolen, id_token=""),
        replace(stolen, id_token="a.b.c"),
        replace(stolen, id_token=valid.id_token),
        replace(stolen, id_token=f"{header}.{claims}.{valid.id_token.split('.')[2]}"),
        replace(stolen, id_token=f"eyJhbGciOiJub25lIn0.{claims}."),  # {"alg":"none"}
        *(create_request(site, "erin", 1001, **{name: "other"}) for name in ("sub", "aud", "iss", "nonce")),
    ]

    def request_invite(request):
        """The running portal has the same key, so its connection can replace this one. It repeats such requests too."""
        while isinstance(result := call_coordinator(site.lab / "portal", [request], SignupResult)[0], UnavailableError):
            time.sleep(0.1)
        return result

    results = list(map(request_invite, (valid, *forgeries)))
    assert ["could not verify" in result.rejection for result in results] == [False] + [True] * len(forgeries)
    assert len(read_invite_states(site, results[0].account)) == 1


def read_invite_states(site, account):
    return [line.split()[-1] for line in run_command("invite", "list", site.lab).splitlines() if account in line]


def test_repeated_submission_reload_and_history_show_the_same_invite(site):
    with open_browser() as browser:
        page = log_in(browser, site.url, "frank")
        expect(page.locator("#no-email")).to_be_visible()
        page.get_by_label("I accept").check()
        texts = page.evaluate("""() => Promise.all([0, 1].map(async () => {
            const form = document.forms[0], body = new URLSearchParams(new FormData(form));
            return (await fetch(form.action, { method: "POST", body })).text();
        }))""")
        page.get_by_role("button", name="Get my invite").click()
        invite, account = page.inner_text("#invite"), page.inner_text("#account")
        assert all(invite in text for text in texts)
        page.get_by_role("link", name="Back to the run").click()
        page.wait_for_url(site.url)
        page.go_back()
        assert page.inner_text("#invite") == invite

        page = sign_up(browser, site.url, "frank", has_lost_invite=True)
        replacement = page.inner_text("#invite")
        for _ in range(3):
            page.reload()
            assert page.inner_text("#invite") == replacement != invite
    assert read_invite_states(site, account) == ["replaced", "active"]


def test_revoked_volunteer_can_only_hide_the_public_name(site):
    with open_browser() as browser:
        page = sign_up(browser, site.url, "heidi", "Heidi")
        account, option = page.inner_text("#account"), ("--invite", page.inner_text("#invite"))
    run_command("invite", "revoke", site.lab, "--account", account)
    assert all("revoked" in get_error("volunteer", *words, *option) for words in (["machines"], ["public-name", "X"]))
    assert list_signups(site)["heidi"]["public_name"] == "Heidi"
    assert "not listed" in run_command("volunteer", "public-name", "", *option)
    assert list_signups(site)["heidi"]["public_name"] == ""


def test_new_lab_logs_its_terms_and_its_restore_keeps_accounts_and_secrets(site, tmp_path):
    (tmp_path / "terms.txt").write_bytes(b"\xef\xbb\xbf" + TERMS.replace("\n", "\r\n").encode())
    table = site.path.read_text().rpartition("\n[signup]")[2]
    settings = f'\nalert_webhook = "http://127.0.0.1:{site.port + 15}/secret"\n[signup]{table}'
    dataset, results = LabDirectory.open(site.lab / "admin").description.dataset, []
    with Deployment(tmp_path, dataset, settings=settings) as deployment:
        for index in range(2):
            assert not any(
                "/secret" in (deployment.lab / name / "run.json").read_text() for name in ("portal", "relay-0")
            )
            deployment.start_lab("coordinator-0", "referee")
            deployment.wait_for_status(lambda status: any(row["is_leader"] for row in status["coordinators"]))
            request = create_request(site, "ada", index)
            results += call_coordinator(deployment.lab / "portal", [request], SignupResult)
            [lab_settings] = call_coordinator(deployment.lab / "admin", [GetLabSettings()], LabSettings)
            assert lab_settings.alert_webhook.endswith("/secret")
            for name in ("coordinator-0", "referee"):
                deployment.stop_process(name)
            assert (state := read_state(deployment.lab)).lab_settings.signup.terms == TERMS
            assert state.sealed_webhook and not state.lab_settings.alert_webhook
            assert not describe_unapplied_settings(deployment.path, state)
            (path := tmp_path / "other.toml").write_text(deployment.path.read_text().replace("alert_webhook", "#"))
            assert "posts no alert" in describe_unapplied_settings(path, state)
            restored_lab = tmp_path / f"restored-{index}"
            run_command("admin", "restore", deployment.lab, deployment.path, "--output-directory", restored_lab)
            deployment.lab = restored_lab
    assert results[0].account == results[1].account != "" and [item.is_returning for item in results] == [False, True]


def test_key_of_the_portal_can_do_nothing_else_and_is_replaceable(site):
    portal = site.lab / "portal"
    assert {path.name for path in portal.iterdir()} == {"authority.pem", "node.key", "node.pem", "run.json"}
    for message in (GetStatus(), GetRoster(), CountEntries(), Operate(PauseChanged(True), 0)):
        [error] = call_coordinator(portal, [message])
        assert isinstance(error, ProtocolError | UnavailableError) and "portal" in str(error)
    replacement = site.directory / "replacement"
    run_command("admin", "add-portal", site.lab / "coordinator-0", "--output-directory", replacement)
    assert isinstance(call_coordinator(portal, [GetPublicView()], PublicView)[0], UnavailableError)
    assert call_coordinator(replacement, [GetPublicView()], PublicView)[0].signup.issuer == site.issuer
    site.stop_process("portal")
    for path in replacement.iterdir():
        path.replace(portal / path.name)
    site.start_command("portal", "portal", portal, "--listen", site.url.split("/")[2], prepare=set_secret)
    site.wait_until(lambda: site.read_log("portal").count("public page at") == 2)


def test_lost_invite_is_replaced_from_the_public_page_after_the_end(tmp_path_factory):
    with serve_site(tmp_path_factory) as site, open_browser() as browser, ThreadPoolExecutor() as executor:
        account = sign_up(browser, site.url, "grace").inner_text("#account")
        live = LiveRun(admin := LabDirectory.open(site.lab / "admin"), admin.description.coordinators)
        # The browser occupies this thread's event loop.
        executor.submit(live.execute, lambda client: client.commit_entry(FinishRequested())).result()
        page = browser.new_page()
        page.goto(site.url)
        page.get_by_role("link", name="Replace a lost invite").click(timeout=60_000)
        page.get_by_placeholder("sub").fill("grace")
        page.get_by_role("button", name="Authorize").click()
        for label in ("I accept", "I have lost"):
            page.get_by_label(label).check()
        page.get_by_role("button", name="Get my invite").click()
        command = "volunteer", "machines", "--invite", page.inner_text("#invite")
        assert account in executor.submit(run_command, *command).result()
