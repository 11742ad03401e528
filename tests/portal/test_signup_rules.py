"""The leader's rules for signups, the waiting list and public names."""

import secrets

import pytest
from msgspec.structs import replace

from swarmpipe.config.lab import LabSettings, SignupSettings
from swarmpipe.coordinator.leader.decisions import Leader
from swarmpipe.coordinator.leader.join_rules import find_rejoin_rejection
from swarmpipe.coordinator.leader.operator_rules import find_operator_rejection
from swarmpipe.dashboard.public import create_public_status
from swarmpipe.operations.portal_messages import Identity, RequestInvite
from swarmpipe.operations.signup_list import iterate_signups
from swarmpipe.operations.signup_rules import decide_signup
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.session_messages import JoinRequest
from swarmpipe.runlog import entries
from swarmpipe.runlog.signups import SECONDS_PER_DAY, derive_account, hash_terms
from tests.dashboard.synthetic_run import SyntheticRun
from tests.ledger.run_log import RunLog

SETTINGS = SignupSettings(
    issuer="https://id.example.org",
    client_id="run",
    public_url="https://run.example.org",
    terms="terms",
    daily_limit=2,
    waiting_list_size=3,
)


@pytest.fixture
def log(tmp_path):
    return RunLog(tmp_path, [derive_account(SETTINGS.issuer, "cheater"), "other"])


def sign_up(log, subject, day=10, settings=SETTINGS, **values):
    request = RequestInvite(Identity(SETTINGS.issuer, subject), hash_terms("terms"), secrets.token_bytes(32), "")
    result, entry = decide_signup(log.state, settings, replace(request, **values), day * SECONDS_PER_DAY + 1)
    if entry:
        log.append_entry(entry)
    return result


def test_waiting_list_is_first_in_first_out_and_an_absent_visitor_blocks_nobody(log):
    results = [sign_up(log, subject) for subject in "abcdef"]
    assert [result.waiting_position for result in results[:5]] == [0, 0, 1, 2, 3]
    assert [result.admission_unix_time / SECONDS_PER_DAY for result in results[2:5]] == [11, 11, 12]
    assert "full" in results[5].rejection and len(log.state.invites) == 2
    assert [sign_up(log, subject, day=11).waiting_position for subject in "fed"] == [2, 1, 0]
    assert [sign_up(log, subject, day=12).waiting_position for subject in "gfec"] == [1, 0, 0, 0]


def test_higher_limit_does_not_apply_to_past_days(log):
    for subject in "abc":
        sign_up(log, subject, settings=replace(SETTINGS, daily_limit=0))
    log.append_entry(entries.LabSettingsChanged(LabSettings(signup=SETTINGS), 20 * SECONDS_PER_DAY))
    assert [sign_up(log, subject, day=20).waiting_position for subject in "abc"] == [0, 0, 1]


def test_flagged_identity_gets_no_new_account(log):
    account = sign_up(log, "cheater").account
    log.flag_node(100)
    assert f"account {account!r} is suspended" in sign_up(log, "cheater").rejection
    assert list(log.state.signups) == [account]


def test_identity_adds_a_bounded_number_of_entries(log):
    sign_up(log, "a", invite_id=bytes(32))
    entry_count = log.state.entry_count
    assert not sign_up(log, "a", invite_id=bytes(32)).rejection and log.state.entry_count == entry_count
    assert "signed up before" in sign_up(log, "a").rejection and log.state.entry_count == entry_count
    results = [sign_up(log, "a", day, has_lost_invite=True) for day in (10, 10, 10, 11)]
    assert [bool(result.rejection) for result in results] == [False, False, True, False]


def test_portal_cannot_replace_an_invite_or_skip_the_terms(log):
    log.append_entry(entries.InviteCreated(entries.InviteRecord(bytes(32), "lab", 9, is_trusted=True)))
    for values in ({"invite_id": bytes(32)}, {"terms_digest": bytes(32)}, {"identity": Identity("https://x", "a")}):
        assert sign_up(log, "a", **values).rejection
    assert sign_up(log, "a", settings=None).rejection and not log.state.signups


def test_restore_that_revokes_all_invites_lets_only_unrevoked_identities_return(log):
    accounts = [sign_up(log, subject).account for subject in "ab"]
    log.append_entry(entries.InviteRevoked(log.state.signups[accounts[0]].invite_id))
    log.append_entry(entries.RunRestored(1, b"", is_complete=True, revokes_invites=True))
    assert "revoked" in sign_up(log, "a").rejection and sign_up(log, "b", has_lost_invite=True).account == accounts[1]


@pytest.mark.parametrize("spell_name", [str, str.upper])
def test_revoking_the_invite_that_the_operator_created_bars_the_signup_again(log, spell_name):
    account = sign_up(log, "a").account
    log.append_entry(entries.InviteRevoked(log.state.signups[account].invite_id))
    log.append_entry(entries.InviteCreated(entries.InviteRecord(bytes(32), spell_name(account), 4)))
    assert [row.state for row in iterate_signups(log.state, 0, True)] == ["invited"]
    log.append_entry(entries.InviteRevoked(bytes(32)))
    assert "revoked" in sign_up(log, "a", has_lost_invite=True).rejection


def test_account_is_revocable_after_a_restore_and_on_the_waiting_list(log):
    accounts = [sign_up(log, subject).account for subject in "abc"]
    log.append_entry(entries.RunRestored(1, b"", is_complete=True, revokes_invites=True))
    for entry in (entries.AccountRevoked(accounts[0].upper()), entries.AccountRevoked(accounts[2])):
        assert not find_operator_rejection(log.state, entry, False)
        log.append_entry(entry)
    results = [sign_up(log, subject, day=11, has_lost_invite=True) for subject in "abc"]
    assert ["revoked" in result.rejection for result in results] == [True, False, True]
    assert "no invite" in find_operator_rejection(log.state, entries.AccountRevoked("unknown"), False)


def test_lost_invite_keeps_its_nodes_and_admits_no_other(log):
    sign_up(log, "a", invite_id=hash_bytes(b"lost"))
    log.append_entry(admission := Leader(log.state, {}, 0).propose_admissions([JoinRequest(b"lost", bytes(32))], 0))
    sign_up(log, "a", invite_id=hash_bytes(b"new"), has_lost_invite=True)
    leader, [node] = Leader(log.state, {}, 0), admission.nodes
    assert "reported as lost" in leader.find_join_rejection(JoinRequest(b"lost", b"1" * 32))
    assert not leader.find_join_rejection(JoinRequest(b"new", b"1" * 32))
    assert not find_rejoin_rejection(log.state, node, JoinRequest(b"lost", bytes(32)))
    assert not log.state.get_rejection(node.node_id)


def test_lost_invite_is_replaced_after_the_end_of_training(log):
    for subject in "abc":
        sign_up(log, subject)
    log.append_entry(entries.TrainingEnded())
    results = [sign_up(log, subject, day=11, has_lost_invite=True) for subject in "acd"]
    assert ["no further" in result.rejection for result in results] == [False, True, True]
    assert len(log.state.accounts.list_invite_ids(results[0].account)) == 2


def test_login_without_an_email_address_keeps_the_recorded_one(log):
    for email, expected in [("a@example.org",) * 2, ("", "a@example.org"), ("b\x1b@example.org", r"b\x1b@example.org")]:
        sign_up(log, "a", identity=Identity(SETTINGS.issuer, "a", email), has_lost_invite=True)
        assert [row.email for row in iterate_signups(log.state, 0, True)] == [expected]


def test_public_leaderboard_has_only_those_who_chose_to_appear(tmp_path):
    run = SyntheticRun(tmp_path, stage_count=2, replica_count=8)
    account = run.log.state.nodes[101].account
    for name, expected in [("Ada", ["Ada"]), ("", [])]:
        run.log.append_entry(entries.PublicNameChanged(account.upper(), name))
        run.save_steps(1)
        status = create_public_status(run.get_status())
        assert [row.name for row in status["public_leaderboard"]] == expected and account not in repr(status)
