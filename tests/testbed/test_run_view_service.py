import asyncio
from types import SimpleNamespace

from swarmpipe.config.defaults import create_config
from swarmpipe.runlog import entries
from swarmpipe.runlog.reducers.entry import apply_entry
from swarmpipe.runlog.state import RunState
from swarmpipe.testbed.node.run_view import INVITE_ACCOUNT, GetRunView
from swarmpipe.testbed.node.run_view_service import RunViewService


def test_an_operators_invite_does_not_count_as_the_testbeds():
    config = create_config({"model": "tiny", "stage_count": 2})
    state = RunState.create(entries.RunCreated(entries.LOG_FORMAT_VERSION, config, 1000, b""))
    handlers = {}
    endpoint = SimpleNamespace(register=lambda message_type, handler, roles: handlers.update({message_type: handler}))
    coordinator = SimpleNamespace(state=state, stage_statuses={}, get_pause_reasons=list, endpoint=endpoint)
    asyncio.run(RunViewService(coordinator).register_handler(coordinator))
    for account, expected in (("volunteer", False), (INVITE_ACCOUNT, True)):
        invite = entries.InviteRecord(account.encode(), account, max_node_count=1, is_trusted=False)
        apply_entry(state, entries.InviteCreated(invite))
        assert handlers[GetRunView](None, GetRunView(with_details=False)).has_invite == expected
