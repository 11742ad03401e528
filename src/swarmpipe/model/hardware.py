"""Selection of the precision and kernels for this machine, and process-wide performance settings."""

import ctypes
import platform
from typing import TYPE_CHECKING, Literal, cast

from swarmpipe.config.types import Arithmetic, Precision
from swarmpipe.model.native_operations import NativeOperations
from swarmpipe.model.operations import Operations
from swarmpipe.native.kernels import SETTINGS, list_instruction_sets
from swarmpipe.runtime.errors import UserError

if TYPE_CHECKING:
    from swarmpipe.model.torch_operations import TorchOperations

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


def select_precision(device: str = "cpu", arithmetic: Arithmetic = "inexact") -> Precision:
    """Return the precision of device in a run with this arithmetic. "inexact" leaves the choice to the device."""
    if device == "cpu":
        return "bf16" if arithmetic == "inexact" else arithmetic
    return _import_torch_operations(device).select_precision(device)


def create_operations(precision: Precision | Literal["fp64"], device: str = "cpu") -> Operations:
    """device is "cpu", a CUDA device, or "torch": torch on the CPU, which stands in for a GPU in tests."""
    if device == "cpu" and precision != "fp64":
        names = [name for name in list_instruction_sets() if precision != "fp32" or name != "avx512_bf16"]
        return NativeOperations(precision, names[0], SETTINGS.thread_count)
    return cast(Operations, _import_torch_operations(device)(precision, device, SETTINGS.thread_count))


def _import_torch_operations(device: str) -> "type[TorchOperations]":
    try:
        from swarmpipe.model.torch_operations import TorchOperations
    except ModuleNotFoundError as error:
        raise UserError(f"device={device!r} needs torch: pip install 'swarmpipe[cuda]'") from error
    return TorchOperations
