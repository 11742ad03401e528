"""The parts of a run that 0.1.0 stored: its log converts, and its run file and its worker's directory still open."""

import asyncio

import pytest

from swarmpipe.operations.run_file import load_run_file
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.identity_messages import IncarnationStatement, verify_join_request
from swarmpipe.protocol.invite import Invite
from swarmpipe.protocol.session_messages import JoinRequest
from swarmpipe.worker.identity import open_identity
from swarmpipe.worker.settings import WorkerSettings
from tests.cli.commands import get_error
from tests.compatibility.archives import assert_same_exports, convert_log, open_stored_run, read_exports

LAST_STEP = 6
CHEATER_ID = 101
WORKER_ID = 104
AUTHORITY_FINGERPRINT = bytes.fromhex("c536fece06c199ef658b99b3f892e28faa81aaa4ec51b2adf05bdcc046f4bf2e")


@pytest.fixture
def directory(tmp_path):
    with open_stored_run("run-1b5e7c7", tmp_path / "run"):
        yield tmp_path / "run"


def test_run_keeps_its_ledger_tensor_format_and_rates(directory, tmp_path):
    state = convert_log(directory / "lab/coordinator-0", tmp_path / "converted")
    assert (state.step, set(state.flags)) == (LAST_STEP, {CHEATER_ID})
    assert_same_exports(tmp_path / "converted", read_exports(directory))
    config = state.config
    assert (config.verification.probation_audit_rate, config.pipeline.activation_bits) == (1.0, 5)
    assert (config.optimizer.residual_rate_ratio, config.pipeline.gradient_dither) == (1.0, 0.0)
    assert load_run_file(directory / "run.toml").config.model.stage_count == 2


def test_run_without_the_latest_weights_of_one_stage_is_refused(directory):
    assert f"stage 1 at step {LAST_STEP}" in get_error("admin", "upgrade", directory)


def test_worker_keeps_its_identity(directory, tmp_path, monkeypatch):
    public_key = convert_log(directory / "lab/coordinator-0", tmp_path / "converted").nodes[WORKER_ID].public_key

    authority_pem = (directory / "lab/coordinator-0/authority.pem").read_bytes()

    async def grant_incarnation(host, port, fingerprint, request, reply_type, *options):
        if isinstance(request, JoinRequest):  # No earlier release recorded which invite the directory has used.
            verify_join_request(request)
            assert request.public_key == public_key
            return reply_type(), authority_pem
        statement = request.statement.verify(IncarnationStatement, public_key)
        return reply_type(statement.min_incarnation), authority_pem

    monkeypatch.setattr("swarmpipe.worker.identity.call_anonymously", grant_incarnation)
    invite = Invite([Contact(1, "127.0.0.1", 7400)], AUTHORITY_FINGERPRINT, bytes(16))
    identity, credentials = asyncio.run(
        open_identity(WorkerSettings(directory=directory / "workers/worker-0000", invite=invite), None)
    )
    assert (identity.incarnation, credentials.peer.node_id) == (2, WORKER_ID)
    assert credentials.peer.public_key == public_key
