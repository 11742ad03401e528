"""initial_weights as the name of a repository, on a Hub of the test's own."""

import hashlib
import http.server
import json
import os
import subprocess
import sys
import threading
from urllib.parse import urlsplit

import pytest

from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from tests.model.test_pretrained import save_model

REPOSITORY, REVISION = "lab/model", "a" * 40


class HubHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        path, files = urlsplit(self.path).path, {item.name: item.read_bytes() for item in self.server.model.iterdir()}
        self.server.paths.append(path)
        if path.startswith(f"/api/models/{REPOSITORY}/tree/"):
            entries = [{"type": "file", "path": name, "size": len(data), "oid": "0"} for name, data in files.items()]
            content = json.dumps(entries).encode()
        elif path.startswith(f"/api/models/{REPOSITORY}"):
            siblings = [{"rfilename": name} for name in files]
            content = json.dumps({"id": REPOSITORY, "sha": REVISION, "siblings": siblings}).encode()
        elif not path.startswith(f"/{REPOSITORY}/resolve/") or (content := files.get(path.split("/")[-1])) is None:
            return self.send_error(404)
        self.send_response(200)
        self.send_header("X-Repo-Commit", REVISION)
        self.send_header("ETag", hashlib.sha256(content).hexdigest())
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content if self.command == "GET" else b"")

    do_HEAD = do_GET

    def log_message(self, *_):
        pass


@pytest.fixture
def hub(tmp_path):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), HubHandler) as server:
        server.model, server.paths = tmp_path / "served", []
        save_model(server.model, "Qwen3Moe", max_shard_size="200KB", num_experts=10, moe_intermediate_size=16)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()


def run_init(hub, directory, *arguments):
    environment = {name: value for name, value in os.environ.items() if not name.startswith("HF_")}
    environment |= {"HF_ENDPOINT": f"http://127.0.0.1:{hub.server_port}", "HF_HOME": str(directory / "cache")}
    command = [sys.executable, "-m", "swarmpipe", "init", "run.toml", *arguments]
    return subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True)


def test_lab_starts_from_a_sharded_mixture_of_experts(hub, tmp_path):
    prepare_stdlib_corpus(tmp_path / "data")
    result = run_init(hub, tmp_path, "--dataset", "data", "--model", "tiny", "--initial-weights", REPOSITORY)
    assert result.returncode == 0, result.stderr
    assert "# expert_count = 10" in (tmp_path / "run.toml").read_text()
    result = run_init(hub, tmp_path, "--output-directory", "lab")
    assert result.returncode == 0, result.stderr
    assert {path.name for path in hub.model.glob("*.safetensors")} < {path.split("/")[-1] for path in hub.paths}


def test_other_architecture_is_refused_before_its_weights_are_downloaded(hub, tmp_path):
    prepare_stdlib_corpus(tmp_path / "data")
    path = hub.model / "config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"mlp_only_layers": [0]}))
    result = run_init(hub, tmp_path, "--dataset", "data", "--initial-weights", REPOSITORY)
    assert result.returncode == 1 and "mlp_only_layers" in result.stderr
    assert not any("safetensors" in path for path in hub.paths)
