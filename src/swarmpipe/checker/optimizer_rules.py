"""Traces which nodes' contributions and aggregates are in each outer optimizer state, from the log alone."""

from collections import defaultdict
from collections.abc import Collection, Iterable

from swarmpipe.checker.findings import Findings, Promise, Rule
from swarmpipe.runlog.entries import Entry, FlagOverturned, NodesFlagged, StageRecord


class NodeMasks:
    """Encodes sets of one stage's nodes as bit masks, whose length does not depend on the nodes of other stages."""

    def __init__(self) -> None:
        self.flagged_mask = 0
        self._bit_indices: dict[int, int] = {}

    def create_mask(self, node_ids: Iterable[int], flagged_ids: Collection[int]) -> int:
        mask = 0
        for node_id in node_ids:
            mask |= 1 << self._bit_indices.setdefault(node_id, len(self._bit_indices))
            if node_id in flagged_ids:
                self.set_flag(node_id, True)
        return mask

    def set_flag(self, node_id: int, is_flagged: bool) -> None:
        if (index := self._bit_indices.get(node_id)) is not None:
            self.flagged_mask = self.flagged_mask & ~(1 << index) | is_flagged << index

    def find_flagged_id(self, mask: int) -> int | None:
        flagged_mask = mask & self.flagged_mask
        return list(self._bit_indices)[flagged_mask.bit_length() - 1] if flagged_mask else None


class OptimizerRules:
    """Unlike the coordinator, this follows each tile and forgets nothing at a flag."""

    def __init__(self, findings: Findings) -> None:
        self._findings = findings
        self._sources: dict[int, dict[tuple[int, bytes], int]] = {}  # by stage, then by tile index and state root
        self._masks: defaultdict[int, NodeMasks] = defaultdict(NodeMasks)  # by stage

    def follow_entry(self, entry: Entry) -> None:
        for masks in self._masks.values():
            if isinstance(entry, FlagOverturned):
                masks.set_flag(entry.node_id, False)
            for flag in entry.flags if isinstance(entry, NodesFlagged) else ():
                masks.set_flag(flag.node_id, True)

    def check_record(self, record: StageRecord, flagged_ids: Collection[int]) -> None:
        previous, sources = self._sources.get(record.stage_index, {}), {}
        if not previous:
            self._masks.pop(record.stage_index, None)
        masks, equal_masks = self._masks[record.stage_index], dict[int, int]()  # Most tiles share one object.
        step_mask = masks.create_mask((work.node_id for work in record.work if work.updates), flagged_ids)
        for index, tile in enumerate(record.tiles):
            for root in tile.list_roots():
                if (index, root) in previous:
                    sources[index, root] = previous[index, root]
            if not tile.aggregator_id:
                continue
            subject = f"tile {index} of stage {record.stage_index} in step {record.step}"
            if tile.parent_state_root and (index, tile.parent_state_root) not in previous:
                self._findings.add_violation(Rule.NO_UNCHECKED_STATE, f"{subject} starts from an uncommitted state")
                parent_mask = 0
            elif flagged_id := masks.find_flagged_id(parent_mask := previous.get((index, tile.parent_state_root), 0)):
                self._findings.add_violation(
                    Promise.CREDIT_AND_EXCLUSION,
                    f"{subject} applies optimizer state with work of the flagged node {flagged_id}",
                )
            mask = parent_mask | step_mask | masks.create_mask([tile.aggregator_id], flagged_ids)
            sources[index, tile.state_root] = equal_masks.setdefault(mask, mask)
        self._sources[record.stage_index] = sources
