"""Open bugs of the trust boundary, and of slow uplinks."""

import asyncio

import pytest

from swarmpipe.protocol import session_messages as messages
from swarmpipe.protocol.invite import Invite
from swarmpipe.transport.certificates import CertificateAuthority
from swarmpipe.transport.pacing import Pacer
from swarmpipe.transport.parallel import ACKNOWLEDGEMENT
from swarmpipe.worker import identity
from swarmpipe.worker.settings import WorkerSettings
from tests.coordinator.scripted_stage import ScriptedStage
from tests.transport.network import Echo, Network, add_subflows
from tests.worker.test_identity import IdentityNetwork

PROBE_COUNT = 100


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="K50: a stolen authority key outlasts a restore")
def test_member_of_a_restored_lab_ignores_a_lab_that_the_old_key_endorses(tmp_path, monkeypatch):
    monkeypatch.setattr(identity, "MAX_BACKOFF_S", 0.01)
    stolen, network, thief_network = (
        CertificateAuthority.create("old"),
        IdentityNetwork(tmp_path),
        Network(tmp_path / "thief"),
    )
    network.authority, thief_network.authority = (
        CertificateAuthority.create(name, stolen) for name in ("new", "thief")
    )
    has_left = False

    async def run_case():
        nonlocal has_left
        await network.start()
        network.endpoints.append(thief := await thief_network.start_node(1, "coordinator"))
        invite = Invite([thief.contact], stolen.fingerprint, bytes(16))
        settings = WorkerSettings(directory=tmp_path / "original", invite=invite)
        poll = asyncio.create_task(identity.wait_for_restore(settings, None, lambda: False))
        async with asyncio.timeout(30):
            while not poll.done() and thief.sent_bytes["GetAuthority"] < 6 * len(thief.credentials.authority_pem):
                await asyncio.sleep(0.01)
        has_left = poll.done() and poll.result() is None
        poll.cancel()

    network.run(run_case)
    assert not has_left


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="K44: an uplink that delivers under half is suspended")
def test_honest_uplink_that_delivers_a_third_of_its_contribution_keeps_its_wiring():
    stage = ScriptedStage()
    for node_id, member in stage.members.items():
        report = messages.PipelineReport(upload_rate=1e6 if node_id == 100 else 5e6)
        member.create_heartbeat = lambda report=report: messages.Heartbeat(stage.state.step, 0.1, 0.0, True, [], report)
    stage.members[100].contributes_to = lambda aggregator_id: (aggregator_id + stage.state.step) % 3 == 0
    stage.save_steps(20)
    assert (100, "contributing") not in stage.list_offenses()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="volunteer-2: acknowledgements bypass --upload-mbps")
def test_acknowledgements_of_subflows_count_against_the_upload_cap(tmp_path):
    network, charged_counts = Network(tmp_path), []

    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101, upload_mbps=1)
        connection = await client.connect(server.contact)
        await add_subflows(client, connection, 8)
        await connection.call(Echo(), Echo, 30)
        group, initial_count = connection.stream.subflow_group, server._node.scheduler.written_bytes
        async with asyncio.timeout(30):
            for _ in range(PROBE_COUNT):
                group.probe_delays(Pacer(), Pacer())
                while group.probe_subflow.unacknowledged:
                    await asyncio.sleep(0.001)
        charged_counts.append(server._node.scheduler.written_bytes - initial_count)

    network.run(run_case)
    assert charged_counts[0] >= PROBE_COUNT * ACKNOWLEDGEMENT.size
