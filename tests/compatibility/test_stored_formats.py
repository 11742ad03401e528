"""The files that commit 1b5e7c7 stored must still open, with the same content.

The archive holds a stopped local run of two stages at width=16, with one flagged cheater: the coordinator, one
worker of stage 0, and the referee's evidence and stage 1. That commit also wrote run.toml and the two ledger exports.
"""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from swarmpipe.model.layout import create_layout
from swarmpipe.operations.run_file import load_run_file
from swarmpipe.protocol.identity_messages import IncarnationStatement, verify_join_request
from swarmpipe.protocol.invite import Invite
from swarmpipe.protocol.session_messages import JoinRequest
from swarmpipe.replication.checkpoints import Checkpoints, get_checkpoint_directory
from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME, LabDirectory
from swarmpipe.runlog.replica import load_state, read_summaries
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.sqlite_log import SqliteLog
from swarmpipe.verification.evidence import replay_evidence
from swarmpipe.verification.evidence_directory import get_evidence_path
from swarmpipe.verification.evidence_format import EarlierEvidenceError, read_evidence_id
from swarmpipe.worker.audit.evidence import EvidenceStore
from swarmpipe.worker.identity import open_identity
from swarmpipe.worker.settings import WorkerSettings
from tests.cli.commands import run_command
from tests.compatibility.archives import assert_exports_unchanged, extract_archive

LAST_STEP = 6
CHEATER_ID = 101
WORKER_ID = 104
AUTHORITY_FINGERPRINT = bytes.fromhex("c536fece06c199ef658b99b3f892e28faa81aaa4ec51b2adf05bdcc046f4bf2e")


@pytest.fixture
def run(tmp_path):
    extract_archive("run-1b5e7c7", tmp_path)
    lab = LabDirectory.open(tmp_path / "lab/coordinator-0")
    with contextlib.closing(Archive(lab.path / ARCHIVE_FILE_NAME)) as archive:
        yield SimpleNamespace(
            directory=tmp_path,
            lab=lab,
            archive=archive,
            state=load_state(archive),
            referee=tmp_path / "lab/referee",
            worker=tmp_path / "workers/worker-0000",
        )


def restore_weights(run, node_directory, stage_index, step):
    """Return None unless the weights have the root in the log."""
    layout = create_layout(run.state.config, stage_index)
    checkpoints = Checkpoints(get_checkpoint_directory(node_directory, stage_index), layout)
    return checkpoints.restore(read_summaries(run.archive, stage_index, range(step + 1)))


def test_log_equals_its_archive(run):
    async def read_log():
        async with contextlib.AsyncExitStack() as stack:
            log = SqliteLog(run.lab.path / "log.sqlite")
            stack.push_async_callback(log.close)
            return await log.read(0)

    assert (run.state.step, set(run.state.flags)) == (LAST_STEP, {CHEATER_ID})
    assert asyncio.run(read_log()) == run.archive.read_entries(0, run.state.entry_count)


def test_run_keeps_its_tensor_format_and_rates(run):
    config = run.lab.description.config
    assert config.verification.probation_audit_rate == 0.25
    assert config.replace_values(probation_audit_rate=1.0) == run.state.config
    assert (config.pipeline.activation_bits, config.optimizer.residual_rate_ratio) == (
        5,
        1.0,
    )
    assert load_run_file(run.directory / "run.toml").config.model.stage_count == 2


def test_ledger_exports_are_unchanged(run):
    assert_exports_unchanged(run.directory)


def test_checkpoints_rebuild_the_saved_steps(run):
    assert restore_weights(run, run.worker, 0, LAST_STEP) is not None
    assert restore_weights(run, run.referee, 1, LAST_STEP - 1) is not None


def test_flag_evidence_is_kept_and_names_the_release_that_replays_it(run):
    path = get_evidence_path(run.referee, CHEATER_ID)
    assert read_evidence_id(path) == run.state.flags[CHEATER_ID].evidence_id
    with pytest.raises(EarlierEvidenceError, match=r"swarmpipe 0\.3\.0"):
        replay_evidence(path)


def test_worker_keeps_its_identity(run, monkeypatch):
    async def grant_incarnation(host, port, fingerprint, request, reply_type, *options):
        if isinstance(request, JoinRequest):  # No earlier release recorded which invite the directory has used.
            verify_join_request(request)
            assert request.public_key == run.state.nodes[WORKER_ID].public_key
            return reply_type(), b""
        statement = request.statement.verify(IncarnationStatement, run.state.nodes[WORKER_ID].public_key)
        return reply_type(statement.min_incarnation), b""

    monkeypatch.setattr("swarmpipe.worker.identity.call_anonymously", grant_incarnation)
    invite = Invite(run.lab.description.coordinators, AUTHORITY_FINGERPRINT, bytes(16))
    identity, credentials = asyncio.run(open_identity(WorkerSettings(directory=run.worker, invite=invite), None))
    assert (identity.incarnation, credentials.peer.node_id) == (2, WORKER_ID)
    assert credentials.peer.public_key == run.state.nodes[WORKER_ID].public_key


def test_worker_drops_the_evidence_of_audits_that_the_upgrade_closed(run):
    assert EvidenceStore(run.worker / "evidence").pinned_count == 0


def test_check_finds_the_evidence_in_a_referee_directory_without_an_archive(tmp_path):
    output = run_command("check", extract_archive("run-1b5e7c7", tmp_path))
    assert f"only an earlier release can replay the evidence against node {CHEATER_ID}" in output
