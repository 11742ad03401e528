"""`data prepare` with a repository of the Hub, a bucket's markers, and mistakes in the AWS variables."""

import json
import socket
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest
from obstore.exceptions import BaseError

from swarmpipe.data import remote_files
from swarmpipe.data.input_files import list_input_files
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.s3_client import create_s3_client, describe_s3_error
from tests.data import mock_hub

PREPARE = ("data", "prepare", "--heldout-fraction=0.2", "--jobs=1")
ENVIRONMENT = {"AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_ENDPOINT_URL": "http://127.0.0.1:9"}


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def encode_json_lines(texts):
    return "".join(json.dumps({"text": text}) + "\n" for text in texts).encode()


def test_corpus_is_downloaded_from_the_hub_about_once(tmp_path, monkeypatch):
    byte_counts, send_reply = [], mock_hub.Handler.send_reply

    def count_bytes(handler, value, status=200):
        byte_counts.append(len(value) * (status == 206))
        send_reply(handler, value, status)

    monkeypatch.setattr(mock_hub.Handler, "send_reply", count_bytes)
    with mock_hub.serve_hub(tmp_path) as hub:
        hub.files["a.jsonl"] = corpus = encode_json_lines(f"{index} {'word ' * 60}" for index in range(25_000))
        result = hub.run_command(*PREPARE, "hf://datasets/org/name", "--output-directory=dataset")
    assert result.returncode == 0, f"a dataset: {result.stderr}"
    assert sum(byte_counts) <= 1.5 * len(corpus)


@pytest.mark.parametrize("file_format", [None, "jsonl"])
def test_marker_of_an_empty_directory_is_no_file_of_the_corpus(monkeypatch, file_format):
    """obstore strips the slash of a marker."""
    sizes = {"corpus/2026": 0, "corpus/2026/a.jsonl": 100, "corpus/2027": 0, "corpus/v1.0": 0}
    items = [{"path": path, "size": size, "e_tag": "1"} for path, size in sizes.items()]
    monkeypatch.setattr(remote_files, "_open_bucket", lambda _: Mock(list=lambda _: Mock(collect=lambda: items)))
    monkeypatch.setattr(remote_files.RemotePath, "fetch_range", lambda _, start, stop: b"x" * (stop - start))
    files, skipped_paths = list_input_files(["s3://bucket/corpus"], file_format)
    assert ([file.path.name for file in files], [path.name for path in skipped_paths]) == (
        ["a.jsonl"],
        ["2027", "v1.0"],
    )


def test_endpoint_without_a_scheme_gives_an_error_that_names_its_variable():
    environment = {"AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_REGION": "us-east-1"}
    with mock_hub.serve_hub(Path()) as server:
        environment["AWS_ENDPOINT_URL"] = server.url.removeprefix("http://")
        command = [sys.executable, "-m", "swarmpipe", *PREPARE, "s3://bucket/corpus", "--output-directory=dataset"]
        errors = subprocess.run(command, env=environment, capture_output=True, text=True).stderr
    assert "AWS_ENDPOINT_URL" in errors and "Traceback" not in errors


@pytest.mark.parametrize(
    ("name", "value"),
    [
        *(("AWS_ENDPOINT_URL", url) for url in ("http://", "http://localhost:99999", "http://localhost ", "s3://a")),
        *((name, "value\r") for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN")),
        ("AWS_REGION", "us east"),
    ],
)
def test_invalid_variable_is_named(name, value):
    with pytest.raises(UserError, match=name):
        create_s3_client("the store", "bucket", environment=ENVIRONMENT | {name: value})


@pytest.mark.parametrize("url", ["https://localhost", "http://[::1]:9000/", "HTTP://s3_1.localhost:80/storage/v1/s3"])
def test_valid_endpoint_is_accepted(url):
    assert create_s3_client("the store", "bucket", environment=ENVIRONMENT | {"AWS_ENDPOINT_URL": url})


def test_error_of_a_connection_has_its_cause():
    with socket.socket() as reservation, pytest.raises(BaseError) as raised:
        reservation.bind(("127.0.0.1", 0))
        environment = ENVIRONMENT | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{reservation.getsockname()[1]}"}
        create_s3_client("the store", "bucket", environment=environment).head("key")
    assert describe_s3_error(raised.value, {}).endswith("Connection refused")
