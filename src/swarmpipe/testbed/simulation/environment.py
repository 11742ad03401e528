"""Replaces what the production code takes from its environment: clock, randomness, threads, disk and sockets."""

import contextlib
import functools
import gc
import heapq
import itertools
import os
import queue
import random
import secrets
import sys
import threading
import time
from collections.abc import Callable, Iterator
from types import CellType, ModuleType, SimpleNamespace
from typing import Any, cast

import portalocker
from blake3 import blake3
from cryptography import x509
from greenlet import getcurrent
from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey

from swarmpipe.coordinator.process import open_log
from swarmpipe.protocol import signing
from swarmpipe.runtime.garbage_collection import suspend_garbage_collection
from swarmpipe.testbed.node.injection import Injector
from swarmpipe.testbed.simulation import network
from swarmpipe.testbed.simulation.emulation import share_cost_meter
from swarmpipe.testbed.simulation.log import ModelLogClient
from swarmpipe.testbed.simulation.nat import NatEndpoint
from swarmpipe.testbed.simulation.scheduler import Scheduler, Thread, get_current_thread
from swarmpipe.testbed.simulation.world import World
from swarmpipe.transport.anonymous import call_anonymously
from swarmpipe.transport.certificates import Credentials
from swarmpipe.transport.endpoint import Endpoint
from swarmpipe.worker import compute
from swarmpipe.worker.compute import ComputeThread

START_UNIX_TIME = 1.8e9


class HashKey:
    """Replaces both Ed25519 classes with a keyed hash. No simulated node signs with a public key, so none forges."""

    def __init__(self, public_key: bytes) -> None:
        self.verify_key = public_key

    @staticmethod
    def derive_from_seed(seed: bytes) -> "HashKey":
        return HashKey(bytes(SigningKey(seed).verify_key))  # the key in the node's certificate

    def sign(self, body: bytes) -> SimpleNamespace:
        return SimpleNamespace(signature=blake3(self.verify_key + body).digest(64))

    def verify(self, body: bytes, signature: bytes) -> None:
        if self.sign(body).signature != signature:
            raise BadSignatureError


class SeededRandom(random.Random):
    """Replaces the modules `random` and `secrets`."""

    token_bytes = random.Random.randbytes

    def token_hex(self, byte_count: int) -> str:
        return self.randbytes(byte_count).hex()

    def Random(self, seed: Any = None) -> random.Random:
        return random.Random(self.random() if seed is None else seed)

    SystemRandom = Random


class BlockingQueue:
    """Replaces queue.PriorityQueue, for one consumer."""

    def __init__(self, scheduler: Scheduler) -> None:
        self._process = scheduler.current
        self._items: list[Any] = []
        self._consumer: Thread | None = None

    def put(self, item: Any) -> None:
        heapq.heappush(self._items, item)
        if self._consumer is not None:
            self._process.call_soon(self._consumer.switch)
            self._consumer = None

    def empty(self) -> bool:
        return not self._items

    def get(self) -> Any:
        if not self._items:
            self._consumer = get_current_thread()
            self._consumer.suspend()
        return heapq.heappop(self._items)


class CurrentInjector:
    """Has the attributes of the current machine's Injector, so that one set of its hooks serves all machines."""

    def __init__(self, world: World) -> None:
        object.__setattr__(self, "_get_injector", world.get_injector)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._get_injector(), name)

    def __setattr__(self, name: str, value: object) -> None:
        setattr(self._get_injector(), name, value)


@contextlib.contextmanager
def replace_environment(world: World) -> Iterator[None]:
    """The garbage collector is off, because it would release weakly indexed evidence at unrepeatable times."""
    scheduler, generator = world.scheduler, SeededRandom(world.random.random())
    execute = ComputeThread.execute

    def execute_slowly(thread: ComputeThread, job: Callable[[], Any]) -> Any:
        """The job takes effect at a random moment of its duration."""
        job_s = world.settings.job_s * world.get_machine().slowdown
        scheduler.current.sleep(job_s * generator.random())
        try:
            return execute(thread, job)
        finally:
            scheduler.current.sleep(job_s * generator.random())

    patches: list[tuple[object, str, object]] = [
        (signing, "SigningKey", HashKey.derive_from_seed),
        (signing, "VerifyKey", HashKey),
        (x509, "random_serial_number", lambda: generator.getrandbits(64) + 1),
        (os, "fsync", lambda descriptor: None),  # the Injector marks the files that a power cut truncates
        (portalocker, "lock", lambda file, flags: None),  # a killed process keeps its files open
        (ComputeThread, "execute", execute_slowly),
        (compute, "MIN_SIDE_JOB_VALUES", 0),  # Its small tiles must meet the races of large ones.
        *((sys.modules[module], name, value) for (module, name), value in world.settings.constants.items()),
    ]
    replacements = _create_replacements(world, generator)
    patches[:0] = [
        (*reference, replacements[original]) for reference, original in _find_references(tuple(replacements))
    ]
    patches += [(cls, "__hash__", _create_hash_method(itertools.count())) for cls in _find_classes_hashed_by_address()]
    with suspend_garbage_collection(), contextlib.ExitStack() as stack:
        for owner, attribute, replacement in patches:
            stack.callback(setattr, owner, attribute, getattr(owner, attribute))
            setattr(owner, attribute, replacement)
        if world.settings.scenario.emulation:
            stack.enter_context(share_cost_meter(world.settings.scenario))
        stack.enter_context(Injector.install_hooks(cast(Injector, CurrentInjector(world))))
        yield


def _create_replacements(world: World, generator: SeededRandom) -> dict[object, object]:
    """Return by original what takes its place in the package's modules."""
    scheduler = world.scheduler

    def get_thread_time() -> float:
        return float(getattr(getcurrent(), "cpu_s", 0.0))

    def create_thread(target: Callable[[], object], **options: object) -> SimpleNamespace:
        return SimpleNamespace(start=functools.partial(scheduler.current.start_thread, target))

    class BoundEndpoint(NatEndpoint):
        relay = world.relay

        def __init__(self, credentials: Credentials, **options: object) -> None:
            super().__init__(world.network, credentials)

    clock = SimpleNamespace(
        monotonic=lambda: scheduler.now + scheduler.current.clock_offset_s,
        time=lambda: START_UNIX_TIME + scheduler.now,  # the Injector adds the machine's clock skew
        thread_time=get_thread_time,
        clock_gettime=lambda clock_id: scheduler.now + scheduler.current.clock_offset_s,
        CLOCK_BOOTTIME=0,
        sleep=lambda duration_s: scheduler.current.sleep(duration_s),
    )
    return {
        time: clock,
        time.monotonic: clock.monotonic,
        time.time: clock.time,
        random: generator,
        secrets: generator,
        gc: SimpleNamespace(collect=int, set_threshold=id, isenabled=bool, disable=int),
        threading: SimpleNamespace(
            Thread=create_thread,
            Lock=threading.Lock,
            RLock=threading.RLock,
            Condition=threading.Condition,
            local=threading.local,
        ),
        queue: SimpleNamespace(PriorityQueue=functools.partial(BlockingQueue, scheduler)),
        open_log: lambda settings, lab: ModelLogClient(world.log, world.get_machine().node.index),
        Endpoint: BoundEndpoint,
        call_anonymously: functools.partial(network.call_anonymously, world.network),
    }


def _list_modules() -> list[ModuleType]:
    names = [name for name in sys.modules if name.startswith("swarmpipe.")]
    return [sys.modules[name] for name in names if not name.startswith((__package__, "swarmpipe.transport."))]


def _list_classes() -> list[type]:
    return [
        value
        for module in _list_modules()
        for value in vars(module).values()
        if isinstance(value, type) and value.__module__ == module.__name__
    ]


@functools.cache
def _find_references(originals: tuple[object, ...]) -> list[tuple[tuple[object, str], object]]:
    """Return ((owner, attribute), original) for the modules' globals and the dataclasses' default factories."""
    references: list[tuple[ModuleType | CellType, str]] = [
        (module, name) for module in _list_modules() for name in vars(module)
    ]
    for cls in _list_classes():
        references += [(cell, "cell_contents") for cell in getattr(vars(cls).get("__init__"), "__closure__", ()) or ()]
    by_id = {id(original): original for original in originals}
    return [(item, by_id[id(value)]) for item in references if id(value := getattr(*item)) in by_id]


@functools.cache
def _find_classes_hashed_by_address() -> list[type]:
    return [cls for cls in _list_classes() if cast(object, cls.__hash__) is object.__hash__ and cls.__dictoffset__]


def _create_hash_method(sequences: Iterator[int]) -> Callable[[object], int]:
    return lambda instance: cast(int, vars(instance).setdefault("_hash", next(sequences)))
