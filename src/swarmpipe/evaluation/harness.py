"""A StagedModel as a model of lm-evaluation-harness. It tokenizes and truncates like that of Hugging Face."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from lm_eval.api.instance import Instance
from lm_eval.api.model import TemplateLM
from lm_eval.evaluator import simple_evaluate
from lm_eval.models.utils import normalize_gen_kwargs, postprocess_generated_text
from lm_eval.tasks import TaskManager
from lm_eval.utils import get_rolling_token_windows, make_disjoint_window

from swarmpipe.evaluation.staged_model import Score, StagedModel
from swarmpipe.runtime.errors import UserError


class HarnessModel(TemplateLM):  # type: ignore[misc]
    def __init__(self, model: StagedModel, tokenizer: Any) -> None:
        super().__init__()
        self.tokenizer = tokenizer
        self._model = model

    @property
    def eot_token_id(self) -> int | None:
        token_id: int | None = self.tokenizer.eos_token_id
        return token_id

    @property
    def prefix_token_id(self) -> int:
        """The byte tokenizer has no special token, so a text follows a newline."""
        candidates = self.tokenizer.bos_token_id, self.eot_token_id, *self.tok_encode("\n", False)
        return next(int(token_id) for token_id in candidates if token_id is not None)

    def tok_encode(self, string: str, add_special_tokens: bool | None = None, **_: object) -> list[int]:
        if add_special_tokens is None:
            add_special_tokens = not (self.tokenizer.bos_token and string.startswith(self.tokenizer.bos_token))
        return list(self.tokenizer.encode(string, add_special_tokens=add_special_tokens, verbose=False))

    def _loglikelihood_tokens(self, requests: list[tuple[object, list[int], list[int]]], **_: object) -> list[Score]:
        if (length := max((len(tokens) for _, _, tokens in requests), default=0)) > self._model.max_length:
            raise UserError(f"a task has a continuation of {length} tokens; sequence_length={self._model.max_length}")
        prefix = [self.prefix_token_id]
        return self._model.score_continuations([(context or prefix, tokens) for _, context, tokens in requests])

    def loglikelihood_rolling(self, requests: list[Instance], disable_tqdm: bool = False) -> list[float]:
        options = self.prefix_token_id, self._model.max_length, 1
        windows = [
            list(map(make_disjoint_window, get_rolling_token_windows(tokens, *options)))
            for tokens in (self.tok_encode(request.args[0]) for request in requests)
        ]
        scores = iter(self._model.score_continuations([window for text in windows for window in text]))
        return [sum(next(scores).log_likelihood for _ in text) for text in windows]

    def generate_until(self, requests: list[Instance], disable_tqdm: bool = False) -> list[str]:
        options = [normalize_gen_kwargs(request.args[1]) for request in requests]
        if any(item["do_sample"] for item in options):
            raise UserError(
                "a task samples with a temperature, but `evaluate` decodes greedily; run lm-eval on an export"
            )
        limits, stops = [item["max_gen_toks"] for item in options], [item["until"] for item in options]
        if (limit := max(limits, default=0)) >= self._model.max_length:
            raise UserError(f"a task has max_gen_toks={limit}; expected below sequence_length={self._model.max_length}")
        contexts = [
            self.tok_encode(request.args[0])[limit - self._model.max_length :]
            for request, limit in zip(requests, limits, strict=True)
        ]
        return self._generate_texts(contexts, limits, stops)

    def continue_prompts(self, prompts: Sequence[str], token_count: int) -> list[str]:
        contexts = list(map(self.tok_encode, prompts))
        return self._generate_texts(contexts, [token_count] * len(prompts), [[]] * len(prompts))

    def _generate_texts(self, contexts: list[list[int]], limits: list[int], stops: list[list[str]]) -> list[str]:
        def decode_tokens(tokens: list[int]) -> str:
            return str(self.tokenizer.decode(tokens, skip_special_tokens=True))

        def is_complete(index: int, tokens: list[int]) -> bool:
            has_stop = any(stop and stop in decode_tokens(tokens) for stop in stops[index])
            return has_stop or len(tokens) >= limits[index] or tokens[-1:] == [self.eot_token_id]

        results = self._model.generate_tokens([tokens or [self.prefix_token_id] for tokens in contexts], is_complete)
        return [
            postprocess_generated_text(decode_tokens(tokens), stop, None)
            for tokens, stop in zip(results, stops, strict=True)
        ]


@dataclass(frozen=True)
class Metric:
    name: str  # TASK/METRIC, with the options that make it incomparable with others
    value: float
    standard_error: float | None


class Benchmarks:
    def __init__(self, names: Sequence[str], task_directory: Path | None, shot_count: int | None, limit: int | None):
        """Raise UserError for an unknown name, before any weights are fetched."""
        if task_directory and not task_directory.is_dir():
            raise UserError(f"--task-directory {task_directory} is not a directory")
        self._manager = TaskManager(include_path=task_directory and str(task_directory))
        if unknown_names := [name for name in names if not self._manager.match_tasks([name])]:
            raise UserError(f"lm-eval has no task {', '.join(unknown_names)}; `lm-eval ls tasks` lists them")
        self._names = self._manager.match_tasks(list(names))
        self._shot_count, self._limit = shot_count, limit

    def measure_model(self, model: HarnessModel) -> list[Metric]:
        """A group reports its aggregate, or else each of its tasks."""
        try:
            report = simple_evaluate(
                model,
                tasks=self._names,
                num_fewshot=self._shot_count,
                limit=self._limit,
                task_manager=self._manager,
                bootstrap_iters=1000,
                log_samples=False,
                torch_random_seed=None,  # Otherwise it imports torch.
            )
        except UserError:
            raise
        except Exception as error:  # A task downloads its data and runs its own code.
            raise UserError(f"lm-eval failed: {type(error).__name__}: {error}") from error
        suffix = f", {self._shot_count}-shot" * (self._shot_count is not None)
        suffix += f", first {self._limit}" * (self._limit is not None)
        metrics = {task: _list_metrics(task, values, suffix) for task, values in report["results"].items()}
        for group, tasks in report.get("group_subtasks", {}).items():
            if _list_metrics(group, report["results"].get(group, {}), suffix):
                metrics |= {task: [] for task in tasks}
        return [metric for task in sorted(metrics) for metric in metrics[task]]


def _list_metrics(task: str, values: dict[str, Any], suffix: str) -> list[Metric]:
    """lm-eval's keys are METRIC,FILTER and METRIC_stderr,FILTER."""
    metrics = []
    for key, value in values.items():
        name, _, filter_name = key.partition(",")
        if filter_name and not name.endswith("_stderr") and isinstance(value, int | float):
            error = values.get(f"{name}_stderr,{filter_name}")
            is_known = isinstance(error, float) and math.isfinite(error)
            label = f"{task}/{name if filter_name == 'none' else key}{suffix}"
            metrics.append(Metric(label, float(value), float(error) if is_known and error is not None else None))
    return metrics
