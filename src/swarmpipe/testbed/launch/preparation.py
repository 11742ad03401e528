"""Creates a run directory: the dataset, the lab's identities, its ports and the workers' invite."""

import ipaddress
import random
import secrets
import shutil
import socket
from collections.abc import Sequence
from pathlib import Path

import msgspec

from swarmpipe.data.dataset import Dataset
from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.model.pretrained import PretrainedModel
from swarmpipe.operations.provisioning import add_supervisor_host
from swarmpipe.protocol.invite import Invite, format_invite
from swarmpipe.replication.initial_step import store_initial_weights
from swarmpipe.runlog.lab_directories import AUTHORITY_DIRECTORY_NAME, Address, LabDirectory, create_lab_directories
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.storage.files import create_directory, sync_directory, write_durably
from swarmpipe.testbed import layout
from swarmpipe.testbed.layout import Manifest
from swarmpipe.testbed.plan import NodePlan, create_plan, get_coordinator_name
from swarmpipe.testbed.s3_server import STORE_URL, find_executable
from swarmpipe.testbed.scenario import Scenario
from swarmpipe.transport.certificates import CertificateAuthority

LOOPBACK = "127.0.0.1"
DEFAULT_BASE_PORT = 9000
# Below Linux's ephemeral range, so that no outgoing connection takes the port of a node that is restarting.
RANDOM_PORTS = range(16384, 32768)


def parse_addresses(text: str, machine_count: int) -> list[str]:
    """Expand a comma-separated list, or a pattern in which {index} stands for the machine index."""
    if "{index}" in text:
        return [text.replace("{index}", str(index)) for index in range(machine_count)]
    addresses = text.replace(",", " ").split()
    if len(addresses) != machine_count or len(set(addresses)) != machine_count:
        raise UserError(
            f"--addresses has {len(set(addresses))} distinct values; expected machine_count={machine_count}"
        )
    return addresses


def get_listen_host(address: str) -> str:
    """Launchers on loopback addresses share a machine and its ports, so each binds only its own address."""
    try:
        return address if ipaddress.ip_address(address).is_loopback else "0.0.0.0"
    except ValueError:
        return "0.0.0.0"


def check_port(host: str, port: int) -> None:
    try:
        socket.create_server((host, port)).close()
    except OSError as error:
        raise UserError(f"cannot listen on {host}:{port}: {error.strerror}; free it or set --base-port") from error


def _claim_port(port: int) -> None:
    """Bind a name that only one process can hold, until this one exits. The port itself stays free for its node."""
    with socket.socket(socket.AF_UNIX) as claim:
        claim.bind(f"\0swarmpipe-port-{port}")
        claim.detach()


def find_free_ports(port_count: int) -> list[int]:
    """A concurrent run never gets the same ports: its coordinator could otherwise use this run's etcd."""
    ports = []
    for port in random.SystemRandom().sample(RANDOM_PORTS, 1000):
        try:
            check_port(LOOPBACK, port)
            _claim_port(port)
        except (UserError, OSError):
            continue
        ports.append(port)
        if len(ports) == port_count:
            return ports
    raise UserError(f"found no {port_count} free ports from {RANDOM_PORTS.start} to {RANDOM_PORTS.stop - 1}")


def prepare_lab(
    directory: Path, scenario: Scenario, addresses: Sequence[str], base_port: int | None, relays: Sequence[Address] = ()
) -> Manifest:
    """Write the lab's directories and the manifest into an empty directory. base_port=None selects free ports."""
    plan = create_plan(scenario, len(addresses))
    count, referee_count = scenario.swarm.coordinator_count, scenario.swarm.referee_count
    lab_port_count = 3 * count + referee_count + scenario.swarm.supervisor_count
    ports = find_free_ports(lab_port_count) if base_port is None else range(base_port, base_port + lab_port_count)
    if base_port is not None and not 1024 <= base_port <= 65535 - lab_port_count - len(plan.nodes):
        raise UserError(f"base_port={base_port} must be from 1024 to {65535 - lab_port_count - len(plan.nodes)}")
    if scenario.swarm.store == "s3":
        find_executable()
        if len(addresses) > 1:
            raise UserError("swarm.store='s3' starts a server on loopback, so it needs a run on one machine")
    vocabulary_size = 256 if scenario.dataset is None else Dataset.open(scenario.dataset).vocabulary_size
    config = scenario.create_run_config(vocabulary_size)
    if len(addresses) == 1:
        for port in ports:
            check_port(LOOPBACK, port)
    if config.model.initial_weights and scenario.dataset:
        PretrainedModel(config.model.initial_weights).check_tokenizer(Dataset.open(scenario.dataset).tokenizer_json)
    layout.create_empty_directory(directory)
    config = store_initial_weights(config, directory / layout.LAB_DIRECTORY_NAME)
    hosts = [addresses[node.machine_index] for node in plan.nodes.values() if node.role in ("coordinator", "referee")]
    lab_addresses, etcd_ports = list(zip(hosts, ports, strict=False)), ports[len(hosts) :]
    create_lab_directories(
        directory / layout.LAB_DIRECTORY_NAME,
        config,
        layout.get_dataset_location(directory, scenario),
        lab_addresses[:count],
        lab_addresses[count : count + referee_count],
        relays,
        store=STORE_URL if scenario.swarm.store == "s3" else "",
    )
    for node in map(plan.nodes.__getitem__, plan.get_names("supervisor")):
        create_supervisor_directory(directory, node, (addresses[node.machine_index], ports[-1 - node.index]))
    admin = LabDirectory.open(layout.get_node_directory(directory, layout.ADMIN_NAME))
    authority_directory = layout.get_node_directory(directory, get_coordinator_name(0)) / AUTHORITY_DIRECTORY_NAME
    fingerprint = CertificateAuthority.load(authority_directory).fingerprint
    invite = format_invite(Invite(admin.description.coordinators, fingerprint, secrets.token_bytes(16)))
    write_durably(admin.path / layout.INVITE_FILE_NAME, [invite.encode()], private=True)
    manifest = Manifest(
        run_id=secrets.token_hex(8),
        scenario=scenario,
        addresses=list(addresses),
        etcd_ports=[(etcd_ports[i], etcd_ports[count + i]) for i in range(count)] if count > 1 else [],
        first_worker_port=0 if base_port is None else base_port + lab_port_count,
    )
    layout.save_manifest(directory, manifest)
    return manifest


def create_supervisor_directory(directory: Path, node: NodePlan, address: Address) -> None:
    coordinator_directory = layout.get_node_directory(directory, get_coordinator_name(0))
    add_supervisor_host(
        coordinator_directory, node.index, address, layout.get_node_directory(directory, node.name), is_new_lab=True
    )


def install_lab(directory: Path, prepared_directory: Path, machine_index: int) -> Manifest:
    """Copy this machine's part of a directory that prepare_lab wrote for several machines."""
    manifest = msgspec.structs.replace(layout.load_manifest(prepared_directory), machine_index=machine_index)
    if not 0 <= machine_index < len(manifest.addresses):
        raise UserError(f"machine_index={machine_index} must be from 0 to {len(manifest.addresses) - 1}")
    layout.create_empty_directory(directory)
    for node in create_plan(manifest.scenario, len(manifest.addresses)).nodes.values():
        if node.role != "worker" and node.machine_index == machine_index:
            _copy_node_directory(prepared_directory, directory, node.name)
    _copy_node_directory(prepared_directory, directory, layout.ADMIN_NAME)
    layout.save_manifest(directory, manifest)
    return manifest


def prepare_dataset(directory: Path, manifest: Manifest) -> None:
    """Write the default corpus if the scenario names no dataset and this machine runs a lab node."""
    scenario = manifest.scenario
    if (
        scenario.dataset is None
        and manifest.machine_index < scenario.swarm.coordinator_count + scenario.swarm.referee_count
    ):
        location = scenario.run.get("initial_weights")
        encoder = None if location is None else PretrainedModel(location).create_encoder()
        prepare_stdlib_corpus(Path(layout.get_dataset_location(directory, scenario)), encoder)


def redirect_events(directory: Path, manifest: Manifest, events_directory: Path) -> None:
    """Link the history and each node's events, which are never fsynced, to files that a real power loss spares."""
    layout.create_empty_directory(events_directory)
    (directory / layout.HISTORY_FILE_NAME).symlink_to(events_directory / layout.HISTORY_FILE_NAME)
    for node in create_plan(manifest.scenario, len(manifest.addresses)).nodes.values():
        if node.machine_index == manifest.machine_index:
            node_directory = layout.get_node_directory(directory, node.name)
            create_directory(node_directory)
            (node_directory / EVENTS_FILE_NAME).symlink_to(events_directory / f"{node.name}.jsonl")
            sync_directory(node_directory)
    sync_directory(directory)


def read_invite(directory: Path) -> str:
    return (layout.get_node_directory(directory, layout.ADMIN_NAME) / layout.INVITE_FILE_NAME).read_text()


def _copy_node_directory(source: Path, target: Path, name: str) -> None:
    def copy_durably(source_path: str, target_path: str) -> None:
        write_durably(Path(target_path), [Path(source_path).read_bytes()], private=True)

    directories = layout.get_node_directory(source, name), layout.get_node_directory(target, name)
    shutil.copytree(*directories, copy_function=copy_durably)
