"""Turns the recorded kernel calls of a pass into tables that native/programs.h runs without the interpreter."""

import struct
from collections.abc import Mapping, Sequence
from enum import IntEnum
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmpipe.model.native_operations import KernelCall
from swarmpipe.runtime.buffer_pool import ALIGNMENT_BYTES

KERNEL_NAMES = (
    *("multiply", "attend", "differentiate_attention", "rotate_heads", "normalize", "differentiate_norm", "apply_gate"),
    *("differentiate_gate", "compute_cross_entropy", "gather_rows", "add_rows", "compact_values", "copy_values"),
    "clear_values",
)
CALL_FORMAT = struct.Struct("q224s48s")  # RecordedCall, whose unused arrays and numbers are zero


class Base(IntEnum):
    """An address that a program's arrays are relative to. The first seven are arguments of run_program."""

    TOKENS = 0
    INPUTS = 1
    TRACES = 2  # The forward program leaves these values for the later ones.
    GRADIENT = 3
    OPERANDS = 4  # The backward program leaves these for the weight gradient.
    ACCUMULATOR = 5
    RESULT = 6
    TEMPORARIES = 7
    ABSOLUTE = 8


class Programs(NamedTuple):
    tables: list[bytes]  # of the forward pass, the backward pass and the weight gradient
    sizes: dict[Base, int]  # in bytes, of TRACES, OPERANDS and TEMPORARIES
    constants: list[NDArray[Any]]  # The tables hold the addresses of these buffers.


def get_buffer(array: NDArray[Any]) -> NDArray[Any]:
    """Return the array that owns the memory of a view."""
    return get_buffer(array.base) if isinstance(array.base, np.ndarray) else array


def compile_programs(phases: Sequence[Sequence[KernelCall]], bases: Mapping[int, Base]) -> Programs:
    """bases is keyed by the id of a buffer. Every other buffer is assigned an offset in the base of its lifetime."""
    calls = [(phase_index, call) for phase_index, phase in enumerate(phases) for call in phase]
    buffers, lifetimes = {}, dict[int, tuple[int, int]]()
    for call_index, (_, call) in enumerate(calls):
        for buffer in map(get_buffer, call.arrays):
            buffers[key := id(buffer)] = buffer
            lifetimes[key] = lifetimes.get(key, (call_index,))[0], call_index
    sizes = dict.fromkeys((Base.TRACES, Base.OPERANDS, Base.TEMPORARIES), 0)
    origins: dict[int, tuple[Base, int]] = {}  # The second item is the recorded address that maps to the base.
    regions: list[tuple[int, int, Base, int]] = []  # Each has a start, a stop, a base and the index of its last call.
    for key, (first_index, last_index) in lifetimes.items():
        address, size = buffers[key].ctypes.data, -(-buffers[key].nbytes // ALIGNMENT_BYTES) * ALIGNMENT_BYTES
        if key in bases:
            origins[key] = bases[key], 0 if bases[key] is Base.ABSOLUTE else address
            continue
        phase_index, offset = calls[first_index][0], 0
        base = Base.TEMPORARIES if calls[last_index][0] == phase_index else (Base.TRACES, Base.OPERANDS)[phase_index]
        for start, stop, other_base, other_last_index in sorted(regions):
            if other_base is base and other_last_index >= first_index and start < offset + size:
                offset = max(offset, stop)
        regions.append((offset, offset + size, base, last_index))
        origins[key], sizes[base] = (base, address - offset), max(sizes[base], offset + size)
    tables = [b"".join(_encode_call(call, origins) for call in phase) for phase in phases]
    return Programs(tables, sizes, [buffer for key, buffer in buffers.items() if origins[key][0] is Base.ABSOLUTE])


def _encode_call(call: KernelCall, origins: Mapping[int, tuple[Base, int]]) -> bytes:
    fields = []
    for array in map(np.atleast_2d, call.arrays):
        (base, origin), strides = origins[id(get_buffer(array))], array.data.strides or ()
        element_strides = (stride // array.itemsize for stride in strides)
        fields += [base, array.ctypes.data - origin, *array.shape, *element_strides, array.itemsize]
    arrays, numbers = np.array(fields, np.int64), np.array(call.numbers, np.float64)
    return CALL_FORMAT.pack(KERNEL_NAMES.index(call.name), arrays.tobytes(), numbers.tobytes())
