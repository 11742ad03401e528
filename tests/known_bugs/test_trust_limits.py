"""Open bugs of the trust boundary."""

import asyncio

import pytest

from swarmpipe.protocol.invite import Invite
from swarmpipe.transport.certificates import CertificateAuthority
from swarmpipe.worker import identity
from swarmpipe.worker.settings import WorkerSettings
from tests.transport.network import Network
from tests.worker.test_identity import IdentityNetwork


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
