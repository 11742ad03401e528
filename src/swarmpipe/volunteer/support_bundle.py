"""A zip file with what an operator needs to diagnose a worker. Only listed files enter it, so no key can."""

import importlib.metadata
import io
import json
import os
import platform
import re
import shutil
import zipfile
from pathlib import Path

import msgspec

from swarmpipe.protocol.invite import PREFIX
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.runtime.machine import count_usable_cpus, read_memory
from swarmpipe.storage.files import open_shared, write_atomically
from swarmpipe.transport.certificates import Credentials
from swarmpipe.volunteer.state_files import VolunteerFiles, measure_directory
from swarmpipe.worker.identity import read_identity

MAX_LOG_BYTES = 8 << 20  # the end of each file
PACKAGE_NAMES = ("swarmpipe", "numpy", "msgspec", "cryptography", "uvloop", "torch")


def write_support_bundle(directory: Path, output_path: Path) -> list[str]:
    """Return the names in the zip file. A damaged directory still gives a bundle."""
    files = VolunteerFiles(directory)
    if output_path.exists():
        raise UserError(f"{output_path} exists; choose another --output")
    summary = {"is_running": files.is_running(), **_describe_machine(directory), **_describe_node(directory)}
    texts = {"summary.json": json.dumps(summary, indent=2, ensure_ascii=False)}
    paths = files.settings, files.progress, files.traffic, files.update_notice, files.error_log
    for path in (*paths, directory / EVENTS_FILE_NAME):
        if path.is_file():
            texts[path.name] = _read_last_lines(path)
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w", zipfile.ZIP_DEFLATED) as archive:
        for name, text in texts.items():
            archive.writestr(name, _redact_text(text))
    write_atomically(output_path, [buffer.getvalue()])
    return list(texts)


def _describe_machine(directory: Path) -> dict[str, object]:
    return {
        "platform": platform.platform(),
        "python": platform.python_version(),
        "packages": {
            name: package.version for name in PACKAGE_NAMES for package in importlib.metadata.distributions(name=name)
        },
        "cpu_count": count_usable_cpus(),
        "memory": read_memory()._asdict(),
        "free_disk_bytes": shutil.disk_usage(directory).free,
        "directory_bytes": {path.name: measure_directory(path) for path in directory.iterdir() if path.is_dir()},
    }


def _describe_node(directory: Path) -> dict[str, object]:
    try:
        identity, peer = read_identity(directory), Credentials.load(directory).peer
    except UserError as error:
        return {"identity_error": str(error)}
    return {
        "node_id": peer.node_id,
        "incarnation": identity.incarnation,
        "coordinators": msgspec.to_builtins(identity.coordinators),
    }


def _read_last_lines(path: Path) -> str:
    with open_shared(path) as file:
        if file.seek(max(0, file.seek(0, os.SEEK_END) - MAX_LOG_BYTES)):
            file.readline()  # A partial line could hold the rest of an invite.
        return file.read().decode(errors="replace")


def _redact_text(text: str) -> str:
    """Remove invites, and the home directory, which usually contains the user's name."""
    text = re.sub(rf"{PREFIX}[\w-]+", "INVITE", text)
    home = str(Path.home())
    for spelling in (json.dumps(home)[1:-1], json.dumps(home, ensure_ascii=False)[1:-1], home):
        text = text.replace(spelling, "~") if len(home) > 1 else text
    return text
