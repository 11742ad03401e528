"""A StagedModel as a model of lm-evaluation-harness. It tokenizes and truncates like that of Hugging Face."""

import math
import sys
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from lm_eval.api.instance import Instance
from lm_eval.api.model import TemplateLM
from lm_eval.evaluator import simple_evaluate
from lm_eval.models.utils import handle_stop_sequences, normalize_gen_kwargs, postprocess_generated_text
from lm_eval.tasks import TaskManager
from lm_eval.utils import get_rolling_token_windows, make_disjoint_window

from swarmpipe.evaluation.decoding import GreedyDecoding
from swarmpipe.evaluation.staged_model import Score, StagedModel
from swarmpipe.runtime.errors import UserError


class HarnessModel(TemplateLM):  # type: ignore[misc]
    def __init__(self, model: StagedModel, tokenizer: Any, generation_config: Mapping[str, Any] = {}) -> None:
        """tokenizer and generation_config are those of the export."""
        super().__init__()
        self.tokenizer = tokenizer
        self._model = model
        self._generation_config = {"eos_token_id": tokenizer.eos_token_id, **generation_config}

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
            raise UserError(f"a task has a continuation of {length} tokens; expected at most {self._model.max_length}")
        self._report_cuts([len(context) + len(tokens) - 1 > self._model.max_length for _, context, tokens in requests])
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
        limits = [item["max_gen_toks"] for item in options]
        if (limit := max(limits, default=0)) >= (max_length := self._model.max_length):
            raise UserError(f"a task has max_gen_toks={limit}; expected below the context of {max_length} tokens")
        contexts = [self.tok_encode(request.args[0]) for request in requests]
        self._report_cuts([len(tokens) + limit > max_length for tokens, limit in zip(contexts, limits, strict=True)])
        contexts = [tokens[limit - max_length :] for tokens, limit in zip(contexts, limits, strict=True)]
        for tokens, item in zip(contexts, options, strict=True):
            item["until"] = handle_stop_sequences(item["until"], self.tokenizer.eos_token)
            item["max_gen_toks"] = item["max_length"] - len(tokens) if "max_length" in item else item["max_gen_toks"]
        return self._generate_texts(contexts, options)

    def continue_prompts(self, prompts: Sequence[str], token_count: int) -> list[str]:
        contexts = list(map(self.tok_encode, prompts))
        return self._generate_texts(contexts, [{"max_gen_toks": token_count, "until": []}] * len(prompts))

    def _generate_texts(self, contexts: list[list[int]], options: Sequence[Mapping[str, Any]]) -> list[str]:
        decodings = [GreedyDecoding.parse_settings({**self._generation_config, **item}) for item in options]

        def is_complete(index: int, tokens: list[int]) -> bool:
            if not tokens:
                return bool(options[index]["max_gen_toks"] <= 0)
            text = self.tokenizer.decode(tokens, skip_special_tokens=False)
            has_stop = tokens[-1] in decodings[index].end_token_ids or any(s in text for s in options[index]["until"])
            return has_stop or len(tokens) >= options[index]["max_gen_toks"]

        results = self._model.generate_tokens(
            [tokens or [self.prefix_token_id] for tokens in contexts],
            lambda index, tokens, logits: decodings[index].select_token(tokens, logits),
            is_complete,
        )
        return [
            postprocess_generated_text(self.tokenizer.decode(tokens, skip_special_tokens=True), item["until"], None)
            for tokens, item in zip(results, options, strict=True)
        ]

    def _report_cuts(self, are_cut: Sequence[bool]) -> None:
        if cut_count := sum(are_cut):
            summary = f"{cut_count} of {len(are_cut)} requests exceed the context of {self._model.max_length} tokens"
            print(f"swarmpipe: {summary}, so their beginnings are cut, as lm-eval cuts them", file=sys.stderr)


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
        suffixes = {name: self._create_suffix(report, name) for name in report["results"]}
        metrics = {task: _list_metrics(task, values, suffixes[task]) for task, values in report["results"].items()}
        for group, tasks in report.get("group_subtasks", {}).items():
            if _list_metrics(group, report["results"].get(group, {}), ""):
                metrics |= {task: [] for task in tasks}
        return [metric for task in sorted(metrics) for metric in metrics[task]]

    def _create_suffix(self, report: Mapping[str, Any], name: str) -> str:
        """A task can refuse shot_count, so the name has the counts that were used."""
        shots = "/".join(map(str, sorted(_list_shot_counts(report, name))))
        return f", {shots}-shot" * (self._shot_count is not None) + f", first {self._limit}" * (self._limit is not None)


def _list_shot_counts(report: Mapping[str, Any], name: str) -> set[int]:
    if tasks := report.get("group_subtasks", {}).get(name):
        return {count for task in tasks for count in _list_shot_counts(report, task)}
    return {report["n-shot"][name]} if name in report["n-shot"] else set()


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
