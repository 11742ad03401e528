"""The limit on a backlog counts only the checks of passes, so those of tiles and contributions can accumulate."""

import pytest

from swarmpipe.protocol.work import AggregateStatement
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_checks import start_round

ROUND_COUNT = 20
TILE_COUNT = 8


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a backlog counts only the checks with hops")
def test_open_checks_of_tiles_are_bounded_or_pause_their_subject():
    """The auditors answer nothing, and no timeout passes. The bound is the tiles of twelve rounds."""
    harness = Harness(audit_rate=1.0)
    for round_index in range(ROUND_COUNT):
        start_round(harness, {})
        statements = [
            AggregateStatement(b"round", 1, index, b"", bytes([round_index]), b"", b"state", b"payload")
            for index in range(TILE_COUNT)
        ]
        harness.audits.on_aggregates(b"round", list(map(harness.signers[SUBJECT_ID].sign, statements)))
        harness.save_step()
    assert harness.get_credit().open_audit_count <= 12 * TILE_COUNT or SUBJECT_ID in harness.audits.excluded_ids
