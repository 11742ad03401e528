"""Which JoinRequest the run refuses because of the directory that it comes from."""

from swarmpipe.protocol.account_names import canonicalize_account_name
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.identity_messages import verify_join_request
from swarmpipe.protocol.session_messages import JoinRequest
from swarmpipe.runlog.entries import InviteChanged, InviteRecord, NodeRecord
from swarmpipe.runlog.state import RunState

NEW_DIRECTORY_ADVICE = "join with an empty --directory"


def names_other_account(request: JoinRequest, invite: InviteRecord) -> bool:
    return canonicalize_account_name(request.account or invite.account) != canonicalize_account_name(invite.account)


def find_rejoin_rejection(state: RunState, node: NodeRecord, request: JoinRequest) -> str:
    """Return why node cannot work for the account and host that request names, or "". Neither can change."""
    if (invite := state.invites.get(hash_bytes(request.token))) is None:
        return "the invite is unknown; ask the operator for a new one"
    if invite.invite_id in state.revoked_invite_ids and not state.get_rejection(node.node_id):
        return f"this invite was revoked; start node {node.node_id} with the one that it used last"
    if not invite.is_trusted:  # Otherwise the node would evade the revocation of its account or trusted invite.
        if names_other_account(request, invite):
            return f"only a trusted invite may choose an account; this one is for account {invite.account!r}"
        if (previous := state.invites.get(node.invite_id)) and previous.is_trusted:
            return f"this directory is node {node.node_id}, which needs a trusted invite; or {NEW_DIRECTORY_ADVICE}"
    default_account = node.account if invite.invite_id == node.invite_id else invite.account
    account = request.account or default_account
    if canonicalize_account_name(account) != canonicalize_account_name(node.account):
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


def propose_invite_change(state: RunState, node_id: int, request: JoinRequest) -> InviteChanged | None:
    """Return the entry that gives the node the invite of request. An excluded node keeps its own."""
    node, invite_id = state.nodes[node_id], hash_bytes(request.token)
    if invite_id == node.invite_id or state.get_rejection(node_id) or find_rejoin_rejection(state, node, request):
        return None
    return InviteChanged(node_id, invite_id)


def find_directory_rejection(state: RunState, invite: InviteRecord, request: JoinRequest) -> str:
    """Return why the key of request would get no session with a valid invite, or "". It admits nothing."""
    verify_join_request(request)
    if node := state.nodes.get(state.node_ids.get(request.public_key, -1)):
        return find_rejoin_rejection(state, node, request) or state.get_rejection(node.node_id)
    # A trusted invite may name another account.
    return "" if invite.is_trusted else state.get_limit_rejection(invite.account, invite.max_node_count)
