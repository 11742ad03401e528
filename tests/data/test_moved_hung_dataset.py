"""A read that hangs at a dataset's former location does not block its new one."""

import asyncio
import threading
from unittest.mock import Mock

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.coordinator.supervisor import batch_reader
from swarmpipe.data.mix_records import DataPhase, DatasetRecord
from swarmpipe.data.mixture import Mixture
from swarmpipe.referee import heldout_reader
from swarmpipe.runtime.errors import UnavailableError


@pytest.fixture
def read_slowly():
    has_ended = threading.Event()
    yield has_ended.wait
    has_ended.set()


class MovableMixture(Mixture):
    def __init__(self):
        self.phases = []
        super().__init__(Mock(), create_config({"model": "tiny", "stage_count": 2}), self.phases)
        self.add_phase("/original", 1.0)

    def add_phase(self, location, weight):
        self.phases.append(DataPhase(0, 32, 2, [DatasetRecord("", b"0", 1.0), DatasetRecord(location, b"1", weight)]))


def test_batches_are_read_from_the_new_location(monkeypatch, read_slowly):
    async def read_batches():
        mixture, is_unblocked = MovableMixture(), asyncio.Event()
        reader = batch_reader.BatchReader(Mock(), is_unblocked.set, mixture.get_location_key)
        with monkeypatch.context() as patch:
            patch.setattr(batch_reader, "READ_TIMEOUT_S", 0.01)
            assert await reader.read_batches({1: [read_slowly]}) == []
        mixture.add_phase("/original", 2.0)
        assert reader.is_blocked(1) and list(reader.get_errors()) == [1]
        mixture.add_phase("/copy", 2.0)
        assert not reader.get_errors() and not reader.is_blocked(1)
        await is_unblocked.wait()
        assert await reader.read_batches({1: [lambda: "batch"]}) == ["batch"]

    asyncio.run(asyncio.wait_for(read_batches(), 60))


def test_heldout_tokens_are_read_from_the_new_location(monkeypatch, read_slowly):
    async def read_tokens():
        reader = heldout_reader.HeldoutReader((mixture := MovableMixture()).get_location_key)
        with monkeypatch.context() as patch, pytest.raises(UnavailableError):
            patch.setattr(heldout_reader, "READ_TIMEOUT_S", 0.01)
            await reader.read_tokens(1, read_slowly)
        mixture.add_phase("/original", 2.0)
        with pytest.raises(UnavailableError):
            await reader.read_tokens(1, lambda: "tokens")
        mixture.add_phase("/copy", 2.0)
        assert await reader.read_tokens(1, lambda: "tokens") == "tokens"

    asyncio.run(read_tokens())
