"""The caps of a worker's directory. Each holds until the page or a command line gives it another value."""

import contextlib
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import msgspec

from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.formatting import format_bytes
from swarmpipe.storage.files import write_durably
from swarmpipe.volunteer.state_files import VolunteerFiles, read_optional_text, read_options
from swarmpipe.worker.identity import check_worker_directory, read_identity

DEFAULT_CAPS: dict[str, Any] = {
    "threads": None,
    "upload_mbps": None,
    "monthly_traffic_gb": None,
    "billing_day": 1,
    "hours": None,
    "max_memory_gb": None,
    "max_disk_gb": None,
    "max_connections": 512,
    "only_when_idle": False,
}


def read_saved_caps(files: VolunteerFiles) -> dict[str, Any]:
    """Return a value for each key of DEFAULT_CAPS.

    Release 0.6.0 kept the caps of a command line only among its options. It also deletes files.caps before it starts
    a newer build, as in a container.
    """
    caps, saved_caps = dict(DEFAULT_CAPS), read_options(files.caps)
    for path in () if saved_caps.keys() >= caps.keys() else (files.autostart, files.settings):
        caps |= {name: value for name, value in read_options(path).items() if value != DEFAULT_CAPS.get(name, value)}
    return caps | saved_caps


def _find_cap_rejection(files: VolunteerFiles, named_caps: Mapping[str, Any]) -> str:
    """Return why the worker would exit with named_caps, or "" if they hold a stage."""
    for name, min_gb in read_options(files.min_caps).items():
        if (named_caps.get(name) or min_gb) < min_gb:
            return f"{name.split('_')[1].capitalize()}: a stage needs about {format_bytes(1e9 * min_gb)}"
    return ""


def save_page_caps(files: VolunteerFiles, named_caps: Mapping[str, Any]) -> None:
    """A running worker restarts when the file changes."""
    if rejection := _find_cap_rejection(files, named_caps):
        raise UserError(rejection)
    if not named_caps.items() <= (caps := read_saved_caps(files)).items():
        write_durably(files.caps, [msgspec.json.encode(caps | dict(named_caps))])


def merge_command_caps(files: VolunteerFiles, named_caps: Mapping[str, Any]) -> dict[str, Any]:
    """Return the saved caps with the changes of a command line.

    An option that repeats its value of the previous command can only tighten a cap, or each restart of a container
    would revert the page's lower value.
    """
    caps, previous_caps = read_saved_caps(files), read_options(files.command_caps)
    return caps | {
        name: value
        for name, value in named_caps.items()
        if (name, value) not in previous_caps.items() or _is_stricter(name, value, caps[name])
    }


def _is_stricter(name: str, value: Any, saved_value: Any) -> bool:
    return bool(value) and (not saved_value or (name not in ("hours", "billing_day") and value < saved_value))


def save_command_caps(files: VolunteerFiles, named_caps: Mapping[str, Any]) -> None:
    for path, caps in [(files.caps, merge_command_caps(files, named_caps)), (files.command_caps, named_caps)]:
        if caps != read_options(path) or not path.exists():
            write_durably(path, [msgspec.json.encode(caps)])


def record_launcher_caps(files: VolunteerFiles, options: Mapping[str, Any]) -> None:
    """options are those of a launcher's command line, whose caps release 0.6.0 has not recorded."""
    if not files.command_caps.exists():
        caps = {name: value for name, value in options.items() if value != DEFAULT_CAPS.get(name, value)}
        with contextlib.suppress(OSError):  # a full disk
            write_durably(files.command_caps, [msgspec.json.encode(caps)])


def apply_command_caps(
    files: VolunteerFiles, named_caps: Mapping[str, Any], run_worker: Callable[[], int | None]
) -> int | None:
    """Save the caps, and return the exit status of run_worker. Restore the earlier caps if the run refuses it.

    A member starts even with a cap that holds no stage, to answer its open audits. Its exit then counts as a refusal.
    """
    check_worker_directory(directory := files.directory.parent)
    files.check_stopped()
    files.create_directory()
    contents = {path: read_optional_text(path) for path in (files.caps, files.command_caps, files.settings)}
    caps, incarnation = merge_command_caps(files, named_caps), _read_incarnation(directory)
    try:
        save_command_caps(files, named_caps)
    except OSError:  # On a full disk, a member must still answer its audits.
        if not read_options(files.caps).items() <= caps.items():
            raise
    saved_text = read_optional_text(files.caps)
    exit_status: int | None = 1
    try:
        return (exit_status := run_worker())
    finally:
        is_refused = exit_status and (_read_incarnation(directory) == incarnation or _find_cap_rejection(files, caps))
        if (
            is_refused
            and read_optional_text(files.caps) == saved_text
            and files.directory.exists()
            and not files.is_running()
        ):
            for path, content in contents.items():
                if not content:
                    path.unlink(missing_ok=True)
                elif content != read_optional_text(path):
                    write_durably(path, [content.encode()])


def _read_incarnation(directory: Path) -> int | None:
    """It changes with each start that the run accepts."""
    with contextlib.suppress(UserError):
        if (identity := read_identity(directory)).is_admitted:
            return identity.incarnation
    return None
