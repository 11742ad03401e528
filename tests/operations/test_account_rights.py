"""What each key and invite may do with its account, and what `invite list` says of an invite."""

import asyncio
from types import SimpleNamespace

import pytest

from swarmpipe.operations.account_service import authorize_request
from swarmpipe.operations.invites import list_invites
from swarmpipe.operations.messages import InviteUsage, Roster
from swarmpipe.operations.volunteer_messages import AccountAction, ManageAccount
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.runlog import entries
from swarmpipe.runlog.signups import Signup, SignupQueue
from swarmpipe.runtime.errors import UserError
from tests.ledger.run_log import RunLog, create_signer

ACTIONS = {
    "read": AccountAction(),
    "hide": AccountAction(public_name=""),
    "rename": AccountAction(public_name="Ada"),
    "remove": AccountAction(101),
}
ALL = " ".join(ACTIONS)
INVITE_ID = hash_bytes(b"first")
SIGNUP = Signup("ada", "ada", "", 0, b"", 0.0, b"", 1)


@pytest.mark.parametrize(
    ("entry", "key_rights", "invite_rights"),
    [
        (entries.PauseChanged(True), ALL, ALL),
        (entries.NodesFlagged([entries.Flag(100, "", bytes(32))]), "read", "read hide"),
        (entries.NodesFlagged([entries.Flag(101, "", bytes(32))]), "read hide", "read hide"),
        (entries.NodeRemoved(100), "read", ALL),
        (entries.InviteRevoked(INVITE_ID), "read", ""),
        (entries.SignupRecorded(SIGNUP, SignupQueue(), None, "", INVITE_ID), ALL, ""),
        (entries.AccountRevoked("ADA"), "read hide", "hide"),
    ],
)
def test_rights_of_key_and_invite(tmp_path, entry, key_rights, invite_rights):
    log = RunLog(tmp_path, ["ada", "ada"])
    for invite_id in (INVITE_ID, hash_bytes(b"second")):
        log.append_entry(entries.InviteCreated(entries.InviteRecord(invite_id, "ada", 4)))
    log.append_entry(entries.InviteChanged(100, INVITE_ID))
    log.append_entry(entry)

    def iterate_rights(token):
        for name, action in ACTIONS.items():
            try:
                may_read = authorize_request(log.state, ManageAccount(create_signer(100).sign(action), token))[2]
            except UserError:
                continue
            yield name, may_read

    for token, rights in ((b"", key_rights), (b"first", invite_rights), (b"unknown", "")):
        assert dict(iterate_rights(token)) == dict.fromkeys(rights.split(), "read" in rights)


def test_list_has_the_limit_of_a_trusted_invite():
    usages = [InviteUsage(entries.InviteRecord(bytes(32), "lab", 4, is_trusted=True), 3, False)]

    async def query_roster(request, _):
        return Roster(usages[request.first_index :], None)

    assert "3 of 4  trusted" in asyncio.run(list_invites(SimpleNamespace(query=query_roster)))
