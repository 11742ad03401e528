"""Beyond loopback, the pages with account names need the lab's password."""

import asyncio

import aiohttp
import pytest

from swarmpipe.dashboard import server
from tests.dashboard.test_dashboard import SyntheticRun


@pytest.mark.parametrize(
    ("path", "password", "expected_status"),
    [
        ("status.json", None, 401),
        ("accounts.json", None, 401),
        ("accounts.json", "wrong", 401),
        ("accounts.json", "correct", 200),
        ("metrics", None, 200),
    ],
)
def test_private_pages_beyond_loopback_need_the_password(tmp_path, path, password, expected_status):
    run = SyntheticRun(tmp_path, stage_count=2, replica_count=8)

    async def request_page():
        login = f"{server.USER_NAME}:{password}@" if password else ""
        async with (
            server.serve_dashboard(run, "0.0.0.0", 0, password="correct") as port,
            aiohttp.ClientSession() as session,
        ):
            return (await session.get(f"http://{login}127.0.0.1:{port}/{path}")).status

    assert asyncio.run(request_page()) == expected_status
