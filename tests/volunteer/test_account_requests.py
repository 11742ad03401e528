import asyncio
from pathlib import Path
from types import SimpleNamespace

import pytest

from swarmpipe.operations.volunteer_messages import AccountAction, AccountSummary
from swarmpipe.runtime.errors import UserError
from swarmpipe.transport.hedging import HEDGE_DELAY_S
from swarmpipe.volunteer import account


def test_refused_removal_reaches_only_one_slow_coordinator(monkeypatch):
    removal_ports = []

    async def reply_slowly(host, port, fingerprint, request, *_):
        is_removal = request.statement.read(AccountAction).removed_node_id is not None
        removal_ports.extend([port] * is_removal)
        await asyncio.sleep(3 * HEDGE_DELAY_S)
        return AccountSummary(rejection="node 100 is connected" * is_removal), None

    monkeypatch.setattr(account, "call_anonymously", reply_slowly)
    contacts = [SimpleNamespace(host="127.0.0.1", port=port) for port in (1, 2, 3)]
    invite = SimpleNamespace(coordinators=contacts, authority_fingerprint=b"", token=b"token")
    with pytest.raises(UserError, match="is connected"):
        asyncio.run(account.manage_account(Path(), invite, AccountAction(100)))
    assert len(removal_ports) == 1
