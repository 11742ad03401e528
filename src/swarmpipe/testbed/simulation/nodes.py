"""Creates a simulation's run directory, and runs the production process of each machine in it."""

import asyncio
import math
import random
from dataclasses import replace
from pathlib import Path

from swarmpipe.config.run import RunConfig
from swarmpipe.coordinator.process import Coordinator, CoordinatorSettings
from swarmpipe.coordinator.supervisor_host import SupervisorHost
from swarmpipe.data.dataset import Dataset
from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.data.writer import write_dataset
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, Contact
from swarmpipe.protocol.invite import Invite
from swarmpipe.referee.process import Referee, RefereeSettings
from swarmpipe.runlog.client import CoordinatorClient
from swarmpipe.runlog.entries import InviteCreated, InviteRecord, OperatorEntry
from swarmpipe.runlog.lab_directories import LabDirectory, create_lab_directories
from swarmpipe.testbed import layout
from swarmpipe.testbed.history import append_history
from swarmpipe.testbed.launch.preparation import create_supervisor_directory
from swarmpipe.testbed.node.process import create_worker_class
from swarmpipe.testbed.simulation.nat import RELAY_CONTACT
from swarmpipe.testbed.simulation.network import SimulatedEndpoint
from swarmpipe.testbed.simulation.world import NodeMachine, World
from swarmpipe.worker.settings import WorkerSettings

INVITE_TOKEN = b"simulation"
LAB_PORT = 9000
VOCABULARY_SIZE = 32
DOCUMENT_COUNT = 100
EPOCH_BATCH_COUNT = 100


def _write_small_dataset(directory: Path, config: RunConfig) -> None:
    """An epoch is short, so that most seeds begin a second one."""
    document_size = EPOCH_BATCH_COUNT * config.microbatch_tokens // DOCUMENT_COUNT + 1
    weights = [1 / rank for rank in range(1, VOCABULARY_SIZE + 1)]
    text = bytes(random.Random(0).choices(range(VOCABULARY_SIZE), weights, k=document_size + 50 * DOCUMENT_COUNT))
    documents = [text[50 * index :][:document_size] for index in range(DOCUMENT_COUNT)]
    write_dataset(directory, documents, vocabulary_size=VOCABULARY_SIZE, tokenizer_json=None, heldout_fraction=0.1)


def prepare_directory(world: World) -> None:
    directory, scenario = world.directory, world.settings.scenario
    dataset = layout.get_dataset_location(directory, scenario)
    if world.settings.has_real_text:
        prepare_stdlib_corpus(Path(dataset))
    elif scenario.dataset is None:
        _write_small_dataset(Path(dataset), scenario.create_run_config())
    config = scenario.create_run_config(Dataset.open(dataset).vocabulary_size)
    coordinators, referees = (
        [(world.network.interfaces[machine].address, LAB_PORT) for machine in machines]
        for machines in (world.coordinators, world.referees)
    )
    relays = [(RELAY_CONTACT.host, RELAY_CONTACT.port)] if world.relay.hidden_machines else []
    create_lab_directories(directory / layout.LAB_DIRECTORY_NAME, config, dataset, coordinators, referees, relays)
    for machine in map(world.machines.__getitem__, world.plan.get_names("supervisor")):
        create_supervisor_directory(directory, machine.node, (world.network.interfaces[machine].address, LAB_PORT))
    layout.save_manifest(
        directory, layout.Manifest(run_id="", scenario=scenario, addresses=["lab"], etcd_ports=[], is_simulated=True)
    )
    for node in world.plan.nodes.values():
        fields = {"role": node.role, "host_id": node.host_id, "stage_index": node.stage_index}
        append_history(directory, "planned", name=node.name, **fields, strategy=node.cheat and node.cheat.strategy)


async def operate_run(world: World, entry: OperatorEntry) -> str:
    """Act as `swarmpipe admin` does, but retry without a limit. Return the rejection."""
    admin = LabDirectory.open(layout.get_node_directory(world.directory, layout.ADMIN_NAME))
    client = CoordinatorClient(SimulatedEndpoint(world.network, admin.credentials), admin.description.coordinators)  # type: ignore[arg-type]
    world.command_counts[type(entry).__name__] += 1
    return await client.submit_entry(entry, False, math.inf)


async def create_invites(world: World) -> None:
    """Without a trusted invite, each worker has its own, and the run observes its host and chooses its stage."""
    invites = [InviteRecord(hash_bytes(name.encode()), name, 1 << 30) for name in world.plan.get_names("worker")]
    if world.settings.has_trusted_invite:
        invites = [InviteRecord(hash_bytes(INVITE_TOKEN), "simulation", 1 << 30, is_trusted=True)]
    await asyncio.gather(*(operate_run(world, InviteCreated(invite)) for invite in invites))


async def run_node(world: World, machine: NodeMachine) -> None:
    node = machine.node
    if node.role == "coordinator":
        await Coordinator(CoordinatorSettings(directory=machine.directory, is_verbose=True)).run()
    elif node.role == "supervisor":
        await SupervisorHost(CoordinatorSettings(directory=machine.directory, is_verbose=True)).run()
    elif node.role == "referee":
        await Referee(RefereeSettings(directory=machine.directory, writes_tensorboard=False, is_verbose=True)).run()
    else:
        await asyncio.sleep(world.random.uniform(0.0, 0.5))
        coordinators = [
            Contact(FIRST_COORDINATOR_ID + index, world.network.interfaces[coordinator].address, LAB_PORT)
            for index, coordinator in enumerate(world.coordinators)
        ]
        is_trusted = world.settings.has_trusted_invite
        invite = Invite(coordinators, b"", INVITE_TOKEN if is_trusted else node.name.encode())
        settings = WorkerSettings(directory=machine.directory, invite=invite, is_verbose=True)
        if node.kernels == "cuda":
            settings = replace(settings, device="cuda")
        if node.cheat:  # A held check would end its cheating.
            settings = replace(settings, forfeits_audits=True)
        if is_trusted:
            settings = replace(settings, account=node.name, host_id=node.host_id, stage_index=node.stage_index)
        link = world.network.interfaces[machine].link
        machine.worker = worker = create_worker_class(world.plan, node.name, machine.injector, link)(settings)
        await worker.run()
        machine.has_departed |= worker.is_run_finished
