"""Runs the production Coordinator on a simulated machine, by replacing its clock, randomness, files and sockets."""

import contextlib
import random
import sys
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import numpy as np
from blake3 import blake3
from nacl.exceptions import BadSignatureError

from swarmpipe.coordinator import process, replicated_log
from swarmpipe.coordinator.leader import service as leader_service
from swarmpipe.coordinator.supervisor import service as supervisor_service
from swarmpipe.coordinator.supervisor import stage as supervisor
from swarmpipe.protocol import signing
from swarmpipe.protocol.contact import REFEREE_ID, Contact
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.secret import RunSecret
from swarmpipe.runlog import replica
from swarmpipe.runlog.lab_directories import RunDescription
from swarmpipe.testbed.simulation.network import SimulatedEndpoint
from swarmpipe.testbed.simulation.scheduler import Machine
from swarmpipe.testbed.simulation.storage import ModelArchive, ModelLogClient
from swarmpipe.testbed.simulation.world import World
from swarmpipe.transport.certificates import Peer
from swarmpipe.worker import session

SIMULATED_MODULES = ("swarmpipe.coordinator.", "swarmpipe.runlog.", session.__name__)
BATCHES_PER_EPOCH = 100


class CoordinatorMachine(Machine):
    def __init__(self, world: World, index: int) -> None:
        super().__init__(f"coordinator-{index}")
        self.index = index
        self.peer = Peer(world.contacts[index].node_id, "coordinator", b"", "")
        self.archive = ModelArchive(self, world.log, world.oracle.blobs)
        self.has_log_marker = False
        self._world = world
        self._wiped_digests: set[bytes] = set()

    def wipe_disk(self) -> None:
        self._wiped_digests, self.has_log_marker = self.list_digests(), False
        self.archive = ModelArchive(self, self._world.log, self._world.oracle.blobs)

    def list_digests(self) -> set[bytes]:
        """Return the blobs that this machine has ever fsynced."""
        return self.archive.digests | self._wiped_digests if self._wiped_digests else self.archive.digests

    async def run(self) -> None:
        await process.Coordinator(process.CoordinatorSettings(directory=Path(self.name))).run()


class HashKey:
    """Replaces both Ed25519 key classes, whose signatures would take most of the time. It is not secure."""

    def __init__(self, key: bytes) -> None:
        self.verify_key = key

    def sign(self, body: bytes) -> SimpleNamespace:
        return SimpleNamespace(signature=blake3(body, key=self.verify_key).digest(64))

    def verify(self, body: bytes, signature: bytes) -> None:
        if self.sign(body).signature != signature:
            raise BadSignatureError


class SeededRandom(random.Random):
    """Replaces the modules `random` and `secrets`."""

    Random = random.Random
    token_bytes = random.Random.randbytes

    def SystemRandom(self) -> "SeededRandom":
        return self


@contextlib.contextmanager
def replace_environment(world: World) -> Iterator[None]:
    scheduler, settings = world.scheduler, world.settings
    generator = SeededRandom(world.random.random())
    clock = SimpleNamespace(monotonic=lambda: scheduler.current.time(), time=lambda: scheduler.current.time())
    replacements: list[tuple[object, str, object]] = [
        (module, attribute, replacement)
        for name, module in list(sys.modules.items())
        if name.startswith(SIMULATED_MODULES)
        for attribute, replacement in (("time", clock), ("random", generator), ("secrets", generator))
        if hasattr(module, attribute)
    ]
    replacements += [(process, attribute, value) for attribute, value in _create_resources(world).items()]
    replacements += [
        (signing, "SigningKey", HashKey),
        (signing, "VerifyKey", HashKey),
        (supervisor_service, "create_layout", lambda config, stage_index: world.layouts[stage_index]),
        (supervisor_service, "TICK_INTERVAL_S", settings.tick_interval_s),
        (supervisor_service, "STALL_THRESHOLD_S", 2 * settings.tick_interval_s),
        (leader_service, "POLL_INTERVAL_S", 4 * settings.tick_interval_s),
        (supervisor, "STATUS_INTERVAL_S", settings.heartbeat_interval_s),
        (session, "HEARTBEAT_INTERVAL_S", settings.heartbeat_interval_s),
        (replicated_log, "RETAINED_ENTRY_COUNT", settings.retained_entry_count),
        (replica, "SNAPSHOT_ENTRIES", settings.retained_entry_count),
    ]
    with contextlib.ExitStack() as stack:
        for owner, attribute, replacement in replacements:
            stack.enter_context(mock.patch.object(owner, attribute, replacement))
        yield


def _create_resources(world: World) -> dict[str, object]:
    """Return replacements for what coordinator/process.py opens, by name."""
    referee = Contact(REFEREE_ID, "lab", 1)
    description = RunDescription(
        config=world.config, dataset="", coordinators=world.contacts, referee=referee, relays=[]
    )
    secret_key = world.random.randbytes(32)
    authority = SimpleNamespace(issue=lambda public_key, node_id, role, account: encode(node_id))
    dataset = SimpleNamespace(
        vocabulary_size=world.config.vocabulary_size,
        digest=b"dataset",
        count_batches=lambda config: BATCHES_PER_EPOCH,
        read_batch=lambda config, batch_id: np.array([batch_id % BATCHES_PER_EPOCH]),
        read_heldout=lambda config, split, sequence_count, start: np.array([start]),
    )

    def get_machine() -> CoordinatorMachine:
        machine = world.scheduler.current.machine
        assert isinstance(machine, CoordinatorMachine)
        return machine

    def open_lab(path: Path, role: str) -> SimpleNamespace:
        return SimpleNamespace(
            description=description,
            credentials=SimpleNamespace(peer=get_machine().peer),
            load_secret=lambda: RunSecret(secret_key),
            load_authority=lambda: authority,
            has_log_marker=lambda: get_machine().has_log_marker,
            write_log_marker=lambda: setattr(get_machine(), "has_log_marker", True),
        )

    events = SimpleNamespace(emit=world.emit_event, emit_verbose=world.emit_event)
    return {
        "LabDirectory": SimpleNamespace(open=open_lab),
        "lock_directory": contextlib.nullcontext,
        "EventLog": lambda directory, is_verbose: events,
        "Dataset": SimpleNamespace(open=lambda location, cache_directory: dataset),
        "open_log": lambda settings, lab: ModelLogClient(world.log, get_machine().index),
        "Archive": lambda path: get_machine().archive,
        "Endpoint": lambda credentials, **options: SimulatedEndpoint(world.network, credentials.peer),
    }
