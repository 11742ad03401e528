"""`check` reads the latest step and the evidence of each flag from the store."""

import shutil

import pytest

from swarmpipe.operations.client import LiveRun
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.runlog.entries import Flag
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runlog.messages import FlagNode
from swarmpipe.store.blobs import put_file
from swarmpipe.verification.evidence_format import EARLIER_MAGIC, PREFIX
from swarmpipe.verification.evidence_keys import get_evidence_name
from tests.cli.commands import capture_command, run_command
from tests.cli.deployment import Deployment

pytestmark = pytest.mark.swarm


def test_check_finds_a_lost_step_and_lost_evidence_in_a_live_or_stopped_lab(tmp_path, dataset):
    with Deployment(tmp_path, dataset) as run:
        run.start_lab("coordinator-0", "referee", "relay-0")
        run.start_lab_workers()
        run.wait_for_steps(2)
        referee, flag = LabDirectory.open(run.lab / "referee"), Flag(100, "wrong output", hash_bytes(b"header"))
        run.stop_process("referee")

        async def log_flag(client):
            await put_file(
                client.store, get_evidence_name(flag.evidence_id), [PREFIX.pack(EARLIER_MAGIC, 6), b"header"]
            )
            await client.call(FlagNode(flag), type(None))

        LiveRun(referee, referee.description.coordinators).execute(log_flag)
        for location in (run.lab, run.lab / "admin"):
            assert "2 stages in the store, 1 flags of earlier releases" in run_command("check", location)

        run.kill_processes()
        shutil.rmtree(run.lab / "coordinator-0/store/objects/evidence")
        shutil.rmtree(run.lab / "coordinator-0/store/objects/steps/001")
        exit_status, output, _ = capture_command("check", run.lab)
        assert exit_status == 1 and "node 100 has no evidence" in output and "the latest step is not rebuilt" in output
