import json
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.convergence.multiplier import format_multiplier
from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus

UNIGRAM_LOSS = 3.2  # approximately the entropy of the corpus's byte frequencies


def test_default_optimizer_learns_under_delay_with_any_process_count(tmp_path):
    prepare_stdlib_corpus(tmp_path / "stdlib")
    experiment = {"name": "test", "run": {"model": "tiny", "stage_count": 2}, "duration_s": 31, "tokens_per_s": 6144}
    plan_path = tmp_path / "plan.jsonl"
    plan_path.write_text("\n".join(json.dumps({"experiment": {**experiment, "process_count": n}}) for n in (1, 2)))
    command = [sys.executable, "-m", "benchmarks.convergence.run", plan_path, tmp_path]
    output = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True, check=True).stdout
    single_process_loss, two_process_loss = (json.loads(line)["loss"] for line in output.splitlines())
    assert single_process_loss == two_process_loss
    assert single_process_loss < UNIGRAM_LOSS - 0.4


@pytest.mark.parametrize(("loss", "expected"), [(2.5, "2.00"), (2.0, "1.00"), (1.9, "below 1.00"), (3.1, "above 4.00")])
def test_multiplier_interpolates_the_reference_and_never_extrapolates(loss, expected):
    assert format_multiplier({"loss": loss, "token_count": 400}, {100: 3.0, 400: 2.0}) == expected
