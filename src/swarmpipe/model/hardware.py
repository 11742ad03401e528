"""Selection of the kernels for this machine, and process-wide performance settings."""

import ctypes
import platform

from swarmpipe.config.types import Arithmetic
from swarmpipe.model.native_operations import NativeOperations
from swarmpipe.native.kernels import SETTINGS, list_instruction_sets

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8  # mallopt parameters
_MMAP_THRESHOLD_BYTES = 32 << 20
_TRIM_THRESHOLD_BYTES = 512 << 20  # exceeds a trace or a local update of 20b, whose successor then reuses its pages


def configure_process(thread_count: int = 1) -> None:
    """Set the thread count of the codecs and of executors created afterwards, and make glibc reuse freed arrays."""
    SETTINGS.thread_count = thread_count
    if platform.libc_ver()[0] == "glibc":
        libc = ctypes.CDLL(None)
        libc.mallopt(_M_MMAP_THRESHOLD, _MMAP_THRESHOLD_BYTES)
        libc.mallopt(_M_TRIM_THRESHOLD, _TRIM_THRESHOLD_BYTES)
        libc.mallopt(_M_ARENA_MAX, 1)  # each thread's arena would retain its own freed tiles


def create_operations(arithmetic: Arithmetic) -> NativeOperations:
    """Return the operations of this machine's CPU."""
    names = [name for name in list_instruction_sets() if arithmetic != "fp32" or name != "avx512_bf16"]
    return NativeOperations(arithmetic, names[0], SETTINGS.thread_count)
