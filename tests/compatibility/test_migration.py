"""Made-up logs, with the exports of 0.3.0, cover the events that the stored runs lack.

Each has 24 steps of random work, early and repeated passes, mismatches, forfeitures, flags, overturns, compensations
and restores. Some begin with steps under the rules of 0.2.0, which have waivers and no prices.
"""

import contextlib

import pytest

from swarmpipe.coordinator.leader.decisions import Leader
from swarmpipe.ledger.hops import iterate_hops
from swarmpipe.ledger.statements import create_node_rows
from swarmpipe.protocol.encoding import encode
from swarmpipe.runlog.entries import LOG_FORMAT_VERSION, LogUpgraded
from swarmpipe.runlog.replica import Replay, iterate_entries, load_state
from swarmpipe.storage.archive import Archive
from tests.compatibility.archives import assert_exports_unchanged, extract_archive

LOG_COUNT = 8


@pytest.fixture(params=range(LOG_COUNT))
def directory(tmp_path, request):
    return extract_archive("random-logs-ae0f47b", tmp_path) / f"log-{request.param}"


@pytest.fixture
def archive(directory):
    with contextlib.closing(Archive(directory / "coordinator-0/archive.sqlite")) as archive:
        yield archive


def test_exports_are_unchanged_before_and_after_a_new_snapshot(directory, archive):
    assert_exports_unchanged(directory)
    Replay(archive).save_snapshot()
    assert_exports_unchanged(directory)
    assert load_state(archive).needs_upgrade


def test_upgrade_voids_only_the_updates_with_an_open_audit(archive):
    state, earlier_hops = load_state(archive), list(iterate_hops(archive))
    assert not list(state.ledger.iterate_open_checks()), "a replay by this release would flag honest work"
    earlier_rows = create_node_rows(state)
    entry, _ = Leader(state, {}, 0.0).propose_entry(0.0, 0.0)
    assert entry == LogUpgraded(LOG_FORMAT_VERSION)
    archive.append_entries(state.entry_count, [encode(entry)])
    state = load_state(archive)
    assert not state.needs_upgrade
    assert not any(state.ledger.get_credit(node_id).open_audit_count for node_id in state.nodes)
    for earlier, row in zip(earlier_rows, create_node_rows(state), strict=True):
        assert (row.final, row.pending + row.unverified) == (earlier.final, earlier.pending + earlier.unverified)
    saved_work = [work for _, records in iterate_entries(archive) for record in records for work in record.work]
    sampled = {(work.node_id, item.sequence) for work in saved_work for item in work.updates if item.is_sampled}
    for earlier, hop in zip(earlier_hops, iterate_hops(archive), strict=True):
        is_open = (hop.node_id, hop.sequence) in sampled and (earlier.state, hop.verification) == ("pending", "sampled")
        assert (hop.state, hop.void_reason) == ("void", "unverified") if is_open else hop == earlier
