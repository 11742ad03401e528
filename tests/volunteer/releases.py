"""Builds whose interpreter is a shell script, and a static HTTP server for their signed releases."""

import contextlib
import functools
import http.server
import io
import tarfile
import threading

from swarmpipe.volunteer.builds import get_platform
from tests.cli.commands import run_command

# As a worker, it records its start and reports a hop. It then waits for an update, or for the end of its input.
WORKER_SCRIPT = """read -r options
echo "$version" >>"$directory/starts"
echo '{"hop_count": 1}' >"$directory/volunteer/status.json"
read -r request || true"""


def write_build(directory, version, self_test='echo "$version"', worker=WORKER_SCRIPT):
    script = f"""#!/bin/sh
version={version}
for directory; do :; done
case $5 in
self-test) {self_test} ;;
run) {worker} ;;
*) printf '%s\\n' "$@" >"$HOME/arguments" ;;
esac
"""
    directory.mkdir(exist_ok=True)
    path = directory / f"swarmpipe-{version}-{get_platform()}.tar.gz"
    with tarfile.open(path, "w:gz") as archive:
        member = tarfile.TarInfo("bin/python3")
        member.size, member.mode = len(script), 0o755
        archive.addfile(member, io.BytesIO(script.encode()))
    return path


class QuietHandler(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *arguments):
        pass


class ReleaseServer(contextlib.ExitStack):
    def __init__(self, directory):
        super().__init__()
        self.directory, self.key, self._release_count = directory, directory / "key", 0
        handler = functools.partial(QuietHandler, directory=directory / "served")
        server = self.enter_context(http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler))
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        self.callback(server.shutdown)
        self.url = f"http://127.0.0.1:{server.server_port}"
        run_command("admin", "new-release-key", self.key, "--url", self.url)
        self.root_path = self.key / "1.root.json"

    def sign_release(self, version, *options, key=None, **scripts):
        """Return the directory of the signed files."""
        self._release_count += 1
        write_build(directory := self.directory / f"release-{self._release_count}", version, **scripts)
        run_command("admin", "sign-release", directory, "--key", key or self.key, "--spread-minutes=0", *options)
        return directory / "signed"

    def serve_release(self, signed_directory):
        (link := self.directory / "link").symlink_to(signed_directory)
        link.replace(self.directory / "served")
        return signed_directory

    def publish_release(self, version, *options, **scripts):
        return self.serve_release(self.sign_release(version, *options, **scripts))
