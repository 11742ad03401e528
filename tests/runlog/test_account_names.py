"""Every spelling of a name is one account, also in a log in which an earlier release stored several."""

import asyncio
from types import SimpleNamespace

import pytest

from swarmpipe.coordinator.leader.decisions import Leader
from swarmpipe.coordinator.leader.join_rules import find_rejoin_rejection
from swarmpipe.dashboard.accounts import find_accounts
from swarmpipe.operations.invites import parse_account, revoke_invites
from swarmpipe.operations.messages import InviteUsage, Roster
from swarmpipe.protocol.account_names import canonicalize_account_name
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.session_messages import JoinRequest
from swarmpipe.reports.explanation import select_node_ids
from swarmpipe.reports.statements import create_node_rows, sum_by_account
from swarmpipe.runlog import entries
from swarmpipe.runtime.errors import UserError
from tests.ledger.run_log import RunLog

NAME = "Zoë Strauß"
SPELLINGS = [
    "zoë strauß",
    "ZOË STRAUSS",
    "Zoe\u0308 Strauß",
    " Zoë \u00a0Strauß\t",
    "Zo\u200bë Strau\u00adß\u200e",
    "\uff3aoë\u3000Strauß\ufe0f",
    "Zoe\u034f\u0308 Strauß\u3164",
]


@pytest.fixture(params=SPELLINGS)
def spelling(request):
    return request.param


def add_invite(log, token, account, max_node_count=4, is_trusted=False):
    log.append_entry(
        entries.InviteCreated(entries.InviteRecord(hash_bytes(token), account, max_node_count, is_trusted))
    )


def test_other_letters_are_other_accounts():
    names = [NAME, "Zoe Strauß", "ZoëStrauß", "Zoë Straus"]
    assert len(set(map(canonicalize_account_name, names))) == len(names)


def test_stored_name_keeps_its_case_and_has_nothing_invisible():
    assert [parse_account(SPELLINGS[index]) for index in (2, 3, 4, 6)] == [NAME] * 4
    for name in ("", "\u200b", "\u3164", "a\nb", "a\x1b[2J", "a" * 65):
        with pytest.raises(UserError, match="printable characters"):
            parse_account(name)


def test_flag_suspends_every_stored_spelling_and_rows_keep_theirs(tmp_path, spelling):
    log = RunLog(tmp_path, [NAME, spelling, "bob"], holding_steps=6, max_staleness=2)
    log.save_step(log.create_work(100, [3]), log.create_work(101, [5]))
    log.flag_node(100)
    assert log.state.is_suspended(101) and not log.state.is_suspended(102)
    assert log.state.get_holder_account(100) == log.state.get_holder_account(101)
    add_invite(log, b"token", SPELLINGS[1])
    assert "is suspended" in Leader(log.state, {}, 0.0).find_join_rejection(JoinRequest(b"token", bytes(32)))
    assert {row.account for row in sum_by_account(create_node_rows(log.state))} >= {NAME, spelling}
    for name in (NAME, *SPELLINGS):
        assert select_node_ids(log.state, name, None) == [100, 101]
        (account,) = asyncio.run(find_accounts(log.state, {}, name)).accounts
        assert account.node_count == 2 and account.credit["void"] > 0 and account.credit["pending"] > 0


def test_new_nodes_earn_under_the_first_spelling_and_share_its_limit(tmp_path, spelling):
    log = RunLog(tmp_path, [NAME])
    add_invite(log, b"token", parse_account(spelling), 2)
    add_invite(log, b"trusted", "lab", is_trusted=True)
    requests = [JoinRequest(b"token", bytes([index]) * 32, NAME * index) for index in (1, 0)]
    requests += [JoinRequest(b"trusted", name.encode().ljust(32), name) for name in (spelling, "Ada ", "ADA", "\u200b")]
    entry = Leader(log.state, {}, 0.0).propose_admissions(requests, 0.0)
    assert [node.account for node in entry.nodes] == [NAME, NAME, "Ada", "Ada"]
    log.append_entry(entry)
    assert not find_rejoin_rejection(log.state, entry.nodes[0], JoinRequest(b"token", bytes(32), spelling))


def test_revocation_covers_every_stored_spelling_with_one_entry(tmp_path, spelling):
    invites = [entries.InviteRecord(bytes([i]) * 32, name, 1) for i, name in enumerate([NAME, *SPELLINGS, "Zoe"])]
    log = RunLog(tmp_path, ["a", "b"])
    log.append_entry(entries.InvitesImported(invites))
    entry_count = log.state.entry_count

    async def query_roster(request, _):
        return Roster([InviteUsage(invite, 0, False) for invite in invites[request.first_index :]], None, [], None)

    async def commit_entry(entry):
        log.append_entry(entry)

    asyncio.run(revoke_invites(SimpleNamespace(query=query_roster, commit_entry=commit_entry), None, spelling))
    assert log.state.revoked_invite_ids == {invite.invite_id for invite in invites[:-1]}
    assert log.state.entry_count == entry_count + 1
