"""Runs etcd members as child processes and injects faults into them."""

import http.client
import itertools
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Collection, Sequence
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, Self

import msgspec

from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.testbed.etcd.proxy import ProxyConfig, Route

DEFAULT_FLAGS = (
    # Half of etcd's default timers; journal/log.md compares both.
    "--heartbeat-interval=50",
    "--election-timeout=500",
    # A member that returns from a partition or a pause does not depose a healthy leader.
    "--pre-vote=true",
    # The leader keeps this many Raft entries in memory; the default is 100,000.
    "--snapshot-count=10000",
    # The check refuses additions for 5 s after any reconnection. Adding a learner cannot cost the quorum.
    "--strict-reconfig-check=false",
)
_LOOPBACK = "127.0.0.1"
_REQUEST_TIMEOUT_S = 2.0
_POLL_INTERVAL_S = 0.05


class MemberAddress(NamedTuple):
    host: str  # An IPv4 address of the member's machine that the other machines can reach.
    client_port: int
    peer_port: int


class EtcdCluster:
    """The members of one cluster that run on this machine. Methods block and may be called from any thread."""

    def __init__(
        self,
        directory: Path,
        member_count: int = 3,
        *,
        addresses: Sequence[MemberAddress] | None = None,
        local_index: int | None = None,
        flags: Sequence[str] = DEFAULT_FLAGS,
    ) -> None:
        """Prepare member_count members on free loopback ports, or only member local_index of addresses."""
        executable = shutil.which("etcd")
        if executable is None:
            raise UserError(
                "Running 3 or 5 coordinators needs etcd 3.4 or later, which is not on PATH. Install it with "
                "`apt-get install etcd-server` (Debian, Ubuntu) or `conda install -c conda-forge etcd`."
            )
        member_count = member_count if addresses is None else len(addresses)
        if member_count not in (3, 5):
            raise UserError(f"An etcd cluster needs 3 or 5 members, got {member_count}")
        if addresses is None and any(directory.glob("member-*/member")):
            raise UserError(f"{directory} holds the data of an earlier etcd cluster; choose an empty directory")
        if local_index not in ([None] if addresses is None else range(member_count)):
            raise UserError(f"local_index={local_index} must be given with addresses and be an index into them")
        directory.mkdir(parents=True, exist_ok=True)
        self.directory = directory
        self.local_indices = list(range(member_count)) if local_index is None else [local_index]
        self._command = [executable, *flags]
        self._resources = ExitStack()
        self._addresses = addresses or [
            MemberAddress(_LOOPBACK, self._reserve_port(), self._reserve_port()) for _ in range(member_count)
        ]
        self.client_urls = [f"http://{address.host}:{address.client_port}" for address in self._addresses]
        self._peer_urls = [f"http://{address.host}:{address.peer_port}" for address in self._addresses]
        self._member_ports = {index: self._reserve_port() for index in self.local_indices}
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        self._wiped_indices: set[int] = set()
        self._blocked_pairs: set[tuple[int, int]] = set()
        self._lock = threading.RLock()
        self._replacement_lock = threading.Lock()  # etcd allows one learner at a time.
        self._start_proxy()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def start_members(self) -> None:
        """Start every local member without waiting. A member with an empty directory joins a new cluster."""
        for index in self.local_indices:
            self._spawn_member(index, self._peer_urls, "new")

    def wait_until_ready(self, timeout_s: float = 60) -> None:
        """Return once every started local member completes a linearizable read."""
        deadline_s = time.monotonic() + timeout_s
        for index in list(self._processes):
            self._retry_request(index, deadline_s, partial(self._check_quorum, index))

    def get_pid(self, index: int) -> int | None:
        """Return the process id of the member, or None if it is not running."""
        process = self._processes.get(index)
        return process.pid if process is not None and process.poll() is None else None

    def get_status(self, index: int) -> dict[str, Any]:
        """Return the member's reply to etcd's Status request."""
        return self._call_member(index, "maintenance/status", {})

    def find_leader(self) -> int:
        """Return the index of the member that considers itself the leader, in the highest term."""
        terms = {}
        for index in range(len(self._addresses)):
            try:
                status = self.get_status(index)
            except UnavailableError:
                continue
            if status.get("leader") == status["header"]["member_id"]:
                terms[index] = int(status["raftTerm"])
        if not terms:
            raise UnavailableError("No etcd member is the leader")
        return max(terms, key=terms.__getitem__)

    def kill_member(self, index: int) -> None:
        with self._lock:
            if (process := self._processes.pop(index, None)) is not None:
                process.kill()
                process.wait()

    def pause_member(self, index: int) -> None:
        """Return once every thread of the member has stopped. Until one handles SIGSTOP, the others serve requests."""
        with self._lock, suppress(ChildProcessError):  # Another thread can reap a member that exited.
            self._send_signal(index, signal.SIGSTOP)
            if (pid := self.get_pid(index)) is not None:
                os.waitid(os.P_PID, pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume_member(self, index: int) -> None:
        with self._lock:
            self._send_signal(index, signal.SIGCONT)

    def restart_member(self, index: int) -> None:
        """Kill the member if it runs and start it from its disk, without waiting. A wiped member is replaced."""
        if index in self._wiped_indices:
            self.replace_member(index)
        else:
            self._spawn_member(index, self._peer_urls, "new")  # etcd ignores both values once it has a log.

    def replace_member(self, index: int, timeout_s: float = 60) -> None:
        """Kill the member, wipe its disk, and return once it votes again under a new member id.

        The old id is removed, since a member that forgot its votes and entries would break Raft. The new one is a
        non-voting learner until it has caught up. If the other members have no quorum within timeout_s, this raises
        UnavailableError and the member stays down.
        """
        self._wipe_member(index)
        deadline_s = time.monotonic() + timeout_s
        other_indices = [other for other in range(len(self._addresses)) if other != index]
        with self._replacement_lock:
            for contact_index in itertools.cycle(other_indices):
                try:
                    self._join_as_learner(index, contact_index, deadline_s)
                    self._wiped_indices.discard(index)
                    return
                except UnavailableError as error:
                    self._wipe_member(index)
                    if time.monotonic() > deadline_s or self._proxy.poll() is not None:
                        raise UnavailableError(f"Cannot replace etcd member {index}: {error}") from error
                    time.sleep(_POLL_INTERVAL_S)

    def partition_members(
        self, senders: Collection[int], receivers: Collection[int] | None = None, *, one_way: bool = False
    ) -> None:
        """Silently block peer traffic between senders and receivers (default: all others), besides earlier blocks.

        one_way blocks only the direction from senders to receivers. Client ports stay reachable. A proxy sees the
        connections that its own members accept, so in a multi-machine cluster every machine makes the same call.
        """
        if receivers is None:
            receivers = set(range(len(self._addresses))).difference(senders)
        pairs = set(itertools.product(senders, receivers))
        if not one_way:
            pairs.update(itertools.product(receivers, senders))
        with self._lock:
            self.set_blocked_pairs(self._blocked_pairs | pairs)

    def heal_partitions(self) -> None:
        self.set_blocked_pairs(())

    def set_blocked_pairs(self, pairs: Collection[tuple[int, int]]) -> None:
        """Replace all blocks with pairs of (sender index, receiver index)."""
        with self._lock:
            self._blocked_pairs = set(pairs)
            self._send_proxy_line(self._blocked_pairs)

    def close(self) -> None:
        """Kill the members and the proxy. Directories and logs remain."""
        with self._lock:
            for index in self.local_indices:
                self.kill_member(index)
            self._resources.close()

    def _reserve_port(self) -> int:
        """Keep a free port bound without listening: etcd can then bind it, but the kernel never assigns it again."""
        reservation = self._resources.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind((_LOOPBACK, 0))
        return int(reservation.getsockname()[1])

    def _start_proxy(self) -> None:
        routes = [
            Route(index, self._addresses[index].host, self._addresses[index].peer_port, member_port)
            for index, member_port in self._member_ports.items()
        ]
        command = [sys.executable, "-m", "swarmpipe.testbed.etcd.proxy"]
        with (self.directory / "proxy.log").open("ab") as log:
            self._proxy = subprocess.Popen(
                command, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, process_group=0
            )
        self._resources.enter_context(self._proxy)
        self._resources.callback(self._proxy.kill)
        try:
            self._send_proxy_line(ProxyConfig(self._peer_urls, routes))
        except BaseException:
            self.close()
            raise

    def _send_proxy_line(self, message: object) -> None:
        assert self._proxy.stdin is not None and self._proxy.stdout is not None
        self._proxy.stdin.write(msgspec.json.encode(message) + b"\n")
        if not self._proxy.stdout.readline():
            raise UserError(f"The etcd proxy exited: {_describe_log(self.directory / 'proxy.log')}")

    def _spawn_member(self, index: int, peer_urls: Collection[str], cluster_state: str) -> None:
        members = [f"member-{other}={url}" for other, url in enumerate(self._peer_urls) if url in peer_urls]
        command = [
            *self._command,
            f"--name=member-{index}",
            f"--data-dir={self.directory / f'member-{index}'}",
            f"--listen-client-urls={self.client_urls[index]}",
            f"--advertise-client-urls={self.client_urls[index]}",
            f"--listen-peer-urls=http://{_LOOPBACK}:{self._member_ports[index]}",
            f"--initial-advertise-peer-urls={self._peer_urls[index]}",
            f"--initial-cluster={','.join(members)}",
            f"--initial-cluster-state={cluster_state}",
        ]
        with self._lock, self._get_log_path(index).open("ab") as log:
            if self._proxy.poll() is not None:
                raise UnavailableError(f"Cannot start etcd member {index}: the cluster is closed")
            self.kill_member(index)
            self._processes[index] = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=self._proxy.pid
            )

    def _wipe_member(self, index: int) -> None:
        with self._lock:
            self.kill_member(index)
            self._wiped_indices.add(index)
            if (data_directory := self.directory / f"member-{index}").exists():
                shutil.rmtree(data_directory)

    def _join_as_learner(self, index: int, contact_index: int, deadline_s: float) -> None:
        peer_url = self._peer_urls[index]
        self._check_quorum(contact_index)  # The member list alone may be stale.
        for member in self._call_member(contact_index, "cluster/member/list", {})["members"]:
            if peer_url in member["peerURLs"]:
                self._call_member(contact_index, "cluster/member/remove", {"ID": member["ID"]})
        reply = self._call_member(contact_index, "cluster/member/add", {"peerURLs": [peer_url], "isLearner": True})
        self._spawn_member(index, [member["peerURLs"][0] for member in reply["members"]], "existing")
        self._retry_request(index, deadline_s, lambda: self._promote_learner(reply["member"]["ID"], contact_index))

    def _promote_learner(self, member_id: str, contact_index: int) -> None:
        """etcd refuses the promotion until the learner has caught up, and again after a promotion's reply was lost."""
        for member in self._call_member(contact_index, "cluster/member/list", {})["members"]:
            if member["ID"] == member_id and member.get("isLearner"):
                self._call_member(contact_index, "cluster/member/promote", {"ID": member_id})

    def _retry_request(self, index: int, deadline_s: float, send_request: Callable[[], object]) -> None:
        """Repeat send_request until it succeeds, deadline_s passes or member index exits."""
        while True:
            try:
                send_request()
                return
            except UnavailableError as error:
                if self.get_pid(index) is None:
                    reason = _describe_log(self._get_log_path(index))
                    raise UnavailableError(f"etcd member {index} exited: {reason}") from error
                if time.monotonic() > deadline_s:
                    raise
            time.sleep(_POLL_INTERVAL_S)

    def _check_quorum(self, index: int) -> None:
        self._call_member(index, "kv/range", {"key": b"quorum"})

    def _call_member(self, index: int, method: str, request: object) -> dict[str, Any]:
        host, port, _ = self._addresses[index]
        try:
            with closing(http.client.HTTPConnection(host, port, timeout=_REQUEST_TIMEOUT_S)) as connection:
                connection.request("POST", f"/v3/{method}", msgspec.json.encode(request))
                response = connection.getresponse()
                content = response.read()
        except (OSError, http.client.HTTPException) as error:
            raise UnavailableError(f"etcd member {index} did not answer {method}: {error}") from error
        if response.status != 200:
            raise UnavailableError(f"etcd member {index} refused {method}: {content.decode(errors='replace')}")
        return msgspec.json.decode(content, type=dict[str, Any])

    def _send_signal(self, index: int, signal_number: int) -> None:
        if (process := self._processes.get(index)) is not None:
            process.send_signal(signal_number)

    def _get_log_path(self, index: int) -> Path:
        return self.directory / f"member-{index}.log"


def _describe_log(path: Path) -> str:
    last_line = path.read_text(errors="replace").strip().rpartition("\n")[2]
    return f"{last_line} (see {path})"
