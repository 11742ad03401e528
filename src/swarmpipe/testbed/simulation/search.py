"""Runs many seeds in a pool of processes."""

import contextlib
import gc
import multiprocessing
import os
from collections import Counter
from collections.abc import Callable, Iterator
from multiprocessing.pool import Pool
from typing import TypeVar
from unittest import mock

from swarmpipe.testbed.simulation.cpu_limit import CPU_LIMIT_S
from swarmpipe.testbed.simulation.honest_search import run_honest_seed
from swarmpipe.testbed.simulation.run import SimulationError, SimulationResult, run_simulation
from swarmpipe.testbed.simulation.settings import SimulationSettings

T = TypeVar("T")

SEED_CPU_LIMIT_S = 120.0  # of a seed; a loop that never awaits would otherwise stop the search
# The order of a set of bytes depends on PYTHONHASHSEED, and that of a sum on the thread count.
REPEATABLE_ENVIRONMENT = {"PYTHONHASHSEED": "0", "OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}


@contextlib.contextmanager
def create_pool(process_count: int) -> Iterator[Pool]:
    """In these processes, a seed gives the same run each time."""
    with (
        mock.patch.dict(os.environ, REPEATABLE_ENVIRONMENT),
        multiprocessing.get_context("spawn").Pool(process_count, gc.freeze) as pool,  # skips the imported modules
    ):
        yield pool


def try_simulation(settings: SimulationSettings) -> SimulationResult | str:
    """Return the result, or the description of the failure. Call it in a process of create_pool."""
    return _try_seed(lambda: run_simulation(settings), SEED_CPU_LIMIT_S * (1 + settings.has_control))


def try_honest_seed(seed: int) -> Counter[str] | str:
    """Like try_simulation, for a seed of the search with only honest workers. The result counts its faults."""
    return _try_seed(lambda: run_honest_seed(seed), SEED_CPU_LIMIT_S)


def _try_seed(run_seed: Callable[[], T], cpu_limit_s: float) -> T | str:
    token = CPU_LIMIT_S.set(cpu_limit_s)
    try:
        return run_seed()
    except SimulationError as error:
        return str(error)
    finally:
        CPU_LIMIT_S.reset(token)
        gc.collect()
