"""Endpoints of one run on loopback, shared by the transport tests and benchmarks."""

import asyncio
import os
import time

import msgspec
from nacl.signing import SigningKey

from swarmpipe.protocol.contact import Contact
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.transport.certificates import CertificateAuthority, Credentials
from swarmpipe.transport.endpoint import Endpoint

ROLES = ["worker", "coordinator", "admin"]


class Echo(msgspec.Struct, frozen=True):
    payload: bytes = b""
    delay_s: float = 0.0


class Note(msgspec.Struct, frozen=True):
    index: int
    payload: bytes = b""


def handle_echo(connection, message):
    return asyncio.sleep(message.delay_s, message) if message.delay_s else message


def issue_credentials(authority, directory, node_id, role="worker"):
    seed = os.urandom(32)
    certificate_pem = authority.issue(bytes(SigningKey(seed).verify_key), node_id, role)
    return Credentials.save(directory / f"node-{node_id}", seed, certificate_pem, authority.certificate_pem)


async def wait_until(predicate, timeout_s=30):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        assert time.monotonic() < deadline, f"the condition is false after {timeout_s} s"
        await asyncio.sleep(0.005)


class Network:
    def __init__(self, directory):
        self.directory = directory
        self.authority = CertificateAuthority.create("test")
        self.endpoints = []

    async def start_node(self, node_id, role="worker", host="127.0.0.1", port=0, **options):
        """Return an endpoint with the extra attributes contact and notes, the Note messages that it received."""
        endpoint = Endpoint(issue_credentials(self.authority, self.directory, node_id, role), **options)
        self.endpoints.append(endpoint)
        endpoint.notes = []
        endpoint.register(Echo, handle_echo, ROLES)
        endpoint.register(Note, lambda _, note: endpoint.notes.append(note), ROLES)
        endpoint.contact = Contact(node_id, "127.0.0.1", await endpoint.listen(host, port))
        return endpoint

    def run(self, test, run_loop=run_event_loop):
        """Run the coroutine function test, and fail if any callback of the loop raised an exception."""
        loop_errors = []

        async def run_test():
            asyncio.get_running_loop().set_exception_handler(lambda _, context: loop_errors.append(context))
            try:
                await test()
            finally:
                await asyncio.gather(*[endpoint.close() for endpoint in self.endpoints])

        run_loop(run_test())
        assert loop_errors == []


async def call_until_success(endpoint, contact, timeout_s=60):
    async with asyncio.timeout(timeout_s):
        while True:
            try:
                return await endpoint.call(contact, Echo(), Echo, 0.5)
            except UnavailableError:
                await asyncio.sleep(0.05)


async def add_subflows(endpoint, connection, min_count):
    def has_subflows():
        group = connection.stream.subflow_group
        if connection.stream.subflow_count < min_count:
            endpoint._subflows.request_subflows(connection)
        return group and sum(subflow.is_confirmed for subflow in group.subflows) >= min_count

    await wait_until(has_subflows)
