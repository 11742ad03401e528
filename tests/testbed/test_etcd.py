import asyncio
import socket
import subprocess
import sys
import time
from contextlib import ExitStack

import psutil
import pytest

from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.testbed.etcd.cluster import EtcdCluster, MemberAddress
from tests.storage.support import open_etcd_logs, retry_until_available, start_cluster


def wait_until(condition, timeout_s=60):
    deadline_s = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline_s, f"Condition is still false after {timeout_s=}"
        time.sleep(0.05)


def append_entry(url, index, entry):
    async def run():
        async with open_etcd_logs([url]) as (log,):
            assert await retry_until_available(log.append, index, entry)

    asyncio.run(run())


def read_entries(url):
    async def run():
        async with open_etcd_logs([url]) as (log,):
            return await retry_until_available(log.read, 0)

    return asyncio.run(run())


def has_leader(cluster, index):
    return "leader" in cluster.get_status(index)


def is_running(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def test_missing_executable_explains_installation(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(UserError, match="apt-get install etcd-server"):
        EtcdCluster(tmp_path)


def test_invalid_arguments_are_refused(tmp_path):
    with pytest.raises(UserError, match="3 or 5 members, got 4"):
        EtcdCluster(tmp_path, 4)
    with pytest.raises(UserError, match="local_index=1"):
        EtcdCluster(tmp_path, local_index=1)
    (tmp_path / "member-0" / "member").mkdir(parents=True)
    with pytest.raises(UserError, match="earlier etcd cluster"):
        EtcdCluster(tmp_path)


def test_startup_failures_name_the_cause(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        with pytest.raises(UserError, match="address already in use"):
            EtcdCluster(tmp_path, addresses=[MemberAddress("127.0.0.1", port, port)] * 3, local_index=0)
    with EtcdCluster(tmp_path, flags=["--election-timeout=1"]) as cluster:
        cluster.start_members()
        with pytest.raises(UnavailableError, match=r"member 0 exited.*election-timeout"):
            cluster.wait_until_ready()


def test_wiped_member_rejoins_under_a_new_id_only_with_a_quorum(tmp_path):
    with start_cluster(tmp_path) as cluster:
        append_entry(cluster.client_urls[0], 0, b"saved")
        old_id = cluster.get_status(0)["header"]["member_id"]
        cluster.kill_member(1)
        with pytest.raises(UnavailableError, match="Cannot replace etcd member 0"):
            cluster.replace_member(0, timeout_s=0)
        assert cluster.get_pid(0) is None
        cluster.restart_member(1)
        cluster.restart_member(0)
        cluster.kill_member(2)  # The quorum now needs the replacement's vote.
        append_entry(cluster.client_urls[0], 1, b"later")
        assert read_entries(cluster.client_urls[0]) == [b"saved", b"later"]
        assert cluster.get_status(0)["header"]["member_id"] != old_id


def test_one_way_partition_blocks_only_one_direction(tmp_path):
    with start_cluster(tmp_path, 5) as cluster:
        append_entry(cluster.client_urls[0], 0, b"first")
        leader_index = cluster.find_leader()
        sender_index, receiver_index = (leader_index + 1) % 5, (leader_index + 2) % 5
        others = set(range(5)) - {receiver_index}
        cluster.partition_members([sender_index], one_way=True)
        cluster.partition_members(others, [receiver_index], one_way=True)
        append_entry(cluster.client_urls[leader_index], 1, b"second")

        def get_revision(index):
            return int(cluster.get_status(index)["header"]["revision"])

        expected_revision = get_revision(leader_index)
        wait_until(lambda: get_revision(sender_index) == expected_revision)
        wait_until(lambda: not has_leader(cluster, receiver_index))
        assert get_revision(receiver_index) < expected_revision
        cluster.heal_partitions()
        assert read_entries(cluster.client_urls[receiver_index]) == [b"first", b"second"]


def test_members_started_separately_form_one_cluster(tmp_path):
    with ExitStack() as stack:

        def reserve_port():
            reservation = stack.enter_context(socket.socket())
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind(("127.0.0.1", 0))
            return reservation.getsockname()[1]

        addresses = [MemberAddress("127.0.0.1", reserve_port(), reserve_port()) for _ in range(3)]
        machines = [
            stack.enter_context(EtcdCluster(tmp_path / str(index), addresses=addresses, local_index=index))
            for index in range(3)
        ]
        for machine in machines:
            machine.start_members()
        urls = machines[0].client_urls
        append_entry(urls[0], 0, b"first")
        for machine in machines:
            machine.wait_until_ready()
            machine.partition_members([0])
        append_entry(urls[1], 1, b"second")
        wait_until(lambda: not has_leader(machines[0], 0))
        for machine in machines:
            machine.heal_partitions()
        machines[2].replace_member(2)
        assert read_entries(urls[0]) == read_entries(urls[2]) == [b"first", b"second"]


def test_members_exit_when_the_launcher_is_killed(tmp_path):
    script = """
import pathlib, sys
from swarmpipe.testbed.etcd.cluster import EtcdCluster
cluster = EtcdCluster(pathlib.Path(sys.argv[1]))
cluster.start_members()
cluster.pause_member(0)
print(flush=True)
sys.stdin.read()
"""
    command = [sys.executable, "-c", script, str(tmp_path)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as launcher:
        launcher.stdout.readline()
        children = psutil.Process(launcher.pid).children()
        launcher.kill()
    assert len(children) == 4
    wait_until(lambda: not any(map(is_running, children)))


def test_pause_returns_only_after_every_thread_has_stopped(tmp_path):
    with start_cluster(tmp_path) as cluster:
        member = psutil.Process(cluster.get_pid(0))
        for _ in range(100):
            cluster.resume_member(0)
            cluster.pause_member(0)
            assert {psutil.Process(thread.id).status() for thread in member.threads()} == {psutil.STATUS_STOPPED}
        cluster.pause_member(0)  # Neither a paused member nor a dead one blocks the call.
        member.kill()
        cluster.pause_member(0)
