"""A dataset's URL may have a signed query and a password, which only the processes that read it get."""

import base64
import contextlib
import email.utils
import functools
import http.server
import socketserver
import threading
import time
from urllib.parse import urlsplit

import pytest

from swarmpipe.data import http_client
from swarmpipe.data.dataset import Dataset
from swarmpipe.data.locations import LocationKeyring, redact_location
from swarmpipe.protocol.encoding import encode
from swarmpipe.runtime.errors import UserError
from tests.cli.commands import get_error, run_command
from tests.data.test_mix_rules import CONFIG, prepare_update, write_documents

QUERY = "signature=hunter2%2F&expires=1"
AUTHORIZATION = "Basic " + base64.b64encode(b"ada:hunter2@/").decode()


@contextlib.contextmanager
def serve_private_files(directory):
    """Yield a server that needs QUERY and AUTHORIZATION, and first sends each of its refusals."""

    class Handler(http.server.SimpleHTTPRequestHandler):
        def do_GET(self):
            server.request_times.append(time.monotonic())
            is_allowed = (urlsplit(self.path).query, self.headers["Authorization"]) == (QUERY, AUTHORIZATION)
            if is_allowed and not server.refusals:
                return super().do_GET()
            status, headers = server.refusals.pop(0) if is_allowed else (403, {})
            self.send_response_only(status, f"refused {self.path}")
            for name, value in headers.items():
                self.send_header(name, value)
            self.end_headers()

        def log_message(self, *_):
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(Handler, directory=directory)) as server:
        server.request_times, server.refusals = [], []
        server.get_url = lambda name: f"http://ada:hunter2%40%2F@127.0.0.1:{server.server_port}/{name}?{QUERY}"
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield server
        finally:
            server.shutdown()


@pytest.fixture
def server(tmp_path, monkeypatch):
    monkeypatch.setattr(http_client, "_retry_times", {})
    write_documents(tmp_path / "data set", 0.04)
    with serve_private_files(tmp_path) as server:
        server.url = server.get_url("data set/")
        yield server


def test_signed_url_with_a_password_gives_the_dataset(server, tmp_path):
    remote, local = Dataset.open(server.url), Dataset.open(str(tmp_path / "data set"))
    assert (remote.read_batch(CONFIG, 3) == local.read_batch(CONFIG, 3)).all()
    assert (remote.read_heldout(CONFIG, "report", 2) == local.read_heldout(CONFIG, "report", 2)).all()
    assert remote.location == f"http://***@127.0.0.1:{server.server_port}/data set/?***"


@pytest.mark.parametrize(
    "template",
    [
        "http://ada:hunter2@{}/data",
        "HTTP://hunter2@{}/data",
        "http://{}/data?signature=hunter2",
        "http://{}?user=a@b&signature=hunter2",
        "http://{}/data?user=a@b&signature=hunter2 x",
        "http://ada:hunter2/x@{}/data",
        "http://ada:hunter2?x@{}/data",
        "http://ada:hunter2#x@{}/data",
        "http://ada:[hunter2@{}/data",
        "http://ada:hunter2@{}x/data",
        "s3://ada:hunter2@{}/data",
    ],
)
def test_error_shows_no_secret(server, template):
    with pytest.raises(UserError) as error:
        Dataset.open(location := template.format(f"127.0.0.1:{server.server_port}"))
    assert "hunter2" not in str(error.value) and redact_location(location) in str(error.value)
    assert redact_location(redact_location(location)) == redact_location(location)


@pytest.mark.parametrize(
    "template",
    [
        b"%s\r\n",
        b"HTTP/%s 200 OK\r\n\r\n",
        b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n%s\r\n",
        b"HTTP/1.0 200 OK\r\n\r\n%s",
        b'HTTP/1.0 200 OK\r\n\r\n{"format_version": "%s"}',
        b"HTTP/1.0 302 Found\r\nLocation: other://host%s\r\n\r\n",
    ],
)
def test_echoed_request_path_shows_no_secret(template):
    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            request_lines = list(iter(self.rfile.readline, b"\r\n"))
            self.wfile.write(template % request_lines[0].split()[1])

    with socketserver.TCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        with pytest.raises(UserError) as error:
            Dataset.open(f"http://127.0.0.1:{server.server_address[1]}/data?{QUERY}")
    assert "hunter2" not in str(error.value)


@pytest.mark.parametrize("status", [429, 503])
@pytest.mark.parametrize("is_date", [False, True])
def test_short_retry_after_is_awaited(server, status, is_date):
    dates = [email.utils.formatdate(seconds, usegmt=True) for seconds in (1000, 1001)]  # The server's clock is wrong.
    server.refusals.append((status, {"Date": dates[0], "Retry-After": dates[1] if is_date else "1"}))
    assert Dataset.open(server.url).vocabulary_size == 256
    assert server.request_times[1] - server.request_times[0] >= 1


def test_no_reader_sends_a_request_during_a_long_retry_after(server):
    datasets = [Dataset.open(server.url) for _ in range(2)]
    server.request_times.clear()
    server.refusals.append((429, {"Retry-After": "600"}))
    for batch_id in range(20):
        with pytest.raises(UserError, match="Retry-After allows the next request in"):
            datasets[batch_id % 2].read_batch(CONFIG, batch_id)
    assert len(server.request_times) == 1


def test_log_has_the_location_only_for_holders_of_the_key(server, tmp_path):
    first, keyring = write_documents(tmp_path / "first", 0.04, 4000), LocationKeyring(bytes(32))
    _, record = prepare_update([first], keyring)(first, server.url)
    assert b"hunter2" not in encode(record) and keyring.get_location(record) == server.url
    assert LocationKeyring(b"1" * 32, [server.url]).get_location(record) == server.url
    with pytest.raises(UserError, match="lacks the credentials"):
        Dataset.open(LocationKeyring(b"1" * 32).get_location(record))


def test_run_file_with_credentials_is_private(server, tmp_path):
    run_command("init", path := tmp_path / "run.toml", "--dataset", server.url, "--model", "tiny")
    assert "hunter2" in path.read_text() and path.stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("prefix", ["", "http:/", "https:"])
def test_url_with_a_mistyped_scheme_shows_no_secret(tmp_path, prefix):
    error = get_error("init", tmp_path / "run.toml", "--dataset", f"{prefix}ada:hunter2@127.0.0.1:1/data")
    assert "must start with http://" in error and "hunter2" not in error
