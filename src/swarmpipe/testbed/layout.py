"""The files of a run directory."""

import shutil
from pathlib import Path

import msgspec

from swarmpipe.data.locations import is_url, redact_location
from swarmpipe.protocol.encoding import FormatHeader, decode_json
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import require_format_version, write_durably
from swarmpipe.testbed.plan import REFEREE_NAME
from swarmpipe.testbed.scenario import Scenario

FORMAT_VERSION = 1  # of the report
MANIFEST_FORMAT_VERSION = 2
MANIFEST_FILE_NAME = "testbed.json"
HISTORY_FILE_NAME = "history.jsonl"
CONDITIONS_FILE_NAME = "conditions.json"
REPORT_FILE_NAME = "report.json"
DISK_FILE_NAME = "disk.json"
INVITE_FILE_NAME = "invite.txt"
LAB_DIRECTORY_NAME = "lab"
ADMIN_NAME = "admin"
MIN_FREE_BYTES = 128 << 20


class Manifest(msgspec.Struct, frozen=True, kw_only=True):
    """What the launcher fixes before the first process starts."""

    format_version: int = MANIFEST_FORMAT_VERSION
    run_id: str
    scenario: Scenario
    addresses: list[str]  # one a machine
    etcd_ports: list[tuple[int, int]]  # client and peer port of each member; empty with one coordinator
    first_worker_port: int = 0  # 0 uses ephemeral ports
    machine_index: int = 0
    network_namespaces: dict[str, str] = {}  # by node name; other nodes share the launcher's
    is_simulated: bool = False  # Its signatures are keyed hashes.
    is_merged: bool = False  # assembled from bundles: workers have sampled events and DISK_FILE_NAME only
    sampling_stride: int = 1  # of a merged directory; see bundle.is_sampled
    missing_machine_indices: list[int] = []  # of a merged directory: machines without a bundle


def load_manifest(directory: Path) -> Manifest:
    path = directory / MANIFEST_FILE_NAME
    try:
        require_format_version(
            path, decode_json(data := path.read_bytes(), FormatHeader).format_version, MANIFEST_FORMAT_VERSION
        )
        return msgspec.json.decode(data, type=Manifest)
    except (OSError, msgspec.DecodeError) as error:
        raise UserError(f"{directory} is not a directory that the testbed wrote: {error}") from error


def save_manifest(directory: Path, manifest: Manifest) -> None:
    """Bundles include the manifest, so it omits the credentials of a dataset's URL. See read_dataset_location."""
    if location := manifest.scenario.dataset:
        scenario = msgspec.structs.replace(manifest.scenario, dataset=redact_location(location))
        manifest = msgspec.structs.replace(manifest, scenario=scenario)
    write_durably(directory / MANIFEST_FILE_NAME, [msgspec.json.format(msgspec.json.encode(manifest))])


def get_node_directory(directory: Path, name: str) -> Path:
    is_lab = name == ADMIN_NAME or name.startswith((REFEREE_NAME, "coordinator-", "supervisor-"))
    return directory / (LAB_DIRECTORY_NAME if is_lab else "workers") / name


def list_referee_directories(directory: Path) -> list[Path]:
    return sorted((directory / LAB_DIRECTORY_NAME).glob(f"{REFEREE_NAME}*/"))


def get_log_path(directory: Path, name: str) -> Path:
    """Return the file that receives the node's standard output and tracebacks."""
    return directory / "logs" / f"{name}.log"


def get_dataset_location(directory: Path, scenario: Scenario) -> str:
    return scenario.dataset or str(directory / "dataset")


def read_dataset_location(directory: Path, scenario: Scenario) -> str:
    """Like get_dataset_location, for the scenario of a saved manifest. The admin directory has a URL's credentials."""
    if is_url(location := get_dataset_location(directory, scenario)):
        return LabDirectory.open(get_node_directory(directory, ADMIN_NAME)).description.dataset
    return location


def create_empty_directory(path: Path) -> None:
    if path.is_dir() and any(path.iterdir()):
        is_run = (path / HISTORY_FILE_NAME).exists()
        advice = "choose another one" + (", or continue its run with `swarmpipe local --resume`" if is_run else "")
        raise UserError(f"output directory {path} is not empty; {advice}")
    try:
        path.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise UserError(f"cannot create output directory {path}: {error.strerror}") from error
    check_free_space(path)


def check_free_space(directory: Path) -> None:
    """A real full disk would also drop events, which are the run's evidence."""
    if (free_bytes := shutil.disk_usage(directory).free) < MIN_FREE_BYTES:
        raise UserError(
            f"the disk of {directory} is full: {free_bytes >> 20} MiB are free, and {MIN_FREE_BYTES >> 20} MiB "
            "are required"
        )
