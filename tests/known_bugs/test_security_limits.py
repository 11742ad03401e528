"""The limits of journal/security-limits.md that have a possible fix."""

import asyncio
import json

import aiohttp
import pytest

from swarmpipe.dashboard.server import serve_dashboard
from swarmpipe.operations.portal_messages import Identity, RequestInvite
from swarmpipe.operations.releases.signing import create_release_key, list_root_paths
from swarmpipe.operations.signup_rules import decide_signup
from swarmpipe.protocol.encoding import encode
from swarmpipe.runlog.signups import hash_terms
from tests.ledger.run_log import RunLog
from tests.portal.test_signup_rules import SETTINGS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one key has every role")
def test_release_needs_more_than_one_key(tmp_path):
    create_release_key(tmp_path / "key", "https://run.example.org/releases", None)
    root = json.loads(list_root_paths(tmp_path / "key")[-1].read_text())
    assert root["signed"]["roles"]["targets"]["threshold"] > 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the dashboard has no TLS")
def test_remote_dashboard_asks_for_no_password_over_plain_http(monkeypatch):
    monkeypatch.setattr("swarmpipe.dashboard.server.is_loopback", lambda host: False)

    async def fetch_headers():
        async with (
            serve_dashboard(None, "127.0.0.1", 0, password="password") as port,
            aiohttp.ClientSession() as client,
        ):
            return (await client.get(f"http://127.0.0.1:{port}/")).headers

    assert "WWW-Authenticate" not in asyncio.run(fetch_headers())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the log has the signup in plain text")
def test_permanent_log_has_no_email_address(tmp_path):
    request = RequestInvite(Identity(SETTINGS.issuer, "ada", "ada@example.org"), hash_terms("terms"), bytes(32), "")
    _, entry = decide_signup(RunLog(tmp_path, ["a", "b"]).state, SETTINGS, request, 0.0)
    assert b"ada@example.org" not in encode(entry)
