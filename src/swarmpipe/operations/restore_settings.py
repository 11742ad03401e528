"""Compares a restore's run file with the restored log, which decides every run key, the mix and the lab's settings."""

from pathlib import Path

from swarmpipe.config.changes import apply_changes
from swarmpipe.data.locations import redact_location
from swarmpipe.operations.run_file import load_run_file
from swarmpipe.operations.update import find_changes
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UserError

MISSING_WEBHOOK_WARNING = (
    "The run file lacks alert_webhook, which only the former lab can decrypt, so the new lab posts no alert "
    "until `swarmpipe admin update` sets it."
)


def describe_unapplied_settings(path: Path, state: RunState) -> str:
    """Return the differences, or "". The file must have the log's value of every key that cannot change."""
    values = state.pending_values | {"learning_rate": state.file_learning_rate or state.config.optimizer.learning_rate}
    config = apply_changes(state.config, values)
    try:
        changes = find_changes(run_file := load_run_file(path, config, is_update=True), config)
    except UserError as error:
        return f"The new lab keeps the settings of the log. Those of the run file are invalid: {error}."
    differences = [f"{key}={value!r} (the log has {config.get_values()[key]!r})" for key, value in changes.items()]
    records = state.data_phases[-1].datasets if state.data_phases else []
    logged_weights = {record.location: record.weight for record in records} or {"": 1.0}
    weights = {"" if key == run_file.dataset else redact_location(key): w for key, w in run_file.weights.items()}
    if _compute_shares(weights) != _compute_shares(logged_weights):
        differences.append("the mix of [[datasets]]")
    if (settings := state.lab_settings) is not None:
        keys = [key for key in settings.__struct_fields__ if not (key == "alert_webhook" and state.sealed_webhook)]
        differences += [key for key in keys if getattr(settings, key) != getattr(run_file.settings, key)]
    warning = MISSING_WEBHOOK_WARNING if state.sealed_webhook and not run_file.settings.alert_webhook else ""
    if not differences:
        return warning
    return (
        f"The new lab keeps the settings of the log, and the run file differs in {', '.join(differences)}. "
        f"To apply the file, run `swarmpipe admin update` as soon as the new lab runs. {warning}"
    ).rstrip()


def _compute_shares(weights: dict[str, float]) -> dict[str, float]:
    return {location: round(weight / sum(weights.values()), 9) for location, weight in weights.items() if weight}
