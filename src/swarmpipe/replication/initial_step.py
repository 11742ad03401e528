"""Step 0 of a run with initial_weights. The store has it from the start, and replicas download it from a referee."""

from pathlib import Path

from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import create_layout
from swarmpipe.model.pretrained import PretrainedModel
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.replication.stored_steps import put_snapshot
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.store.locations import open_store


def store_initial_weights(config: RunConfig, lab_directory: Path, store_url: str = "") -> RunConfig:
    """Return config with the root of each stage. The other coordinators copy the first one's directory of the store."""
    if config.model.initial_weights is None:
        return config
    model, roots = PretrainedModel(config.model.initial_weights), list[str]()
    (directory := lab_directory / "coordinator-0").mkdir(mode=0o700, parents=True, exist_ok=True)

    async def put_stages() -> None:
        async with open_store(store_url or directory, writable=True) as store:
            for stage_index in range(config.model.stage_count):
                saved = SavedWeights(layout := create_layout(config, stage_index))
                saved.reset(0, model.read_weights(layout))
                await put_snapshot(store, layout, 0, saved.get_snapshot())
                roots.append(saved.root.hex())

    run_event_loop(put_stages())
    return config.replace_values(
        initial_weights_roots=tuple(roots), initial_weights_metadata=model.read_metadata().encode_json()
    )
