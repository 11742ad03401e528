"""`check` reads the latest step and the evidence of each flag from the store."""

import contextlib
import shutil
from unittest import mock

import pytest

from swarmpipe.checker import settlement
from swarmpipe.operations.client import LiveRun
from swarmpipe.operations.runs import locate_run
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.runlog.entries import Flag, NodesFlagged
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runlog.messages import FlagNode
from swarmpipe.store.blobs import put_file
from swarmpipe.verification.evidence_format import EARLIER_MAGIC, PREFIX
from swarmpipe.verification.evidence_keys import get_evidence_name
from tests.cli.commands import capture_command, run_command
from tests.cli.deployment import Deployment
from tests.cli.stored_lab import StoredLab, use_store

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


def test_check_reads_the_evidence_of_an_old_flag_only_if_the_store_has_it(tmp_path, dataset):
    stored, released = (Flag(node_id, "wrong output", hash_bytes(b"%d" % node_id)) for node_id in (100, 101))
    with contextlib.ExitStack() as stack:
        (lab := StoredLab(tmp_path, dataset, stack)).append_entry(NodesFlagged([stored, released]))
        while lab.state.recent_flag_steps:
            lab.save_work()
        lab.write_stores()
        chunks = [PREFIX.pack(EARLIER_MAGIC, 3), b"100"]
        use_store(lab.coordinators[0], lambda store: put_file(store, get_evidence_name(stored.evidence_id), chunks))
        with mock.patch.object(settlement, "download_evidence", wraps=settlement.download_evidence) as download:
            findings = settlement.examine_settlement(locate_run(str(lab.coordinators[0])))
    assert findings.coverage["flags of earlier releases"] == download.call_count == 1 and not findings.counts
