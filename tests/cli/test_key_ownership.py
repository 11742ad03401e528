"""Who may use, name and retire a key, against a real coordinator."""

import re
import shutil

import msgspec
import pytest
from msgspec.structs import replace

from swarmpipe.operations.invites import INVITE_ID_DIGITS
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.invite import parse_invite
from swarmpipe.protocol.session_messages import JoinReply
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.transport.anonymous import call_anonymously
from swarmpipe.volunteer.suitability import probe_run
from swarmpipe.worker.identity import IDENTITY_FILE_NAME, create_join_request, open_identity, read_identity
from swarmpipe.worker.settings import WorkerSettings
from tests.cli.commands import get_error, run_command
from tests.cli.deployment import Deployment

pytestmark = pytest.mark.swarm


@pytest.fixture(scope="module")
def run(tmp_path_factory, dataset):
    with Deployment(tmp_path_factory.mktemp("run"), dataset) as run:
        run.start_without_referee("coordinator-0")
        run.wait_for_status(lambda status: any(row["is_leader"] for row in status["coordinators"]))
        yield run
        run.check_logs()


def open_directory(directory, invite, **options):
    """Return the node id of a start of the worker in directory."""
    settings = WorkerSettings(directory=directory, invite=parse_invite(invite), **options)
    return run_event_loop(open_identity(settings, None))[1].peer.node_id


def test_join_request_needs_the_signature_of_its_key(run, tmp_path):
    invite = parse_invite(run.create_invite("signer"))
    own, foreign = (
        create_join_request(WorkerSettings(directory=tmp_path, invite=invite), bytes([i]) * 32) for i in (1, 2)
    )

    def send_request(request):
        route = "127.0.0.1", run.port, invite.authority_fingerprint
        return run_event_loop(call_anonymously(*route, request, JoinReply, 30))[0]

    for changes in ({"public_key": foreign.public_key}, {"signature": b""}, {"token": bytes(16)}):
        with pytest.raises(UnavailableError, match="not signed by its public_key"):
            send_request(replace(own, **changes))
    assert send_request(own).certificate_pem


def test_used_directory_works_only_for_its_own_account(run, tmp_path):
    first_invite = run.create_invite("ada")
    node_id = open_directory(tmp_path, first_invite)
    with pytest.raises(UserError, match="earns for account 'ada'; to earn for account 'bob', join with an empty"):
        open_directory(tmp_path, run.create_invite("bob"))
    assert open_directory(tmp_path, run.create_invite("ada")) == open_directory(tmp_path, first_invite) == node_id


def test_used_directory_keeps_the_account_and_host_of_a_trusted_invite(run, tmp_path):
    invite = run.create_invite("lab", "--trusted")
    node_id = open_directory(tmp_path, invite, account="first", host_id="rack-1")
    with pytest.raises(UserError, match="earns for account 'first'"):
        open_directory(tmp_path, invite, account="second", host_id="rack-1")
    with pytest.raises(UserError, match="has host_id='rack-1'"):
        open_directory(tmp_path, invite, account="first", host_id="rack-2")
    assert open_directory(tmp_path, invite) == node_id


def test_excluded_node_rejoins_and_reads_its_ledger(run, tmp_path):
    node_id = open_directory(tmp_path, invite := run.create_invite("erin"))
    run_command("invite", "revoke", run.lab, "--account=erin")
    identity = replace(read_identity(tmp_path), is_admitted=False)  # as after it has found a restored lab
    (tmp_path / IDENTITY_FILE_NAME).write_bytes(msgspec.json.encode(identity))
    assert "account 'erin'" in run_command("volunteer", "ledger", "--directory", tmp_path)
    assert open_directory(tmp_path, invite) == node_id


def test_node_belongs_to_the_invite_that_it_used_last(run, tmp_path):
    def revoke_invite(invite):
        run_command(
            "invite", "revoke", run.lab, "--id", hash_bytes(parse_invite(invite).token).hex()[:INVITE_ID_DIGITS]
        )

    def get_run_finding():
        settings = WorkerSettings(directory=tmp_path, invite=parse_invite(unused), listen_host="127.0.0.1")
        return run_event_loop(probe_run(settings))[1][0].text

    old, new, unused = (run.create_invite("fred") for _ in range(3))
    assert open_directory(tmp_path, old) == open_directory(tmp_path, new)
    revoke_invite(old)
    assert "revoked" not in get_run_finding()
    with pytest.raises(UserError, match="this invite was revoked"):
        open_directory(tmp_path, old)
    revoke_invite(new)
    open_directory(tmp_path, unused)
    assert "was revoked" in get_run_finding()


def test_doctor_fails_a_directory_that_join_would_refuse(run, tmp_path):
    def get_run_finding(invite, directory):
        settings = WorkerSettings(directory=directory, invite=parse_invite(invite), listen_host="127.0.0.1")
        finding = run_event_loop(probe_run(settings))[1][0]
        return f"{finding.level}: {finding.text}"

    invite = run.create_invite("carl", "--max-nodes=1")
    assert get_run_finding(invite, tmp_path).startswith("ok")
    open_directory(tmp_path, invite)
    assert not get_run_finding(invite, tmp_path).startswith("fail")
    assert re.match("fail.*has reached its limit", get_run_finding(invite, tmp_path / "new"))
    assert re.match("fail.*earns for account 'carl'", get_run_finding(run.create_invite("dora"), tmp_path))
    run_command("invite", "revoke", run.lab, "--account=carl")
    assert re.match("fail.*revoked.*empty --directory", get_run_finding(run.create_invite("carl"), tmp_path))
    identity = replace(read_identity(tmp_path), authority_fingerprint=bytes(32))
    (tmp_path / IDENTITY_FILE_NAME).write_bytes(msgspec.json.encode(identity))
    assert re.match("fail.*belongs to another run", get_run_finding(run.create_invite("carl"), tmp_path))


def test_invite_file_in_another_encoding_or_a_missing_one_is_named(tmp_path):
    path = tmp_path / "invite.txt"
    assert "is not the name of a file" in get_error("doctor", path)
    path.write_text("swarmpipe1-abc", "utf-16")
    assert "save it as UTF-8" in get_error("doctor", path)


@pytest.mark.parametrize("command", [["join"], ["volunteer", "install"]])
@pytest.mark.parametrize("name", ["admin", "relay-0", "referee"])
def test_worker_refuses_a_directory_of_the_lab(run, name, command):
    invite, directory = run.create_invite("mistaken"), run.lab / name
    expected_files = {path: path.read_bytes() for path in directory.glob("node.*")}
    assert "belongs to the lab" in get_error(*command, invite, "--directory", directory, "--dedicated")
    assert {path: path.read_bytes() for path in directory.glob("node.*")} == expected_files
    assert not (directory / "volunteer").exists()


def test_retirement_keeps_only_the_running_key(run, tmp_path):
    def issue_key(name):
        run_command(
            "admin", "new-key", run.lab / "coordinator-0", "--node=admin", "--output-directory", tmp_path / name
        )
        return tmp_path / name

    def install_key(directory):
        shutil.copytree(directory, run.lab / "admin", dirs_exist_ok=True)
        run_command("admin", "retire-keys", run.lab, "--node=admin")

    earlier_key, running_key, later_key = map(issue_key, ("earlier", "running", "later"))
    for _ in range(2):  # The command is idempotent.
        install_key(running_key)
    for directory in (earlier_key, later_key):
        assert "is retired" in get_error("invite", "list", directory)
    next_key = issue_key("next")
    for directory in (running_key, next_key):
        run_command("invite", "list", directory)
    install_key(next_key)
    assert "is retired" in get_error("invite", "list", running_key)


def test_retirement_with_the_kept_key_refuses_an_unused_key(run, tmp_path):
    def issue_key(name):
        run_command(
            "admin", "new-key", run.lab / "coordinator-0", "--node=admin", "--output-directory", tmp_path / name
        )
        return tmp_path / name

    shutil.copytree(issue_key("running"), run.lab / "admin", dirs_exist_ok=True)
    assert "has not changed" not in run_command("admin", "retire-keys", run.lab, "--node=admin")
    run_command("invite", "list", unused_key := issue_key("unused"))
    output = run_command("admin", "retire-keys", run.lab, "--node=admin")
    assert "is retired" in get_error("invite", "list", unused_key)
    assert "has not changed" in output
    for directory in (run.lab, issue_key("next")):
        run_command("invite", "list", directory)


def test_node_cannot_evade_a_revocation_through_an_untrusted_invite(run, tmp_path):
    foreign_invite = run.create_invite("other")
    for name in ("home", "lab"):
        (tmp_path / name).mkdir()
    open_directory(tmp_path / "home", run.create_invite("evader"))
    with pytest.raises(UserError, match="only a trusted invite may choose an account"):
        open_directory(tmp_path / "home", foreign_invite, account="evader")
    node_id = open_directory(tmp_path / "lab", run.create_invite("rack", "--trusted"), account="other", host_id="a")
    with pytest.raises(UserError, match="needs a trusted invite"):
        open_directory(tmp_path / "lab", foreign_invite)
    assert open_directory(tmp_path / "lab", run.create_invite("rack", "--trusted"), account="other") == node_id
