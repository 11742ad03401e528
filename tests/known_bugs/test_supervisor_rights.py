"""A supervisor host's key has the role of a coordinator."""

import pytest

from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.transport.certificates import Credentials
from tests.cli.commands import run_command
from tests.cli.deployment import Deployment
from tests.cli.test_excluded_senders import list_admitted_names
from tests.known_bugs.marks import mark_open


@pytest.mark.known_bug
@pytest.mark.swarm
@mark_open("a supervisor host has no role of its own")
def test_key_of_a_supervisor_host_cannot_submit_the_operators_entries(tmp_path):
    prepare_stdlib_corpus(dataset := tmp_path / "dataset")
    with Deployment(tmp_path, dataset) as run:
        run.start_lab("coordinator-0", "referee")
        run.wait_for_status(lambda status: any(row["is_leader"] for row in status["coordinators"]))
        options = "--index=0", f"--address=127.0.0.1:{run.port + 4}", "--output-directory", tmp_path / "supervisor"
        run_command("admin", "add-supervisor", run.lab / "coordinator-0", *options)
        contact = LabDirectory.open(run.lab / "admin").description.coordinators[0]
        admitted_names = list_admitted_names(Credentials.load(tmp_path / "supervisor"), contact, ["Operate"])
    assert not admitted_names
