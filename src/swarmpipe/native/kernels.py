"""Which build of kernels.c this process calls, and on how many threads."""

import functools
import importlib
from dataclasses import dataclass
from types import ModuleType

import numpy as np

INSTRUCTION_SETS = ("avx512_bf16", "avx512", "avx_vnni", "avx2", "arm_dot", "portable")  # fastest first


@dataclass
class KernelSettings:
    thread_count: int = 1
    excluded_instruction_sets: tuple[str, ...] = ()


SETTINGS = KernelSettings()


@functools.cache
def load_kernels(instruction_set: str) -> ModuleType:
    return importlib.import_module(f"swarmpipe.native.kernels_{instruction_set}")


def get_kernels() -> ModuleType:
    return load_kernels(_detect_instruction_sets(SETTINGS.excluded_instruction_sets)[0])


def list_instruction_sets() -> tuple[str, ...]:
    """Return the builds that this CPU can run and SETTINGS does not exclude, fastest first."""
    return _detect_instruction_sets(SETTINGS.excluded_instruction_sets)


def restrict_kernels(instruction_set: str) -> None:
    """Exclude the builds that are faster than instruction_set, which emulates another CPU."""
    SETTINGS.excluded_instruction_sets = INSTRUCTION_SETS[: INSTRUCTION_SETS.index(instruction_set)]


@functools.cache
def _detect_instruction_sets(excluded_names: tuple[str, ...]) -> tuple[str, ...]:
    flags = np.ones(len(INSTRUCTION_SETS), np.int64)
    load_kernels("portable").detect_features(flags[:-1])
    return tuple(
        name for name, flag in zip(INSTRUCTION_SETS, flags, strict=True) if flag and name not in excluded_names
    )
