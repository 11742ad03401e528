"""The validity of a round's statements. A receiver calls these before it acts, and a verifier calls them to flag."""

from collections.abc import Collection, Sequence

from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import Tile
from swarmpipe.optimization.contribution_format import validate_contribution_payload
from swarmpipe.protocol.blobs import DIGEST_SIZE, Blob, hash_bytes
from swarmpipe.protocol.encoding import encode, unpack_ids
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateInput, AggregateStatement, ContributionStatement, ProofStatement
from swarmpipe.runtime.errors import ProtocolError

EMPTY_DIGEST = hash_bytes(b"")  # of a tile that gets a zero update
REPETITION_COUNTER_SIZE = 4  # bytes at the end of a round id


def get_repetition_id(first_round_id: bytes, repetition_count: int = 1) -> bytes:
    """Return the id of a round that flags have repeated repetition_count times. No two attempts share an id."""
    suffix = int.from_bytes(first_round_id[-REPETITION_COUNTER_SIZE:]) ^ repetition_count
    return get_round_prefix(first_round_id) + suffix.to_bytes(REPETITION_COUNTER_SIZE)


def get_round_prefix(round_id: bytes) -> bytes:
    """Return the part of an id that a round shares with its repetitions. A contribution to one is valid in all."""
    return round_id[:-REPETITION_COUNTER_SIZE]


def is_planned(statement: ContributionStatement, round_id: bytes, admitted: Sequence[tuple[bytes, int]]) -> bool:
    """admitted lists (update id, hop count) of its signer."""
    is_current = get_round_prefix(statement.round_id) == get_round_prefix(round_id)
    return is_current and bool(admitted) and statement.update_ids == [update_id for update_id, _ in admitted]


def read_proof(statement: Signed, proof: Signed | None, public_key: bytes) -> ProofStatement:
    """Raises ProtocolError unless the signer of statement, who has public_key, has signed proof for it."""
    if not proof or (result := proof.verify(ProofStatement, public_key)).statement_id != statement.compute_id():
        raise ProtocolError(f"a statement of node {statement.signer_id} lacks its proof")
    return result


def get_exact_root(statement: AggregateStatement) -> bytes:
    """Return the sketches_root of the proof that opens every input of statement."""
    return Blob([encode([None] * len(unpack_ids(statement.contributor_ids)))]).root


def validate_contribution(
    config: RunConfig, tile: Tile, round_id: bytes, admitted: Sequence[tuple[bytes, int]], item: AggregateInput
) -> None:
    """Check an input whose signature is verified. admitted lists (update id, hop count) of its signer."""
    statement = item.statement.read(ContributionStatement)
    expected = ContributionStatement(statement.round_id, tile.index, statement.update_ids, hash_bytes(item.payload))
    if (
        not is_planned(statement, round_id, admitted)
        or statement != expected
        or item.hop_counts != [hop_count for _, hop_count in admitted]
    ):
        raise ProtocolError(
            f"the contribution of node {item.statement.signer_id} to tile {tile.index} "
            "does not match the admission plan"
        )
    validate_contribution_payload(config, tile, item.payload)


def validate_aggregate(statement: AggregateStatement, admitted_ids: Collection[int]) -> None:
    """Check what needs none of the data that the statement commits to."""
    contributor_ids, index = unpack_ids(statement.contributor_ids), statement.tile_index
    if len(set(contributor_ids).intersection(admitted_ids)) != len(contributor_ids):
        raise ProtocolError(f"tile {index} repeats a contributor or includes one that was not admitted")
    if any(
        len(root) != DIGEST_SIZE for root in (statement.inputs_root, statement.state_root, statement.payload_digest)
    ):
        raise ProtocolError(f"tile {index} has an inputs_root, state_root or payload_digest of the wrong size")
    if (statement.payload_digest == EMPTY_DIGEST) == bool(contributor_ids):
        raise ProtocolError(f"tile {index} has {len(contributor_ids)} contributors, which contradicts its payload")
