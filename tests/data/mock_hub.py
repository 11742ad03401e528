"""The part of the Hugging Face Hub's API that an upload and a listing use, on loopback."""

import base64
import contextlib
import hashlib
import json
import os
import re
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import PurePosixPath
from urllib.parse import unquote, urlsplit

COMMIT = "c" * 40
TOKEN = "hf_mock"


class Handler(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def send_reply(self, value, status=200):
        body = value if isinstance(value, bytes) else json.dumps(value).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        if status == 404:
            self.send_header("X-Error-Code", "RepoNotFound" if "org/name" not in self.path else "EntryNotFound")
        self.end_headers()
        self.wfile.write(body)

    def describe_path(self, name):
        if (content := self.server.files.get(name)) is None:
            return {"type": "directory", "path": name, "oid": "0", "size": 0}
        return {"type": "file", "path": name, "oid": hashlib.sha1(content).hexdigest(), "size": len(content)}

    def list_paths(self):
        directories = {str(parent) for name in self.server.files for parent in PurePosixPath(name).parents}
        return sorted({*self.server.files, *directories} - {"."})

    def do_GET(self):
        path = unquote(urlsplit(self.path).path)
        if match := re.fullmatch(r"/api/\w+/org/name/tree/\w+/?(.*)", path):
            prefix, is_recursive = f"{match[1]}/".lstrip("/"), "recursive=true" in self.path.lower()
            names = [name for name in self.list_paths() if name.startswith(prefix)]
            items = [self.describe_path(name) for name in names if is_recursive or "/" not in name[len(prefix) :]]
            self.send_reply(items) if items or not prefix else self.send_reply({"error": "not found"}, 404)
        elif "/auth-check" in path:
            self.send_reply({}, 200 if self.headers["Authorization"] == f"Bearer {TOKEN}" else 401)
        elif re.fullmatch(r"/api/\w+/org/name(/revision/\w+)?", path):
            self.send_reply({"id": "org/name", "sha": COMMIT, "private": False})
        elif match := re.fullmatch(rf"/datasets/org/name/resolve/{COMMIT}/(.+)", path):
            start, end = map(int, re.findall(r"\d+", self.headers["Range"]))
            self.send_reply(self.server.files[match[1]][start : end + 1], 206)
        else:
            self.send_reply({"error": "not found"}, 404)

    def do_PUT(self):
        self.server.blobs[self.path[1:]] = self.rfile.read(int(self.headers["Content-Length"]))
        self.send_reply({})

    def do_POST(self):
        body, url = self.rfile.read(int(self.headers["Content-Length"])), self.server.url
        if self.headers["Authorization"] != f"Bearer {TOKEN}":
            self.send_reply({"error": "Invalid credentials"}, 401)
        elif self.path == "/api/repos/create":
            self.send_reply({"url": f"{url}/org/name"})
        elif "/preupload/" in self.path:
            names = [item["path"] for item in json.loads(body)["files"]]
            modes = {name: "lfs" if name.endswith(".safetensors") else "regular" for name in names}
            self.send_reply({"files": [{"path": n, "uploadMode": m, "shouldIgnore": False} for n, m in modes.items()]})
        elif self.path.endswith("/objects/batch"):
            items = json.loads(body)["objects"]
            self.send_reply({"objects": [i | {"actions": {"upload": {"href": f"{url}/{i['oid']}"}}} for i in items]})
        elif "/commit/" in self.path:
            for line in map(json.loads, body.splitlines()):
                self.apply_operation(line["key"], line["value"])
            self.send_reply({"commitUrl": f"{url}/org/name/commit/{COMMIT}", "commitOid": COMMIT})
        else:
            self.send_reply({})

    def apply_operation(self, kind, value):
        if kind == "file":
            self.server.files[value["path"]] = base64.b64decode(value["content"])
        elif kind == "lfsFile":
            self.server.files[value["path"]] = self.server.blobs[value["oid"]]
        elif kind == "deletedFile":
            del self.server.files[value["path"]]


class MockHub(ThreadingHTTPServer):
    """It has the repository org/name."""

    def __init__(self, directory):
        super().__init__(("127.0.0.1", 0), Handler)
        self.directory, self.url, self.files, self.blobs = directory, f"http://127.0.0.1:{self.server_port}", {}, {}

    def run_command(self, *arguments, token=TOKEN):
        """The Hub's client reads its endpoint when it is imported, so the command gets a process of its own."""
        environment = {k: v for k, v in os.environ.items() if not k.startswith("HF_") and "proxy" not in k.lower()}
        environment |= {"HF_ENDPOINT": self.url, "HF_TOKEN": token, "HF_HOME": str(self.directory / "hub-home")}
        environment |= {"HF_HUB_DISABLE_XET": "1", "HF_HUB_DISABLE_TELEMETRY": "1"}
        command = [sys.executable, "-m", "swarmpipe", *map(str, arguments)]
        return subprocess.run(command, env=environment, cwd=self.directory, capture_output=True, text=True)


@contextlib.contextmanager
def serve_hub(directory):
    with MockHub(directory) as hub:
        threading.Thread(target=hub.serve_forever, args=(0.05,)).start()
        try:
            yield hub
        finally:
            hub.shutdown()
