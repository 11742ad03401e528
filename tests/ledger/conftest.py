import pytest

from tests.compatibility.archives import extract_archive
from tests.ledger.paying_lab import PayingLab


@pytest.fixture(scope="session")
def small_dataset(tmp_path_factory):
    return extract_archive("run-7d48098", tmp_path_factory.mktemp("stored")) / "dataset"


@pytest.fixture
def lab(tmp_path, small_dataset):
    """Each node has final and pending credit at step 5."""
    with PayingLab(tmp_path, small_dataset) as lab:
        lab.save_work()
        for _ in range(3):
            lab.save_step()
        lab.save_work()
        yield lab
