"""The worker's decisions in a round, with explicit times."""

import asyncio
import itertools
import math
from unittest.mock import AsyncMock, Mock

import msgspec
import numpy as np
import pytest

from swarmpipe.compression.tiles import encode_tile
from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_layout
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.round_schedule import (
    GRACE_S,
    MARGIN_RATIO,
    MAX_AGGREGATOR_COUNT,
    list_publication_groups,
    select_first_receiver,
)
from swarmpipe.protocol.session_messages import (
    ROOT_PREFIX_SIZE,
    RoundPlan,
    RoundResult,
    RoundSchedule,
    TileDuty,
    TilesMissing,
)
from swarmpipe.protocol.signing import Signer
from swarmpipe.protocol.work import ContributionStatement
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.transport.errors import RefusedError
from swarmpipe.worker.averaging.machine import FetchTile, RoundMachine, ValidateTiles
from swarmpipe.worker.averaging.sender import Phase, TileSender, Transfer
from swarmpipe.worker.averaging.tile_states import RETAINED_PLAN_COUNT, TileStates

CONFIG = create_config({"model": "tiny", "stage_count": 3})
LAYOUT = create_layout(CONFIG, 1)
TILE = LAYOUT.tiles[0]
NODE_IDS = list(range(100, 100 + len(LAYOUT.tiles)))  # each aggregates one tile
CONTACTS = [Contact(node_id, "", 1) for node_id in NODE_IDS]
CONTRIBUTORS = {node_id: [(b"update", 1)] for node_id in NODE_IDS[:5]}
DUTIES = [TileDuty(node_id) for node_id in NODE_IDS]
PLAN = RoundPlan(b"round", 1, CONTACTS, CONTRIBUTORS, DUTIES, RoundSchedule(1.0, 1.0, 100.0))
PUBLISHED = [bytes([index]) for index in range(len(NODE_IDS))]
RESULT = RoundResult(b"round", 1, 0.1, Blob(PUBLISHED).digests)
LAST_INDEX = len(NODE_IDS) - 1
PAYLOAD = encode_tile(np.ones((TILE.row_count, TILE.column_count), np.float32), CONFIG.optimizer.contribution_bits)


def add_input(machine, node_id, now, payload=PAYLOAD, tile_index=0):
    statement = ContributionStatement(PLAN.round_id, tile_index, [b"update"], hash_bytes(payload))
    machine.add_input(tile_index, Signer(node_id, bytes(32)).sign(statement), payload, now)
    return machine.take_effects(now)


def list_contributor_ids(effects):
    (effect,) = effects
    return [item.statement.signer_id for item in effect.inputs]


@pytest.mark.parametrize(("quorum_time", "expected_time"), [(0.1, 1.0), (2.0, 4.8), (90.0, 100.0)])
def test_deadline_follows_the_schedule_or_a_late_quorum_up_to_the_timeout(quorum_time, expected_time):
    machine = RoundMachine(LAYOUT, 100, PLAN, 0.0)
    for node_id in (100, 100, 100, 101):
        add_input(machine, node_id, 0.1)
    assert machine.wake_time == PLAN.schedule.timeout_s + GRACE_S
    add_input(machine, 102, quorum_time)
    add_input(machine, 103, expected_time)
    assert machine.wake_time == expected_time + GRACE_S
    assert list_contributor_ids(machine.take_effects(machine.wake_time)) == [100, 101, 102, 103]
    with pytest.raises(UnavailableError, match="closed"):
        add_input(machine, 104, 200.0)


def test_own_contribution_does_not_shorten_the_deadline_of_those_at_a_steady_pace():
    machine = RoundMachine(LAYOUT, 100, PLAN, 0.0)
    for index, node_id in enumerate(CONTRIBUTORS):
        assert machine.take_effects(10.0 * index) == []
        effects = add_input(machine, node_id, 10.0 * index)
        assert effects or machine.wake_time >= MARGIN_RATIO * 40
    assert list_contributor_ids(effects) == list(CONTRIBUTORS)


def test_small_tiles_that_arrive_first_do_not_shorten_the_deadline_of_a_large_one():
    large_tile = max(LAYOUT.tiles, key=lambda tile: tile.size)
    duties = [TileDuty(100 if tile.index in (0, 1, 2, large_tile.index) else 101) for tile in LAYOUT.tiles]
    machine = RoundMachine(LAYOUT, 100, msgspec.structs.replace(PLAN, tiles=duties), 0.0)
    for index, node_id in itertools.product(range(3), CONTRIBUTORS):
        add_input(machine, node_id, 10.0 * (index + 1), tile_index=index)
    assert machine.wake_time > 30 + 10 * large_tile.size / TILE.size


def test_first_tile_of_an_aggregator_closes_without_the_margin():
    machine = RoundMachine(LAYOUT, 100, msgspec.structs.replace(PLAN, tiles=[TileDuty(100)] * 2 + DUTIES[2:]), 0.0)
    machine.phase.deadline.record_progress(8.0, 8, 2)
    assert [effect.tile_index for effect in machine.take_effects(10 + GRACE_S)] == [0]
    assert machine.wake_time == 12 + GRACE_S


def list_sent_positions(errors, timeout_s=600.0, finished_ids=()):
    endpoint = Mock(get_upload_rate=lambda: 1.0, call=AsyncMock(side_effect=[*errors, None, None]), connect=AsyncMock())
    sizes = {"peer_count": 1, "message_count": 2, "mean_message_bytes": 1 << 20}
    transfer = Transfer(contact=CONTACTS[1], phase=Phase.CONTRIBUTE, create_message=AsyncMock(side_effect=int), **sizes)
    (sender := TileSender(endpoint, timeout_s)).stop_retries(finished_ids)
    asyncio.run(sender.send(transfer))
    return [call.args[1] for call in endpoint.call.call_args_list]


@pytest.mark.parametrize(
    ("errors", "expected_positions"),
    [([UnavailableError], [0, 0, 1]), ([RefusedError], [0, 1]), ([UnavailableError] * 2, [0, 0, 0, 1])],
)
def test_transfer_survives_one_failed_dial_and_a_refused_tile(errors, expected_positions):
    assert list_sent_positions(errors) == expected_positions


@pytest.mark.parametrize("options", [{"timeout_s": 0.0}, {"finished_ids": [CONTACTS[1].node_id]}])
def test_unreachable_peer_gets_no_more_after_the_timeout_or_once_it_needs_nothing(options):
    assert list_sent_positions([UnavailableError], **options) == [0]


def test_repeated_dial_to_a_silent_peer_holds_no_part_of_the_window(monkeypatch):
    monkeypatch.setattr("swarmpipe.worker.averaging.sender.RESERVATION_TIMEOUT_S", 600.0)

    async def send_to_both_peers():
        errors, is_dialling = [UnavailableError(), UnavailableError()], asyncio.Event()

        async def dial_peer(contact, *_):
            if contact == CONTACTS[1]:
                if errors:
                    raise errors.pop()
                is_dialling.set()
                await asyncio.Future()

        sender = TileSender(Mock(get_upload_rate=lambda: 1.0, call=dial_peer, connect=dial_peer), 600.0)
        options = {"peer_count": 2, "message_count": 1, "mean_message_bytes": 1 << 20, "create_message": AsyncMock()}
        task = asyncio.create_task(sender.send(Transfer(contact=CONTACTS[1], phase=Phase.CONTRIBUTE, **options)))
        await is_dialling.wait()
        publication = asyncio.create_task(sender.send(Transfer(contact=CONTACTS[0], phase=Phase.PUBLISH, **options)))
        for _ in range(20):  # Nothing in it needs time.
            await asyncio.sleep(0)
        assert publication.done() and not task.done()

    asyncio.run(send_to_both_peers())


def test_tile_closes_once_every_remaining_contributor_has_delivered():
    machine = RoundMachine(LAYOUT, 100, PLAN, 0.0)
    machine.remove_replicas([102, 103, 104])
    assert add_input(machine, 101, 0.1) == []
    assert list_contributor_ids(add_input(machine, 100, 0.1)) == [100, 101]


@pytest.mark.parametrize(
    ("node_id", "payload", "reason"),
    [(105, PAYLOAD, "admission plan"), (100, PAYLOAD[1:], "size"), (100, b"\xff" * len(PAYLOAD), "not finite")],
    ids=["unadmitted", "truncated", "not_finite"],
)
def test_invalid_contribution_enters_no_tile(node_id, payload, reason):
    machine = RoundMachine(LAYOUT, 100, PLAN, 0.0)
    with pytest.raises(ProtocolError, match=reason):
        add_input(machine, node_id, 1.0, payload)
    assert list_contributor_ids(machine.take_effects(200.0)) == []


def start_collecting(arrived_count=LAST_INDEX):
    """Return a machine that got the result at time 2."""
    machine = RoundMachine(LAYOUT, 100, PLAN, 0.0)
    for index in range(arrived_count):
        machine.add_published(NODE_IDS[index], index, PUBLISHED[index])
    machine.set_result(RESULT, 2.0)
    assert machine.take_effects(2.0) == []
    return machine


def publish_to_last_group(withholding_id=None):
    """Return the machines of the last full group of a stage with 417 replicas, after the result."""
    plan = msgspec.structs.replace(PLAN, replicas=[Contact(node_id, "", 1) for node_id in range(100, 517)])
    groups = list_publication_groups(plan.replicas)
    assert [contact for group in groups for contact in group] == plan.replicas
    assert len(groups) < 1.3 * MAX_AGGREGATOR_COUNT
    machines = {contact.node_id: RoundMachine(LAYOUT, contact.node_id, plan, 0.0) for contact in groups[-2]}
    for index, aggregator_id in enumerate(NODE_IDS):
        receiver_id = select_first_receiver(groups[-2], aggregator_id).node_id
        for contact in machines[receiver_id].add_published(aggregator_id, index, PUBLISHED[index]):
            if receiver_id != withholding_id:
                assert machines[contact.node_id].add_published(receiver_id, index, PUBLISHED[index]) == []
    for machine in machines.values():
        machine.set_result(RESULT, 0.1)
    return machines


def test_members_of_a_publication_group_relay_every_tile_to_each_other():
    for machine in publish_to_last_group().values():
        assert not any(map(machine.is_awaited, range(len(NODE_IDS))))
        with pytest.raises(ProtocolError, match="does not aggregate"):
            machine.add_published(300, 0, PUBLISHED[0])


def test_tiles_that_a_group_member_withholds_are_fetched_before_the_deadline():
    withholding_id = 510  # the first receiver of tile 0
    for node_id, machine in publish_to_last_group(withholding_id).items():
        assert (FetchTile(0, hash_bytes(PUBLISHED[0])) in machine.take_effects(0.1)) == (node_id != withholding_id)


def take_after_validation(machine, now, invalid_index=None):
    """Return the other effects."""
    effects = machine.take_effects(now)
    for effect in [effect for effect in effects if isinstance(effect, ValidateTiles)]:
        effects.remove(effect)
        machine.complete_validation({index: index != invalid_index for index in effect.payloads})
    return effects + machine.take_effects(now)


def test_withheld_tile_is_fetched_then_reported_once_and_still_accepted():
    machine = start_collecting()
    assert machine.wake_time == 2.0 * len(PUBLISHED) / LAST_INDEX + GRACE_S
    (fetch,) = take_after_validation(machine, machine.wake_time)
    assert fetch == FetchTile(LAST_INDEX, hash_bytes(PUBLISHED[-1]))
    assert machine.take_effects(machine.wake_time) == [TilesMissing(b"round", [LAST_INDEX])]
    assert (machine.take_effects(20.0), machine.wake_time) == ([], math.inf)
    machine.add_fetched(fetch, PUBLISHED[-1])
    (store,) = take_after_validation(machine, 21.0)
    assert store.update.chunks == PUBLISHED


def test_revised_result_is_stored_at_once():
    machine = start_collecting()
    take_after_validation(machine, machine.wake_time)
    expected = Blob([*PUBLISHED[:-1], b""])
    machine.set_result(RoundResult(b"round", 1, 0.1, expected.digests, 1), 3.0)
    (store,) = machine.take_effects(3.0)
    assert store.update.chunks == expected.chunks


def test_replica_with_few_tiles_waits_longer_but_not_for_the_timeout():
    assert start_collecting().wake_time < start_collecting(arrived_count=1).wake_time < 10.0


def test_tile_of_a_lost_aggregator_is_fetched_at_once():
    machine = start_collecting()
    machine.remove_replicas([NODE_IDS[-1]])
    assert take_after_validation(machine, 2.0) == [FetchTile(LAST_INDEX, hash_bytes(PUBLISHED[-1]))]


def test_payload_that_differs_from_the_result_does_not_complete_a_tile():
    machine = start_collecting()
    machine.add_published(NODE_IDS[-1], LAST_INDEX, b"other")
    machine.add_fetched(FetchTile(LAST_INDEX, hash_bytes(PUBLISHED[-1])), b"other")
    assert machine.is_awaited(LAST_INDEX)


def test_invalid_tile_is_reported_and_never_stored():
    machine = start_collecting()
    machine.add_published(NODE_IDS[-1], LAST_INDEX, PUBLISHED[-1])
    assert take_after_validation(machine, 2.0, invalid_index=3) == []
    assert machine.take_effects(machine.wake_time) == [TilesMissing(b"round", [3])]


def test_states_outlast_a_restart_and_are_deleted_once_the_log_stops_naming_them(tmp_path):
    named, unnamed, states = Blob([b"named"]), Blob([b"unnamed"]), TileStates(tmp_path)
    for blob in (named, unnamed):
        states.add(blob)
        asyncio.run(states.write(blob, is_durable=False))
    states = TileStates(tmp_path)
    for _ in range(RETAINED_PLAN_COUNT + 1):
        assert len(states.list_roots()) == 2
        states.apply_retention({named.root[:ROOT_PREFIX_SIZE]})
    assert states.list_roots() == states.blobs.list_roots() == [named.root]
    path = states.blobs.get_path(named.root)
    path.write_bytes(path.read_bytes()[:-1] + b"?")
    assert asyncio.run(states.load(named.root)) is None and states.list_roots() == []


def test_sizes_of_states_are_known_after_a_restart(tmp_path):
    state, states = Blob([b"state"]), TileStates(tmp_path)
    states.add(state)
    states.blobs.put(state)
    assert states.sizes == TileStates(tmp_path).sizes == {state.root: 5}


@pytest.mark.parametrize(("sender_count", "end_s", "expected_s"), [(2, 200.0, 1.0), (5, 200.0, 100.0), (2, 0.2, 100.0)])
def test_aggregator_does_not_wait_again_for_contributors_that_it_could_not_reach(sender_count, end_s, expected_s):
    previous, machine = (RoundMachine(LAYOUT, NODE_IDS[0], PLAN, 0.0) for _ in range(2))
    for node_id in NODE_IDS[:sender_count]:
        add_input(previous, node_id, 0.1)
    previous.take_effects(end_s)
    machine.inherit_unreachable(previous)
    for node_id in NODE_IDS[:2]:
        add_input(machine, node_id, 0.1)
    assert machine.wake_time == expected_s + GRACE_S
