"""`check` asks a live lab for the evidence that RUN lacks."""

import pytest
from swarmpipe.verification.evidence_directory import get_evidence_path

from swarmpipe.operations.client import LiveRun
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runlog.messages import FlagNode
from tests.cli.commands import capture_command, run_command
from tests.cli.deployment import Deployment
from tests.testbed.test_checker_boundary import write_minimal_evidence

pytestmark = pytest.mark.swarm

NODE_ID = 100


def test_check_without_the_referee_directories_finds_lost_evidence(tmp_path, dataset):
    with Deployment(tmp_path, dataset, referee_count=2) as run:
        directory = (run.lab / "referee-1").rename(tmp_path / "remote")
        run.start_lab("coordinator-0", "referee", "relay-0")
        run.start_command("remote", "referee", directory)
        run.start_worker("worker", run.create_invite("ada"))
        run.wait_for_progress("worker", "waiting for enough workers")
        run.stop_process("referee")  # It would copy the evidence.
        referee, message = LabDirectory.open(run.lab / "referee"), FlagNode(write_minimal_evidence(directory, NODE_ID))
        LiveRun(referee, referee.description.coordinators).execute(lambda client: client.call(message, type(None)))
        for location in (run.lab, run.lab / "admin"):
            assert "1 flags of earlier releases" in run_command("check", location)

        for path in get_evidence_path(directory, NODE_ID).parent.glob("*.evidence"):
            path.unlink()
        for location in (run.lab, run.lab / "admin"):
            exit_status, output, _ = capture_command("check", location)
            assert exit_status == 1 and "has no evidence: no lab node supplied" in output

        run.stop_process("remote")
        exit_status, output, _ = capture_command("check", run.lab)
        assert exit_status == 3 and "RUN has only 1 of 2 referee directories" in output
