import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.data.mix_records import DatasetRecord
from swarmpipe.referee.heldout import HeldoutMeter, compute_idle_s, compute_standard_error, create_evaluation
from swarmpipe.runlog import entries
from swarmpipe.runlog.reducers.entry import apply_entry
from swarmpipe.runlog.state import RunState
from swarmpipe.verification.materials import MissingWeightsError


def create_state(model, weights=()):
    config = create_config({"model": model, "stage_count": 24})
    datasets = [DatasetRecord(f"dataset-{index}", bytes([index]), weight) for index, weight in enumerate(weights)]
    return RunState.create(entries.RunCreated(entries.LOG_FORMAT_VERSION, config, 1, b"", datasets))


@pytest.mark.parametrize(("model", "expected"), [("tiny", (256, "fp32")), ("20b", (32, "int8"))])
def test_size_of_the_evaluation_follows_the_model_and_then_the_run_key(model, expected):
    state = create_state(model)
    evaluation = create_evaluation(state, 0)
    assert (evaluation.sequence_count, evaluation.precision) == expected
    apply_entry(state, entries.SettingsChanged({"heldout_token_count": 40 * state.config.model.sequence_length - 1}))
    assert create_evaluation(state, 0).sequence_count == 40


def test_evaluation_is_at_least_hourly_whenever_it_takes_less_than_an_hour():
    assert all(duration_s + compute_idle_s(duration_s) <= 3600 for duration_s in range(3601))
    assert compute_idle_s(10) == 30


def test_standard_error_is_that_of_the_paired_changes_of_distinct_sequences():
    previous, losses = np.float32([1, 5, 9]), np.float32([1, 6, 11])
    assert compute_standard_error(losses, previous) == pytest.approx(3**-0.5)
    assert compute_standard_error(np.tile(losses, 4), np.tile(previous, 4)) == pytest.approx(3**-0.5)
    assert compute_standard_error(losses * np.nan, previous) is None


def test_unreadable_and_stopped_datasets_do_not_delay_the_others():
    async def compute_sequence_losses(evaluation):
        if evaluation.dataset_index == 2:
            raise MissingWeightsError("no heldout/")
        return np.float32([1, 3 + 2 * evaluation.step]) + evaluation.dataset_index

    state, events = create_state("tiny", [0, 0, 1, 1]), []
    evaluator = SimpleNamespace(compute_sequence_losses=compute_sequence_losses)
    meter = HeldoutMeter(state, evaluator, lambda event, **fields: events.append(fields["dataset_index"]))
    first, second = (asyncio.run(meter.measure_datasets(create_evaluation(state, step))) for step in range(2))
    assert first == [entries.DatasetLoss(0, 2.0, None), entries.DatasetLoss(3, 5.0, None)]
    assert second == [entries.DatasetLoss(0, 3.0, 1.0), entries.DatasetLoss(3, 6.0, 1.0)]
    assert events == [2, 2]
