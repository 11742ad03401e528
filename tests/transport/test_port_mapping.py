import asyncio
import contextlib
from types import SimpleNamespace

import pytest
from async_upnp_client.exceptions import UpnpActionError

from swarmpipe.transport import port_mapping


@pytest.mark.parametrize(("error_code", "expected_durations"), [(725, [600, 0]), (402, [600, 0]), (718, [600])])
def test_router_without_timed_leases_gets_a_permanent_one(error_code, expected_durations):
    durations = []

    async def call_action(_, **arguments):
        durations.append(arguments["NewLeaseDuration"])
        if durations[-1]:
            raise UpnpActionError(error_code=error_code)

    with contextlib.suppress(UpnpActionError):
        asyncio.run(port_mapping._add_mapping(SimpleNamespace(async_call_action=call_action), "127.0.0.1", 7000))
    assert durations == expected_durations
