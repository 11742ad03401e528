"""Exports a saved step of a stored or live run."""

from pathlib import Path

from swarmpipe.data.dataset import Dataset
from swarmpipe.data.manifest import StoredTokenizer
from swarmpipe.model.export import STAGING_DIRECTORY_NAME, export_model
from swarmpipe.operations.model_card import render_model_card
from swarmpipe.operations.runs import RunLocation
from swarmpipe.operations.saved_steps import SavedStep
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UserError


def export_step(
    location: RunLocation,
    step: int | None,
    dataset_location: str | None,
    output_directory: Path | None,
    dtype: str = "float32",
    title: str = "",
) -> tuple[int, Path, list[str]]:
    """Return the step, directory and files. The defaults are the latest step, the run's dataset and ./TITLE-step-N."""
    saved_step = SavedStep.open(location, location.open_archive(), step)
    state, step = saved_step.state, saved_step.step
    directory = output_directory or Path(f"{title}-step-{step}")
    card = render_model_card(state, step, title or f"{state.config.model.preset}, step {step}")
    file_names = export_model(
        saved_step.config,
        lambda stage_index: saved_step.load_weights(stage_index, directory / STAGING_DIRECTORY_NAME),
        read_tokenizer(location, state, dataset_location),
        directory,
        dtype,
        card,
    )
    return step, directory, file_names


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
