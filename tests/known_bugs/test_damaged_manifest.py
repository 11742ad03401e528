from tests.cli.commands import capture_command, run_command
from tests.cli.conftest import dataset  # noqa: F401
from tests.cli.test_backup_faults import BUCKET_URL, damage_manifest, lab  # noqa: F401
from tests.known_bugs.marks import mark_open


@mark_open("r-last-1: only the manifest of such a backup has the run's description and certificate")
def test_bucket_backup_of_a_lab_on_disks_exports_with_a_damaged_manifest(lab, monkeypatch):  # noqa: F811
    run_command("admin", "backup", lab.lab, "--output-directory", BUCKET_URL)
    damage_manifest(monkeypatch, lab, BUCKET_URL)
    exit_status, _, errors = capture_command("export", BUCKET_URL, "--output-directory", lab.root / "model")
    assert exit_status == 0, errors
