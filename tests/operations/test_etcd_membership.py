"""`admin replace-coordinator` against real etcd members."""

import asyncio
import contextlib
import shutil
import subprocess

import pytest

from swarmpipe.data.writer import write_dataset
from swarmpipe.operations import provisioning
from swarmpipe.operations.etcd_files import get_client_tls
from swarmpipe.storage.etcd_client import EtcdClient
from tests.cli import deployment
from tests.cli.commands import get_error, run_command
from tests.cli.deployment import reserve_ports

pytestmark = pytest.mark.swarm


def write_first_key(coordinator, contact, role, directory):
    provisioning.write_credentials(coordinator, contact.node_id, role, 0, directory)


def test_running_member_is_kept_and_two_lost_members_of_five_are_replaced(tmp_path, monkeypatch):
    documents = (bytes([index]) * 4096 for index in range(100))
    write_dataset(tmp_path / "dataset", documents, vocabulary_size=256, tokenizer_json=None, heldout_fraction=0.3)
    monkeypatch.setattr(deployment, "PORT_COUNT", 21)
    monkeypatch.setattr(provisioning, "issue_credentials", write_first_key)  # No coordinator runs.
    lab, processes = tmp_path / "lab", {}

    def start_member(index):
        command, directory = ["etcd", "--config-file", "etcd/etcd.yaml"], lab / f"coordinator-{index}"
        processes[index] = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL, cwd=directory))
        stack.callback(processes[index].kill)

    def create_command(index, output_directory=None):
        output_directory = output_directory or lab / f"coordinator-{index}"
        return (
            "admin",
            "replace-coordinator",
            lab / "coordinator-4",
            "--index",
            index,
            "--output-directory",
            output_directory,
        )

    def wait_for_member(index):
        async def read_key():
            client = EtcdClient([f"https://127.0.0.1:{port + 4 * index + 1}"], get_client_tls(lab / "coordinator-4"))
            await client.call("kv/range", {"key": b"any"}, 90)
            await client.close()

        asyncio.run(read_key())

    with contextlib.ExitStack() as stack:
        port = reserve_ports(stack)
        addresses = [f"--coordinator=127.0.0.1:{port + 4 * index}" for index in range(5)]
        options = "--dataset", tmp_path / "dataset", "--model=tiny", "--stage-count=2", *addresses
        run_command("init", tmp_path / "run.toml", *options, f"--referee=127.0.0.1:{port + 20}")
        run_command("init", tmp_path / "run.toml", "--output-directory", lab)
        for action in (start_member, wait_for_member):
            for index in range(5):
                action(index)
        assert "needs no replacement" in get_error(*create_command(0, tmp_path / "unused"))

        for index in (0, 1):
            processes[index].kill()
            shutil.rmtree(lab / f"coordinator-{index}")
        assert "while that of coordinator 1 is down" in get_error(*create_command(0))
        for index in (1, 0):
            run_command(*create_command(index))
            start_member(index)
            wait_for_member(index)
    shutil.rmtree(lab)  # Each member preallocates 128 MB.
