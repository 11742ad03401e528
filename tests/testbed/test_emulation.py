import msgspec
import numpy as np
import pytest

from swarmpipe.compression.activations import encode_tensor, get_nominal_size
from swarmpipe.compression.tiles import get_tile_size
from swarmpipe.model.layout import create_layout, get_published_size, get_published_tile_size, get_quantized_size
from swarmpipe.optimization.contribution_format import get_contribution_size, get_tile_contribution_size
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.peer_messages import Chunks, Contribute, Publish
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import encode_tokens
from swarmpipe.runtime.errors import UserError
from swarmpipe.testbed.emulation.costs import compute_stage_costs
from swarmpipe.testbed.emulation.link import EmulatedLink
from swarmpipe.testbed.scenario import read_scenario
from swarmpipe.testbed.shaper import LinkSettings
from swarmpipe.transport.frames import REPLY, REQUEST, encode_frame_header

SCENARIO = """
duration_s = 10
[run]
model = "tiny"
stage_count = 24
microbatch_size = 1
[swarm]
replicas_per_stage = 3
[emulation]
model = "20b"
hop_s = 12
time_scale = 60
"""


@pytest.fixture
def scenario(tmp_path):
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    return read_scenario(tmp_path / "scenario.toml")


def get_charged_size(scenario, kind, name, message):
    link, body = EmulatedLink(LinkSettings("worker", 40, 200, 120), scenario), encode(message)
    return len(body) * link.get_frame_weight(encode_frame_header(kind, 1, name, len(body)), body)


def test_time_scale_divides_durations_and_multiplies_rates(scenario):
    link = EmulatedLink(LinkSettings("worker", 40, 200, 120), scenario)
    assert (link.upload_rate, link.settings.rtt_ms) == (60 * 5e6, 2)
    assert sum(compute_stage_costs(scenario.emulation, 24, 5).pass_s.values()) == pytest.approx(12 / 60)
    assert (
        scenario.create_run_config().optimizer.step_interval_s
        == scenario.emulation.create_config(24).optimizer.step_interval_s / 60
    )


def test_experts_shorten_the_passes_and_not_the_work_of_a_step(scenario):
    dense = compute_stage_costs(scenario.emulation, 24, 5)
    experts = compute_stage_costs(msgspec.structs.replace(scenario.emulation, model="20b-moe", hop_s=3), 24, 5)
    assert sum(experts.pass_s.values()) == pytest.approx(sum(dense.pass_s.values()) / 4)
    assert (experts.load_s, experts.step_s) == pytest.approx((dense.load_s, dense.step_s))


def test_tensor_is_charged_at_the_emulated_size(scenario):
    config = scenario.create_run_config()
    values = np.random.default_rng(0).standard_normal((config.microbatch_tokens, config.model.width), np.float32)
    message = Chunks(encode_tensor(config, values, is_gradient=False))
    expected_size = get_nominal_size(scenario.emulation.create_config(24), is_gradient=False)
    assert get_charged_size(scenario, REPLY, b"", message) == pytest.approx(expected_size, rel=0.1)


@pytest.mark.parametrize(("key", "share"), [("update_bits", 7 / 960), ("offset_bits", 1), ("published_bits", 1)])
def test_tiles_are_charged_at_the_emulated_size(scenario, key, share):
    real, emulated = scenario.create_run_config(), scenario.emulation.create_config(24)
    charged_size = 0
    for tile in create_layout(real, 1).tiles:
        payload = b"\x01" * get_tile_size(tile.row_count, tile.column_count, real.get_values()[key])
        charged_size += get_charged_size(scenario, REQUEST, b"Publish", msgspec.convert([b"", 0, payload], Publish))
    assert charged_size == pytest.approx(
        share * get_quantized_size(create_layout(emulated, 1), emulated.get_values()[key]), rel=0.01
    )


def test_end_stage_is_charged_at_the_size_of_the_emulated_end_stage(scenario):
    real, emulated = scenario.create_run_config(), scenario.emulation.create_config(24)
    link = EmulatedLink(LinkSettings("worker", 40, 200, 120), scenario)
    link.set_stage(23)
    sizes = [get_published_tile_size(real, tile) for tile in create_layout(real, 23).tiles]
    charged_size = sum(size + link.count_extra_bytes(Publish(b"", 0, b"\x01" * size)) for size in sizes)
    assert charged_size == pytest.approx(get_published_size(create_layout(emulated, 23)), rel=0.01)


def test_contributions_are_charged_at_the_emulated_size(scenario):
    real, emulated = scenario.create_run_config(), scenario.emulation.create_config(24)
    messages = [
        Contribute(Signed(100, b"", bytes(64)), b"\x01" * get_tile_contribution_size(real, tile))
        for tile in create_layout(real, 1).tiles
    ]
    charged_size = sum(get_charged_size(scenario, REQUEST, b"Contribute", message) for message in messages)
    assert charged_size == pytest.approx(get_contribution_size(create_layout(emulated, 1)), rel=0.01)


def test_records_keep_their_size(scenario):
    message = Chunks([encode([b"tokens" * 100, None])])
    assert get_charged_size(scenario, REPLY, b"", message) == len(encode(message))


def test_tokens_keep_their_size(scenario):
    config = scenario.create_run_config()
    message = Chunks([encode_tokens(config, np.full((1, config.model.sequence_length + 1), ord("a")))])
    assert get_charged_size(scenario, REPLY, b"", message) == len(encode(message))


def test_unknown_preset_is_named(tmp_path):
    (tmp_path / "scenario.toml").write_text(SCENARIO.replace('"20b"', '"30b"'))
    with pytest.raises(UserError, match="model='30b' is not a preset"):
        read_scenario(tmp_path / "scenario.toml")


def test_stage_with_few_tiles_is_charged_one_aggregators_share_of_a_publication(scenario):
    config = scenario.create_run_config()
    tiles = create_layout(config, 1).tiles
    payload = b"\x01" * get_tile_size(tiles[0].row_count, tiles[0].column_count, config.optimizer.published_bits)
    spread = msgspec.structs.replace(
        scenario, emulation=msgspec.structs.replace(scenario.emulation, aggregator_count=70)
    )
    whole_size, spread_size = (
        get_charged_size(item, REQUEST, b"Publish", Publish(b"", 0, payload)) for item in (scenario, spread)
    )
    assert spread_size == pytest.approx(whole_size * len(tiles) / 70, rel=0.01)
