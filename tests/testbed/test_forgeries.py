import pytest

from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.runlog import entries
from swarmpipe.testbed.forgeries import Forgery, ForgeryTracker

BATCH_ID = 7
PATH = (100, 101, 102)


def create_records(step, node_ids):
    """Each node saves BATCH_ID and the next batch in its update 0."""
    update, dependencies = entries.SavedUpdate(0, b"", 0, [BATCH_ID, BATCH_ID + 1], False), pack_ids(node_ids)
    work = [[entries.NodeWork(node_id, 0, [update], 1.0, {})] for node_id in node_ids] or [[]]
    return [
        entries.StageRecord(index, step, b"", b"", b"", [], items, dependencies, [], entries.AuditOutcomes())
        for index, items in enumerate(work)
    ]


def list_falsified_hops(forgery, path=PATH, lease_step=0):
    tracker = ForgeryTracker([forgery])
    tracker.follow_entry(None, create_records(lease_step, ()))
    tracker.follow_entry(entries.BatchesLeased([BATCH_ID, BATCH_ID + 1], b""), [])
    saved = tracker.follow_entry(None, create_records(lease_step + 1, path))
    return [(item.node_id, item.batch_id) for item in saved if item.is_falsified]


@pytest.mark.parametrize(
    ("value", "identity", "expected"),
    [
        ("activation", {"batch_id": BATCH_ID}, [(100, 7), (101, 7), (102, 7)]),
        ("gradient", {"batch_id": BATCH_ID}, [(100, 7), (101, 7)]),
        ("hop", {"batch_id": BATCH_ID}, [(101, 7)]),
        ("update", {"sequence": 0}, [(101, 7), (101, 8)]),
        ("update", {"sequence": 1}, []),
        ("contribution", {}, [(101, 7), (101, 8)]),
    ],
)
def test_forgery_reaches_the_hops_that_consumed_it(value, identity, expected):
    assert list_falsified_hops(Forgery(101, 1, value, 0, **identity)) == expected


@pytest.mark.parametrize("options", [{"path": (100, 103, 102)}, {"lease_step": 3}])
def test_another_attempt_at_a_forged_batch_is_not_falsified(options):
    assert list_falsified_hops(Forgery(101, 1, "activation", 0, batch_id=BATCH_ID), **options) == []


def test_equivocated_gradient_falsifies_only_the_earlier_stages():
    assert list_falsified_hops(Forgery(101, 1, "gradient", 0, is_equivocated=True, batch_id=BATCH_ID)) == [(100, 7)]
