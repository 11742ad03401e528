"""Roles and addresses of nodes."""

from typing import Literal

import msgspec

Role = Literal["worker", "coordinator", "referee", "relay", "admin", "portal", "anonymous"]
WORKERS: tuple[Role, ...] = ("worker",)
COORDINATORS: tuple[Role, ...] = ("coordinator",)

# Coordinator i has node id FIRST_COORDINATOR_ID + i; relay i has FIRST_RELAY_ID + i.
ANONYMOUS_ID = 0
FIRST_COORDINATOR_ID = 1
PORTAL_ID = 19
REFEREE_ID = 20
ADMIN_ID = 21
REFEREE_IDS = (REFEREE_ID, *range(22, 30))  # by index. Supervisors and the ledger name any of them REFEREE_ID
FIRST_RELAY_ID = 30
FIRST_WORKER_ID = 100
# Supervisor hosts count down from the workers' ids, and their certificates have the role "coordinator".
MAX_SUPERVISOR_HOST_COUNT = 32

# "open" accepts inbound connections; "punchable" is behind a port-preserving NAT; "relayed" behind a symmetric one.
Reachability = Literal["open", "punchable", "relayed"]


class Contact(msgspec.Struct, frozen=True, array_like=True):
    """How to reach a node. A node behind NAT stays connected to relay, which introduces peers to it."""

    node_id: int
    host: str
    port: int
    reachability: Reachability = "open"
    relay: "Contact | None" = None


def get_supervisor_host_id(index: int) -> int:
    return FIRST_WORKER_ID - 1 - index


def get_supervisor_host_index(node_id: int) -> int:
    return FIRST_WORKER_ID - 1 - node_id
