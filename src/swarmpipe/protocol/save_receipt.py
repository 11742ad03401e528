"""The lab's statement that a step is saved. Workers keep the latest one, and show it when they register."""

from typing import Annotated

import msgspec

from swarmpipe.protocol.blobs import DIGEST_SIZE

Digest = Annotated[bytes, msgspec.Meta(max_length=DIGEST_SIZE)]


class SaveReceipt(msgspec.Struct, frozen=True, array_like=True):
    """Only the run secret makes or verifies one, so it proves the step to a lab whose own disks have lost it."""

    step: Annotated[int, msgspec.Meta(ge=0)]
    records_digest: Digest  # of the step's stage records
    tag: Digest
