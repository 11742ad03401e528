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
    names = available if instruction_set in (available := _detect_instruction_sets(())) else INSTRUCTION_SETS
    SETTINGS.excluded_instruction_sets = names[: names.index(instruction_set)]


@functools.cache
def _detect_instruction_sets(excluded_names: tuple[str, ...]) -> tuple[str, ...]:
    load_kernels("portable").detect_features(flags := np.empty(len(INSTRUCTION_SETS), np.int64))
    *features, is_intel = flags
    names = [name for name, is_present in zip(INSTRUCTION_SETS, [*features, True], strict=True) if is_present]
    if is_intel and names[0] == "avx512_bf16":  # Its vdpbf16ps is slower than two FMAs; journal/expert-kernels.md.
        names[:2] = names[1::-1]
    return tuple(name for name in names if name not in excluded_names)
