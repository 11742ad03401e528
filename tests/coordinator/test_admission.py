"""A grant is consumed by its first submission, and only admitted updates are sampled."""

import pytest

from swarmpipe.protocol.audit_messages import AuditAssignment
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.protocol.session_messages import StageView
from swarmpipe.protocol.work import Grant, UpdateHeader
from swarmpipe.runlog import entries
from swarmpipe.runlog.reducers.entry import apply_entry
from tests.coordinator.test_supervisor import CONFIG, Stage
from tests.verification.audit_harness import create_submission


@pytest.fixture
def stage():
    """Node 100 has submitted batch 0 under sequence 1."""
    stage = Stage()
    stage.commit_first_step()
    stage.state.batches.open_lease(0, [1, 2])
    return stage


def submit_update(stage, sequence, paths):
    """Submit an update of node 100 with the given path for each batch id, and return its refusal."""
    dependencies = pack_ids(sorted({node_id for path in paths.values() for node_id in path}))
    header = UpdateHeader(0, sequence, 0, list(paths), dependencies, b"", b"", CONFIG.model.arithmetic)
    grants = [stage.context.secret.sign_grant(Grant(key, 0, pack_ids(path), b"")) for key, path in paths.items()]
    stage.supervisor.handle(100, create_submission(stage.signers[100], header, grants))
    return stage.supervisor.members[100].submitted[sequence].refusal


@pytest.mark.parametrize("is_saved", [False, True])
def test_copies_of_an_update_are_refused_and_cause_no_check(stage, is_saved):
    if is_saved:
        stage.state.batches.mark_saved(0, [0])
    stage.sent.clear()
    assert {submit_update(stage, sequence, {0: [100]}) for sequence in range(2, 200)} == {"duplicate_batch"}
    assert not stage.take_messages(AuditAssignment)


def test_valid_hop_is_admitted_again_only_after_its_update_is_lost(stage):
    assert submit_update(stage, 2, {1: [100, 103], 2: [100]}) is None
    assert submit_update(stage, 3, {2: [100]}) == "duplicate_batch"
    apply_entry(stage.state, entries.NodesFlagged([entries.Flag(103, "", b"")]))
    assert submit_update(stage, 4, {1: [100, 103]}) == "flagged_dependency"
    assert submit_update(stage, 5, {2: [100]}) is None
    assert submit_update(stage, 6, {2: [100]}) == "duplicate_batch"


@pytest.mark.parametrize("is_saved", [False, True])
def test_node_learns_which_batch_of_its_refused_update_is_taken(stage, is_saved):
    if is_saved:
        stage.state.batches.mark_saved(0, [1])
    else:
        header = UpdateHeader(0, 1, 0, [1], pack_ids([101]), b"", b"", CONFIG.model.arithmetic)
        grant = stage.context.secret.sign_grant(Grant(1, 0, pack_ids([101]), b""))
        stage.supervisor.handle(101, create_submission(stage.signers[101], header, [grant]))
    stage.advance_time(0.25)
    stage.sent.clear()
    assert submit_update(stage, 2, {1: [100], 2: [100]}) == "duplicate_batch"
    stage.advance_time(0.25)
    assert [(key, view.reassigned_batch_ids) for key, view in stage.take_messages(StageView)] == [(100, [1])]
    assert submit_update(stage, 3, {2: [100]}) is None
