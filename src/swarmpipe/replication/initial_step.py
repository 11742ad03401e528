"""Step 0 of a run with initial_weights. The referees hold it from the start, and replicas download it."""

from pathlib import Path

from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import create_layout
from swarmpipe.model.pretrained import PretrainedModel
from swarmpipe.replication.checkpoints import Checkpoints, get_checkpoint_directory
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.runlog.lab_directories import get_referee_name
from swarmpipe.runlog.referees import assign_stages


def list_owner_directories(lab_directory: Path, stage_count: int, referee_count: int, stage_index: int) -> list[Path]:
    assignments = enumerate(assign_stages(stage_count, referee_count))
    return [lab_directory / get_referee_name(index) for index, stages in assignments if stage_index in stages]


def store_initial_weights(config: RunConfig, lab_directory: Path, referee_count: int) -> RunConfig:
    """Write the snapshot of each stage into the directories of its referees, and return config with their roots."""
    if config.model.initial_weights is None:
        return config
    model, roots = PretrainedModel(config.model.initial_weights), []
    for stage_index in range(config.model.stage_count):
        saved = SavedWeights(layout := create_layout(config, stage_index))
        saved.reset(0, model.read_weights(layout))
        for directory in list_owner_directories(lab_directory, config.model.stage_count, referee_count, stage_index):
            directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            Checkpoints(get_checkpoint_directory(directory, stage_index), layout).put_snapshot(saved)
        roots.append(saved.root.hex())
    return config.replace_values(
        initial_weights_roots=tuple(roots), initial_weights_metadata=model.read_metadata().encode_json()
    )
