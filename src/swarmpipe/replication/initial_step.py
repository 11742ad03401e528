"""Step 0 of a run with initial_weights. The referee holds it from the start, and replicas download it."""

from pathlib import Path

import msgspec

from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import create_layout
from swarmpipe.model.pretrained import PretrainedModel
from swarmpipe.replication.checkpoints import Checkpoints, get_checkpoint_directory
from swarmpipe.replication.saved_weights import SavedWeights


def store_initial_weights(config: RunConfig, referee_directory: Path) -> RunConfig:
    """Write the snapshot of each stage, and return config with their roots."""
    if config.initial_weights is None:
        return config
    model, roots = PretrainedModel(config.initial_weights), []
    referee_directory.mkdir(mode=0o700, parents=True)
    for stage_index in range(config.stage_count):
        saved = SavedWeights(layout := create_layout(config, stage_index))
        saved.reset(0, model.read_weights(layout))
        Checkpoints(get_checkpoint_directory(referee_directory, stage_index), layout).put_snapshot(saved)
        roots.append(saved.root.hex())
    return msgspec.structs.replace(config, initial_weights_roots=tuple(roots))
