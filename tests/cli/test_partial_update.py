"""`admin update` validates a file together with the run's values of the keys that it omits."""

from swarmpipe.operations.client import AdminClient
from swarmpipe.protocol.encoding import encode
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


def test_update_is_one_entry_and_keeps_a_webhook_that_the_file_omits(tmp_path, monkeypatch):
    committed, commit_entry = [], AdminClient.commit_entry

    async def record_entry(client, entry, *arguments):
        committed.append(entry)
        await commit_entry(client, entry, *arguments)

    monkeypatch.setattr(AdminClient, "commit_entry", record_entry)
    with Deployment(tmp_path, extract_archive("run-7d48098", tmp_path / "stored") / "dataset") as deployment:
        deployment.start_without_referee("coordinator-0")
        text = deployment.path.read_text()

        def update_run(lines):
            deployment.path.write_text(f"{text}\n{lines}")
            return run_command("admin", "update", deployment.lab, deployment.path)

        output = update_run('total_steps = 1000\nalert_webhook = "http://127.0.0.1:9/secret"')
        assert "Changed alert_webhook" in output and "total_steps: 0 -> 1000" in output and len(committed) == 1
        assert "changes nothing" in update_run("")
        assert b"/secret" not in encode(committed)
        assert "Removed alert_webhook" in update_run('alert_webhook = ""')
