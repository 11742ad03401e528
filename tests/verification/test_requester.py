"""How a verifier reads a holder's refusal."""

import asyncio
from types import SimpleNamespace

import pytest

from swarmpipe.protocol.contact import Contact
from swarmpipe.transport.errors import FULL_QUEUE_REASON, RefusedError
from swarmpipe.verification.materials import ChunkFetcher, UnansweredError, WithheldError, create_requester


@pytest.mark.parametrize(("reason", "expected"), [("not held", WithheldError), (FULL_QUEUE_REASON, UnansweredError)])
def test_full_send_queue_is_not_withholding(tmp_path, reason, expected):
    async def refuse_call(*arguments):
        raise RefusedError(f"refused the request: {reason}")

    requester = create_requester(SimpleNamespace(call=refuse_call), [Contact(100, "", 0)], 1.0)
    with pytest.raises(expected) as raised:
        asyncio.run(ChunkFetcher(requester, tmp_path).fetch_chunk(100, b"root"))
    assert raised.type is expected
