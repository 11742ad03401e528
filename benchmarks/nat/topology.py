"""Network namespaces that imitate homes behind NAT routers. Needs Linux, root, iproute2, nftables and miniupnpd.

    PREFIX-internet        a bridge with the address INTERNET_ADDRESS; run coordinators and relays here
    PREFIX-router-I        home I's router, with a public address on that bridge
    PREFIX-home-I          home I's machine; an "open" home has the public address itself and no router

A router with "+upnp" runs miniupnpd. One with "+ipv6" also routes IPv6, and admits only replies.
No namespace has a route to the host or beyond it. Start a program in one with `ip netns exec NAME ...`, or call
testbed.namespaces.enter_namespace before opening sockets. To hold a topology until Ctrl-C:

    python -m benchmarks.nat.topology --prefix swarm open=4 preserving=10 preserving+upnp=4 symmetric+ipv6=2
"""

import argparse
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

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
FEATURES = ["upnp", "ipv6"]
IPV6_RULES = """
table ip6 firewall {
    chain forward { type filter hook forward priority 0; iifname "wan" ct state != established drop; }
}
"""
UPNP_RULES = """
table inet filter {
    chain miniupnpd { }
    chain prerouting_miniupnpd { }
    chain postrouting_miniupnpd { }
    chain prerouting { type nat hook prerouting priority -100; jump prerouting_miniupnpd; }
}
"""
# miniupnpd refuses to work with a reserved public address. It only reports ext_ip, and no packet goes there.
UPNP_SETTINGS = """
ext_ifname=wan
ext_ip=11.0.0.1
listening_ip=lan
enable_natpmp=no
secure_mode=yes
uuid=00000000-0000-0000-0000-000000000001
"""
OLD_ADDRESS_RULES = """
table ip old_addresses {{
    chain prerouting {{ type filter hook prerouting priority -300; ip daddr {} drop; }}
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
    if (
        sys.platform != "linux"
        or os.geteuid() != 0
        or not all(map(shutil.which, ["ip", "nft", "tc", "unshare", "miniupnpd"]))
    ):
        return False
    return subprocess.run(["unshare", "--net", "--mount", "true"], capture_output=True).returncode == 0


def run_in_namespace(namespace: str, *command: str, stdin: str = "") -> str:
    return subprocess.check_output(["ip", "netns", "exec", namespace, *command], input=stdin, text=True)


def configure_interfaces(namespace: str, *lines: str) -> None:
    subprocess.run(["ip", "-n", namespace, "-batch", "-"], input="\n".join(lines), text=True, check=True)


class Topology:
    def __init__(self, prefix: str) -> None:
        self.prefix = prefix
        self.internet = f"{prefix}-internet"
        self.homes: list[Home] = []
        self._namespaces: list[str] = []
        self._address_count = 0
        self._stack = contextlib.ExitStack()

    def __getstate__(self) -> dict:
        """A copy in another process does not own the daemons."""
        return {**vars(self), "_stack": None}

    def __enter__(self) -> "Topology":
        self._create_namespace(self.internet)
        lines = [
            "link add bridge0 address 02:00:00:00:00:01 type bridge",  # the default MAC address follows the ports
            f"address add {INTERNET_ADDRESS}/15 dev bridge0",
            "address add 2001:db8::1/64 dev bridge0 nodad",
            "link set bridge0 up",
        ]
        configure_interfaces(self.internet, *lines)
        return self

    def __exit__(self, *exception: object) -> None:
        self._stack.close()
        for namespace in self._namespaces:
            subprocess.run(["ip", "netns", "delete", namespace], check=True)

    def add_home(self, description: str, upload_mbps: float | None = None) -> Home:
        """description is KIND[+FEATURE...]. upload_mbps limits the uplink in the kernel, with a queue of 50 ms."""
        kind, *features = description.split("+")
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
            if "upnp" in features:
                self._start_upnp(edge)
            if "ipv6" in features:
                self._route_ipv6(home, index + 2)
        if upload_mbps is not None:
            qdisc = f"qdisc add dev wan root tbf rate {upload_mbps}mbit burst 16kb latency 50ms"
            run_in_namespace(edge, "tc", *qdisc.split())
        self.homes.append(home)
        return home

    def change_address(self, home: Home) -> None:
        """Give home a new public address, which silently breaks its connections.

        The kernel deletes the NAT entries of the old address asynchronously and forwards their packets until then.
        """
        rules = OLD_ADDRESS_RULES.format(home.public_address)
        run_in_namespace(home.edge_namespace, "nft", "-f", "-", stdin=rules)
        home.public_address = self._allocate_address()
        lines = ["address flush dev wan", f"address add {home.public_address}/15 dev wan"]
        configure_interfaces(home.edge_namespace, *lines)

    def set_connected(self, home: Home, is_connected: bool) -> None:
        """Drop every packet between home and the others silently, or stop doing so."""
        rules = "delete table ip partition" if is_connected else PARTITION_RULES
        run_in_namespace(home.edge_namespace, "nft", "-f", "-", stdin=rules + "\n")

    def _start_upnp(self, router: str) -> None:
        run_in_namespace(router, "nft", "-f", "-", stdin=UPNP_RULES)
        directory = Path(self._stack.enter_context(tempfile.TemporaryDirectory()))
        (directory / "settings").write_text(UPNP_SETTINGS)
        log_path = directory / "log"
        command = [
            "ip",
            "netns",
            "exec",
            router,
            "miniupnpd",
            "-d",
            "-f",
            directory / "settings",
            "-P",
            directory / "pid",
        ]
        with log_path.open("w") as log:
            process = self._stack.enter_context(subprocess.Popen(command, stderr=log))
        self._stack.callback(process.kill)
        while not run_in_namespace(router, "ss", "-Huln", "sport = 1900"):
            if process.poll() is not None:
                raise RuntimeError(f"miniupnpd exited: {log_path.read_text()}")

    def _route_ipv6(self, home: Home, number: int) -> None:
        wan, prefix, router = f"2001:db8::{number:x}", f"2001:db8:{number:x}::", home.edge_namespace
        for namespace in (self.internet, router):
            run_in_namespace(namespace, "sh", "-c", "echo 1 > /proc/sys/net/ipv6/conf/all/forwarding")
        run_in_namespace(router, "nft", "-f", "-", stdin=IPV6_RULES)
        configure_interfaces(self.internet, f"route add {prefix}/64 via {wan}")
        lines = [f"address add {wan}/64 dev wan nodad", f"address add {prefix}1/64 dev lan nodad"]
        configure_interfaces(router, *lines, "route add ::/0 via 2001:db8::1")
        configure_interfaces(
            home.namespace, f"address add {prefix}2/64 dev eth0 nodad", f"route add ::/0 via {prefix}1"
        )

    def _allocate_address(self) -> str:
        self._address_count += 1
        return f"198.19.{self._address_count // 250}.{self._address_count % 250 + 1}"

    def _create_namespace(self, name: str) -> str:
        subprocess.run(["ip", "netns", "add", name], check=True)
        self._namespaces.append(name)
        configure_interfaces(name, "link set lo up")
        run_in_namespace(name, "sh", "-c", "echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad")
        return name


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--prefix", default="swarmpipe")
    parser.add_argument("--upload-mbps", type=float)
    parser.add_argument("groups", nargs="+", metavar="KIND[+FEATURE]=COUNT", help=f"KIND is one of {', '.join(KINDS)}")
    arguments = parser.parse_args()
    groups = [group.partition("=")[::2] for group in arguments.groups]
    for description, count in groups:
        kind, *features = description.split("+")
        if not (kind in KINDS and set(features) <= set(FEATURES) and count.isdigit()):
            parser.error(f"expected a kind in {KINDS}, features in {FEATURES} and a count, got {description}={count}")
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
