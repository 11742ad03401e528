"""The operator's TOML file: the dataset, the run configuration and the addresses of the lab."""

import math
import re
import tomllib
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated, Any, get_args

import msgspec

from swarmpipe.compression.activations import get_max_repair_size
from swarmpipe.config.changes import CHANGEABLE_KEYS
from swarmpipe.config.defaults import create_config
from swarmpipe.config.lab import LabSettings
from swarmpipe.config.optimizer import LENGTH_KEYS
from swarmpipe.config.run import RunConfig
from swarmpipe.data.dataset import Dataset
from swarmpipe.data.manifest import HeldoutSplit
from swarmpipe.data.mixture import create_mix
from swarmpipe.model.layout import create_layout
from swarmpipe.model.pretrained import PretrainedModel, resolve_initial_weights
from swarmpipe.operations.new_run import create_run_config
from swarmpipe.optimization.state import get_state_size
from swarmpipe.protocol.contact import REFEREE_IDS
from swarmpipe.runlog.lab_directories import Address, format_address, parse_address
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import check_format_version
from swarmpipe.store.s3 import parse_url

RUN_FILE_VERSION = 1
ETCD_CLIENT_PORT_OFFSET = 1
ETCD_PEER_PORT_OFFSET = 2
DASHBOARD_PORT_OFFSET = 3
MAX_PAYLOAD_BYTES = 30 << 20  # a frame holds 32 MiB, receipts included
MAX_REPAIR_BYTES = 128 << 20  # workers raise their frame limit to a repair's size, and may buffer 16 frames


class _LabTable(msgspec.Struct, forbid_unknown_fields=True):
    dataset: str
    coordinators: list[str]
    referee: str | list[str]
    relays: list[str] = []
    store: str = ""
    name: str = ""
    description: str = ""
    contact: str = ""
    download_url: str = ""


class _DatasetTable(msgspec.Struct, forbid_unknown_fields=True):
    location: str
    weight: Annotated[float, msgspec.Meta(ge=0, le=1e12)]


class _Document(msgspec.Struct, forbid_unknown_fields=True):
    lab: _LabTable
    run: dict[str, Any]
    datasets: list[_DatasetTable] = []
    signup: dict[str, Any] | None = None
    format_version: int = RUN_FILE_VERSION


@dataclass(frozen=True)
class RunFile:
    config: RunConfig
    dataset: str  # an absolute directory, or a URL
    coordinators: list[Address]
    referees: list[Address]
    relays: list[Address]
    written_keys: frozenset[str]  # of [run]; the others have this release's defaults
    has_webhook_key: bool  # Its URL is a secret, so a copy of the file often omits it.
    weights: dict[str, float]  # of the training mix, by location; dataset comes first
    store: str = ""  # an s3:// URL, or none for the coordinators' directories
    settings: LabSettings = field(default_factory=LabSettings)


def read_toml(path: Path) -> dict[str, Any]:
    try:
        return tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise UserError(f"cannot read {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise UserError(f"{path} is not UTF-8, which TOML requires; save it as UTF-8 ({error})") from error
    except tomllib.TOMLDecodeError as error:
        raise UserError(f"{path} is not valid TOML: {error}") from error


def load_run_file(path: Path, stored_config: RunConfig | None = None, is_update: bool = False) -> RunFile:
    values = read_toml(path)
    try:
        return parse_run_file(values, path, stored_config, is_update)
    except UserError as error:
        raise UserError(f"{path}: {error}") from error


def parse_run_file(
    values: Mapping[str, Any], path: Path, stored_config: RunConfig | None = None, is_update: bool = False
) -> RunFile:
    """Validate the content of the file at path. A relative dataset directory is relative to that file.

    stored_config supplies the keys that the file omits, so initial_weights is not opened. Unless is_update,
    it also supplies all keys that a run can change.
    """
    try:
        document = msgspec.convert(values, _Document)
    except msgspec.ValidationError as error:
        raise UserError(str(error)) from error
    check_format_version("the file", document.format_version, RUN_FILE_VERSION)
    has_webhook_key = "alert_webhook" in document.run
    lab, settings = document.lab, _take_lab_settings(document, path.parent)
    if lab.store:
        parse_url(lab.store)
    dataset = resolve_dataset(lab.dataset, path.parent)
    weights = {resolve_dataset(table.location, path.parent): table.weight for table in document.datasets}
    if len(weights) < len(document.datasets):
        raise UserError("two [[datasets]] tables have the same location")
    weights = {dataset: 1.0} | weights
    if not any(weights.values()):
        raise UserError("every dataset has weight=0")
    for key, value in document.run.items():
        if isinstance(value, float) and not math.isfinite(value) and (is_update or not stored_config):
            raise UserError(f"{key}={value} must be finite" + "; 0 sets no limit" * (key in LENGTH_KEYS))
        if isinstance(value, int) and value.bit_length() > 63:
            raise UserError(f"{key}={value} must fit into a signed 64-bit integer")
    if document.run.keys() & LENGTH_KEYS:  # The written lengths replace all those of a running run.
        document.run = dict.fromkeys(LENGTH_KEYS, 0) | document.run
    if stored_config:
        ignored_keys = ("initial_weights", *(() if is_update else CHANGEABLE_KEYS))
        file_values = {key: value for key, value in document.run.items() if key not in ignored_keys}
        config = create_config(stored_config.get_values() | file_values)
    else:
        check_config(config := create_run_config(resolve_initial_weights(document.run, path.parent)))
    run_file = RunFile(
        has_webhook_key=has_webhook_key,
        config=config,
        dataset=dataset,
        store=lab.store.rstrip("/"),
        settings=settings,
        written_keys=frozenset(document.run) - {"initial_weights"},  # which matters only for step 0
        weights=weights,
        coordinators=[parse_address(text) for text in lab.coordinators],
        referees=[parse_address(text) for text in ([lab.referee] if isinstance(lab.referee, str) else lab.referee)],
        relays=[parse_address(text) for text in lab.relays],
    )
    _check_addresses(run_file)
    return run_file


def _take_lab_settings(document: _Document, base_directory: Path) -> LabSettings:
    """Remove alert_webhook from the run keys, because every worker receives those."""
    signup = document.signup
    if signup and isinstance(signup.get("terms"), str):
        path = base_directory / Path(signup["terms"]).expanduser()
        try:
            signup = signup | {"terms": path.read_text("utf-8-sig").strip()}
        except (OSError, ValueError) as error:
            raise UserError(f"[signup] terms must be the path of a UTF-8 text file: {error}") from error
    values = {"alert_webhook": document.run.pop("alert_webhook", ""), "signup": signup}
    try:
        return msgspec.convert(msgspec.structs.asdict(document.lab) | values, LabSettings)
    except msgspec.ValidationError as error:
        raise UserError(str(error)) from error


def resolve_dataset(location: str, base_directory: Path) -> str:
    if "://" not in location and re.match(r"https?:|[^/\\]+:[^/\\]+@", location):  # A path is shown unredacted.
        raise UserError("a dataset's URL must start with http:// or https://; write ./ before a directory with a colon")
    return location if "://" in location else str((base_directory / Path(location).expanduser()).resolve())


def check_dataset(run_file: RunFile) -> None:
    dataset, config = Dataset.open(run_file.dataset), run_file.config
    if dataset.vocabulary_size > config.model.vocabulary_size:
        raise UserError(
            f"vocabulary_size={config.model.vocabulary_size} is below the {dataset.vocabulary_size} of dataset "
            f"{dataset.location}; set vocabulary_size = {dataset.vocabulary_size}"
        )
    if config.model.initial_weights:
        PretrainedModel(config.model.initial_weights).check_tokenizer(dataset.tokenizer_json)
    dataset.count_batches(config)
    for split in get_args(HeldoutSplit):
        dataset.read_heldout(config, split, 1)
    create_mix(dataset, run_file.weights, config)


def check_config(config: RunConfig) -> None:
    if config.verification.probation_audit_rate < config.verification.audit_rate:
        raise UserError(
            f"probation_audit_rate={config.verification.probation_audit_rate} "
            f"is below audit_rate={config.verification.audit_rate}"
        )
    if 0 < config.optimizer.total_steps <= config.optimizer.warmup_steps:
        raise UserError(
            f"total_steps={config.optimizer.total_steps} "
            f"must exceed warmup_steps={config.optimizer.warmup_steps}, or be 0"
        )
    if 0 < config.optimizer.total_tokens <= (config.optimizer.warmup_steps + 1) * config.microbatch_tokens:
        raise UserError(
            f"total_tokens={config.optimizer.total_tokens:g} must exceed one microbatch of {config.microbatch_tokens} "
            f"tokens for each of warmup_steps={config.optimizer.warmup_steps} and one more step, or be 0"
        )
    if (repair_size := get_max_repair_size(config)) > MAX_REPAIR_BYTES:
        raise UserError(
            f"microbatch_size={config.pipeline.microbatch_size} "
            f"and sequence_length={config.model.sequence_length} make an "
            f"activation and gradient of up to {repair_size:,} bytes; the limit is {MAX_REPAIR_BYTES:,}"
        )
    state_size = max(map(get_state_size, create_layout(config, 0).tiles))
    if state_size > MAX_PAYLOAD_BYTES:
        raise UserError(
            f"tile_rows={config.model.tile_rows} makes an optimizer state of {state_size:,} bytes a tile; "
            f"the limit is {MAX_PAYLOAD_BYTES:,}"
        )


def check_dialable(host: str) -> None:
    if host in ("0.0.0.0", "::"):
        raise UserError(f"host={host!r} cannot be dialled; give the name or address that volunteers reach")


def _check_addresses(run_file: RunFile) -> None:
    coordinator_count = len(run_file.coordinators)
    if coordinator_count not in (1, 3, 5):
        raise UserError(f"coordinators has {coordinator_count} addresses; a majority needs 1, 3 or 5")
    if not 1 <= len(run_file.referees) <= len(REFEREE_IDS):
        raise UserError(f"referee has {len(run_file.referees)} addresses; a run has from 1 to {len(REFEREE_IDS)}")
    addresses = [*run_file.coordinators, *run_file.referees, *run_file.relays]
    offsets = (ETCD_CLIENT_PORT_OFFSET, ETCD_PEER_PORT_OFFSET, DASHBOARD_PORT_OFFSET)
    addresses += [(host, port + offset) for host, port in run_file.coordinators for offset in offsets]
    for (host, port), use_count in Counter(addresses).items():
        check_dialable(host)
        if use_count > 1 or port > 65535:
            raise UserError(
                f"address {format_address(host, port)} is {'used twice' if use_count > 1 else 'out of range'}; "
                "etcd and the dashboard take the three ports after each coordinator's"
            )
