"""`admin update` validates a file together with the run's values of the keys that it omits."""

from tests.cli.commands import get_error, run_command
from tests.cli.deployment import Deployment
from tests.compatibility.archives import extract_archive


def test_update_is_validated_against_the_stored_values(tmp_path):
    with Deployment(tmp_path, extract_archive("run-7d48098", tmp_path / "stored") / "dataset") as deployment:
        deployment.start_without_referee("coordinator-0")
        text, command = deployment.path.read_text(), ("admin", "update", deployment.lab, deployment.path)
        for line in ("total_steps = 1000", "decay_start_step = 900"):
            deployment.path.write_text(f"{text}\n{line}")
            assert line.replace(" =", ": 0 ->") in run_command(*command)
        deployment.path.write_text(f"{text}\ntotal_steps = {2**64}")
        assert "64-bit integer" in get_error(*command)
