import copy

import pytest

from tests.dashboard.synthetic_run import SyntheticRun


@pytest.fixture(scope="session")
def large_run(tmp_path_factory):
    return SyntheticRun(tmp_path_factory.mktemp("run"), stage_count=24, replica_count=417)


@pytest.fixture
def run(large_run):
    """A test may change what is observed, but not the log."""
    run = copy.copy(large_run)
    run.observed = {}
    return run
