"""A GPU's kernels run twice, but both runs read the same memory."""

import contextlib

import numpy as np

from swarmpipe.model.gpu import driver
from swarmpipe.model.gpu.card import open_card
from tests.gpu.emulation import build_emulator
from tests.gpu.test_card import create_swarm, run_update
from tests.known_bugs.marks import mark_open


@mark_open("nothing tests a value while it is stored between two kernels")
def test_wrong_bit_in_memory_does_not_convict_the_owner(monkeypatch, tmp_path):
    monkeypatch.setattr(driver, "LIBRARY_NAME", str(path := build_emulator()))
    monkeypatch.setattr(driver, "KERNELS_PATH", path)
    swarm = create_swarm(tmp_path, card := open_card("cuda"))
    card.device.upload(swarm.trainers[1].accumulator.address + 1, np.array([0x40], np.uint8))
    with contextlib.suppress(driver.DeviceError):
        assert swarm.verify_update(1, run_update(swarm)).outcome == "passed"
