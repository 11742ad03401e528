"""Selection of the precision and kernels for this machine, and process-wide performance settings."""

import ctypes
import platform
from typing import Literal

import torch

from swarmpipe.config.types import Precision
from swarmpipe.model.native_operations import NativeOperations
from swarmpipe.model.operations import Operations
from swarmpipe.model.torch_operations import TorchOperations
from swarmpipe.runtime.errors import UserError

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3  # mallopt parameters
_MMAP_THRESHOLD_BYTES = 32 << 20


def configure_process(thread_count: int = 1) -> None:
    """Set the thread count of torch and of executors created afterwards, and make glibc reuse freed arrays."""
    torch.set_num_threads(thread_count)
    if platform.libc_ver()[0] == "glibc":
        libc = ctypes.CDLL(None)
        libc.mallopt(_M_MMAP_THRESHOLD, _MMAP_THRESHOLD_BYTES)
        libc.mallopt(_M_TRIM_THRESHOLD, 4 * _MMAP_THRESHOLD_BYTES)


def list_instruction_sets() -> list[str]:
    """Return the builds of native/layers.c that this CPU can run, fastest first."""
    capability = torch.backends.cpu.get_cpu_capability()
    if capability == "AVX512":
        return ["avx512_bf16", "avx512", "avx2"] if torch.cpu.get_capabilities()["avx512_bf16"] else ["avx512", "avx2"]
    return ["avx2"] if capability == "AVX2" else []


def select_precision(device: str = "cpu") -> Precision:
    """Return "bf16" where the hardware multiplies it natively; emulation is slower than "fp32"."""
    _check_device(device)
    if device == "cpu":
        return "bf16" if "avx512_bf16" in list_instruction_sets() else "fp32"
    return "bf16" if torch.cuda.get_device_capability(device)[0] >= 8 else "fp32"


def create_operations(precision: Precision | Literal["fp64"], device: str) -> Operations:
    _check_device(device)
    if device == "cpu" and precision != "fp64":
        for instruction_set in list_instruction_sets():
            if (instruction_set == "avx512_bf16") == (precision == "bf16"):
                return NativeOperations(instruction_set, torch.get_num_threads())
    return TorchOperations(precision, device)


def _check_device(device: str) -> None:
    if device == "cpu":
        return
    device_count = torch.cuda.device_count()
    devices = ["cpu", *(["cuda"] if device_count else []), *(f"cuda:{index}" for index in range(device_count))]
    if device not in devices:
        raise UserError(f"device={device!r} is not available with torch {torch.__version__}; expected one of {devices}")
