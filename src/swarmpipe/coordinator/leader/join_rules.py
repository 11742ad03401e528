"""Which JoinRequest of an admitted key the leader refuses."""

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.session_messages import JoinRequest
from swarmpipe.runlog.entries import NodeRecord
from swarmpipe.runlog.state import RunState

NEW_DIRECTORY_ADVICE = "join with an empty --directory"


def find_rejoin_rejection(state: RunState, node: NodeRecord, request: JoinRequest) -> str:
    """Return why node cannot work for the account and host that request names, or "". Neither can change."""
    if (invite := state.invites.get(hash_bytes(request.token))) is None:
        return "the invite is unknown; ask the operator for a new one"
    default_account = node.account if invite.invite_id == node.invite_id else invite.account
    if (account := request.account or default_account) != node.account:
        return (
            f"this directory is node {node.node_id}, which earns for account {node.account!r}; "
            f"to earn for account {account!r}, {NEW_DIRECTORY_ADVICE}"
        )
    if request.host_id not in ("", node.host_id):
        return (
            f"this directory is node {node.node_id}, which has host_id={node.host_id!r}; "
            f"for host_id={request.host_id!r}, {NEW_DIRECTORY_ADVICE}"
        )
    return ""
