"""The login service of a directory that 0.6.0 installed."""

import sys

import pytest

from swarmpipe.volunteer.state_files import VolunteerFiles
from tests.cli.commands import run_command
from tests.known_bugs.marks import mark_open
from tests.volunteer.test_install_directory import list_service_directories, old_directory  # noqa: F401


@pytest.mark.skipif(sys.platform != "linux", reason="needs systemd's paths")
@mark_open("u-clients-6: without a record, the former path resembles another installation on an unmounted disk")
def test_service_that_an_earlier_release_registered_is_removed_after_a_move(tmp_path, old_directory):  # noqa: F811
    VolunteerFiles(old_directory).service.unlink()
    run_command("volunteer", "uninstall", "--directory", old_directory.rename(tmp_path / "new"))
    assert not list_service_directories(tmp_path)
