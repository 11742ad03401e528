"""Every kernel runs twice, so a fault that does not recur reaches no signature."""

import contextlib
import itertools

import numpy as np
import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.model.gpu import driver
from swarmpipe.model.gpu.arrays import ARRAY_FORMAT, OUTPUT_INDICES, allocate_array, upload_array
from swarmpipe.model.gpu.card import open_card
from swarmpipe.model.gpu.operations import DeviceOperations
from swarmpipe.model.layout import create_layout
from swarmpipe.model.self_test import compute_hop_digests
from tests.gpu.emulation import build_emulator, corrupt_products
from tests.gpu.test_bits import EXPERTS
from tests.gpu.test_card import SHAPE, create_swarm, run_update


def test_single_wrong_bit_between_two_samples_does_not_convict_the_owner(monkeypatch, tmp_path):
    monkeypatch.setattr(driver, "LIBRARY_NAME", str(path := build_emulator()))
    monkeypatch.setattr(driver, "KERNELS_PATH", path)
    swarm, counts = create_swarm(tmp_path, card := open_card("cuda")), itertools.count()
    corrupt_products(card.device, lambda: next(counts) == 3)
    with contextlib.suppress(driver.DeviceError):
        assert swarm.verify_update(1, run_update(swarm)).outcome == "passed"


def download_span(device, descriptor):
    """Return the bytes from the first item of an array to its last."""
    address, row_count, column_count, row_stride, column_stride, item_size = descriptor
    item_count = (row_count - 1) * row_stride + (column_count - 1) * column_stride + 1
    device.download(values := np.empty(item_count * item_size, np.uint8), address)
    return values


@pytest.mark.parametrize(("arithmetic", "experts"), [("int8", EXPERTS), ("bf16", {})])
def test_wrong_bit_in_any_array_that_a_kernel_changes_is_a_mismatch(device, arithmetic, experts):
    """The first run of each kernel changes some arrays. Each gets a wrong bit, in a launch of its own."""
    launch_kernel, tested_outputs, launch_counts = device.launch_kernel, set(), itertools.count()
    fault = None

    def launch_faulty_kernel(name, grid, arguments, shared_bytes):
        nonlocal fault
        if name in ("copy_bytes", "compare_bytes") or next(launch_counts) % 2:
            return launch_kernel(name, grid, arguments, shared_bytes)
        assert device.has_mismatch() == bool(fault), fault or name
        device.clear(device.mismatch_address, 4)
        descriptors = ARRAY_FORMAT.iter_unpack(arguments[: 6 * ARRAY_FORMAT.size])
        spans = {index: (item, download_span(device, item)) for index, item in enumerate(descriptors) if item[0]}
        launch_kernel(name, grid, arguments, shared_bytes)
        fault = None
        for index, (descriptor, previous) in spans.items():
            offsets = np.flatnonzero((current := download_span(device, descriptor)) != previous)
            if len(offsets) and not fault and (name, index) not in tested_outputs:
                tested_outputs.add(fault := (name, index))
                device.upload(descriptor[0] + int(offsets[-1]), current[offsets[-1:]] ^ 1)
        return None

    device.launch_kernel = launch_faulty_kernel
    values = SHAPE | experts | {"model": "tiny", "stage_count": 2, "arithmetic": arithmetic}
    for stage_index in (0, 1, 1):
        compute_hop_digests(create_layout(create_config(values), stage_index), DeviceOperations(device, arithmetic))
    assert {(name, index) for name in ("apply_gate", "compute_cross_entropy") for index in OUTPUT_INDICES[name]} <= (
        tested_outputs
    )


def test_undefined_content_of_an_output_is_no_mismatch(device):
    """This kernel writes one of two rows. The other has subnormal numbers and signalling NaNs, which stores round."""
    sums = upload_array(device, np.tile(np.array([1, 0x7F81], np.uint16), (2, 9)), np.uint16)
    (rows := allocate_array(device, (1, 18))).clear()
    DeviceOperations(device, "bf16").accumulate_rows(sums, np.array([0]), rows)
    assert not device.has_mismatch()
