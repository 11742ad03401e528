"""A GPU is tested between its passes, so a fault that does not recur can reach a signature."""

import contextlib
import itertools

import pytest

from swarmpipe.model.gpu import driver
from swarmpipe.model.gpu.card import open_card
from tests.gpu.emulation import build_emulator, corrupt_products
from tests.gpu.test_card import create_swarm, run_update


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no test of the card repeats the work itself")
def test_single_wrong_bit_between_two_samples_does_not_convict_the_owner(monkeypatch, tmp_path):
    monkeypatch.setattr(driver, "LIBRARY_NAME", str(path := build_emulator()))
    monkeypatch.setattr(driver, "KERNELS_PATH", path)
    swarm, counts = create_swarm(tmp_path, card := open_card("cuda")), itertools.count()
    corrupt_products(card.device, lambda: next(counts) == 3)
    with contextlib.suppress(driver.DeviceError):
        assert swarm.verify_update(1, run_update(swarm)).outcome == "passed"
