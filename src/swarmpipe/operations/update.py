"""Turns an edited run file into one log entry."""

import asyncio
from collections.abc import Callable
from typing import Any

import msgspec

from swarmpipe.config.changes import CHANGEABLE_KEYS, PASS_KEYS, apply_changes
from swarmpipe.config.lab import LabSettings
from swarmpipe.config.run import RunConfig
from swarmpipe.data.locations import redact_location
from swarmpipe.data.mix_records import DatasetRecord
from swarmpipe.operations.client import AdminClient
from swarmpipe.operations.messages import (
    CheckDataset,
    DatasetCheck,
    GetLabSettings,
    GetSettings,
    RunSettings,
    SealLabSettings,
)
from swarmpipe.operations.run_file import RunFile, check_config
from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog.entries import LabSettingsChanged, SettingsChanged
from swarmpipe.runlog.lab_directories import RunDescription, format_address
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.formatting import format_bytes

BATCH_SHAPE_KEYS = ("sequence_length", "microbatch_size")
DATASET_TIMEOUT_S = 120.0
MAX_MEMORY_INCREASE_BYTES = 10**9


def find_changes(run_file: RunFile, config: RunConfig, source: str = "run") -> dict[str, Any]:
    """Return the file's values that differ from config. Keys that it omits stay: another release has other defaults."""
    values = {key: run_file.config.get_values()[key] for key in sorted(run_file.written_keys)}
    changes = {key: value for key, value in values.items() if value != config.get_values()[key]}
    if fixed := [
        f"{k}={changes[k]!r}; the {source} has {config.get_values()[k]!r}" for k in changes if k not in CHANGEABLE_KEYS
    ]:
        raise UserError(
            f"these keys cannot change during a run: {'. '.join(fixed)}. "
            f"Those that can are {', '.join(CHANGEABLE_KEYS)}, alert_webhook, [signup] and [[datasets]]"
        )
    return changes


async def fetch_config(client: AdminClient) -> RunConfig:
    """Return the values that the keys which a run file omits keep."""
    return (await client.query(GetSettings(), RunSettings)).config


async def update_run(
    client: AdminClient,
    lab: RunDescription,
    run_file: RunFile,
    is_confirmed: bool,
    estimate_memory: Callable[[RunConfig], float],
    report: Callable[[str], None],
) -> None:
    """Apply every change or none."""
    settings = await client.query(GetSettings(), RunSettings)
    _check_addresses(lab, run_file, settings.referees)
    previous_lab_settings, lab_settings = await client.query(GetLabSettings(), LabSettings), run_file.settings
    if not run_file.has_webhook_key:
        lab_settings = msgspec.structs.replace(lab_settings, alert_webhook=previous_lab_settings.alert_webhook)
    lab_keys = _list_changed_lab_keys(previous_lab_settings, lab_settings, is_confirmed)
    changes = find_changes(run_file, settings.config)
    values = settings.config.get_values()
    config = apply_changes(settings.config, changes)
    check_config(config)
    if not is_confirmed:
        check_memory(estimate_memory(settings.config), estimate_memory(config))
    datasets = await _resolve_mix(client, lab, run_file, config, settings, is_confirmed, report)
    is_mix_changed = datasets != settings.datasets
    lab_change = await client.query(SealLabSettings(lab_settings), LabSettingsChanged) if lab_keys else None
    if changes or is_mix_changed:
        await client.commit_entry(
            SettingsChanged(changes, datasets if is_mix_changed else [], lab_change), is_confirmed
        )
    elif lab_change:  # Unlike the run's keys, these can change after the end of training.
        await client.commit_entry(lab_change)
    else:
        report("The file changes nothing.")
    for verb, is_set in (("Changed", True), ("Removed", False)):
        if keys := [key for key in lab_keys if bool(getattr(lab_settings, key)) == is_set]:
            report(f"{verb} {', '.join(keys)}.")
    for key, value in changes.items():
        previous = settings.learning_rate if key == "learning_rate" else values[key]
        report(f"{key}: {previous} -> {value}" + (", once the next step is saved" if key in PASS_KEYS else ""))
    if "learning_rate" not in changes and settings.learning_rate != config.optimizer.learning_rate:
        report(f"learning_rate stays {settings.learning_rate:g}, as a command set it; the file's value is unchanged.")
    for record in datasets if is_mix_changed else ():
        share = record.weight / sum(other.weight for other in datasets)
        report(f"{share:6.1%} {redact_location(record.location or lab.dataset)}")


def _list_changed_lab_keys(previous: LabSettings, settings: LabSettings, is_confirmed: bool) -> list[str]:
    if previous.signup and settings.signup and previous.signup.issuer != settings.signup.issuer and not is_confirmed:
        raise UserError("with another [signup] issuer, each volunteer can get a second account; that needs --yes")
    return [key for key in settings.__struct_fields__ if getattr(settings, key) != getattr(previous, key)]


def check_memory(previous_bytes: float, new_bytes: float) -> None:
    """Workers without the memory leave, and only a saved step can undo the change."""
    if new_bytes > previous_bytes + MAX_MEMORY_INCREASE_BYTES:
        raise UserError(
            f"each worker would need {format_bytes(new_bytes)} of memory instead of {format_bytes(previous_bytes)}; "
            "that needs --yes"
        )


def _check_addresses(lab: RunDescription, run_file: RunFile, referees: list[Contact]) -> None:
    """The file may omit the referees that were added later."""
    if not set(run_file.referees) <= {(contact.host, contact.port) for contact in referees}:
        raise UserError("[lab] referee cannot change during a run; `swarmpipe admin add-referee` adds one")
    if run_file.store.rstrip("/") != lab.store.rstrip("/"):
        raise UserError("[lab] store cannot change during a run; `swarmpipe admin restore` moves a lab")
    for key, addresses, contacts in [
        ("coordinators", run_file.coordinators, lab.coordinators),
        ("relays", run_file.relays, lab.relays),
    ]:
        if addresses != [(contact.host, contact.port) for contact in contacts]:
            raise UserError(f"[lab] {key} cannot change during a run; `swarmpipe admin restore` moves a lab")


async def _resolve_mix(
    client: AdminClient,
    lab: RunDescription,
    run_file: RunFile,
    config: RunConfig,
    settings: RunSettings,
    is_confirmed: bool,
    report: Callable[[str], None],
) -> list[DatasetRecord]:
    """A dataset is known by its digest, so one that moves keeps its position. One that the file drops gets weight 0."""
    records: dict[bytes, DatasetRecord] = {}
    current = settings.datasets
    known_records = {redact_location(record.location or lab.dataset): record for record in current}
    is_shape_changed = any(config.get_values()[key] != settings.config.get_values()[key] for key in BATCH_SHAPE_KEYS)
    for private_location, weight in run_file.weights.items():
        is_first, is_moved = private_location == run_file.dataset, private_location != lab.dataset
        known = known_records.get(location := redact_location(private_location))
        check = DatasetCheck(known.digest, sealed_location=known.sealed_location) if known else DatasetCheck()
        if not known or weight or (is_first and is_shape_changed):  # probes read the first at any weight
            try:
                check = await _check_dataset(client, "" if is_first and not is_moved else private_location, config)
            except UserError as error:
                if not known or not known.weight or is_shape_changed:
                    raise
                report(f"Dataset {location} stays in the mix as it was added, although its check failed: {error}")
        if is_first and check.digest != current[0].digest:
            raise UserError(f"[lab] dataset cannot change during a run; name {location} in a [[datasets]] table")
        if is_first and is_moved:
            report(f"The first dataset moves only if coordinators and referees start with `--dataset {location}`.")
        if check.digest in records:
            raise UserError(f"dataset {location} is a copy of another dataset of the mix")
        records[check.digest] = (
            DatasetRecord("", check.digest, weight)
            if is_first
            else DatasetRecord(location, check.digest, weight, check.sealed_location)
        )
    for record in current:
        if record.digest not in records and record.weight and not is_confirmed:
            raise UserError(
                f"the file lacks dataset {record.location} as it was added; give it weight = 0, or use --yes"
            )
    kept = [records.pop(record.digest, msgspec.structs.replace(record, weight=0.0)) for record in current]
    return kept + list(records.values())


async def _check_dataset(client: AdminClient, location: str, config: RunConfig) -> DatasetCheck:
    """Any coordinator may come to issue the batches, so each that is up must read the same data."""
    request = CheckDataset(location, config)
    calls = (client.endpoint.call(contact, request, DatasetCheck, DATASET_TIMEOUT_S) for contact in client.contacts)
    replies = await asyncio.gather(*calls, return_exceptions=True)
    checks = set()
    for contact, reply in zip(client.contacts, replies, strict=True):
        if isinstance(reply, DatasetCheck):
            if reply.rejection:
                raise UserError(f"coordinator {format_address(contact.host, contact.port)}: {reply.rejection}")
            checks.add(reply)
    if len(checks) != 1:
        raise UserError(
            f"the coordinators found {len(checks)} versions of dataset {redact_location(location)}; expected 1"
        )
    return checks.pop()
