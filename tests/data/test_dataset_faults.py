"""A dataset that is rewritten, slow or cut off gives the right tokens or a UserError."""

import http.server
import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from swarmpipe.data.manifest import compute_digest
from swarmpipe.data.sample_order import SampleOrder
from swarmpipe.data.source import DatasetSource
from swarmpipe.runtime.errors import UserError

CONTENT = bytes(range(251)) * 100
DIGEST = compute_digest(CONTENT)


@pytest.fixture
def server():
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            server.requested_paths.append(self.path)
            time.sleep(server.delay_s)
            self.send_response(200)
            self.send_header("Content-Length", str(len(CONTENT)))
            self.end_headers()
            self.wfile.write(CONTENT[: server.byte_count])

        def log_message(self, *_):
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.requested_paths, server.delay_s, server.byte_count = [], 0.0, len(CONTENT)
        server.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("damaged", [CONTENT[::-1], CONTENT[:-5]], ids=["overwritten", "truncated"])
def test_shard_that_changes_in_place_is_refused_until_it_is_intact(tmp_path, damaged):
    (path := tmp_path / "a.tokens").write_bytes(CONTENT)
    source, offset = DatasetSource(str(tmp_path), None), len(CONTENT) - 9000
    assert source.read_range("a.tokens", DIGEST, offset, 9000) == CONTENT[offset:]
    path.write_bytes(damaged)
    with pytest.raises(UserError, match=r"a\.tokens .* is corrupt"):
        source.read_range("a.tokens", DIGEST, offset, 9000)
    path.write_bytes(CONTENT)
    assert source.read_range("a.tokens", DIGEST, offset, 9000) == CONTENT[offset:]


def test_concurrent_reads_download_a_shard_once(server, tmp_path):
    server.delay_s, source = 0.2, DatasetSource(server.url, tmp_path)
    with ThreadPoolExecutor(8) as executor:
        results = list(executor.map(lambda offset: source.read_range("a.tokens", DIGEST, offset, 5000), range(8)))
    assert results == [CONTENT[offset : offset + 5000] for offset in range(8)]
    assert server.requested_paths == ["/a.tokens"]


def test_truncated_body_is_a_failed_read_and_not_corruption(server, tmp_path):
    server.byte_count, source = 100, DatasetSource(server.url, tmp_path)
    with pytest.raises(UserError, match=r"cannot read a\.tokens .*IncompleteRead"):
        source.read_range("a.tokens", DIGEST, 0, 10)
    server.byte_count = len(CONTENT)
    assert source.read_range("a.tokens", DIGEST, 0, 10) == CONTENT[:10]


@pytest.mark.parametrize("failure", ["truncated body", "error page"])
def test_manifest_of_a_failing_server_is_read_from_the_cache_after_a_restart(server, tmp_path, monkeypatch, failure):
    monkeypatch.setitem(globals(), "CONTENT", manifest := b'{"format_version": 1}')
    assert DatasetSource(server.url, tmp_path).read_manifest("manifest.json") == manifest
    if failure == "error page":
        monkeypatch.setitem(globals(), "CONTENT", b"<html>Maintenance</html>")
    else:
        server.byte_count = 5
    for digest in (None, compute_digest(manifest)):
        assert DatasetSource(server.url, tmp_path).read_manifest("manifest.json", digest) == manifest
    with pytest.raises(UserError, match=r"manifest\.json"):
        DatasetSource(server.url, tmp_path).read_manifest("manifest.json", compute_digest(b"another manifest"))
    with pytest.raises(UserError, match=r"manifest\.json"):
        DatasetSource(f"{server.url}/other", tmp_path).read_manifest("manifest.json")


def test_cache_leaves_a_fifth_of_the_space_free(server, tmp_path, monkeypatch):
    disk = SimpleNamespace(size=5 * len(CONTENT))

    def get_disk_usage(_):
        return SimpleNamespace(free=disk.size - sum(map(os.path.getsize, tmp_path.iterdir())))

    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
    source = DatasetSource(server.url, tmp_path)
    for index in range(6):
        assert source.read_range(f"{index}.tokens", DIGEST, 7, 10) == CONTENT[7:17]
    assert len(list(tmp_path.iterdir())) == 4
    disk.size = 1.25 * len(CONTENT) - 2
    with pytest.raises(UserError, match="bytes free"):
        source.read_range("6.tokens", DIGEST, 7, 10)


def test_evicted_shard_that_another_dataset_holds_open_frees_its_space(server, tmp_path, monkeypatch):
    monkeypatch.setattr("swarmpipe.data.source.MAX_CACHED_FILES", 1)
    first, second = (DatasetSource(server.url, tmp_path) for _ in range(2))
    first.read_range("0.tokens", DIGEST, 7, 10)
    with (tmp_path / "0.tokens").open("rb") as file:
        second.read_range("1.tokens", DIGEST, 7, 10)
        assert os.fstat(file.fileno()).st_size == 0
    assert first.read_range("0.tokens", DIGEST, 7, 10) == CONTENT[7:17]


def test_position_is_kept_between_equal_orders_that_two_threads_created():
    first, second = (SampleOrder([1000] * 3, 8, 0) for _ in range(2))
    assert first.convert_index(17, second) == 17
