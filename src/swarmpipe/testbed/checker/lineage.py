"""Derives what a gradient was computed from, out of the passes that each node recorded of its batch."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

from swarmpipe.testbed.checker.observations import Pass


@dataclass
class Lineage:
    version: int
    node_ids: set[int]
    missing_stages: list[int]  # those whose forward or backward pass no node recorded


class BatchTrace:
    """The recorded passes of one batch, over all of its leases and attempts."""

    def __init__(self, passes: Iterable[Pass], stage_count: int) -> None:
        self._stage_count = stage_count
        self._passes: defaultdict[tuple[int, bool], list[Pass]] = defaultdict(list)
        for item in passes:
            self._passes[item.stage_index, item.is_backward].append(item)

    @property
    def has_reached_last_stage(self) -> bool:
        return bool(self._passes[self._stage_count - 2, False] or self._passes[self._stage_count - 1, True])

    def list_gradients(self, node_id: int, stage_index: int) -> list[Pass]:
        return [item for item in self._passes[stage_index, True] if item.node_id == node_id]

    def derive_lineage(self, gradient: Pass) -> Lineage:
        """Use each pass's own node and weights step. No claimed version is read.

        The claimed path only selects among several attempts at one stage. If it matches none of them, it omits a
        dependency, and all of them count.
        """
        lineage = Lineage(min(gradient.lease_step, gradient.weights_step), {gradient.node_id}, [])
        forward_keys = [(stage_index, False) for stage_index in range(self._stage_count - 1)]
        backward_keys = [(stage_index, True) for stage_index in range(gradient.stage_index + 1, self._stage_count)]
        for key in forward_keys + backward_keys:
            attempts = [item for item in self._passes[key] if item.lease_step == gradient.lease_step]
            sources = [item for item in attempts if item.path == gradient.path[: len(item.path)]] or attempts
            if sources:
                lineage.version = min(lineage.version, max(item.weights_step for item in sources))
                lineage.node_ids.update(item.node_id for item in sources)
            else:
                lineage.missing_stages.append(key[0])
        return lineage
