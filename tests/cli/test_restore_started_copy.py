"""A coordinator that runs on a copy of its directory does not prove that copy to be the lab's current store."""

import json
import shutil

import pytest

from swarmpipe.runlog.lab_directories import DESCRIPTION_FILE_NAME
from swarmpipe.store.original import is_original
from tests.cli.commands import get_error, run_command
from tests.cli.deployment import Deployment

pytestmark = pytest.mark.swarm


def remove_marks(directory):
    """Leave the directory as release 0.6.0 would have."""
    for path in directory.glob("store/original*"):
        path.unlink()
    fields = json.loads((path := directory / DESCRIPTION_FILE_NAME).read_text())
    path.write_text(json.dumps({name: value for name, value in fields.items() if name != "marks_originals"}))


@pytest.mark.parametrize("is_marked", [True, False])
def test_started_copy_is_the_current_store_only_after_a_new_step(tmp_path, dataset, is_marked):
    with Deployment(tmp_path, dataset) as deployment:
        store_path, names = deployment.lab / "coordinator-0/store", ("coordinator-0", "referee")
        deployment.start_lab(*names)
        deployment.wait_until(lambda: is_original(store_path))
        for name in names:
            deployment.stop_process(name)
        shutil.copytree(deployment.lab.rename(tmp_path / "lost"), deployment.lab)
        if not is_marked:
            remove_marks(store_path.parent)

        deployment.start_lab(*names)
        deployment.create_invite("ada")
        command = "admin", "restore", deployment.lab, deployment.path, "--output-directory"
        assert "0 of its 1 coordinators answer, and run on their original" in get_error(*command, tmp_path / "lossy")

        deployment.start_lab("relay-0")
        deployment.start_lab_workers()
        deployment.wait_until(lambda: is_original(store_path))
        assert deployment.wait_for_status(bool)["step"] > 0
        assert "with every entry" in run_command(*command, tmp_path / "lossless", "--yes")
