import asyncio
import errno
import shutil
from types import SimpleNamespace
from unittest import mock

import pytest

from swarmpipe.coordinator.supervisor import incarnations
from swarmpipe.protocol.identity_messages import (
    SEQUENCE_BITS,
    ConfirmRunning,
    IncarnationReply,
    IncarnationStatement,
    RequestIncarnation,
)
from swarmpipe.protocol.invite import Invite
from swarmpipe.protocol.session_messages import JoinReply, JoinRequest
from swarmpipe.protocol.signing import Signer
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.storage import files
from swarmpipe.transport.anonymous import call_anonymously
from swarmpipe.transport.endpoint import Endpoint
from swarmpipe.worker.identity import open_identity
from swarmpipe.worker.settings import WorkerSettings
from tests.transport.network import Echo, Network

NODE_ID = 100


class IdentityNetwork(Network):
    """A supervisor, and a worker whose directory "original" was copied to "copy" after its first start."""

    async def start(self):
        self.state = SimpleNamespace(nodes={}, get_resolved_sequence=lambda node_id: -1, step=0)
        self.coordinator = await self.start_node(1, "coordinator")
        self.coordinator.register(JoinRequest, self.admit_node, ["anonymous"])
        self.restart_supervisor()
        (self.directory / "original").mkdir()
        self.identity, self.credentials = await self.open_directory("original")
        shutil.copytree(self.directory / "original", self.directory / "copy")

    def restart_supervisor(self):
        self.registry = incarnations.IncarnationRegistry(self.state, self.coordinator, [], lambda stage_index: True)

    def admit_node(self, connection, request):
        self.state.nodes[NODE_ID] = SimpleNamespace(public_key=request.public_key, stage_index=0)
        return JoinReply(certificate_pem=self.authority.issue(request.public_key, NODE_ID, "worker"))

    async def open_directory(self, name):
        invite = Invite([self.coordinator.contact], self.authority.fingerprint, bytes(16))
        return await open_identity(WorkerSettings(directory=self.directory / name, invite=invite), None)

    async def connect_original(self, confirm_running):
        self.endpoints.append(endpoint := Endpoint(self.credentials))
        endpoint.register(ConfirmRunning, confirm_running, ["coordinator"])
        await endpoint.call(self.coordinator.contact, Echo(), Echo, 10)
        assert self.registry.register_incarnation(NODE_ID, self.identity.incarnation) == ""
        return endpoint.get_connection(1)


def test_copy_is_refused_without_disturbing_the_running_original(tmp_path):
    network = IdentityNetwork(tmp_path)

    async def run_case():
        await network.start()
        connection = await network.connect_original(lambda *_: None)
        with pytest.raises(UserError, match=f"node {NODE_ID} is already running"):
            await network.open_directory("copy")
        assert await connection.call(Echo(b"a"), Echo, 10) == Echo(b"a")
        assert network.registry.register_incarnation(NODE_ID, network.identity.incarnation) == ""

    network.run(run_case)


def test_member_starts_on_a_full_disk_with_a_new_incarnation_each_time(tmp_path, monkeypatch):
    network = IdentityNetwork(tmp_path)

    async def run_case():
        await network.start()
        monkeypatch.setattr(files, "write_file", mock.Mock(side_effect=OSError(errno.ENOSPC, "No space left")))
        first, second = [(await network.open_directory("original"))[0].incarnation for _ in range(2)]
        assert network.identity.incarnation < first < second
        with pytest.raises(UserError, match="No space left"):
            await network.open_directory("new")

    network.run(run_case)


def test_copy_supersedes_an_original_that_does_not_answer(tmp_path, monkeypatch):
    monkeypatch.setattr(incarnations, "CONFIRMATION_TIMEOUT_S", 0.1)
    network = IdentityNetwork(tmp_path)

    async def run_case():
        await network.start()
        await network.connect_original(lambda *_: asyncio.sleep(60))
        identity, _ = await network.open_directory("copy")
        assert network.registry.register_incarnation(NODE_ID, identity.incarnation) == ""
        assert "started elsewhere" in network.registry.register_incarnation(NODE_ID, network.identity.incarnation)

    network.run(run_case)


def test_only_one_process_registers_with_an_incarnation_that_two_supervisors_granted(tmp_path):
    network = IdentityNetwork(tmp_path)

    async def run_case():
        await network.start()
        rejections = [network.registry.register_incarnation(NODE_ID, 7, key) for key in (b"copy", b"original", b"copy")]
        assert ["started elsewhere" in rejection for rejection in rejections] == [False, True, False]

    network.run(run_case)


def test_late_request_of_a_killed_process_supersedes_nothing(tmp_path):
    network = IdentityNetwork(tmp_path)

    async def run_case():
        await network.start()
        identity, _ = await network.open_directory("original")
        late_identity, _ = await network.open_directory("copy")
        assert late_identity.incarnation > identity.incarnation
        assert network.registry.register_incarnation(NODE_ID, identity.incarnation) == ""

    network.run(run_case)


@pytest.mark.parametrize("is_failover", [False, True])
def test_restored_directory_continues_above_every_used_sequence(tmp_path, is_failover):
    network = IdentityNetwork(tmp_path)

    async def run_case():
        await network.start()
        for _ in range(3):
            latest, _ = await network.open_directory("original")
        if is_failover:
            network.state.get_resolved_sequence = {NODE_ID: (latest.incarnation << SEQUENCE_BITS) + 7}.get
            network.restart_supervisor()
        restored, _ = await network.open_directory("copy")
        assert restored.incarnation == latest.incarnation + 1 == 5

    network.run(run_case)


def test_request_with_another_key_supersedes_nothing(tmp_path):
    network = IdentityNetwork(tmp_path)

    async def run_case():
        await network.start()
        request = RequestIncarnation(Signer(NODE_ID, bytes(32)).sign(IncarnationStatement(9)))
        port, fingerprint = network.coordinator.contact.port, network.authority.fingerprint
        with pytest.raises(UnavailableError, match="invalid signature"):
            await call_anonymously("127.0.0.1", port, fingerprint, request, IncarnationReply, 10)
        assert network.registry.register_incarnation(NODE_ID, network.identity.incarnation) == ""

    network.run(run_case)
