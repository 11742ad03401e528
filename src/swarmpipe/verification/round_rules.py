"""The validity of a round's statements. A receiver calls these before it acts, and a verifier calls them to flag."""

from collections.abc import Collection, Sequence

from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import Tile
from swarmpipe.optimization.contribution_format import parse_contribution
from swarmpipe.protocol.blobs import DIGEST_SIZE, hash_bytes
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateInput, AggregateStatement, ContributionStatement, ProofStatement
from swarmpipe.runtime.errors import ProtocolError

EMPTY_DIGEST = hash_bytes(b"")  # of a tile that gets a zero update


def get_repetition_id(round_id: bytes) -> bytes:
    """Return the id of the round that repeats this one after a flag. A contribution to either is valid in both."""
    return round_id[:-1] + bytes([round_id[-1] ^ 1])


def is_planned(statement: ContributionStatement, round_id: bytes, admitted: Sequence[tuple[bytes, int]]) -> bool:
    """admitted lists (update id, hop count) of its signer."""
    is_current = statement.round_id in (round_id, get_repetition_id(round_id))
    return is_current and bool(admitted) and statement.update_ids == [update_id for update_id, _ in admitted]


def read_proof(statement: Signed, proof: Signed | None, public_key: bytes) -> ProofStatement:
    """Raises ProtocolError unless the signer of statement, who has public_key, has signed proof for it."""
    if not proof or (result := proof.verify(ProofStatement, public_key)).statement_id != statement.compute_id():
        raise ProtocolError(f"a statement of node {statement.signer_id} lacks its proof")
    return result


def validate_contribution(
    config: RunConfig, tile: Tile, round_id: bytes, admitted: Sequence[tuple[bytes, int]], item: AggregateInput
) -> None:
    """Check an input whose signature is verified. admitted lists (update id, hop count) of its signer."""
    update_ids = [update_id for update_id, _ in admitted]
    round_ids, digest = (round_id, get_repetition_id(round_id)), hash_bytes(item.payload)
    expected = [ContributionStatement(key, tile.index, update_ids, digest) for key in round_ids]
    if (
        not admitted
        or item.statement.read(ContributionStatement) not in expected
        or item.hop_counts != [hop_count for _, hop_count in admitted]
    ):
        raise ProtocolError(
            f"the contribution of node {item.statement.signer_id} to tile {tile.index} "
            "does not match the admission plan"
        )
    parse_contribution(config, tile, item.payload)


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
