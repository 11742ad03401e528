"""A process whose run.secret is not that of the log refuses to start, since it would take honest work for forged."""

import signal

import pytest

from swarmpipe.runlog.lab_directories import SECRET_FILE_NAME, LabDirectory
from swarmpipe.runtime.errors import UserError
from tests.cli.commands import run_command
from tests.cli.deployment import Deployment


@pytest.mark.swarm
@pytest.mark.parametrize("name", ["coordinator-0", "referee", "supervisor-0"])
def test_process_starts_only_with_the_secret_of_the_log(tmp_path, dataset, name):
    with Deployment(tmp_path, dataset) as run:
        run.start_lab("coordinator-0", "referee")
        run.create_invite("ada")
        if name in run.processes:
            run.stop_process(name, signal.SIGKILL)
        else:
            options = "--index=0", f"--address=127.0.0.1:{run.port + 4}", "--output-directory", run.lab / name
            run_command("admin", "add-supervisor", run.lab / "coordinator-0", *options)
        secret = (path := run.lab / name / SECRET_FILE_NAME).read_bytes()
        path.write_bytes(bytes([secret[0] ^ 1]) + secret[1:])
        run.start_lab(name)
        assert run.wait_for_exit(name) == 1 and f"{path} is damaged" in run.read_log(name)
        path.write_bytes(secret)
        run.start_lab(name)
        run.create_invite("grace")


def test_truncated_secret_is_refused_with_its_remedy(tmp_path, dataset):
    with Deployment(tmp_path, dataset) as run:
        (run.lab / "referee" / SECRET_FILE_NAME).write_bytes(b"")
        with pytest.raises(UserError, match="has 0 bytes, not 32; copy that file"):
            LabDirectory.open(run.lab / "referee").load_secret()
