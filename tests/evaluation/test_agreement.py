"""The staged model agrees with lm-evaluation-harness on the export."""

import json
import weakref

import numpy as np
import pytest
from lm_eval.evaluator import simple_evaluate
from lm_eval.models.huggingface import HFLM
from lm_eval.tasks import TaskManager
from transformers import AutoTokenizer

from swarmpipe.config.defaults import create_config
from swarmpipe.data.manifest import StoredTokenizer
from swarmpipe.data.tokenizer_export import _create_byte_tokenizer
from swarmpipe.evaluation import staged_model
from swarmpipe.evaluation.harness import Benchmarks, HarnessModel
from swarmpipe.evaluation.staged_model import StagedModel
from swarmpipe.model.export import export_model, write_tokenizer
from swarmpipe.model.layout import create_layout
from swarmpipe.model.stage import StageExecutor
from tests.evaluation.tasks import TASKS, write_tasks


def create_weights(config):
    generator = np.random.default_rng(0)
    counts = [create_layout(config, index).parameter_count for index in range(config.model.stage_count)]
    return [0.15 * generator.standard_normal(count, np.float32) for count in counts]


def list_responses(model, manager):
    report = simple_evaluate(model, tasks=list(TASKS), task_manager=manager, bootstrap_iters=0)
    return {task: [item for sample in report["samples"][task] for item in sample["filtered_resps"]] for task in TASKS}


@pytest.mark.parametrize("values", [{}, {"expert_count": 4, "active_expert_count": 2, "feed_forward_width": 256}])
def test_every_response_equals_that_of_the_export(tmp_path, values):
    config = create_config({"model": "tiny", "stage_count": 3, "vocabulary_size": 257, **values})
    weights = create_weights(config)
    (source := _create_byte_tokenizer()).add_special_tokens(["<|end|>"])
    export_model(config, weights.__getitem__, StoredTokenizer(source.to_str(), 256), tmp_path / "model")
    manager = TaskManager(include_path=str(write_tasks(tmp_path / "tasks")), include_defaults=False)
    tokenizer = AutoTokenizer.from_pretrained(tmp_path / "model")
    actual = list_responses(HarnessModel(StagedModel(config, weights.__getitem__, "fp32", 2), tokenizer), manager)
    expected = list_responses(HFLM(str(tmp_path / "model"), device="cpu"), manager)
    assert actual.pop("local_generation") == expected["local_generation"] and any(expected["local_generation"])
    for task, responses in actual.items():
        np.testing.assert_allclose(np.array(responses, float), np.array(expected[task], float), rtol=1e-4)


def test_group_reports_only_its_aggregate(tmp_path):
    group = {
        "group": "local_group",
        "task": ["local_choice", "local_word"],
        "aggregate_metric_list": [{"metric": "acc"}],
    }
    (write_tasks(tmp_path / "tasks") / "group.yaml").write_text(json.dumps(group))
    weights = create_weights(config := create_config({"model": "tiny", "stage_count": 2}))
    write_tokenizer(config, None, tmp_path)
    model = HarnessModel(StagedModel(config, weights.__getitem__, "fp32", 1), AutoTokenizer.from_pretrained(tmp_path))
    metrics = Benchmarks(["local_group", "local_rolling"], tmp_path / "tasks", 0, None).measure_model(model)
    assert [metric.name for metric in metrics] == ["local_group/acc, 0-shot", "local_rolling/bits_per_byte, 0-shot"]


def test_large_model_has_one_stage_in_memory_and_the_same_scores(monkeypatch):
    config = create_config({"model": "tiny", "stage_count": 3})
    weights, generator = create_weights(config), np.random.default_rng(1)
    pairs = [(generator.integers(0, 256, length).tolist(), [7, 8]) for length in range(1, 200, 7)]
    expected = StagedModel(config, weights.__getitem__, "fp32", 1).score_continuations(pairs)
    stages, resident_counts = weakref.WeakSet(), []

    def create_stage(*arguments):
        stages.add(stage := StageExecutor(*arguments))
        resident_counts.append(len(stages))
        return stage

    monkeypatch.setattr(staged_model, "StageExecutor", create_stage)
    monkeypatch.setattr(staged_model, "MAX_RESIDENT_BYTES", 0)
    monkeypatch.setattr(staged_model, "MAX_ACTIVATION_BYTES", 300_000)
    assert StagedModel(config, weights.__getitem__, "fp32", 2).score_continuations(pairs) == expected
    assert len(resident_counts) > 3 and set(resident_counts) == {1}
    quantized = StagedModel(config, weights.__getitem__, "int8", 2).score_continuations(pairs)
    assert np.abs(np.array(quantized)[:, 0] / np.array(expected)[:, 0] - 1).mean() < 0.02
