"""`local` keeps the credentials of a dataset's URL in the lab's private directories only."""

import pytest

from swarmpipe.cli.local import _check_scenario
from swarmpipe.runtime.errors import UserError
from swarmpipe.testbed import layout
from swarmpipe.testbed.launch.preparation import LOOPBACK, prepare_lab
from swarmpipe.testbed.scenario import read_scenario
from tests.data.test_dataset_urls import serve_private_files
from tests.data.test_mix_rules import write_documents

SCENARIO = 'duration_s = 1\ndataset = "{}"\nrun = {{model = "tiny", stage_count = 2}}\nswarm.replicas_per_stage = 3\n'


def test_manifest_has_no_credentials_and_a_resumed_run_has_them(tmp_path):
    directory, scenario_path = tmp_path / "run", tmp_path / "scenario.toml"
    write_documents(tmp_path / "dataset", 0.04)
    with serve_private_files(tmp_path) as server:
        scenario_path.write_text(SCENARIO.format(url := server.get_url("dataset")))
        prepare_lab(directory, read_scenario(scenario_path), [LOOPBACK], None)
    assert "hunter2" not in (directory / layout.MANIFEST_FILE_NAME).read_text()
    assert layout.read_dataset_location(directory, layout.load_manifest(directory).scenario) == url
    _check_scenario(scenario_path, directory)
    scenario_path.write_text(SCENARIO.format(url.replace("hunter2", "other")))
    with pytest.raises(UserError, match="differs from the scenario"):
        _check_scenario(scenario_path, directory)
