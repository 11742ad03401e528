"""Builds emulator.cpp, which stands in for the library of NVIDIA's driver, and injects faults."""

import contextlib
import ctypes
import functools
import subprocess
from pathlib import Path

import numpy as np
import portalocker
from blake3 import blake3

from swarmpipe import native
from swarmpipe.model.gpu.arrays import ARRAY_FORMAT
from swarmpipe.model.gpu.driver import Device
from swarmpipe.runtime.errors import UserError

SOURCE_PATH, NATIVE_DIRECTORY = Path(__file__).with_name("emulator.cpp"), Path(native.__file__).parent
BUILD_DIRECTORY = Path(__file__).parents[2] / "build" / "gpu-emulator"
FLAGS = ["-std=c++17", "-O2", "-march=native", "-ffp-contract=off", "-fno-strict-aliasing", "-fno-math-errno"]
# A GPU faults on a misaligned access, which a CPU would accept.
FLAGS += ["-fsanitize=alignment", "-fsanitize-undefined-trap-on-error", "-fcf-protection=none", "-shared", "-fPIC"]


@functools.cache
def has_gpu():
    try:
        Device("cuda")
    except UserError:
        return False
    return True


def build_emulator():
    """Return the path of a library with the driver's name. Test processes share one build."""
    sources = [SOURCE_PATH, NATIVE_DIRECTORY / "formulas.h", *sorted((NATIVE_DIRECTORY / "gpu").iterdir())]
    digest = blake3(b"".join([*map(Path.read_bytes, sources), *map(str.encode, FLAGS)])).hexdigest(8)
    (directory := BUILD_DIRECTORY / digest).mkdir(parents=True, exist_ok=True)
    with portalocker.Lock(directory / "lock", timeout=300):
        if not (path := directory / "libcuda.so.1").exists():
            subprocess.run(["g++", *FLAGS, f"-I{NATIVE_DIRECTORY}", SOURCE_PATH, "-o", directory / "new"], check=True)
            (directory / "new").rename(path)
    return path


def corrupt_products(device, is_due=lambda: True, bit_index=22):
    """Flip one bit of the first value of each int8 product in float32 for which is_due returns True."""
    launch_kernel = device.launch_kernel

    def launch_faulty_kernel(name, grid, arguments, shared_bytes):
        launch_kernel(name, grid, arguments, shared_bytes)
        address, *_, item_size = ARRAY_FORMAT.unpack_from(arguments, 4 * ARRAY_FORMAT.size)
        if name == "multiply_integers" and item_size == 4 and is_due():
            device.download(word := np.empty(1, np.uint32), address)
            device.upload(address, word ^ 1 << bit_index)

    device.launch_kernel = launch_faulty_kernel


@contextlib.contextmanager
def set_emulator_value(name, value):
    variable = ctypes.c_size_t.in_dll(ctypes.CDLL(str(build_emulator())), name)
    previous, variable.value = variable.value, value
    try:
        yield
    finally:
        variable.value = previous
