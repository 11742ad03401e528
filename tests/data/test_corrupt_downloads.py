"""A corrupt file is read again with a backoff, not for each batch that needs it."""

import http.client
from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest

from swarmpipe.data import source
from swarmpipe.data.manifest import compute_digest
from swarmpipe.runtime.errors import UserError


def test_corrupt_file_is_read_again_with_a_backoff(tmp_path, monkeypatch):
    monkeypatch.setattr(source, "time", clock := SimpleNamespace(monotonic=Mock()), raising=False)
    (tmp_path / "shard").write_bytes(b"corrupt")
    dataset_source, digest = source.DatasetSource(str(tmp_path), None), compute_digest(b"correct")
    dataset_source.read_file = Mock(wraps=dataset_source.read_file)
    for index in range(6000):
        clock.monotonic.return_value = index / 10
        with pytest.raises(UserError, match="is corrupt"):
            dataset_source.read_range("shard", digest, 0, 7)
    assert dataset_source.read_file.call_count < 25
    (tmp_path / "shard").write_bytes(b"correct")
    clock.monotonic.return_value += 60
    assert dataset_source.read_range("shard", digest, 0, 7) == b"correct"


@pytest.mark.parametrize("failure", ["transfer", "cache"])
def test_download_that_breaks_or_cannot_be_stored_is_repeated_with_a_backoff(tmp_path, monkeypatch, failure):
    def open_url(request):
        stream = MagicMock()
        stream.__enter__().read.side_effect = [
            b"correct",
            http.client.IncompleteRead(b"") if failure == "transfer" else b"",
        ]
        return stream

    monkeypatch.setattr(source, "time", clock := SimpleNamespace(monotonic=Mock()))
    monkeypatch.setattr(source, "open_url", requests := Mock(wraps=open_url))
    monkeypatch.setattr(source, "write_atomically", Mock(side_effect=OSError("No space left on device")))
    dataset_source = source.DatasetSource("http://127.0.0.1", tmp_path)
    for index in range(600):
        clock.monotonic.return_value = index
        with pytest.raises(UserError, match="cannot read shard"):
            dataset_source.read_range("shard", compute_digest(b"correct"), 0, 7)
    assert requests.call_count < 25
