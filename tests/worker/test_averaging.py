"""Replicas average over loopback sockets. The test takes the supervisor's role."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from swarmpipe.compression.tiles import encode_tile
from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_layout
from swarmpipe.optimization.outer import aggregate_tile
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.peer_messages import Contribute, Publish
from swarmpipe.protocol.session_messages import (
    ContributorLost,
    RoundPlan,
    RoundResult,
    RoundSchedule,
    StatesHeld,
    TileDuty,
    TilesMissing,
)
from swarmpipe.protocol.signing import Signer
from swarmpipe.protocol.work import AggregateStatement, ContributionStatement
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import Notifier, TaskSet
from swarmpipe.transport.certificates import CertificateAuthority, Credentials
from swarmpipe.transport.endpoint import Endpoint
from swarmpipe.transport.errors import RefusedError
from swarmpipe.worker.audit.evidence import EvidenceStore
from swarmpipe.worker.averaging import contributor, machine, sender
from swarmpipe.worker.averaging.averager import Averager
from swarmpipe.worker.averaging.sender import Phase, TileSender, Transfer
from swarmpipe.worker.averaging.tile_states import RETAINED_PLAN_COUNT
from swarmpipe.worker.compute import ComputeThread

CONFIG = create_config({"model": "tiny", "stage_count": 3, "tile_rows": 64, "heartbeat_timeout_s": 60.0})
LAYOUT = create_layout(CONFIG, 1)
NODE_IDS = (100, 101, 102, 103)
ROUND_ID = b"round"
TIMEOUT_S = 600.0
NEVER_S = 1000.0  # longer than any test, so that a test that passes cannot have waited for it


class Node:
    def __init__(self, node_id, authority, directory):
        seed = bytes([node_id]) * 32
        signer = Signer(node_id, seed)
        certificate_pem = authority.issue(signer.public_key, node_id, "worker")
        self.endpoint = Endpoint(Credentials.save(directory, seed, certificate_pem, authority.certificate_pem))
        self.reports = asyncio.Queue()
        self.context = SimpleNamespace(
            config=CONFIG,
            layout=LAYOUT,
            stage_index=1,
            saved_step=0,
            node_id=node_id,
            directory=directory,
            spill_directory=directory,
            endpoint=self.endpoint,
            signer=signer,
            events=mock.Mock(),
            session=SimpleNamespace(send=self.reports.put_nowait, supervisor=None),
            compute=ComputeThread(),
            evidence=EvidenceStore(directory / "evidence"),
            tasks=TaskSet(),
        )
        generator = np.random.default_rng(node_id)
        tiles = [generator.standard_normal((tile.row_count, tile.column_count), np.float32) for tile in LAYOUT.tiles]
        blob = Blob([encode_tile(values, CONFIG.optimizer.update_bits) for values in tiles])
        self.update = SimpleNamespace(update_id=blob.root, tiles=blob, header=SimpleNamespace(batch_ids=[node_id]))
        self.updates = [self.update]
        self.averager = Averager(self.context, lambda: self.updates)
        for message_type, (handler, roles) in self.averager.handlers.items():
            self.endpoint.register(message_type, handler, roles)

    async def receive_statements(self):
        return [signed.read(AggregateStatement) for signed in (await self.reports.get()).statements]

    def refuse_publications(self, is_refused):
        def handle_publication(connection, message):
            if is_refused(connection.peer.node_id):
                raise UnavailableError("refused by the test")
            return self.averager.handle_publication(connection, message)

        self.endpoint.register(Publish, handle_publication, ["worker"])


class Stage:
    def __init__(self, nodes, contacts):
        self.nodes = nodes
        self.contacts = contacts
        self.tile_owners = [tile.index % len(nodes) for tile in LAYOUT.tiles]

    def start_round(self, node_slice=slice(None), contribution_s=NEVER_S, publication_s=NEVER_S):
        contributors = {node.context.node_id: [(node.update.update_id, 1)] for node in self.nodes}
        duties = [TileDuty(NODE_IDS[owner]) for owner in self.tile_owners]
        schedule = RoundSchedule(contribution_s, publication_s, TIMEOUT_S)
        for node in self.nodes[node_slice]:
            handle_plan, _ = node.averager.handlers[RoundPlan]
            handle_plan(None, RoundPlan(ROUND_ID, 1, self.contacts, contributors, duties, schedule))

    async def receive_result(self):
        statements = [statement for node in self.nodes for statement in await node.receive_statements()]
        statements.sort(key=lambda statement: statement.tile_index)
        digests = b"".join(statement.payload_digest for statement in statements)
        return RoundResult(ROUND_ID, 1, 0.1, digests), statements

    def report_loss(self, node_id):
        for node in self.nodes:
            node.averager.handle_contributor_lost(None, ContributorLost(ROUND_ID, [node_id]))


@contextlib.asynccontextmanager
async def open_stage(directory):
    authority = CertificateAuthority.create("test")
    nodes = [Node(node_id, authority, directory / str(node_id)) for node_id in NODE_IDS]
    contacts = [
        Contact(node.context.node_id, "127.0.0.1", await node.endpoint.listen("127.0.0.1", 0)) for node in nodes
    ]
    try:
        async with asyncio.timeout(60):
            yield Stage(nodes, contacts)
    finally:
        for node in nodes:
            node.context.tasks.cancel()
            node.context.compute.stop()
        await asyncio.gather(*(node.endpoint.close() for node in nodes))


async def collect_tiles(node, result):
    effects = asyncio.Queue()
    node.averager.store_step = effects.put_nowait
    node.averager.collect_result(result)
    return (await effects.get()).update


def list_contributors(statements):
    return {frozenset(unpack_ids(statement.contributor_ids)) for statement in statements}


def test_every_replica_collects_the_aggregate_of_all_contributions(tmp_path, monkeypatch):
    monkeypatch.setattr(machine, "VALIDATION_BATCH_SIZE", LAYOUT.parameter_count // 4)

    async def run():
        async with open_stage(tmp_path) as stage:
            stage.start_round()
            result, statements = await stage.receive_result()
            assert list_contributors(statements) == {frozenset(NODE_IDS)}
            expected = []
            for tile, statement in zip(LAYOUT.tiles, statements, strict=True):
                nodes = [stage.nodes[NODE_IDS.index(node_id)] for node_id in unpack_ids(statement.contributor_ids)]
                inputs = [(node.averager.encode_contribution(tile, node.updates), [1]) for node in nodes]
                expected.append(aggregate_tile(CONFIG, tile, inputs, None)[0])
            for node in stage.nodes:
                assert (await collect_tiles(node, result)).chunks == expected

    asyncio.run(run())


@pytest.mark.parametrize("is_reported", [True, False])
def test_silent_contributor_is_left_out_when_reported_or_at_the_deadline(tmp_path, is_reported):
    async def run():
        async with open_stage(tmp_path) as stage:
            stage.nodes[0].updates = []
            stage.start_round(contribution_s=NEVER_S if is_reported else 0.05)
            if is_reported:
                stage.report_loss(NODE_IDS[0])
            assert list_contributors((await stage.receive_result())[1]) == {frozenset(NODE_IDS[1:])}

    asyncio.run(run())


@pytest.mark.parametrize("is_reported", [True, False])
def test_tiles_of_a_departed_aggregator_spread_from_one_copy(tmp_path, is_reported):
    async def run():
        async with open_stage(tmp_path) as stage:
            departing, holder, *others = stage.nodes
            for node in others:
                node.refuse_publications(lambda node_id: node_id == NODE_IDS[0])
            duration_s = NEVER_S if is_reported else 1.0
            stage.start_round(contribution_s=duration_s, publication_s=duration_s)
            result, _ = await stage.receive_result()
            expected = await collect_tiles(holder, result)
            await departing.endpoint.close()
            if is_reported:
                stage.report_loss(NODE_IDS[0])
            for node in others:
                assert (await collect_tiles(node, result)).chunks == expected.chunks

    asyncio.run(run())


def test_late_and_repeated_plans_lose_no_contribution(tmp_path):
    async def run():
        async with open_stage(tmp_path) as stage:
            stage.start_round(slice(3))
            first_states = [node.averager.round for node in stage.nodes[:3]]
            await asyncio.sleep(0.1)
            stage.start_round()
            assert [node.averager.round for node in stage.nodes[:3]] == first_states
            assert list_contributors((await stage.receive_result())[1]) == {frozenset(NODE_IDS)}

    asyncio.run(run())


def test_replica_reports_the_states_that_it_has_deleted(tmp_path):
    async def run():
        async with open_stage(tmp_path) as stage:
            states = stage.nodes[0].averager.states
            states.add(Blob([b"obsolete"]))
            for _ in range(RETAINED_PLAN_COUNT):
                states.apply_retention(())
            stage.start_round(slice(1))
            assert stage.nodes[0].reports.get_nowait() == StatesHeld([], [])

    asyncio.run(run())


def test_tiles_above_the_public_bound_are_reported(tmp_path):
    def create_huge_tile(tile, *_):
        return encode_tile(
            np.full((tile.row_count, tile.column_count), 100, np.float32), CONFIG.optimizer.published_bits
        ), b"1"

    async def run():
        async with open_stage(tmp_path) as stage:
            stage.nodes[0].averager.compute_aggregate = create_huge_tile
            stage.start_round()
            result, _ = await stage.receive_result()
            stage.nodes[1].averager.collect_result(result)
            expected_indices = [index for index, owner in enumerate(stage.tile_owners) if owner == 0]
            assert await stage.nodes[1].reports.get() == TilesMissing(ROUND_ID, expected_indices)

    asyncio.run(run())


def test_messages_that_contradict_the_plan_are_refused(tmp_path):
    async def run():
        async with open_stage(tmp_path) as stage:
            node = stage.nodes[1]
            node.updates = []
            stage.start_round()
            payload = node.averager.encode_contribution(LAYOUT.tiles[0], [node.update])

            def contribute(tile_index=0, update_id=node.update.update_id, signer=node.context.signer):
                statement = ContributionStatement(ROUND_ID, tile_index, [update_id], hash_bytes(payload))
                return Contribute(signer.sign(statement), payload)

            for message, reason in [
                (contribute(tile_index=2), "has another aggregator"),
                (contribute(update_id=b"other"), "does not match the admission plan"),
                (contribute(signer=stage.nodes[2].context.signer), "invalid signature"),
                (Contribute(contribute().statement, payload[::-1]), "does not match the admission plan"),
                (Publish(ROUND_ID, 2, b""), "does not aggregate tile 2"),
                (Publish(ROUND_ID, 10**6, b""), "does not aggregate tile"),
                (Publish(ROUND_ID, 1, bytes(10**5)), "has size=100000"),
            ]:
                with pytest.raises(RefusedError, match=reason):
                    await node.endpoint.call(stage.contacts[0], message, type(None), 30)

    asyncio.run(run())


class RecordingEndpoint:
    """Its window holds two messages. A call returns when the test sets its event."""

    def __init__(self):
        self.calls = []
        self.changes = Notifier()

    def get_upload_rate(self):
        return 2e6

    async def call(self, contact, message, *arguments):
        self.calls.append((contact, reply := asyncio.Event()))
        self.changes.notify()
        await reply.wait()

    async def wait_for_calls(self, count):
        assert await self.changes.wait_until(lambda: len(self.calls) >= count, 30)
        return [contact for contact, _ in self.calls]


def start_transfers(endpoint, phases):
    tile_sender = TileSender(endpoint, TIMEOUT_S)
    options = {"peer_count": len(phases), "message_count": 1, "mean_message_bytes": 10**6}
    transfers = [
        Transfer(contact=index, phase=phase, create_message=lambda _: asyncio.sleep(0), **options)
        for index, phase in enumerate(phases)
    ]
    return [asyncio.create_task(tile_sender.send(transfer)) for transfer in transfers]


def test_window_bounds_messages_and_admits_contributions_first(monkeypatch):
    monkeypatch.setattr(sender, "RESERVATION_TIMEOUT_S", NEVER_S)

    async def run():
        endpoint = RecordingEndpoint()
        tasks = start_transfers(endpoint, [Phase.PUBLISH] * 3 + [Phase.CONTRIBUTE])
        await asyncio.sleep(0.05)
        assert await endpoint.wait_for_calls(2) == [0, 1]
        endpoint.calls[0][1].set()
        await tasks[0]
        assert await endpoint.wait_for_calls(3) == [0, 1, 3]

    asyncio.run(run())


def test_silent_peers_do_not_hold_the_window(monkeypatch):
    monkeypatch.setattr(sender, "RESERVATION_TIMEOUT_S", 0.01)

    async def run():
        endpoint = RecordingEndpoint()
        tasks = start_transfers(endpoint, [Phase.PUBLISH] * 5)
        assert await endpoint.wait_for_calls(5) == [0, 1, 2, 3, 4]
        assert not any(task.done() for task in tasks)

    asyncio.run(run())


@pytest.mark.parametrize("is_late", [True, False])
def test_only_a_late_contribution_overtakes_long_passes(tmp_path, is_late):
    async def run():
        async with open_stage(tmp_path) as stage:
            node, values = stage.nodes[0], asyncio.Queue()
            node.context.config = CONFIG.replace_values(sequence_chunk_count=2, microbatch_size=1)
            node.endpoint.set_averaging_first = values.put_nowait
            if is_late:  # The other aggregators lack the plan, so they acknowledge nothing.
                stage.start_round(slice(1), contribution_s=0.1)
                while not await values.get():
                    pass
            else:
                stage.start_round()
                assert not await values.get()
            while is_late and await values.get():  # It yields again at the round's deadline.
                pass

    asyncio.run(run())


def test_contributor_queues_few_encodings_before_the_aggregators_jobs(tmp_path, monkeypatch):
    monkeypatch.setattr("swarmpipe.worker.compute.MIN_SIDE_JOB_VALUES", 0)

    async def run():
        async with open_stage(tmp_path) as stage:
            compute, queued_counts = stage.nodes[0].context.compute, [0]
            run_beside = compute.run_beside

            async def count_encodings(kind, function, *arguments):
                is_encoding = function.__name__ == "_sign_tile"
                queued_counts.append(queued_counts[-1] + is_encoding)
                try:
                    return await run_beside(kind, function, *arguments)
                finally:
                    queued_counts.append(queued_counts[-1] - is_encoding)

            compute.run_beside = count_encodings
            stage.start_round()
            assert list_contributors((await stage.receive_result())[1]) == {frozenset(NODE_IDS)}
            assert 0 < max(queued_counts) <= contributor.MAX_ENCODING_COUNT + 1  # one more for its own tiles

    asyncio.run(run())
