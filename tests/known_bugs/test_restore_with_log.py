"""What a restore changes although it has the whole log."""

import pytest

from swarmpipe.runlog import entries
from tests.verification.audit_harness import Harness


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="last-4: a restore ends every open audit")
def test_restore_keeps_the_pending_credit_of_a_node_with_an_open_audit():
    harness = Harness(audit_rate=1.0)
    harness.submit()
    harness.save_step()
    harness.stage.state.apply_entry(entries.RunRestored(10, covers_payouts=True))
    assert not harness.get_credit().void
