"""Runs many seeds in a pool of processes."""

import contextlib
import gc
import multiprocessing
import os
import signal
from collections import Counter
from collections.abc import Callable, Iterator
from multiprocessing.pool import Pool
from typing import NoReturn, TypeVar
from unittest import mock

from swarmpipe.testbed.simulation.honest_search import run_honest_seed
from swarmpipe.testbed.simulation.run import SimulationError, SimulationResult, run_simulation
from swarmpipe.testbed.simulation.settings import SimulationSettings

T = TypeVar("T")

CPU_LIMIT_S = 120.0  # of a seed; a loop that never awaits would otherwise stop the search
# The order of a set of bytes depends on PYTHONHASHSEED, and that of a sum on the thread count.
REPEATABLE_ENVIRONMENT = {"PYTHONHASHSEED": "0", "OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}


@contextlib.contextmanager
def create_pool(process_count: int) -> Iterator[Pool]:
    """In these processes, a seed gives the same run each time."""
    with (
        mock.patch.dict(os.environ, REPEATABLE_ENVIRONMENT),
        multiprocessing.get_context("spawn").Pool(process_count, _prepare_process) as pool,
    ):
        yield pool


def try_simulation(settings: SimulationSettings) -> SimulationResult | str:
    """Return the result, or the description of the failure. Call it in a process of create_pool."""
    return _try_seed(lambda: run_simulation(settings), CPU_LIMIT_S * (1 + settings.has_control))


def try_honest_seed(seed: int) -> Counter[str] | str:
    """Like try_simulation, for a seed of the search with only honest workers. The result counts its faults."""
    return _try_seed(lambda: run_honest_seed(seed), CPU_LIMIT_S)


def _try_seed(run_seed: Callable[[], T], cpu_limit_s: float) -> T | str:
    signal.setitimer(signal.ITIMER_VIRTUAL, cpu_limit_s, 1.0)
    try:
        return run_seed()
    except SimulationError as error:
        return str(error)
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
        gc.collect()


def _prepare_process() -> None:
    def raise_timeout(*arguments: object) -> NoReturn:
        raise RuntimeError(f"the seed has used more than CPU_LIMIT_S={CPU_LIMIT_S:g}")

    signal.signal(signal.SIGVTALRM, raise_timeout)
    gc.freeze()  # collections then skip the imported modules
