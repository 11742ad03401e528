"""The key of every role sends every message type to every kind of node of a real run."""

import itertools
import signal

import pytest

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.invite import parse_invite
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.transport.certificates import Credentials
from swarmpipe.worker.identity import open_identity
from swarmpipe.worker.settings import WorkerSettings
from tests.cli.commands import run_command
from tests.cli.deployment import Deployment
from tests.cli.test_excluded_senders import list_admitted_names, list_struct_names

pytestmark = pytest.mark.swarm

# By sender and receiver: the message types that reach a handler. Every other is refused.
# The supervisor host has the role of a coordinator, so for it, and for a referee, REFUSED_NAMES lists the refusals.
RELAY_NAMES = "CircuitFailed KeepAttached ProbeReachability RequestIntroduction"
ADMIN_NAMES = """
    CheckDataset CheckOriginal FindAccounts GetLabSettings GetProgress GetRoster GetSettings GetStatus PrepareIndexRows
    PrepareSnapshot ReadPrepared SealLabSettings
"""
WORKER_NAMES = """
    AbandonUpdate AccusationRepeated CheckForfeited Claim ClaimRepair DocumentMissing EvidenceLost FetchCheckedStep
    FetchChunks GetCredit GetSources Heartbeat Leave PeersReached ProbeWorkerPort Publish Register ReleaseHop
    RequestLeases StatesHeld StepStored StorageProof SubmitUpdate TilesAggregated TilesMissing TilesProven
"""
PORTAL_NAMES = "GetPublicView RequestInvite"
ADMITTED_NAMES = {
    "portal": {"coordinator": f"{PORTAL_NAMES} GetObject ListKeys"},
    "relay": dict.fromkeys(("coordinator", "referee", "relay"), "Introduction")
    | {"worker": "Introduction OpenCircuit"},
    "admin": {
        "coordinator": f"{ADMIN_NAMES} Operate CountEntries ReadCurrentLog GetByteCount GetObject ListKeys PutObject",
        "relay": RELAY_NAMES,
        "worker": "FetchChunks",
    },
    "worker": {
        "coordinator": f"{WORKER_NAMES} AddSubflows AuditReport ProxyFetch ReceiptsConsumed",
        "referee": "AddSubflows FetchChunks",
        "relay": f"{RELAY_NAMES} AddSubflows",
        "worker": """
            Abort AddSubflows Backward BackwardSegment CheckHop Contribute FetchChunks FetchPublished Forward
            ForwardSegment GetLoad Publish RelayDocument Repair RequestSketches
        """,
    },
}
REFUSED_NAMES = {
    "supervisor": {"coordinator": f"{ADMIN_NAMES} {WORKER_NAMES} {PORTAL_NAMES} AuditReport RefereeReport"},
    "referee": {
        "coordinator": f"{ADMIN_NAMES} {WORKER_NAMES} {PORTAL_NAMES} Operate LeaseBatches StagePrepared WriteObject",
        "referee": "AuditAssignment EntryAnnounced StoreCandidate",
        "relay": "AccessList",
        "worker": "AccessList AuditAssignment Contribute Forward RoundPlan RoundResult StageView",
    },
}


def test_each_role_reaches_only_its_own_handlers(tmp_path, dataset):
    with Deployment(tmp_path, dataset) as run:
        lab, host_port, worker_port = LabDirectory.open(run.lab / "admin").description, run.port + 4, run.port + 5
        run.start_lab("coordinator-0", "referee", "relay-0")
        run.wait_for_status(bool)
        for name, *options in (["portal"], ["supervisor", "--index=0", f"--address=127.0.0.1:{host_port}"]):
            run_command(
                "admin", f"add-{name}", run.lab / "coordinator-0", *options, "--output-directory", tmp_path / name
            )
        run.start_worker("worker", run.create_invite("receiver"), f"--port={worker_port}")
        run.wait_for_progress("worker", "waiting for enough workers")
        settings = WorkerSettings(directory=tmp_path / "sender", invite=parse_invite(run.create_invite("sender")))
        settings.directory.mkdir()
        run_event_loop(open_identity(settings, None))
        directories = {name: tmp_path / name for name in ("portal", "supervisor")} | {"worker": settings.directory}
        directories |= {"admin": run.lab / "admin", "referee": run.lab / "referee", "relay": run.lab / "relay-0"}
        receivers = {"coordinator": lab.coordinators[0], "referee": lab.referees[0], "relay": lab.relays[0]}
        receivers["worker"] = Contact(Credentials.load(tmp_path / "worker").peer.node_id, "127.0.0.1", worker_port)
        names = sorted(list_struct_names())

        def check_rights(sender, receiver):
            admitted_names = list_admitted_names(Credentials.load(directories[sender]), receivers[receiver], names)
            if sender in ADMITTED_NAMES:
                assert admitted_names == set(ADMITTED_NAMES[sender].get(receiver, "").split()), (sender, receiver)
            else:
                refused_names = set(REFUSED_NAMES[sender].get(receiver, "").split())
                assert admitted_names and refused_names <= set(names) - admitted_names, (sender, receiver)

        for sender, receiver in itertools.product(("portal", "supervisor", "worker", "admin"), receivers):
            check_rights(sender, receiver)
        supervisor_key = Credentials.load(directories["supervisor"])
        for sender, process_name in (("relay", "relay-0"), ("referee", "referee")):
            check_rights(sender, sender)
            run.stop_process(process_name, signal.SIGKILL)  # Two processes with one key close each other's connections.
            for receiver in sorted(receivers.keys() - {sender}):
                check_rights(sender, receiver)
            run.start_lab(process_name)
            run.wait_until(lambda: list_admitted_names(supervisor_key, receivers["relay"], ["AccessList"]))
        run.check_logs()
