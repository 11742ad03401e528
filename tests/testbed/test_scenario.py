import re
from pathlib import Path

import pytest

from swarmpipe.model.layout import create_layout
from swarmpipe.optimization.proof_format import prefers_sketches
from swarmpipe.runtime.errors import UserError
from swarmpipe.testbed.cheaters.names import STRATEGIES
from swarmpipe.testbed.scenario import DEMO_PATH, read_scenario

MINIMAL = 'duration_s = 30\n[run]\nmodel = "tiny"\nstage_count = 2\n[swarm]\nreplicas_per_stage = 3\n'
EXAMPLES = [DEMO_PATH, *sorted((Path(__file__).parents[2] / "scenarios").glob("*.toml"))]


def read_text(tmp_path, text):
    path = tmp_path / "scenario.toml"
    path.write_bytes(text.encode())
    return read_scenario(path)


@pytest.mark.parametrize("path", EXAMPLES, ids=lambda path: path.name)
def test_example_is_valid(path):
    scenario = read_scenario(path)
    assert scenario.create_run_config().membership.start_worker_count == sum(scenario.get_replica_counts())


def test_groups_with_strategy_all_take_the_strategies_in_turn(tmp_path):
    group = f'[[cheaters]]\nstrategy = "all"\ncount = {len(STRATEGIES) - 1}\n'
    cheaters = read_text(tmp_path, MINIMAL + 2 * group).cheaters
    assert sum(item.count for item in cheaters) == 2 * len(STRATEGIES) - 2
    assert {item.strategy for item in cheaters} == set(STRATEGIES)


def test_cheater_on_sketches_gets_rounds_with_sketches(tmp_path):
    config = read_text(tmp_path, MINIMAL + '[[cheaters]]\nstrategy = "forged_sum"\n').create_run_config()
    assert prefers_sketches(create_layout(config, 1), 6)


def test_run_table_overrides_derived_values(tmp_path):
    config = read_text(tmp_path, "seed = 7\n" + MINIMAL).create_run_config()
    assert (config.model.seed, config.membership.start_worker_count) == (7, 6)
    assert (config.optimizer.total_steps, config.optimizer.total_seconds) == (0, 30)
    config = read_text(tmp_path, MINIMAL.replace("[swarm]", "total_steps = 0\nseed = 3\n[swarm]")).create_run_config()
    assert (config.model.seed, config.optimizer.total_steps, config.optimizer.total_seconds) == (3, 0, 0)


def test_byte_order_mark_and_crlf_are_accepted(tmp_path):
    assert read_text(tmp_path, "\ufeff" + MINIMAL.replace("\n", "\r\n")) == read_text(tmp_path, MINIMAL)


def test_dataset_is_relative_to_the_scenario(tmp_path):
    assert read_text(tmp_path, 'dataset = "shards"\n' + MINIMAL).dataset == str(tmp_path.resolve() / "shards")


def test_keys_of_other_actions_are_ignored(tmp_path):
    event = '[[events]]\nat_s = 3\naction = "kill"\nduration_s = 10\nupload_mbps = 2\ncoordinator_count = 3\n'
    assert read_text(tmp_path, MINIMAL + event).events[0].action == "kill"


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("duraton_s = 1\n" + MINIMAL, "duraton_s"),
        (MINIMAL.replace("duration_s = 30", ""), "duration_s"),
        (MINIMAL.replace("30", "nan"), "duration_s"),
        (MINIMAL.replace("tiny", "huge"), "huge"),
        (MINIMAL.replace('model = "tiny"', ""), "model"),
        (MINIMAL.replace("[swarm]", "max_stalness = 2\n[swarm]"), "max_stalness"),
        (MINIMAL.replace("[swarm]", "start_worker_count = 7\n[swarm]"), "start_worker_count=7"),
        (MINIMAL.replace("stage = 3", "stage = 2"), "replicas_per_stage=2"),
        (MINIMAL.replace("stage = 3", "stage = [3, 3, 3]"), "3 values"),
        (MINIMAL + "host_count = 2", "host_count"),
        (MINIMAL + "coordinator_count = 2", "coordinator_count"),
        (MINIMAL + "churn_per_hour = 1e11", "churn_per_hour"),
        (MINIMAL + "[[profiles]]\nfraction = 0.5", "sum to 0.5"),
        (MINIMAL + "[[profiles]]\nrtt_ms = [9, 1]", "rtt_ms"),
        (MINIMAL + '[[cheaters]]\nstrategy = "bribery"', "bribery"),
        (MINIMAL + '[[cheaters]]\nstrategy = "collude_adjacent"\nstage = 1', "cheaters[0].stage=1"),
        (MINIMAL + '[[events]]\naction = "explode"', "explode"),
        (MINIMAL + '[[events]]\naction = "kill"\ntarget = "relays"', "relays"),
        (MINIMAL + '[[events]]\naction = "kill"\nphase = "lunch"', "lunch"),
        (MINIMAL + '[[events]]\naction = "kill"\nstage = 2', "events[0].stage=2"),
        (MINIMAL + '[[events]]\naction = "kill"\nat_s = 31', "at_s=31"),
        (MINIMAL + '[[events]]\naction = "kill"\ncount = 1\nfraction = 0.5', "fraction=0.5"),
        (MINIMAL + '[[events]]\naction = "throttle"', "upload_mbps"),
        (MINIMAL + '[[events]]\naction = "partition"\ncoordinator_count = 2', "coordinator_count=2"),
        (MINIMAL + '[[events]]\naction = "restart_empty"\ntarget = "leader"', "only copy of the log"),
        (MINIMAL + "[swarm", "line 7|end of document"),
    ],
)
def test_error_names_the_cause(tmp_path, text, expected):
    with pytest.raises(UserError, match=re.escape(expected).replace(r"\|", "|")):
        read_text(tmp_path, text)
