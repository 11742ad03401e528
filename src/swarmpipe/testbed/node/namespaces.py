"""Linux network namespaces, in which benchmarks/nat runs nodes behind NAT routers."""

import ctypes

CLONE_NEWNET = 0x40000000


def enter_namespace(name: str) -> None:
    """Move the calling thread into a namespace. Sockets stay in the namespace in which they were created."""
    with open(f"/run/netns/{name}") as file:
        if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), f"cannot enter namespace {name}")
