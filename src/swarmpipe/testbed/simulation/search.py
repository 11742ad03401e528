"""Runs many seeds in a pool of processes."""

import contextlib
import gc
import multiprocessing
import os
import signal
from collections.abc import Iterator
from multiprocessing.pool import Pool
from typing import NoReturn
from unittest import mock

from swarmpipe.testbed.simulation.run import SimulationError, SimulationResult, run_simulation
from swarmpipe.testbed.simulation.settings import SimulationSettings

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
    signal.setitimer(signal.ITIMER_VIRTUAL, CPU_LIMIT_S * (1 + settings.has_control), 1.0)
    try:
        return run_simulation(settings)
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
