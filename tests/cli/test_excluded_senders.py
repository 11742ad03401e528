"""Every message type, from every kind of excluded sender, to every kind of node of a real run."""

import contextlib
import shutil
import signal
from typing import Any

import msgspec
import pytest

from swarmpipe.operations import lab_processes  # noqa: F401  It imports the coordinator's message types.
from swarmpipe.operations.client import LiveRun
from swarmpipe.protocol.contact import Contact, get_supervisor_host_id
from swarmpipe.protocol.invite import parse_invite
from swarmpipe.referee import process  # noqa: F401  It imports the referee's.
from swarmpipe.runlog.entries import Flag
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runlog.messages import FlagNode
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.transport import relay  # noqa: F401  It imports the relay's.
from swarmpipe.transport.certificates import Credentials
from swarmpipe.transport.endpoint import Endpoint
from swarmpipe.transport.errors import RefusedError
from swarmpipe.worker.identity import open_identity
from swarmpipe.worker.settings import WorkerSettings
from tests.cli.commands import run_command
from tests.cli.deployment import Deployment
from tests.transport.test_time_shares import connect_anonymously

pytestmark = pytest.mark.swarm

SUPERVISOR_NAMES = {"Register", "GetCredit", "FetchCheckedStep"}
VOLUNTEER_NAMES = {"JoinRequest", "DescribeRun", "GetNodeAccount", "FileAppeal", "ManageAccount"}
# By receiver: what an ordinary worker may send, among others; what an excluded one may send; and an anonymous sender.
EXPECTED_NAMES = {
    "coordinator": ("GetSources", SUPERVISOR_NAMES, VOLUNTEER_NAMES | {"RequestIncarnation", "AnnounceAuthority"}),
    "supervisor": ("GetSources", SUPERVISOR_NAMES, {"RequestIncarnation"}),
    "referee": ("FetchChunks", set(), set()),
    "relay": ("RequestIntroduction", {"KeepAttached", "ProbeReachability"}, set()),
    "early-worker": ("Forward", set(), set()),
    "late-worker": ("Forward", set(), set()),
}


def list_struct_names(base=msgspec.Struct):
    return {name for cls in base.__subclasses__() for name in (cls.__name__, *list_struct_names(cls))}


def list_admitted_names(credentials, contact, names):
    """Return the names whose frames reach a decoder, or None if the receiver allows no connection."""

    async def is_admitted(connection, name):
        try:
            await connection.call(msgspec.defstruct(name, [])(), Any, 30)
        except RefusedError as error:
            return not any(text in str(error) for text in ("no handler is registered", "may not send"))
        return True

    async def send_messages():
        async with contextlib.AsyncExitStack() as stack:
            if credentials:
                stack.push_async_callback((endpoint := Endpoint(credentials)).close)
            with contextlib.suppress(UnavailableError):
                connection = await (endpoint.connect(contact) if credentials else connect_anonymously(contact))
                stack.callback(connection.close)
                return {name for name in names if await is_admitted(connection, name)}

    return run_event_loop(send_messages())


def test_excluded_senders_reach_only_the_handlers_that_audits_and_appeals_need(tmp_path, dataset):
    with Deployment(tmp_path, dataset) as run:

        def admit_node(account):
            settings = WorkerSettings(directory=tmp_path / account, invite=parse_invite(run.create_invite(account)))
            settings.directory.mkdir()
            return run_event_loop(open_identity(settings, None))[1]

        def start_worker(name, port):
            run.start_worker(name, run.create_invite(name), f"--port={port}")
            run.wait_for_progress(name, "waiting for enough workers")
            contacts[name] = Contact(Credentials.load(tmp_path / name).peer.node_id, "127.0.0.1", port)

        referee, host_port = LabDirectory.open(run.lab / "referee"), run.port + 4
        lab, options = referee.description, ("--index=0", f"--address=127.0.0.1:{host_port}")
        run.start_lab("coordinator-0", "referee", "relay-0")
        run.wait_for_status(bool)
        run_command(
            "admin",
            "add-supervisor",
            run.lab / "coordinator-0",
            *options,
            "--output-directory",
            run.lab / "supervisor-0",
        )
        contacts = {"coordinator": lab.coordinators[0], "referee": lab.referees[0], "relay": lab.relays[0]}
        contacts["supervisor"] = Contact(get_supervisor_host_id(0), "127.0.0.1", host_port)
        run.start_lab("supervisor-0")
        ordinary, revoked, flagged = map(admit_node, ("ordinary", "revoked", "flagged"))
        start_worker("early-worker", run.port + 5)

        run_command("invite", "revoke", run.lab, "--account=revoked")
        message = FlagNode(Flag(flagged.peer.node_id, "wrong output", bytes(32)))
        LiveRun(referee, lab.coordinators).execute(lambda client: client.call(message, type(None)))
        retired = Credentials.load(shutil.copytree(run.lab / "admin", tmp_path / "old-admin"))
        run_command(
            "admin", "new-key", run.lab / "coordinator-0", "--node=admin", "--output-directory", tmp_path / "new"
        )
        current = Credentials.load(shutil.copytree(tmp_path / "new", run.lab / "admin", dirs_exist_ok=True))
        run_command("admin", "retire-keys", run.lab, "--node=admin")
        start_worker("late-worker", run.port + 6)
        run.stop_process("relay-0", signal.SIGKILL)
        run.start_lab("relay-0")

        names = list_struct_names()
        for receiver, (ordinary_name, excluded_names, anonymous_names) in EXPECTED_NAMES.items():
            contact = contacts[receiver]
            run.wait_until(lambda: list_admitted_names(ordinary, contact, [ordinary_name]))  # noqa: B023
            # The retirement is the latest entry, so the receiver then knows of all exclusions.
            run.wait_until(lambda: list_admitted_names(retired, contact, ["GetStatus"]) is None)  # noqa: B023
            assert list_admitted_names(current, contact, ["GetStatus"]) is not None, receiver
            assert list_admitted_names(None, contact, names) == anonymous_names | {"GetAuthority"}, receiver
            for sender in (revoked, flagged):
                assert list_admitted_names(sender, contact, names) == excluded_names | {"AddSubflows"}, receiver
        run.check_logs()
