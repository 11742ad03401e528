import copy

import pytest

from tests.dashboard.synthetic_run import SyntheticRun


@pytest.fixture(scope="session")
def large_run(tmp_path_factory):
    return SyntheticRun(tmp_path_factory.mktemp("run"), stage_count=24, replica_count=417, total_steps=1200)


@pytest.fixture
def run(large_run):
    """A test may change what is observed, but not the log."""
    run = copy.copy(large_run)
    run.observed = {}
    return run


@pytest.fixture
def small_run(tmp_path):
    return SyntheticRun(tmp_path, stage_count=2, replica_count=8)
