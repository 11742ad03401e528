import pytest


@pytest.fixture(autouse=True)
def disable_downloads(monkeypatch):
    """Without this, `datasets` reports each load to a server."""
    from datasets import config

    monkeypatch.setattr(config, "HF_UPDATE_DOWNLOAD_COUNTS", False)
