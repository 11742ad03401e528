"""Values derived from the run secret, which only coordinators and the referee hold."""

import hmac
from collections.abc import Sequence

import msgspec
from blake3 import blake3

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.save_receipt import SaveReceipt
from swarmpipe.protocol.signing import Signed, Signer
from swarmpipe.protocol.work import Grant, Lease, Ticket

PROBE_BATCH_COUNT = 256

SAVE_LABEL = "save in log format 4"  # An upgrade changes the record digests, so it must invalidate the receipts.


class RunSecret:
    """A keyed hash. Its results survive failover and cannot be predicted by workers."""

    def __init__(self, key: bytes) -> None:
        self._key = key
        self.grant_signer = Signer(0, self.derive("grant key"))

    def derive(self, purpose: str, *values: object) -> bytes:
        return blake3(encode((purpose, values)), key=self._key).digest()

    def sample(self, purpose: str, *values: object) -> float:
        """Return a uniform value in [0, 1)."""
        return int.from_bytes(self.derive(purpose, *values)[:6], "little") / 2**48

    def sign_ticket(self, lease: Lease) -> Ticket:
        return Ticket(lease.batch_id, lease.lease_step, self.grant_signer.sign(lease).signature, lease.run_id)

    def derive_tag_key(self, node_id: int) -> bytes:
        """Return the key of the tags on a worker's PathLinks, which only that worker and the lab know."""
        return self.derive("path tag key", node_id)

    def sign_grant(self, grant: Grant) -> Signed:
        return self.grant_signer.sign(msgspec.structs.replace(grant, tag=self.derive_grant_tag(grant)))

    def derive_grant_tag(self, grant: Grant) -> bytes:
        fields = grant.batch_id, grant.version, grant.path, grant.token_digest, grant.substitute_stages
        return self.derive("grant", *fields)[:16]

    def create_save_receipt(self, step: int, record_digests: Sequence[bytes]) -> SaveReceipt:
        digest = hash_bytes(b"".join(record_digests))
        return SaveReceipt(step, digest, self.derive(SAVE_LABEL, step, digest))

    def is_authentic(self, receipt: SaveReceipt) -> bool:
        """A restored lab has another secret, so it ignores the receipts of its predecessor."""
        return hmac.compare_digest(receipt.tag, self.derive(SAVE_LABEL, receipt.step, receipt.records_digest))

    def get_probe_index(self, batch_id: int, lease_step: int, probe_rate: float) -> int | None:
        """Return the held-out batch that this lease carries in place of training data, or None."""
        value = self.sample("probe", batch_id, lease_step)
        return int(value / probe_rate * PROBE_BATCH_COUNT) if value < probe_rate else None
