"""A contribution is sampled like an update of the same hops, however many contributors and few tiles a stage has."""

from collections import Counter
from unittest import mock

import pytest

from swarmpipe.protocol.encoding import encode, pack_ids
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateStatement
from tests.verification.audit_harness import SUBJECT_ID, Harness

ROUND_COUNT = 2000


def count_contribution_checks(harness, contributor_ids=range(SUBJECT_ID, SUBJECT_ID + 400)):
    """Return by tile index the checks of SUBJECT_ID's contribution of one hop in ROUND_COUNT rounds."""
    update, counts = harness.submit(), Counter()
    replays, packed_ids = mock.Mock(), pack_ids(contributor_ids)
    replays.plan.contributors = {SUBJECT_ID: [(update.update_id, 1)]}
    for round_index in range(ROUND_COUNT):
        replays.plan.round_id = round_id = str(round_index).encode()
        harness.audits.follow_replays(replays)
        tiles = harness.stage.layout.tiles
        statements = [AggregateStatement(round_id, 1, tile.index, packed_ids, b"", b"", b"", b"") for tile in tiles]
        sampled = harness.audits.sampler.sample_contributions([Signed(103, encode(item), b"") for item in statements])
        counts.update(index for index, node_ids in sampled.items() if SUBJECT_ID in node_ids)
    return counts


@pytest.mark.parametrize("honest_count", [0, 1, 20, 150])
def test_contribution_is_checked_at_the_rate_of_the_escrow_formula(honest_count):
    harness = Harness()
    harness.sample_updates(honest_count)
    rate = count_contribution_checks(harness).total() / ROUND_COUNT
    assert rate == pytest.approx(min(1, 2 / (harness.get_credit().pending + 1)), rel=0.15, abs=0.01)


def test_tile_of_a_sampled_contribution_is_drawn_by_its_size():
    harness = Harness(audit_rate=1e-9, norm_gains=True)
    counts, layout = count_contribution_checks(harness), harness.stage.layout
    shares = [counts[tile.index] / ROUND_COUNT for tile in layout.tiles]
    assert shares == pytest.approx([tile.size / layout.parameter_count for tile in layout.tiles], abs=0.03)


def test_auditor_owes_no_contribution_that_the_aggregator_did_not_consume():
    assert not count_contribution_checks(Harness(), contributor_ids=[SUBJECT_ID + 1])
