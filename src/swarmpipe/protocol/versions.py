"""Which releases can work together.

A release that adds a message, or a field with a default at the end of one, raises only WIRE_VERSION: older nodes
refuse the message and ignore the field. A signed statement never gains a field silently. Whatever every node must
understand stays unused until the run key min_wire_version has reached the version that added it.
"""

from swarmpipe.runtime.errors import UserError

WIRE_VERSION = 7
MIN_WIRE_VERSION = 7  # the oldest that this release still speaks
UPGRADE_ADVICE = "upgrade swarmpipe"  # Only an error that a later release resolves contains it.
DOWNGRADE_ADVICE = "upgrade the peer, or install its release here"


def find_version_conflict(peer_version: int, peer_min_version: int) -> str:
    """Return why this installation cannot work with the peer, or ""."""
    versions = f"the peer uses wire version {peer_version} and this installation uses {WIRE_VERSION}"
    if peer_version < MIN_WIRE_VERSION:
        return f"{versions}, which needs {MIN_WIRE_VERSION} or later: {DOWNGRADE_ADVICE}"
    if peer_min_version > WIRE_VERSION:
        return f"{versions}, but the peer needs {peer_min_version} or later: {UPGRADE_ADVICE}"
    return ""


def check_wire_version(min_wire_version: int) -> None:
    if min_wire_version > WIRE_VERSION:
        raise UserError(
            f"the run has min_wire_version={min_wire_version} and this installation uses {WIRE_VERSION}: "
            f"{UPGRADE_ADVICE}"
        )
