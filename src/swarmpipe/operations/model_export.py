"""Exports a saved step of a stored or live run."""

from pathlib import Path

from swarmpipe.data.dataset import Dataset
from swarmpipe.data.manifest import StoredTokenizer
from swarmpipe.model.export import STAGING_DIRECTORY_NAME, export_model
from swarmpipe.operations.model_card import render_model_card
from swarmpipe.operations.runs import RunLocation
from swarmpipe.operations.saved_steps import SavedStep
from swarmpipe.reports.statements import require_state
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UserError


def export_step(
    location: RunLocation,
    step: int | None,
    dataset_location: str | None,
    output_directory: Path,
    dtype: str = "float32",
    title: str = "",
) -> tuple[int, list[str]]:
    """Return the exported step and its files. No step selects the latest one, and no dataset_location the run's own."""
    saved_step = SavedStep.open(location, location.open_archive(), step)
    state = saved_step.state
    latest_state = state if step is None else require_state(saved_step.archive)
    card = render_model_card(state, latest_state, title or f"{state.config.model.preset}, step {state.step}")
    file_names = export_model(
        state.config,
        lambda stage_index: saved_step.load_weights(stage_index, output_directory / STAGING_DIRECTORY_NAME),
        read_tokenizer(location, state, dataset_location),
        output_directory,
        dtype,
        card,
    )
    return state.step, file_names


def read_tokenizer(location: RunLocation, state: RunState, dataset_location: str | None) -> StoredTokenizer | None:
    if dataset_location is None:
        local_dataset = Path(location.name) / "dataset"  # The output of `local` may have been moved.
        dataset_location = str(local_dataset) if local_dataset.is_dir() else location.load_description().dataset
    try:
        dataset = Dataset.open(dataset_location)
    except UserError as error:
        raise UserError(f"the tokenizer comes from the run's dataset; give a copy with --dataset ({error})") from error
    if dataset.digest != state.dataset_digest:
        raise UserError(f"dataset={dataset.location} is not the one that the run trains on; give that with --dataset")
    return dataset.read_tokenizer()
