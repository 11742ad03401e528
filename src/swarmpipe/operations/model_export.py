"""Exports a saved step of a stored or live run."""

from pathlib import Path

from swarmpipe.data.dataset import Dataset
from swarmpipe.model.export import STAGING_DIRECTORY_NAME, export_model
from swarmpipe.operations.runs import RunLocation
from swarmpipe.operations.saved_steps import SavedStep
from swarmpipe.runtime.errors import UserError


def export_step(location: RunLocation, step: int | None, dataset_location: str | None, output_directory: Path) -> int:
    """Return the exported step. No step selects the latest one, and no dataset_location the run's own."""
    saved_step = SavedStep.open(location, location.open_archive(), step)
    state = saved_step.state
    if dataset_location is None:
        local_dataset = Path(location.name) / "dataset"  # The output of `local` may have been moved.
        dataset_location = str(local_dataset) if local_dataset.is_dir() else location.load_description().dataset
    try:
        dataset = Dataset.open(dataset_location)
    except UserError as error:
        raise UserError(f"the tokenizer comes from the run's dataset; give a copy with --dataset ({error})") from error
    if dataset.digest != state.dataset_digest:
        raise UserError(f"dataset={dataset.location} is not the one that the run trains on; give that with --dataset")
    export_model(
        state.config,
        lambda stage_index: saved_step.load_weights(stage_index, output_directory / STAGING_DIRECTORY_NAME),
        dataset.read_tokenizer(),
        output_directory,
    )
    return state.step
