"""The one rule that decides whether a step is saved. Otherwise saving waits; there is no degraded mode."""

from collections.abc import Mapping

from swarmpipe.runlog.messages import StagePrepared
from swarmpipe.runlog.state import RunState


def can_commit(state: RunState, prepared: Mapping[int, StagePrepared]) -> bool:
    """prepared has the latest message of each stage's supervisor, by stage index."""
    indices = range(state.config.model.stage_count)
    return all(index in prepared for index in indices) and not any(find_blocker(state, prepared[i]) for i in indices)


def find_blocker(state: RunState, prepared: StagePrepared) -> str:
    """Return why one stage's part of the next step may not be committed, or ""."""
    record, stored = prepared.record, prepared.stored
    if record is None:
        return "its round has no result"
    if fault := state.find_record_fault(record):  # three hosts, no flagged dependency, no stale or repeated batch
        return fault
    if node_ids := {tile.aggregator_id for tile in record.tiles} - {0, *prepared.passed_ids}:
        return f"the tiles of node {min(node_ids)} have not passed a replay"
    expected = record.stage_index, record.step, state.next_learning_rate, record.update_root
    if stored is None or not stored.weights_root or stored.candidate.get_key() != expected:
        return f"the store does not have step {record.step}"
    if stored.weights_root != record.weights_root:
        return f"a referee has computed another weights root for step {record.step}"
    return ""
