import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from swarmpipe.protocol import peer_messages, session_messages
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import decode, pack_ids
from swarmpipe.protocol.hop_rules import validate_backward_receipt, validate_forward_receipt
from swarmpipe.protocol.invite import Invite, format_invite, parse_invite
from swarmpipe.protocol.signing import Signer
from swarmpipe.protocol.weights_tree import create_proof, hash_weight_tile, is_proof_valid
from swarmpipe.protocol.work import Grant, Receipt
from swarmpipe.runtime.errors import ProtocolError, UserError

FORWARD = Receipt(7, 0, False, 3, pack_ids([100]), b"tokens", 3, b"", b"", b"", b"output")
GRANT = Grant(7, 3, pack_ids([100, 101]), b"tokens", [])
BACKWARD = Receipt(7, 1, True, 3, GRANT.path, b"tokens", 4, b"", b"output", b"", b"gradient")
MESSAGE_TYPES = [
    value
    for module in (peer_messages, session_messages)
    for value in vars(module).values()
    if isinstance(value, type) and issubclass(value, peer_messages.Message)
]
VALUES = st.recursive(
    st.none() | st.booleans() | st.integers(-(2**63), 2**64 - 1) | st.floats() | st.binary() | st.text(), st.lists
)


def test_signature_binds_signer_content_and_type():
    signer, other = Signer(100, b"a" * 32), Signer(101, b"b" * 32)
    signed = signer.sign(GRANT)
    assert signed.verify(Grant, signer.public_key) == GRANT
    altered = msgspec.structs.replace(signed, body=signer.sign(msgspec.structs.replace(GRANT, batch_id=8)).body)
    for candidate, statement_type, key in ((signed, Grant, other), (altered, Grant, signer), (signed, Receipt, signer)):
        with pytest.raises(ProtocolError):
            candidate.verify(statement_type, key.public_key)


def test_linked_receipts_are_accepted():
    assert validate_forward_receipt(FORWARD, 100, 1, b"tokens") is None
    assert validate_backward_receipt(BACKWARD, 101, GRANT, 1) is None


@pytest.mark.parametrize(
    "changes",
    [
        {"version": 4},
        {"path": pack_ids([101])},
        {"batch_id": 8},
        {"token_digest": b""},
        {"is_backward": False},
        {"path": pack_ids([100, 101, 7])},
        {"stage_index": 2},
    ],
)
def test_gradient_cannot_be_relabelled(changes):
    with pytest.raises(ProtocolError):
        validate_backward_receipt(msgspec.structs.replace(BACKWARD, **changes), 101, GRANT, 1)


@settings(derandomize=True, max_examples=500, deadline=None)
@given(st.sampled_from(MESSAGE_TYPES), st.binary() | VALUES.map(msgspec.msgpack.encode))
def test_decoder_returns_the_type_or_a_protocol_error(message_type, data):
    try:
        message = decode(data, message_type)
    except ProtocolError as error:
        assert message_type.__name__ in str(error)
    else:
        assert type(message) is message_type


def test_storage_proof_needs_the_challenged_leaf():
    tiles = [np.random.default_rng(seed).bytes(40_000) for seed in range(3)]
    tile_roots = b"".join(map(hash_weight_tile, tiles))
    challenge, root = session_messages.StorageChallenge(b"round", 1, 2), hash_bytes(tile_roots)
    proof = create_proof(challenge, tile_roots, tiles[1])
    assert is_proof_valid(challenge, proof, root)
    assert not is_proof_valid(msgspec.structs.replace(challenge, leaf_index=1), proof, root)
    assert not is_proof_valid(challenge, create_proof(challenge, tile_roots, tiles[0]), root)


def test_invite_survives_line_wrapping_and_rejects_truncation():
    invite = Invite([Contact(1, "lab.example", 7400)], b"f" * 32, b"t" * 16)
    text = format_invite(invite)
    assert parse_invite(f" {text[:40]}\r\n{text[40:]}\n") == invite
    for length in range(len(text) - 1):
        with pytest.raises(UserError, match="invite"):
            parse_invite(text[:length])
