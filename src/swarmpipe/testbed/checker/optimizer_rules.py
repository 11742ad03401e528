"""Traces which nodes' contributions and aggregates are in each outer optimizer state, from the log alone."""

from collections.abc import Collection, Iterable

from swarmpipe.runlog.entries import StageRecord
from swarmpipe.testbed.checker.findings import Findings, Promise, Rule


class OptimizerRules:
    """Sets of node ids are bit masks. Unlike the coordinator, this follows each tile and forgets nothing at a flag."""

    def __init__(self, findings: Findings) -> None:
        self._findings = findings
        self._sources: dict[int, dict[tuple[int, bytes], int]] = {}  # by stage, then by tile index and state root

    def check_record(self, record: StageRecord, flagged_ids: Collection[int]) -> None:
        previous, sources = self._sources.get(record.stage_index, {}), {}
        flagged_mask = _create_mask(flagged_ids)
        step_mask = _create_mask(work.node_id for work in record.work if work.updates)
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
            elif (parent_mask := previous.get((index, tile.parent_state_root), 0)) & flagged_mask:
                self._findings.add_violation(
                    Promise.CREDIT_AND_EXCLUSION,
                    f"{subject} applies optimizer state with work of the flagged node "
                    f"{(parent_mask & flagged_mask).bit_length() - 1}",
                )
            sources[index, tile.state_root] = parent_mask | step_mask | 1 << tile.aggregator_id
        self._sources[record.stage_index] = sources


def _create_mask(node_ids: Iterable[int]) -> int:
    return sum(1 << node_id for node_id in set(node_ids))
