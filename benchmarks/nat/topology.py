"""Network namespaces that imitate homes behind NAT routers. Needs Linux, root, iproute2 and nftables.

    PREFIX-internet        a bridge with the address INTERNET_ADDRESS; run coordinators and relays here
    PREFIX-router-I        home I's router, with a public address on that bridge
    PREFIX-home-I          home I's machine; an "open" home has the public address itself and no router

No namespace has a route to the host or beyond it. Start a program in one with `ip netns exec NAME ...`, or call
testbed.namespaces.enter_namespace before opening sockets. To hold a topology until Ctrl-C:

    python -m benchmarks.nat.topology --prefix swarm open=4 preserving=14 symmetric=2
"""

import argparse
import os
import shutil
import signal
import subprocess
import sys
from dataclasses import dataclass

INTERNET_ADDRESS = "198.18.0.1"  # 198.18.0.0/15 is reserved for benchmarks

# kind -> (masquerade flags, verdict for unsolicited packets to the router)
ROUTER_KINDS = {
    "preserving": ("", "drop"),
    "symmetric": ("fully-random", "drop"),
    "rejecting": ("", "accept"),  # preserves ports, but its own TCP stack answers an early SYN with a reset
}
KINDS = ["open", *ROUTER_KINDS]
ROUTER_RULES = """
table ip router {{
    chain postrouting {{ type nat hook postrouting priority 100; oifname "wan" masquerade {}; }}
    chain input {{ type filter hook input priority 0; iifname "wan" {}; }}
}}
"""
PARTITION_RULES = """
table ip partition {
    chain prerouting { type filter hook prerouting priority -300; iifname "wan" drop; }
    chain postrouting { type filter hook postrouting priority 300; oifname "wan" drop; }
}
"""


@dataclass
class Home:
    kind: str
    namespace: str
    edge_namespace: str  # holds the interface "wan"
    public_address: str


def is_supported() -> bool:
    """Whether this process may create network namespaces."""
    if sys.platform != "linux" or os.geteuid() != 0 or not all(map(shutil.which, ["ip", "nft", "tc", "unshare"])):
        return False
    return subprocess.run(["unshare", "--net", "--mount", "true"], capture_output=True).returncode == 0


def run_in_namespace(namespace: str, *command: str, stdin: str = "") -> None:
    subprocess.run(["ip", "netns", "exec", namespace, *command], input=stdin, text=True, check=True)


def configure_interfaces(namespace: str, *lines: str) -> None:
    subprocess.run(["ip", "-n", namespace, "-batch", "-"], input="\n".join(lines), text=True, check=True)


class Topology:
    def __init__(self, prefix: str) -> None:
        self.prefix = prefix
        self.internet = f"{prefix}-internet"
        self.homes: list[Home] = []
        self._namespaces: list[str] = []
        self._address_count = 0

    def __enter__(self) -> "Topology":
        self._create_namespace(self.internet)
        lines = [
            "link add bridge0 address 02:00:00:00:00:01 type bridge",  # the default MAC address follows the ports
            f"address add {INTERNET_ADDRESS}/15 dev bridge0",
            "link set bridge0 up",
        ]
        configure_interfaces(self.internet, *lines)
        return self

    def __exit__(self, *exception: object) -> None:
        for namespace in self._namespaces:
            subprocess.run(["ip", "netns", "delete", namespace], check=True)

    def add_home(self, kind: str, upload_mbps: float | None = None) -> Home:
        """upload_mbps limits the uplink in the kernel, with a queue of 50 ms."""
        index = len(self.homes)
        namespace = self._create_namespace(f"{self.prefix}-home-{index}")
        edge = namespace if kind == "open" else self._create_namespace(f"{self.prefix}-router-{index}")
        home = Home(kind, namespace, edge, self._allocate_address())
        lines = [
            f"link add port{index} type veth peer name wan netns {edge}",
            f"link set port{index} master bridge0 up",
        ]
        configure_interfaces(self.internet, *lines)
        configure_interfaces(edge, f"address add {home.public_address}/15 dev wan", "link set wan up")
        if kind != "open":
            lines = ["address add 192.168.1.1/24 dev lan", "link set lan up"]
            configure_interfaces(edge, f"link add lan type veth peer name eth0 netns {namespace}", *lines)
            lines = ["address add 192.168.1.2/24 dev eth0", "link set eth0 up", "route add default via 192.168.1.1"]
            configure_interfaces(namespace, *lines)
            run_in_namespace(edge, "sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward")
            run_in_namespace(edge, "nft", "-f", "-", stdin=ROUTER_RULES.format(*ROUTER_KINDS[kind]))
        if upload_mbps is not None:
            qdisc = f"qdisc add dev wan root tbf rate {upload_mbps}mbit burst 16kb latency 50ms"
            run_in_namespace(edge, "tc", *qdisc.split())
        self.homes.append(home)
        return home

    def change_address(self, home: Home) -> None:
        """Give home a new public address, which silently breaks its connections."""
        home.public_address = self._allocate_address()
        lines = ["address flush dev wan", f"address add {home.public_address}/15 dev wan"]
        configure_interfaces(home.edge_namespace, *lines)

    def set_connected(self, home: Home, is_connected: bool) -> None:
        """Drop every packet between home and the others silently, or stop doing so."""
        rules = "delete table ip partition" if is_connected else PARTITION_RULES
        run_in_namespace(home.edge_namespace, "nft", "-f", "-", stdin=rules + "\n")

    def _allocate_address(self) -> str:
        self._address_count += 1
        return f"198.19.{self._address_count // 250}.{self._address_count % 250 + 1}"

    def _create_namespace(self, name: str) -> str:
        subprocess.run(["ip", "netns", "add", name], check=True)
        self._namespaces.append(name)
        configure_interfaces(name, "link set lo up")
        return name


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--prefix", default="swarmpipe")
    parser.add_argument("--upload-mbps", type=float)
    parser.add_argument("groups", nargs="+", metavar="KIND=COUNT", help=f"KIND is one of {', '.join(KINDS)}")
    arguments = parser.parse_args()
    groups = [group.partition("=")[::2] for group in arguments.groups]
    if not all(kind in KINDS and count.isdigit() for kind, count in groups):
        parser.error(f"expected KIND=COUNT with KIND in {KINDS}, got {arguments.groups}")
    stop_signals = {signal.SIGINT, signal.SIGTERM}
    signal.pthread_sigmask(signal.SIG_BLOCK, stop_signals)
    with Topology(arguments.prefix) as topology:
        print(topology.internet, "internet", INTERNET_ADDRESS)
        for kind, count in groups:
            for _ in range(int(count)):
                home = topology.add_home(kind, arguments.upload_mbps)
                print(home.namespace, kind, home.public_address, flush=True)
        signal.sigwait(stop_signals)


if __name__ == "__main__":
    main()
