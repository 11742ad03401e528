"""Training curves as TensorBoard events."""

import contextlib
import time
from collections.abc import Mapping, Sequence
from pathlib import Path

import numpy as np

from swarmpipe.config.types import Precision
from swarmpipe.model.layout import StageLayout, Tile
from swarmpipe.model.stage import StageExecutor
from swarmpipe.model.tile_threads import map_tiles
from swarmpipe.runlog import entries
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.arrays import Floats, Tokens
from swarmpipe.verification.materials import TileReader, create_tile_reader

TENSORBOARD_DIRECTORY_NAME = "tensorboard"


class MetricsWriter:
    """TensorBoard's own writer has a thread that ends at the first failed write, so this class appends the records."""

    def __init__(self, referee_directory: Path) -> None:
        self._path = referee_directory / TENSORBOARD_DIRECTORY_NAME / f"events.out.tfevents.{time.time():.6f}"
        self._byte_count = 0  # of the complete records

    def write_entry(self, state: RunState, entry: entries.Entry) -> None:
        """state includes entry."""
        if isinstance(entry, entries.StepSaved):
            scalars = {"run/tokens": state.token_count, "run/workers": entry.worker_count}
            if (summary := state.stages[0].history[-1]).update_root:
                scalars["run/learning_rate"] = summary.learning_rate
                scalars |= {"loss/training": entry.training_loss} if entry.training_loss else {}
            self.write_scalars(entry.step, scalars, entry.unix_time)
        elif isinstance(entry, entries.HeldoutMeasured):
            scalars = {f"loss/heldout_dataset_{item.dataset_index}": item.loss for item in entry.datasets[1:]}
            self.write_scalars(entry.step, {"loss/heldout": entry.loss, **scalars})
        elif isinstance(entry, entries.BenchmarksMeasured):
            self.write_scalars(entry.step, {f"benchmarks/{name}": score for name, score in entry.scores.items()})

    def write_scalars(self, step: int, scalars: Mapping[str, float], unix_time: float | None = None) -> None:
        """A full disk loses these scalars, but it stops neither the verdicts nor later scalars."""
        # These imports are not at the top, because every node of the testbed imports this module.
        from tensorboard.compat.proto.event_pb2 import Event
        from tensorboard.plugins.scalar.metadata import create_summary_metadata
        from tensorboard.summary.writer.record_writer import RecordWriter

        metadata = create_summary_metadata(display_name=None, description=None)
        values = [
            {"tag": tag, "tensor": {"dtype": "DT_FLOAT", "float_val": [value]}, "metadata": metadata}
            for tag, value in scalars.items()
        ]
        event = Event(wall_time=unix_time or time.time(), step=step, summary={"value": values})
        header = [] if self._byte_count else [Event(wall_time=event.wall_time, file_version="brain.Event:2")]
        with contextlib.suppress(OSError):
            self._path.parent.mkdir(exist_ok=True)
            with self._path.open("ab") as file:
                file.truncate(self._byte_count)
                for record in (*header, event):
                    RecordWriter(file).write(record.SerializeToString())
            self._byte_count = self._path.stat().st_size


def measure_norms(
    stages: Sequence[StageLayout],
    readers: Mapping[int, TileReader],
    parent_readers: Mapping[int, TileReader],
    tokens: Tokens,
    activations: Floats | None,
    gradient: Floats | None,
    precision: Precision = "fp32",
) -> tuple[Floats, dict[str, float]]:
    """Return the gradient before stages, and the L2 norms of each one's weights, update and gradient on tokens.

    The readers are by stage index. Without parent_readers, which read the previous step, there is no update norm.
    activations are those before stages and gradient that after them; each is None at its end of the model.
    Workers rescale gradients at every stage, so only this backward pass shows their true size. One stage is resident.
    """
    norms: dict[str, float] = {}

    def record_norm(name: str, stage: StageLayout, read_tile: TileReader, read_base: TileReader | None = None) -> None:
        def sum_squares(tile: Tile) -> float:
            values = read_tile(tile) - read_base(tile) if read_base else read_tile(tile)
            return float(np.square(values, dtype=np.float64).sum())

        square_sum = sum(map_tiles(sum_squares, stage.tiles))
        norms[f"{name}/stage_{stage.stage_index:02d}"] = square_sum**0.5

    def load_stage(stage: StageLayout) -> StageExecutor:
        executor = StageExecutor(stage, precision)
        executor.load_tiles(readers[stage.stage_index])
        return executor

    inputs: list[Floats | Tokens] = [tokens[:, :-1] if activations is None else activations]
    for stage in stages[:-1]:
        inputs.append(load_stage(stage).forward(inputs[-1]))
    for stage in reversed(stages):
        record_norm("weight_norm", stage, read_tile := readers[stage.stage_index])
        if parent_readers:
            record_norm("update_norm", stage, read_tile, parent_readers[stage.stage_index])
        executor, values = load_stage(stage), np.zeros(stage.parameter_count, np.float32)
        if gradient is None:
            gradient, _ = executor.backward_loss(np.asarray(inputs.pop(), np.float32), tokens[:, 1:], values)
        else:
            gradient = executor.backward(inputs.pop(), gradient, values)
        record_norm("gradient_norm", stage, create_tile_reader(values))
    return np.empty(0, np.float32) if gradient is None else gradient, norms
