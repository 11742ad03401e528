"""One GPU, through the library of NVIDIA's driver alone."""

import collections
import ctypes
import gc
import re
import sys
from collections.abc import Callable
from ctypes import byref, c_int, c_size_t, c_uint64, c_void_p
from pathlib import Path
from threading import RLock
from typing import Any, NoReturn

import numpy as np
from numpy.typing import NDArray

from swarmpipe import native
from swarmpipe.runtime.errors import UnavailableError, UserError

LIBRARY_NAME = "nvcuda.dll" if sys.platform == "win32" else "libcuda.so.1"
KERNELS_PATH = Path(native.__file__).with_name("kernels.ptx")
THREAD_COUNT = 256  # of every block, as in native/gpu/device.h
MIN_CAPABILITY = 8  # the major version of the RTX 30 series, as in setup.py

# from cuda.h
_OUT_OF_MEMORY, _CAPABILITY_MAJOR, _BLOCKING_SYNC, _RELEASE_THRESHOLD, _MAX_DYNAMIC_SHARED_BYTES = 2, 75, 4, 4, 8

Grid = tuple[int, int, int]


class DeviceError(UnavailableError):
    """The GPU failed, or computed other bits than the CPU. What it computed since its last check is void."""


class DeviceMemoryError(DeviceError):
    """An allocation on the GPU failed."""


class Device:
    """Thread-safe. Calls return at once and the GPU executes them in order; only download and synchronize wait.

    The first failure is final: it is reported to on_failure, and every later call raises it again.
    """

    def __init__(self, name: str) -> None:
        """name is "cuda" or "cuda:N". Raises UserError if this machine cannot use that GPU."""
        if not (match := re.fullmatch(r"cuda(?::([0-9]{1,4}))?", name)):
            raise UserError(f"device={name!r} is unknown; expected cpu, cuda or cuda:N")
        self.name = name
        self.failure: DeviceError | None = None
        self.on_failure: Callable[[DeviceError], object] = lambda _: None
        self.peak_bytes = 0  # of the allocations
        self._sizes: dict[int, int] = {}  # by address
        self._used_bytes = 0
        self._lock = RLock()
        self._released_addresses: collections.deque[int] = collections.deque()  # Finalizers must not take the lock.
        self._functions: dict[str, c_void_p] = {}
        self._handle, self._context, self._module, self._pool = c_int(), c_void_p(), c_void_p(), c_void_p()
        try:
            self._library = ctypes.CDLL(LIBRARY_NAME)
            self._open_device(int(match[1] or 0))
        except (OSError, AttributeError) as error:
            raise UserError(f"device={name!r} needs NVIDIA's driver, version 520 or later: {error}") from error
        except DeviceError as error:
            raise UserError(f"device={name!r} is not usable: {error}") from error

    def _open_device(self, index: int) -> None:
        count, handle, capability, text = c_int(), self._handle, c_int(), ctypes.create_string_buffer(256)
        self._call("cuInit", 0)
        self._call("cuDeviceGetCount", byref(count))
        if index >= count.value:
            raise DeviceError(f"the driver lists device_count={count.value}")
        self._call("cuDeviceGet", byref(handle), index)
        self._call("cuDeviceGetName", text, len(text), handle)
        self._call("cuDeviceGetAttribute", byref(capability), _CAPABILITY_MAJOR, handle)
        self.product_name = text.value.decode(errors="replace")
        if capability.value < MIN_CAPABILITY:
            raise DeviceError(f"the {self.product_name} is older than the RTX 30 series")
        if not KERNELS_PATH.exists():
            raise DeviceError("this build has no GPU kernels; install a wheel that was built with nvcc")
        self._library.cuDevicePrimaryCtxSetFlags_v2(handle, _BLOCKING_SYNC)  # A wait would otherwise occupy a core.
        self._call("cuDevicePrimaryCtxRetain", byref(self._context), handle)
        self._call("cuModuleLoadData", byref(self._module), KERNELS_PATH.read_bytes())
        self._call("cuDeviceGetDefaultMemPool", byref(self._pool), handle)
        self._call("cuMemPoolSetAttribute", self._pool, _RELEASE_THRESHOLD, byref(c_uint64(2**64 - 1)))
        self.memory_bytes = self.measure_free_bytes()  # that other programs left free at the start
        self.mismatch_address = self.allocate(4)
        self.clear(self.mismatch_address, 4)

    def has_mismatch(self) -> bool:
        """Wait for all kernels, and return whether the two runs of any have differed."""
        self.download(flag := np.empty(1, np.uint32), self.mismatch_address)
        return bool(flag[0])

    def measure_free_bytes(self) -> int:
        self._call("cuMemGetInfo_v2", byref(free_bytes := c_size_t()), byref(c_size_t()))
        return free_bytes.value

    def allocate(self, byte_count: int) -> int:
        """Return an address, which is a multiple of 256."""
        with self._lock:
            self._free_released()
            self._call("cuMemAllocAsync", byref(address := c_uint64()), c_size_t(max(1, byte_count)), None)
            self._sizes[address.value] = byte_count
            self._used_bytes += byte_count
            self.peak_bytes = max(self.peak_bytes, self._used_bytes)
        return address.value

    def count_used_bytes(self) -> int:
        with self._lock:
            self._free_released()
            return self._used_bytes

    def release(self, address: int) -> None:
        self._released_addresses.append(address)

    def clear(self, address: int, byte_count: int) -> None:
        self._call("cuMemsetD8Async", c_uint64(address), 0, c_size_t(byte_count), None)

    def upload(self, address: int, values: NDArray[Any]) -> None:
        """values must be contiguous. Its memory is pageable, so the driver has copied it when this returns."""
        source = c_void_p(values.ctypes.data)
        self._call("cuMemcpyHtoDAsync_v2", c_uint64(address), source, c_size_t(values.nbytes), None)

    def download(self, target: NDArray[Any], address: int) -> None:
        self._call("cuMemcpyDtoH_v2", c_void_p(target.ctypes.data), c_uint64(address), c_size_t(target.nbytes))

    def synchronize(self) -> None:
        self._call("cuCtxSynchronize")

    def launch_kernel(self, name: str, grid: Grid, arguments: bytes, shared_bytes: int = 0) -> None:
        if (function := self._functions.get(name)) is None:
            self._call("cuModuleGetFunction", byref(function := c_void_p()), self._module, name.encode())
            self._call("cuFuncSetAttribute", function, _MAX_DYNAMIC_SHARED_BYTES, shared_bytes)
            self._functions[name] = function
        parameters = byref(ctypes.c_char_p(arguments))
        self._call("cuLaunchKernel", function, *grid, THREAD_COUNT, 1, 1, shared_bytes, None, parameters, None)

    def return_memory(self) -> None:
        """Give the memory of freed arrays back to other programs, also after a failure."""
        gc.collect()
        with self._lock:
            if self._context:
                self._free_released()
                self._library.cuCtxSynchronize()
                self._library.cuMemPoolTrimTo(self._pool, c_size_t(0))

    def close(self) -> None:
        """Give all memory back, even that of live arrays. Every later call raises DeviceError."""
        with self._lock:
            self.failure = self.failure or DeviceError(f"the GPU {self.name} is closed")
            self._released_addresses.extend(self._sizes)
            self.return_memory()
            self._library.cuModuleUnload(self._module)
            self._library.cuDevicePrimaryCtxRelease_v2(self._handle)
            self._context = c_void_p()

    def fail(self, error: DeviceError) -> NoReturn:
        if self.failure is None:
            self.failure = type(error)(*error.args)  # without the traceback, which would hold arrays
            self.on_failure(self.failure)
        raise error

    def _free_released(self) -> None:
        self._library.cuCtxSetCurrent(self._context)
        while self._released_addresses:
            if (address := self._released_addresses.popleft()) in self._sizes:  # unless close has freed it
                self._used_bytes -= self._sizes.pop(address)
                self._library.cuMemFreeAsync(c_uint64(address), None)

    def _call(self, name: str, *arguments: Any) -> None:
        with self._lock:
            if self.failure:
                raise type(self.failure)(*self.failure.args)
            if self._context:
                self._library.cuCtxSetCurrent(self._context)  # of this thread; if that fails, so does the next call
            if not (status := getattr(self._library, name)(*arguments)):
                return
        if status == _OUT_OF_MEMORY:
            self.fail(DeviceMemoryError(f"the GPU {self.name} is out of memory, which another program may have taken"))
        self._library.cuGetErrorString(status, byref(text := ctypes.c_char_p(b"unknown error")))
        self.fail(DeviceError(f"{name} failed on the GPU {self.name} with {status=}: {(text.value or b'').decode()}"))
