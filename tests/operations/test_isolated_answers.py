"""Volunteers and account searches get no answer from a coordinator that cannot read the log."""

import pytest

from swarmpipe.dashboard.status import FindAccounts
from swarmpipe.operations.messages import DescribeRun
from swarmpipe.operations.volunteer_messages import FileAppeal, GetNodeAccount, LedgerStatement
from swarmpipe.protocol.signing import Signer
from swarmpipe.runlog import entries
from swarmpipe.runtime.errors import UnavailableError
from tests.promises import test_operator_reads
from tests.promises.test_operator_reads import MISSED_ENTRIES, TOKEN, ask_lagging_leader

STATEMENT = Signer(100, bytes(32)).sign(LedgerStatement())


@pytest.mark.parametrize(
    "message", [GetNodeAccount(STATEMENT), FileAppeal(STATEMENT), FindAccounts("ada"), DescribeRun(TOKEN, 0)]
)
def test_answer_needs_a_quorum(message):
    with pytest.raises(UnavailableError, match="no quorum"):
        ask_lagging_leader(message, "failing")


def test_invite_that_was_revoked_elsewhere_is_refused(monkeypatch):
    advance_state, (creation, _) = test_operator_reads.advance_state, MISSED_ENTRIES
    revocation = entries.InviteRevoked(creation.invite.invite_id)

    def create_state_with_invite(state, entry, records):
        return (
            advance_state(state, entry, records)
            if state
            else advance_state(advance_state(None, entry, []), creation, [])
        )

    monkeypatch.setattr(test_operator_reads, "advance_state", create_state_with_invite)
    monkeypatch.setattr(test_operator_reads, "MISSED_ENTRIES", [revocation])
    assert "revoked" in ask_lagging_leader(DescribeRun(TOKEN, 0)).rejection
