"""The `evaluate` command."""

import argparse
import json
import sys
from pathlib import Path
from typing import TYPE_CHECKING

from swarmpipe.cli.arguments import (
    Subparsers,
    add_command,
    add_run_arguments,
    get_run_location,
    parse_count,
    parse_index,
)
from swarmpipe.runtime.errors import UnavailableError, UserError

if TYPE_CHECKING:
    from swarmpipe.evaluation.steps import Evaluation

DEFAULT_TASKS = "arc_easy,lambada_openai"


def add_commands(subparsers: Subparsers) -> None:
    parser = add_command(subparsers, "evaluate", "score a saved step with lm-evaluation-harness, and print samples")
    add_run_arguments(parser)
    steps = parser.add_mutually_exclusive_group()
    steps.add_argument("--step", metavar="N", type=parse_index, help="a retained step (default: the latest)")
    steps.add_argument("--every", metavar="N", type=parse_count, help="keep running, and evaluate once in N steps")
    parser.add_argument("--tasks", metavar="A,B", help=f"(default, without --prompts: {DEFAULT_TASKS})")
    parser.add_argument("--task-directory", metavar="DIR", type=Path, help="has further tasks, as lm-eval's YAML files")
    parser.add_argument("--shots", metavar="N", type=parse_index, help="examples in each context (default: the task's)")
    parser.add_argument("--limit", metavar="N", type=parse_count, help="use only the first N documents of each task")
    parser.add_argument("--prompts", metavar="FILE", type=Path, help="UTF-8 text with one prompt a line")
    parser.add_argument("--new-tokens", metavar="N", type=parse_count, default=64, help="of a sample (default: 64)")
    parser.add_argument("--json", action="store_true", help="print one line of JSON for each step")
    parser.add_argument("--no-record", action="store_true", help="keep the scores out of a live run's log and charts")
    parser.add_argument("--dataset", metavar="DIR|URL", help="supplies the tokenizer (default: the run's dataset)")
    parser.add_argument("--threads", metavar="N", type=parse_count, help="(default: every usable core)")
    parser.add_argument(
        "--scratch-directory", metavar="DIR", type=Path, default=Path(), help="holds 4 bytes a parameter (default: .)"
    )
    parser.set_defaults(run=run_evaluate)


def run_evaluate(arguments: argparse.Namespace) -> None:
    from importlib.util import find_spec

    location, prompts = get_run_location(arguments), read_prompts(arguments.prompts) if arguments.prompts else []
    if find_spec("lm_eval") is None:
        raise UserError('`evaluate` needs lm-evaluation-harness; install the extra with `pip install ".[evaluate]"`')

    from swarmpipe.evaluation import steps
    from swarmpipe.evaluation.harness import Benchmarks
    from swarmpipe.runtime.machine import count_usable_cpus

    names = (arguments.tasks or ("" if prompts else DEFAULT_TASKS)).replace(",", " ").split()
    settings = steps.EvaluationSettings(
        benchmarks=Benchmarks(names, arguments.task_directory, arguments.shots, arguments.limit) if names else None,
        prompts=prompts,
        new_token_count=arguments.new_tokens,
        dataset=arguments.dataset,
        scratch_directory=arguments.scratch_directory,
        thread_count=arguments.threads or count_usable_cpus(),
        is_recorded=not arguments.no_record,
    )
    show = print_json if arguments.json else print_text
    if arguments.every:
        return steps.evaluate_periodically(location, arguments.every, settings, show)
    show(evaluation := steps.evaluate_step(location, arguments.step, settings))
    try:
        if settings.is_recorded:
            steps.record_scores(location, evaluation)
    except UnavailableError as error:
        print(f"swarmpipe: the charts may lack these scores: {error}", file=sys.stderr)


def read_prompts(path: Path) -> list[str]:
    try:
        prompts = [line for line in path.read_text("utf-8-sig").split("\n") if line.strip()]
    except (OSError, UnicodeDecodeError) as error:
        raise UserError(f"cannot read --prompts {path} as UTF-8 text: {error}") from error
    if not prompts or any("\0" in prompt for prompt in prompts):
        raise UserError(f"--prompts {path} must be UTF-8 text with at least one prompt")
    return prompts


def print_text(evaluation: "Evaluation") -> None:
    from swarmpipe.runtime.formatting import escape_text, format_table

    print(f"Step {evaluation.step}")
    rows = [
        (metric.name, f"{metric.value:.4f}", "" if metric.standard_error is None else f"{metric.standard_error:.4f}")
        for metric in evaluation.metrics
    ]
    if rows:
        print(format_table([("metric", "score", "standard error"), *rows], "<>>"))
    for prompt, text in evaluation.samples:
        print("", *map(escape_text, f"> {prompt}\n{prompt}{text}".split("\n")), sep="\n")
    sys.stdout.flush()


def print_json(evaluation: "Evaluation") -> None:
    import msgspec

    samples = [{"prompt": prompt, "continuation": text} for prompt, text in evaluation.samples]
    document = {"step": evaluation.step, "metrics": evaluation.metrics, "samples": samples}
    print(json.dumps(json.loads(msgspec.json.encode(document))), flush=True)  # ASCII, with null for NaN
