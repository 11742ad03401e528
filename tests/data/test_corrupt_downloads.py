"""A corrupt file is read again with a backoff, not for each batch that needs it."""

from types import SimpleNamespace
from unittest.mock import Mock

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
