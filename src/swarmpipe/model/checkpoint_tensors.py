"""The tensors of a Hugging Face checkpoint, as views of a stage's flat parameters."""

from collections.abc import Iterator
from typing import NamedTuple

from swarmpipe.model.layout import StageLayout
from swarmpipe.runtime.arrays import Floats


class CheckpointTensor(NamedTuple):
    """The checkpoint holds offset + factor * parameters."""

    name: str
    parameters: Floats
    offset: float = 0.0
    factor: float = 1.0


def list_checkpoint_tensors(layout: StageLayout, weights: Floats) -> Iterator[CheckpointTensor]:
    model = layout.config.model
    for matrix in layout.matrices:
        rows = weights[matrix.start : matrix.stop].reshape(matrix.row_count, matrix.column_count)
        if matrix.kind == "gain":
            yield CheckpointTensor(matrix.name, rows[0], offset=1.0)
        elif not matrix.has_experts:
            yield CheckpointTensor(matrix.name, rows)
        else:
            prefix, projection, _ = matrix.name.rsplit(".", 2)
            for index, band in enumerate(rows.reshape(model.expert_count, -1, model.width)):
                if projection == "down_proj":
                    yield CheckpointTensor(f"{prefix}.{index}.down_proj.weight", band.T, factor=model.routing_scale)
                else:
                    yield CheckpointTensor(f"{prefix}.{index}.gate_proj.weight", band[: model.expert_width])
                    yield CheckpointTensor(f"{prefix}.{index}.up_proj.weight", band[model.expert_width :])
