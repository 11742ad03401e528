import msgspec
import pytest

from swarmpipe.protocol import audit_messages, peer_messages, session_messages
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.signing import Signed, Signer
from swarmpipe.protocol.work import Receipt
from swarmpipe.testbed.cheaters.mutation import Mutator, is_well_formed, list_subclasses, read_statement

SIGNER, PARTNER, STRANGER = (Signer(node_id, bytes([node_id]) * 32) for node_id in (100, 101, 102))
MESSAGE_TYPES = [
    message_type
    for message_type in list_subclasses(peer_messages.Message)
    if message_type.__module__ in {module.__name__ for module in (audit_messages, peer_messages, session_messages)}
    and "Welcome" not in message_type.__name__ + str(msgspec.structs.fields(message_type))  # it needs a valid RunConfig
]


def create_mutator(seed, rule_fraction, keys):
    return Mutator(seed, rule_fraction, {signer.node_id: signer.sign for signer in (SIGNER, PARTNER)}, keys.append)


def create_instance(struct_type):
    return create_mutator(0, 0.0, []).create_value(msgspec.inspect.type_info(struct_type))


@pytest.mark.parametrize("message_type", MESSAGE_TYPES, ids=lambda message_type: message_type.__name__)
def test_every_field_gets_another_value(message_type):
    message, changed_names = create_instance(message_type), set()
    for seed in range(40):
        mutated = create_mutator(seed, 0.7, []).mutate_struct(message)
        encode(mutated)
        changed_names |= {
            name for name in message.__struct_fields__ if getattr(mutated, name) != getattr(message, name)
        }
    assert changed_names == set(message.__struct_fields__)


@pytest.mark.parametrize("signer", [SIGNER, PARTNER, STRANGER], ids=["own", "partner", "stranger"])
def test_nested_statement_is_signed_again_with_a_key_of_the_coalition(signer):
    receipt, changed_names = create_instance(Receipt), set()
    public_keys = {known.node_id: known.public_key for known in (SIGNER, PARTNER)}
    for seed in range(300):
        keys = []
        signed: Signed = create_mutator(seed, 0.2, keys).mutate_struct(signer.sign(receipt))
        mutated = read_statement(signed)
        if mutated and signed.signer_id in public_keys and all(".body." in key for key in keys):
            assert signed.verify(Receipt, public_keys[signed.signer_id]) and is_well_formed(signed)
            assert signed.signer_id == signer.node_id or signer is STRANGER
            changed_names |= {
                name for name in Receipt.__struct_fields__ if getattr(mutated, name) != getattr(receipt, name)
            }
    assert changed_names == set(Receipt.__struct_fields__)


def test_seed_determines_the_mutations():
    message = create_instance(peer_messages.Forward)
    first, second, other = (encode(create_mutator(seed, 0.5, []).mutate_struct(message)) for seed in (1, 1, 2))
    assert first == second != other
