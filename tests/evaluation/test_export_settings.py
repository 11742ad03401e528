"""Scores and samples follow the export's context, end tokens and generation settings, as `transformers` does."""

import json
import os
import signal
import time

import numpy as np
import pytest
from lm_eval.api.instance import Instance
from lm_eval.models.huggingface import HFLM
from transformers import AutoTokenizer

from swarmpipe.config.defaults import create_config
from swarmpipe.data.manifest import StoredTokenizer
from swarmpipe.data.tokenizer_export import _create_byte_tokenizer
from swarmpipe.evaluation.harness import Benchmarks, HarnessModel
from swarmpipe.evaluation.staged_model import StagedModel
from swarmpipe.model.export import export_model
from swarmpipe.model.source_metadata import SourceMetadata
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.signals import exit_on_hangup
from tests.evaluation.tasks import write_tasks
from tests.evaluation.test_agreement import create_weights

SPECIAL_TOKENS = [f"<|{index}|>" for index in range(128)]  # A random model then often generates one.
PROMPTS = [("def é語 class value " * 40)[index : index + length] for index, length in enumerate(range(1, 400, 57))]


def create_models(directory, context_length=0, generation_config=None):
    source = SourceMetadata({"max_position_embeddings": context_length}, generation_config or {})
    values = {"model": "tiny", "stage_count": 2, "vocabulary_size": 256 + len(SPECIAL_TOKENS)}
    config = create_config(values | {"initial_weights_metadata": source.encode_json()})
    weights = create_weights(config)
    (tokenizer := _create_byte_tokenizer()).add_special_tokens(SPECIAL_TOKENS)
    export_model(config, weights.__getitem__, StoredTokenizer(tokenizer.to_str(), 256), directory)
    staged_model, tokenizer = (
        StagedModel(config, weights.__getitem__, "fp32", 2),
        AutoTokenizer.from_pretrained(directory),
    )
    settings = json.loads((directory / "generation_config.json").read_text())
    return HarnessModel(staged_model, tokenizer, settings), HFLM(str(directory), device="cpu")


def create_requests(kind, argument):
    return [Instance(kind, {}, (prompt, argument), index) for index, prompt in enumerate(PROMPTS)]


@pytest.mark.parametrize(
    ("generation_config", "options"),
    [
        ({}, {"until": SPECIAL_TOKENS[1:60]}),
        ({}, {"until": ["e", "\ufffd\ufffd"], "repetition_penalty": 3.0}),
        ({"eos_token_id": list(range(300, 360))}, {"until": []}),
        ({"repetition_penalty": 2.0}, {"until": []}),
    ],
)
def test_generation_equals_that_of_the_export(tmp_path, generation_config, options):
    model, reference = create_models(tmp_path, generation_config=generation_config)
    requests = create_requests("generate_until", {"max_gen_toks": 16, "do_sample": False, **options})
    assert model.generate_until(requests) == (expected := reference.generate_until(requests)) and any(expected)
    for prompt, text in zip(PROMPTS, model.continue_prompts(PROMPTS, 16), strict=True):
        inputs = reference.tokenizer(prompt, return_tensors="pt")
        tokens = reference.model.generate(**inputs, max_new_tokens=16, do_sample=False)[0, inputs.input_ids.shape[1] :]
        assert text == reference.tokenizer.decode(tokens, skip_special_tokens=True)


@pytest.mark.parametrize("context_length", [0, 300, 4096])
def test_contexts_are_cut_only_where_the_export_cuts_them(tmp_path, capsys, context_length):
    model, reference = create_models(tmp_path, context_length)
    requests = create_requests("loglikelihood", " value")
    actual = model.loglikelihood(requests)
    assert ("exceed the context" in capsys.readouterr().err) == (context_length < 4096)
    np.testing.assert_allclose(np.array(actual, float), np.array(reference.loglikelihood(requests), float), rtol=1e-4)
    requests = [Instance("loglikelihood_rolling", {}, (PROMPTS[-1],), 0)]
    np.testing.assert_allclose(model.loglikelihood_rolling(requests), reference.loglikelihood_rolling(requests), 1e-4)


def test_setting_that_changes_greedy_decoding_is_refused_by_name(tmp_path):
    model, _ = create_models(tmp_path, generation_config={"no_repeat_ngram_size": 2})
    with pytest.raises(UserError, match="no_repeat_ngram_size=2"):
        model.continue_prompts(["a"], 4)


def test_score_names_the_shots_that_its_task_used(tmp_path):
    path = write_tasks(tmp_path / "tasks") / "local_word.yaml"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"num_fewshot": 0}))
    group = {"group": "both", "task": ["local_choice", "local_word"], "aggregate_metric_list": [{"metric": "acc"}]}
    (tmp_path / "tasks/group.yaml").write_text(json.dumps(group))
    model, _ = create_models(tmp_path / "model")
    for task, expected in {"local_word": "0", "local_choice": "2", "both": "0/2"}.items():
        metrics = Benchmarks([task], tmp_path / "tasks", 2, 3).measure_model(model)
        assert f"{task}/acc, {expected}-shot, first 3" in [metric.name for metric in metrics]


@pytest.mark.filterwarnings("ignore:.*fork")
def test_forked_child_ends_on_a_signal_that_precedes_its_first_instruction():
    with exit_on_hangup():
        for _ in range(20):
            if not (process_id := os.fork()):
                try:
                    time.sleep(10)
                finally:
                    os._exit(0)
            os.kill(process_id, signal.SIGTERM)
            assert os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]) == -signal.SIGTERM
