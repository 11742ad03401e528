import pytest

from swarmpipe.model.layout import create_layout
from swarmpipe.testbed.emulation.link import EmulatedLink
from swarmpipe.testbed.emulation.window import compute_emulated_window_bytes
from swarmpipe.testbed.scenario import read_scenario
from swarmpipe.testbed.shaper import LinkSettings
from swarmpipe.worker.averaging.sender import MIN_WINDOW_BYTES, compute_window_bytes

SCENARIO = """
duration_s = 10
[run]
model = "tiny"
stage_count = 24
tile_rows = {tile_rows}
[swarm]
replicas_per_stage = 3
[emulation]
model = "20b"
hop_s = 12
"""


def create_window(tmp_path, tile_rows):
    """Return the scenario and the window of a replica of stage 1 behind 40 Mbps."""
    (path := tmp_path / "scenario.toml").write_text(SCENARIO.format(tile_rows=tile_rows))
    link = EmulatedLink(LinkSettings("worker", 40, 200, 120), scenario := read_scenario(path))
    layout = create_layout(scenario.create_run_config(), 1)
    return scenario, compute_emulated_window_bytes(link, layout, link.upload_rate / link.tensor_weight)


def test_window_admits_the_same_share_of_a_contribution_as_in_the_emulated_model(tmp_path):
    def count_code_bytes(config):
        return create_layout(config, 1).parameter_count * config.optimizer.contribution_bits / 8

    scenario, window_bytes = create_window(tmp_path, tile_rows=1)
    expected_share = compute_window_bytes(5e6) / count_code_bytes(scenario.emulation.create_config(24))
    assert window_bytes / count_code_bytes(scenario.create_run_config()) == pytest.approx(expected_share, rel=0.1)


def test_stage_with_few_tiles_keeps_the_unscaled_window(tmp_path):
    assert create_window(tmp_path, tile_rows=128)[1] == MIN_WINDOW_BYTES
