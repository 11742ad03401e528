"""Selection of the precision and kernels for this machine, and process-wide performance settings."""

import ctypes
import functools
import platform
from typing import TYPE_CHECKING, Literal

import numpy as np

from swarmpipe.config.types import Arithmetic, Precision
from swarmpipe.model.native_operations import NativeOperations, load_kernels
from swarmpipe.model.operations import Operations
from swarmpipe.runtime.errors import UserError

if TYPE_CHECKING:
    from swarmpipe.model.torch_operations import TorchOperations

INSTRUCTION_SETS = ("avx512_bf16", "avx512", "avx_vnni", "avx2", "portable")  # builds of native/layers.c, fastest first

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8  # mallopt parameters
_MMAP_THRESHOLD_BYTES = 32 << 20

_thread_count = 1


def configure_process(thread_count: int = 1) -> None:
    """Set the thread count of executors created afterwards, and make glibc reuse freed arrays."""
    global _thread_count
    _thread_count = thread_count
    if platform.libc_ver()[0] == "glibc":
        libc = ctypes.CDLL(None)
        libc.mallopt(_M_MMAP_THRESHOLD, _MMAP_THRESHOLD_BYTES)
        libc.mallopt(_M_TRIM_THRESHOLD, 4 * _MMAP_THRESHOLD_BYTES)
        libc.mallopt(_M_ARENA_MAX, 1)  # each thread's arena would retain its own freed tiles


def get_thread_count() -> int:
    return _thread_count


@functools.cache
def list_instruction_sets() -> list[str]:
    """Return the builds that this CPU runs with the bits of the portable one, fastest first."""
    flags = np.ones(len(INSTRUCTION_SETS), np.int64)
    load_kernels("portable").detect_features(flags[:-1])
    # Only a vendor's manual, and no standard, defines the rounding of the bfloat16 instruction.
    operand = np.sin(np.arange(4096.0), dtype=np.float32).reshape(16, -1) ** 7
    expected = NativeOperations("bf16", "portable").multiply(operand, operand.T)
    return [
        name
        for name, is_supported in zip(INSTRUCTION_SETS, flags, strict=True)
        if is_supported and np.array_equal(NativeOperations("bf16", name).multiply(operand, operand.T), expected)
    ]


def select_precision(device: str = "cpu", arithmetic: Arithmetic = "inexact") -> Precision:
    """Return the precision of device in a run with this arithmetic. "inexact" leaves the choice to the device."""
    if device == "cpu":
        return "bf16" if arithmetic == "inexact" else arithmetic
    return _import_torch_operations(device).select_precision(device)


def create_operations(precision: Precision | Literal["fp64"], device: str) -> Operations:
    """device is "cpu", a CUDA device, or "torch": torch on the CPU, which stands in for a GPU in tests."""
    if device == "cpu" and precision != "fp64":
        names = [name for name in list_instruction_sets() if precision != "fp32" or name != "avx512_bf16"]
        return NativeOperations(precision, names[0], _thread_count)
    return _import_torch_operations(device)(precision, device, _thread_count)


def _import_torch_operations(device: str) -> "type[TorchOperations]":
    try:
        from swarmpipe.model.torch_operations import TorchOperations
    except ModuleNotFoundError as error:
        raise UserError(f"device={device!r} needs torch: pip install 'swarmpipe[cuda]'") from error
    return TorchOperations
