"""The window of a round's messages in an emulation."""

import math

from swarmpipe.model.layout import StageLayout
from swarmpipe.optimization.contribution_format import get_contribution_size
from swarmpipe.protocol.round_schedule import MAX_AGGREGATOR_COUNT
from swarmpipe.testbed.emulation.link import EmulatedLink
from swarmpipe.worker.averaging.sender import compute_window_bytes


def compute_emulated_window_bytes(link: EmulatedLink, layout: StageLayout, upload_rate: float) -> int:
    """Return a window that admits the same share of a contribution as in the emulated model.

    upload_rate is that of the endpoint. With an unscaled window, a replica encodes all tiles at once, and sends them
    in the order of their aggregators. A stage with few tiles keeps that window, since each tile exceeds the scaled one.
    """
    if len(layout.tiles) < MAX_AGGREGATOR_COUNT:
        return compute_window_bytes(upload_rate)
    emulated_bytes = link.contribution_weight * get_contribution_size(layout)
    share = compute_window_bytes(upload_rate * link.tensor_weight) / emulated_bytes
    return math.ceil(share * layout.parameter_count * layout.config.optimizer.contribution_bits / 8)
