"""The independent checker has readers of its own, which must follow each change of a stored format."""

import pytest

from benchmarks.independent_check.seeds import judge_seed


@pytest.mark.parametrize("seed", [0, 1, 2])
def test_independent_checker_reads_and_passes_a_simulated_run(seed):
    failure, counts = judge_seed(seed)
    assert failure == ""
    assert counts["saved hops"] > 0
