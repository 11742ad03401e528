"""Arrays in the memory of a GPU, and the launch of a kernel on them."""

import contextlib
import math
import struct
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from swarmpipe.model.gpu.driver import THREAD_COUNT, Device, Grid
from swarmpipe.runtime.buffer_pool import POOL

# Array and Arguments of native/gpu/device.h
ARRAY_FORMAT, ARGUMENTS_FORMAT, NUMBER_COUNT = struct.Struct("Q5i4x"), struct.Struct("192s7if"), 7
NO_ARRAY = bytes(ARRAY_FORMAT.size)
THREAD_BYTES = 16  # as in native/gpu/layers.h
OUTPUT_INDICES: dict[str, tuple[int, ...]] = {  # of the arrays that a kernel writes, by its name without _16 or _32
    **dict.fromkeys(["add_rows", "compute_scores", "copy_values", "gather_rows", "rotate_heads", "unpack_trace"], (0,)),
    **dict.fromkeys(["pack_trace", "sum_words"], (1,)),
    **dict.fromkeys(["combine_rows", "distribute_rows", "multiply", "multiply_by_transpose"], (2,)),
    **dict.fromkeys(["compute_mean_products", "differentiate_norm", "multiply_transpose", "normalize"], (2,)),
    **dict.fromkeys(["sum_gain_gradients", "sum_row_products"], (2,)),
    **dict.fromkeys(["multiply_groups", "multiply_integers"], (4,)),
    "apply_gate": (0, 1),
    "apply_softmax": (1, 3),
    "compute_cross_entropy": (0, 2),
    "quantize_operand": (1, 2),
}


def divide_up(count: int, size: int) -> int:
    return -(-count // size)


class _Allocation:
    __slots__ = ("address", "device")

    def __init__(self, device: Device, address: int) -> None:
        self.device, self.address = device, address

    def __del__(self) -> None:
        self.device.release(self.address)


class DeviceArray:
    """A view with the part of numpy's interface that Operations promises. numpy.asarray downloads it."""

    __slots__ = ("_allocation", "address", "dtype", "shape", "strides")

    def __init__(
        self, allocation: _Allocation, address: int, shape: Sequence[int], strides: Sequence[int], dtype: np.dtype[Any]
    ) -> None:
        """strides count items."""
        self._allocation = allocation
        self.address = address
        self.shape = tuple(shape)
        self.strides = tuple(strides)
        self.dtype = dtype

    @property
    def nbytes(self) -> int:
        return math.prod(self.shape) * self.dtype.itemsize

    @property
    def T(self) -> "DeviceArray":
        return DeviceArray(self._allocation, self.address, self.shape[::-1], self.strides[::-1], self.dtype)

    @property
    def is_contiguous(self) -> bool:
        axes = zip(self.shape, self.strides, _get_strides(self.shape), strict=True)
        return all(size == 1 or stride == expected for size, stride, expected in axes)

    def __len__(self) -> int:
        return self.shape[0]

    def __iter__(self) -> Iterator["DeviceArray"]:
        for index in range(len(self)):
            address = self.address + index * self.strides[0] * self.dtype.itemsize
            yield DeviceArray(self._allocation, address, self.shape[1:], self.strides[1:], self.dtype)

    def __getitem__(self, key: slice | tuple[slice, ...]) -> "DeviceArray":
        shape, address = list(self.shape), self.address
        for axis, item in enumerate(key if isinstance(key, tuple) else (key,)):
            start, stop, step = item.indices(shape[axis])
            assert step == 1, f"a slice of a GPU's array has {step=}"
            shape[axis] = max(0, stop - start)
            address += start * self.strides[axis] * self.dtype.itemsize
        return DeviceArray(self._allocation, address, shape, self.strides, self.dtype)

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> NDArray[Any]:
        values = POOL.allocate_array(self.shape, self.dtype)
        source = self.make_contiguous()
        self._allocation.device.download(values, source.address)
        return values if dtype is None else values.astype(dtype, copy=False)

    def reshape(self, *shape: int) -> "DeviceArray":
        """Like numpy, this copies an array that is not contiguous."""
        source, size = self.make_contiguous(), math.prod(self.shape)
        sizes = [size // -math.prod(shape) if item < 0 else item for item in shape]
        if math.prod(sizes) != size:
            raise ValueError(f"cannot reshape shape={self.shape} to {shape}")
        return DeviceArray(source._allocation, source.address, sizes, _get_strides(sizes), self.dtype)

    def make_contiguous(self) -> "DeviceArray":
        return self if self.is_contiguous else self.copy()

    def copy(self, dtype: DTypeLike | None = None) -> "DeviceArray":
        """With the dtype uint16, this rounds to bfloat16."""
        copy = allocate_array(self._allocation.device, self.shape, self.dtype if dtype is None else dtype)
        copy.assign_values(self)
        return copy

    def assign_values(self, values: "DeviceArray", *, accumulate: bool = False) -> None:
        if values.shape != self.shape or values.strides[-1] != 1 or self.strides[-1] != 1:
            raise ValueError(f"cannot assign shape={values.shape} and strides={values.strides} to shape={self.shape}")
        for target, source in zip(self, values, strict=True) if len(self.shape) > 2 else [(self, values)]:
            map_columns(self._allocation.device, "copy_values", target.shape, [target, source], [accumulate])

    def clear(self) -> None:
        assert self.is_contiguous, f"an array with strides={self.strides} cannot be cleared"
        self._allocation.device.clear(self.address, self.nbytes)

    def pack_descriptor(self) -> bytes:
        """An array of one dimension is one row."""
        shape, strides = (self.shape, self.strides) if len(self.shape) > 1 else ((1, *self.shape), (0, *self.strides))
        return ARRAY_FORMAT.pack(self.address, *shape, *strides, self.dtype.itemsize)


def allocate_array(device: Device, shape: Sequence[int], dtype: DTypeLike = np.float32) -> DeviceArray:
    """Return an array with undefined content."""
    item_type = np.dtype(dtype)
    address = device.allocate(math.prod(shape) * item_type.itemsize)
    return DeviceArray(_Allocation(device, address), address, shape, _get_strides(shape), item_type)


def upload_array(device: Device, values: NDArray[Any], dtype: DTypeLike = np.float32) -> DeviceArray:
    array = allocate_array(device, values.shape, dtype)
    device.upload(array.address, np.ascontiguousarray(values, dtype))
    return array


@contextlib.contextmanager
def open_sums(device: Device, sums: DeviceArray | NDArray[Any]) -> Iterator[DeviceArray]:
    """Yield sums on the GPU. Those of a screen are in the host's memory, so they are copied there and back."""
    if isinstance(sums, DeviceArray):
        yield sums
    else:
        yield (copy := upload_array(device, sums, sums.dtype))
        sums[:] = np.asarray(copy)


def run_kernel(
    device: Device,
    name: str,
    grid: Grid,
    arrays: Sequence[DeviceArray | None],
    numbers: Sequence[int] = (),
    scalar: float = 0.0,
    shared_bytes: int = 0,
) -> None:
    """Run the kernel twice, first on copies of its outputs. Device.has_mismatch reports any difference later."""
    if 0 in grid:
        return
    indices = OUTPUT_INDICES[name.removesuffix("_16").removesuffix("_32")]
    descriptors = [NO_ARRAY if array is None else array.pack_descriptor() for array in arrays]
    outputs = {index: array for index, array in enumerate(arrays) if index in indices and array is not None}
    copies = {index: allocate_array(device, array.shape, array.dtype) for index, array in outputs.items()}
    copy_descriptors = [copies[i].pack_descriptor() if i in copies else item for i, item in enumerate(descriptors)]
    flag_descriptor = ARRAY_FORMAT.pack(device.mismatch_address, 1, 1, 0, 1, 4)

    def map_bytes(kernel_name: str) -> None:
        for index, copy in copies.items():
            byte_grid = _get_grid(copy.shape, THREAD_BYTES // copy.dtype.itemsize)
            arguments = _pack_arguments([copy_descriptors[index], descriptors[index], flag_descriptor])
            device.launch_kernel(kernel_name, byte_grid, arguments, 0)

    map_bytes("copy_bytes")  # A kernel may add to its output, or write only a part of it.
    for items in (copy_descriptors, descriptors):
        device.launch_kernel(name, grid, _pack_arguments(items, numbers, scalar), shared_bytes)
    map_bytes("compare_bytes")


def map_columns(
    device: Device,
    name: str,
    shape: Sequence[int],
    arrays: Sequence[DeviceArray | None],
    numbers: Sequence[int] = (),
    scalar: float = 0.0,
) -> None:
    """Run a kernel with one thread for every 4 columns of every row of shape."""
    run_kernel(device, name, _get_grid(shape, 4), arrays, numbers, scalar)


def _get_grid(shape: Sequence[int], thread_column_count: int) -> Grid:
    return divide_up(math.prod(shape[:-1]) * divide_up(shape[-1], thread_column_count), THREAD_COUNT), 1, 1


def _pack_arguments(descriptors: Sequence[bytes], numbers: Sequence[int] = (), scalar: float = 0.0) -> bytes:
    return ARGUMENTS_FORMAT.pack(b"".join(descriptors), *numbers, *(0,) * (NUMBER_COUNT - len(numbers)), scalar)


def _get_strides(shape: Sequence[int]) -> list[int]:
    return [math.prod(shape[axis + 1 :]) for axis in range(len(shape))]
