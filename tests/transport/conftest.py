import pytest

from swarmpipe.transport import endpoint
from tests.transport.network import Network


@pytest.fixture
def network(tmp_path):
    return Network(tmp_path)


@pytest.fixture
def fast_sweeps(monkeypatch):
    """Shorten the liveness timeouts, which are counted in sweeps, tenfold."""
    monkeypatch.setattr(endpoint, "SWEEP_INTERVAL_S", 0.1)
