"""Evaluates one saved step of a run, or a new one at an interval."""

import contextlib
import math
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from transformers import PreTrainedTokenizerFast

from swarmpipe.evaluation.harness import Benchmarks, HarnessModel, Metric
from swarmpipe.evaluation.staged_model import StagedModel
from swarmpipe.model.evaluation_size import select_evaluation_precision
from swarmpipe.model.export import create_generation_config, write_tokenizer
from swarmpipe.model.stage import configure_process
from swarmpipe.operations.messages import GetProgress, RunProgress
from swarmpipe.operations.model_export import read_tokenizer
from swarmpipe.operations.runs import RunLocation
from swarmpipe.operations.saved_steps import SavedStep
from swarmpipe.runlog.entries import BenchmarksMeasured
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.signals import exit_on_hangup

POLL_INTERVAL_S = 5.0


@dataclass(frozen=True, kw_only=True)
class EvaluationSettings:
    benchmarks: Benchmarks | None
    prompts: list[str]
    new_token_count: int
    dataset: str | None
    scratch_directory: Path
    thread_count: int
    is_recorded: bool


@dataclass(frozen=True)
class Evaluation:
    step: int
    metrics: list[Metric]
    samples: list[tuple[str, str]]  # each prompt and its continuation


def evaluate_step(location: RunLocation, step: int | None, settings: EvaluationSettings) -> Evaluation:
    """The weights are first copied to scratch_directory, because the store may release the step meanwhile."""
    configure_process(thread_count=1)
    with exit_on_hangup(), tempfile.TemporaryDirectory(prefix=".evaluate-", dir=settings.scratch_directory) as name:
        with contextlib.closing(location.open_archive()) as archive:
            saved_step, directory = SavedStep.open(location, archive, step), Path(name)
            state = saved_step.state
            tokenizer = read_tokenizer(location, state, settings.dataset)
            write_tokenizer(saved_step.config, tokenizer, directory)
            for index in range(len(state.stages)):
                np.save(directory / f"{index}.npy", saved_step.load_weights(index, directory))
        staged_model = StagedModel(
            saved_step.config,
            lambda index: np.load(directory / f"{index}.npy", mmap_mode="r"),
            select_evaluation_precision(state.get_config(0)),
            settings.thread_count,
        )
        generation_config = create_generation_config(saved_step.config, tokenizer.end_token_id if tokenizer else None)
        model = HarnessModel(staged_model, PreTrainedTokenizerFast.from_pretrained(directory), generation_config)
        with contextlib.redirect_stdout(sys.stderr):
            metrics = settings.benchmarks.measure_model(model) if settings.benchmarks else []
        texts = model.continue_prompts(settings.prompts, settings.new_token_count)
    return Evaluation(saved_step.step, metrics, list(zip(settings.prompts, texts, strict=True)))


def record_scores(location: RunLocation, evaluation: Evaluation) -> None:
    """Log the scores of a live run, from where the dashboards and the referees' TensorBoard files get them."""
    scores = {metric.name: metric.value for metric in evaluation.metrics if math.isfinite(metric.value)}
    if location.live and scores:
        location.live.execute(lambda client: client.commit_entry(BenchmarksMeasured(evaluation.step, scores)))


def evaluate_periodically(
    location: RunLocation, step_count: int, settings: EvaluationSettings, show: Callable[[Evaluation], None]
) -> None:
    """Evaluate the latest step now, after each further multiple of step_count, and at the end of training.

    An outage of the lab only delays this.
    """
    live, evaluated_step, previous_error = location.require_live(), -1, ""
    evaluation: Evaluation | None = None  # until it is recorded
    while True:
        try:
            if evaluation and settings.is_recorded:
                record_scores(location, evaluation)
            evaluation, progress = None, live.execute(lambda client: client.query(GetProgress(), RunProgress))
            has_ended = progress.phase in ("settling", "finished")
            if progress.step // step_count > evaluated_step // step_count or (
                has_ended and progress.step > evaluated_step
            ):
                show(evaluation := evaluate_step(location, None, settings))
                evaluated_step = evaluation.step
                continue
            if has_ended:
                return
        except (UnavailableError, UserError) as error:
            if isinstance(error, UserError) and evaluated_step < 0:  # The settings have never worked.
                raise
            if isinstance(error, UserError):  # The leader would refuse these scores again.
                evaluation = None
            if str(error) != previous_error:
                print(f"swarmpipe: {error}; retrying", file=sys.stderr, flush=True)
            previous_error = str(error)
        time.sleep(POLL_INTERVAL_S)
