import pytest

from tests.ledger.paying_lab import PayingLab


@pytest.fixture
def lab(tmp_path, monkeypatch):
    """Each node has 2 final and 2 pending credits at step 5."""
    lab = PayingLab(tmp_path, monkeypatch)
    lab.save_work()
    for _ in range(3):
        lab.save_step()
    lab.save_work()
    return lab
