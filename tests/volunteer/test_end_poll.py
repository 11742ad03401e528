"""A volunteer at a cap starts a session only if the run has ended for it."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from swarmpipe.operations.service import OperatorService
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog import entries
from swarmpipe.runlog.reducers.entry import apply_entry
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UserError
from swarmpipe.volunteer import runner, suitability
from swarmpipe.volunteer.limits import Limits
from swarmpipe.worker.settings import WorkerSettings
from tests.promises.test_operator_reads import CREATED, TOKEN, create_coordinator

INVITE_ID = hash_bytes(TOKEN)


@pytest.mark.parametrize("end_entry", [None, entries.TrainingEnded(), entries.InviteRevoked(INVITE_ID)])
def test_suspension_of_the_account_is_not_the_end_of_the_run(tmp_path, monkeypatch, end_entry):
    state = RunState.create(CREATED)
    apply_entry(state, entries.InviteCreated(entries.InviteRecord(INVITE_ID, "ada", 4)))
    apply_entry(state, entries.NodesAdmitted([entries.NodeRecord(100, bytes(32), "ada", INVITE_ID, "", 0)]))
    apply_entry(state, entries.NodesFlagged([entries.Flag(100, "forward", b"")]))
    if end_entry:
        apply_entry(state, end_entry)
    service = OperatorService(create_coordinator(state, mock.AsyncMock(), {}))

    async def call_service(host, port, fingerprint, message, *_):
        return await service._describe_run(None, message), None

    monkeypatch.setattr(suitability, "call_anonymously", call_service)
    monkeypatch.setattr(runner.Credentials, "is_stored", lambda _: True)
    invite = SimpleNamespace(token=TOKEN, authority_fingerprint=b"", coordinators=[Contact(1, "127.0.0.1", 0)])
    volunteer = runner.VolunteerRunner(WorkerSettings(directory=tmp_path, invite=invite), Limits())
    volunteer.files.create_directory()
    volunteer._may_have_audits = False

    async def poll_and_join():
        await volunteer._poll_for_end()
        with pytest.raises(UserError, match="refuses this invite"):
            await suitability.request_offer(invite)

    asyncio.run(poll_and_join())
    assert volunteer._may_have_audits == bool(end_entry)


def test_suspended_worker_without_an_admission_exits_with_the_rejection(tmp_path, monkeypatch):
    monkeypatch.setattr(runner, "request_offer", mock.AsyncMock(side_effect=UserError("training ended")))
    volunteer = runner.VolunteerRunner(WorkerSettings(directory=tmp_path, invite=None), Limits())
    volunteer.files.create_directory()
    with pytest.raises(UserError, match="training ended"):
        asyncio.run(volunteer._poll_for_end())
