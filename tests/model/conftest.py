import pytest
import torch


@pytest.fixture(autouse=True)
def use_one_thread():
    """Keep torch from oversubscribing the cores of a parallel test run."""
    torch.set_num_threads(1)
