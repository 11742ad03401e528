"""No statement of a microbatch is valid together with those of another run id."""

import pytest
from msgspec.structs import replace

from swarmpipe.protocol import hop_rules
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.protocol.secret import RunSecret
from swarmpipe.protocol.signing import Signer
from swarmpipe.protocol.work import Grant, Lease, Receipt
from swarmpipe.runlog.entries import RunRestored
from swarmpipe.runlog.reducers.entry import apply_entry
from swarmpipe.runtime.errors import ProtocolError
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_edges import list_checked_receipts

RUN_ID, PATH, SECRET, SIGNER = b"new run", pack_ids([100, 101]), RunSecret(bytes(32)), Signer(100, bytes(32))
TICKET = SECRET.sign_ticket(Lease(7, 3, 100, b"tokens", RUN_ID))
GRANT = Grant(7, 3, PATH, b"tokens", run_id=RUN_ID)
FORWARD = Receipt(7, 0, False, 3, pack_ids([100]), b"tokens", 3, b"", b"", b"", b"activation", run_id=RUN_ID)
BACKWARD = Receipt(7, 1, True, 3, PATH, b"tokens", 3, b"", b"activation", b"", b"gradient", run_id=RUN_ID)


def verify_ticket(run_id):
    hop_rules.verify_ticket(TICKET, replace(FORWARD, run_id=run_id), SECRET.grant_signer.public_key)


def verify_relabelled_ticket(run_id):
    ticket, receipt = replace(TICKET, run_id=run_id), replace(FORWARD, run_id=run_id)
    hop_rules.verify_ticket(ticket, receipt, SECRET.grant_signer.public_key)


def verify_path_link(run_id):
    signatures = hop_rules.sign_path_link(SIGNER, bytes(32), replace(TICKET, run_id=run_id), PATH, b"")
    hop_rules.verify_path_link(TICKET, PATH, signatures, 0, SIGNER.public_key)


def validate_gradient(run_id):
    hop_rules.validate_backward_receipt(replace(BACKWARD, run_id=run_id), 101, GRANT, 1)


def validate_attempt(run_id):
    hop_rules.validate_attempt(GRANT, replace(FORWARD, run_id=run_id))


def validate_source(run_id):
    source = SIGNER.sign(replace(FORWARD, run_id=run_id))
    hop_rules.validate_sources(replace(BACKWARD, source_ids=[source.compute_id()]), 101, [source], 2)


@pytest.mark.parametrize(
    "rule",
    [verify_ticket, verify_relabelled_ticket, verify_path_link, validate_gradient, validate_attempt, validate_source],
)
def test_statement_of_another_run_id_is_invalid(rule):
    rule(RUN_ID)
    with pytest.raises(ProtocolError):
        rule(b"")


@pytest.mark.parametrize("is_of_lost_history", [False, True])
def test_receipt_of_the_history_that_a_restore_has_lost_opens_no_check(is_of_lost_history):
    harness = Harness(max_staleness=2)
    apply_entry(state := harness.stage.state, RunRestored(1, b"new key", is_complete=False))
    receipt = harness.sign_receipt().read(Receipt)
    if not is_of_lost_history:
        receipt = replace(receipt, run_id=bytes.fromhex(state.backups.run_id))
    harness.consume_receipt(signed := harness.signers[SUBJECT_ID].sign(receipt))
    harness.save_step(3)
    assert list_checked_receipts(harness) == [signed] * (not is_of_lost_history)
