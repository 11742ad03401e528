"""Derives what a gradient was computed from, out of the passes that each node recorded of its batch."""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

import msgspec


class Pass(msgspec.Struct, frozen=True, gc=False):
    """One forward or backward pass of a batch, as the node that computed it recorded it."""

    node_id: int
    stage_index: int
    is_backward: bool
    weights_step: int
    lease_step: int
    path: tuple[int, ...]
    time: float


class Lineage(NamedTuple):
    version: int
    node_ids: frozenset[int]
    missing_stages: tuple[int, ...]  # those whose forward or backward pass no node recorded


class BatchTrace:
    """The recorded passes of one batch, over all of its leases and attempts."""

    def __init__(self, passes: Iterable[Pass], stage_count: int) -> None:
        self._stage_count = stage_count
        self._passes: defaultdict[tuple[int, bool], list[Pass]] = defaultdict(list)
        self._lineages: dict[tuple[int, tuple[int, ...]], list[Lineage]] = {}  # by lease step and path, then by stage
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
        key = gradient.lease_step, gradient.path
        if key not in self._lineages:
            self._lineages[key] = self._derive_sources(*key)
        version, node_ids, missing_stages = self._lineages[key][gradient.stage_index]
        if gradient.node_id not in node_ids:
            node_ids |= {gradient.node_id}
        return Lineage(min(version, gradient.weights_step), node_ids, missing_stages)

    def _derive_sources(self, lease_step: int, path: tuple[int, ...]) -> list[Lineage]:
        """Return, for each stage, the lineage of all forward passes and of the backward passes of later stages."""
        last_index = self._stage_count - 1
        keys = [(index, False) for index in range(last_index)] + [(index, True) for index in range(last_index, 0, -1)]
        version, node_ids, missing_stages = lease_step, frozenset(path), tuple[int, ...]()
        lineages = []
        for key in keys:
            sources = [item for item in self._passes[key] if item.lease_step == lease_step]
            if len(sources) > 1:
                sources = [item for item in sources if item.path == path[: len(item.path)]] or sources
            if sources:
                version = min(version, max([item.weights_step for item in sources]))
            else:
                missing_stages += (key[0],)
            for item in sources:
                if item.node_id not in node_ids:
                    node_ids |= {item.node_id}
            lineages.append(Lineage(version, node_ids, missing_stages))
        return lineages[::-1][: self._stage_count]
