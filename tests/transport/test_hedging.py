import asyncio

import pytest

from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.transport.errors import IncompatiblePeerError
from swarmpipe.transport.hedging import call_first_available


async def answer_request(behaviour):
    if behaviour == "frozen":
        await asyncio.Event().wait()
    if behaviour == "down":
        raise UnavailableError("connection refused")
    if behaviour == "newer":
        raise IncompatiblePeerError("upgrade swarmpipe")
    return behaviour


def test_one_working_coordinator_is_enough():
    assert asyncio.run(call_first_available(["frozen", "down", "newer", "reply"], answer_request)) == "reply"


def test_failure_is_final_only_if_every_coordinator_is_incompatible():
    with pytest.raises(UserError, match="upgrade swarmpipe"):
        asyncio.run(call_first_available(["newer", "newer"], answer_request))
    with pytest.raises(UnavailableError, match="upgrade swarmpipe; connection refused") as failure:
        asyncio.run(call_first_available(["newer", "down"], answer_request))
    assert not isinstance(failure.value, UserError)
