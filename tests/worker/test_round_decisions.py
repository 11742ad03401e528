"""The worker's decisions in a round, with explicit times."""

import asyncio
import math

import msgspec
import numpy as np
import pytest

from swarmpipe.compression.activations import get_nominal_size
from swarmpipe.compression.tiles import encode_tile
from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_layout
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.session_messages import AggregatorDuty, RoundPlan, RoundResult, TileDuty
from swarmpipe.protocol.signing import Signer
from swarmpipe.protocol.work import ContributionStatement
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.worker.averaging.backups import MAX_ROUND_COUNT, BackupPermits
from swarmpipe.worker.averaging.collection import FETCH_SILENCE_COUNT, TileCollection
from swarmpipe.worker.averaging.input_window import InputWindow
from swarmpipe.worker.averaging.round_state import RoundState
from swarmpipe.worker.averaging.tile_states import RETAINED_PLAN_COUNT, TileStates

CONFIG = create_config({"model": "tiny", "stage_count": 3})
LAYOUT = create_layout(CONFIG, 1)
TILE = LAYOUT.tiles[0]
NODE_IDS = list(range(100, 100 + len(LAYOUT.tiles)))  # each aggregates one tile
CONTACTS = [Contact(node_id, "", 1) for node_id in NODE_IDS]
DUTY = AggregatorDuty([TileDuty(0, b"", None)], {node_id: [(b"update", 1)] for node_id in NODE_IDS[:5]}, CONTACTS)
PLAN = RoundPlan(b"round", 1, [], CONTACTS, list(range(len(NODE_IDS))), DUTY, 100.0, 1.0, backup_indices=[1])
PAYLOAD = encode_tile(np.ones((TILE.row_count, TILE.column_count), np.float32), CONFIG.optimizer.contribution_bits)


def add_input(window, node_id, now, payload=PAYLOAD):
    statement = ContributionStatement(PLAN.round_id, 0, [b"update"], hash_bytes(payload))
    window.add_input(0, Signer(node_id, bytes(32)).sign(statement), payload, now)


def test_tile_closes_a_grace_period_after_the_quorum_or_once_it_is_complete():
    window = InputWindow(LAYOUT, PLAN, DUTY, 0.0)
    for node_id in (100, 100, 100, 101):
        add_input(window, node_id, 1.0)
    assert window.get_close_time(0) == 70.0
    add_input(window, 102, 2.0)
    add_input(window, 103, 2.5)
    assert window.get_close_time(0) == 3.0
    window.stop_awaiting(104, 2.6)
    assert window.get_close_time(0) <= 2.6
    assert [item.statement.signer_id for item in window.close_tile(0)] == [100, 101, 102, 103]
    with pytest.raises(UnavailableError, match="closed"):
        add_input(window, 104, 2.7)


@pytest.mark.parametrize(
    ("node_id", "payload", "reason"),
    [(105, PAYLOAD, "admission plan"), (100, PAYLOAD[1:], "size"), (100, b"\xff" * len(PAYLOAD), "not finite")],
    ids=["unadmitted", "truncated", "not_finite"],
)
def test_invalid_contribution_enters_no_tile(node_id, payload, reason):
    window = InputWindow(LAYOUT, PLAN, DUTY, 0.0)
    with pytest.raises(ProtocolError, match=reason):
        add_input(window, node_id, 1.0, payload)
    assert window.close_tile(0) == []


def start_collection(is_deferred=False):
    """Return a collection at time 2, to which all tiles but the last have arrived."""
    state, payloads = RoundState(LAYOUT, PLAN, 0.0), [bytes([index]) for index in range(len(NODE_IDS))]
    for index, payload in enumerate(payloads[:-1]):
        state.add_published(NODE_IDS[index], index, payload, 1.5)
    collection = TileCollection(
        state, RoundResult(b"round", 1, 0.1, Blob(payloads).digests, CONTACTS[:2]), 2.0, is_deferred
    )
    return state, collection, len(payloads) - 1


def test_withheld_tile_is_fetched_then_reported_once_and_still_accepted():
    state, collection, index = start_collection()
    effects = collection.advance(2.0)
    assert (len(effects.arrived_indices), effects.fetch_indices, effects.wake_time) == (index, [], 3.0)
    assert collection.advance(3.0).fetch_indices == [index]
    assert collection.advance(3.0 + FETCH_SILENCE_COUNT).missing_indices == [index]
    effects = collection.advance(20.0)
    assert (effects.fetch_indices, effects.missing_indices, effects.wake_time) == ([], [], math.inf)
    state.add_published(NODE_IDS[index], index, bytes([index]), 21.0)
    assert collection.advance(21.0).arrived_indices == [index]
    assert collection.list_late_ids() == [NODE_IDS[index]]


def test_deferred_replica_waits_for_the_publication_to_the_others():
    _, collection, index = start_collection(is_deferred=True)
    assert collection.advance(4.9).fetch_indices == []
    assert collection.advance(5.0).fetch_indices == [index]


def test_silence_covers_the_tensors_that_overtake_tiles():
    config = create_config({"model": "20b", "stage_count": 24})
    state = RoundState(create_layout(config, 1), PLAN, 0.0)
    collection = TileCollection(state, RoundResult(b"round", 1, 0.1, b"", CONTACTS[:4]), 1.0)
    assert collection.silence_s > 3 * get_nominal_size(config, is_gradient=False) / 5e6 > PLAN.grace_s


def test_silence_covers_the_upload_of_the_largest_tile_to_every_replica():
    result = RoundResult(b"round", 1, 0.1, b"", CONTACTS)
    largest_share = max(tile.size for tile in LAYOUT.tiles) / LAYOUT.parameter_count
    collection = TileCollection(RoundState(LAYOUT, PLAN, 0.0), result, 10.0)
    assert collection.silence_s == pytest.approx(10.0 * largest_share * len(CONTACTS))


def test_tile_of_a_lost_aggregator_is_fetched_at_once_and_reported_sooner():
    state, collection, index = start_collection()
    state.lost_ids.add(NODE_IDS[index])
    assert collection.advance(2.0).fetch_indices == [index]
    assert collection.advance(3.0).missing_indices == [index]


def test_payload_that_differs_from_the_result_does_not_complete_a_tile():
    state, collection, index = start_collection()
    state.add_published(NODE_IDS[index], index, b"other", 2.0)
    collection.advance(2.0)
    assert collection.pending_indices == {index}


def test_backup_is_admitted_once_and_only_as_planned():
    permits = BackupPermits()
    permits.add_plan(PLAN)
    for index in range(MAX_ROUND_COUNT - 1):
        permits.add_plan(msgspec.structs.replace(PLAN, round_id=bytes([index])))
    for sender_id, index, reason in [(100, 1, "does not aggregate"), (100, 0, "another backup holder")]:
        with pytest.raises(ProtocolError, match=reason):
            permits.admit_backup(PLAN.round_id, sender_id, index)
    permits.admit_backup(PLAN.round_id, 101, 1)
    with pytest.raises(UnavailableError, match="already"):
        permits.admit_backup(PLAN.round_id, 101, 1)
    permits.add_plan(msgspec.structs.replace(PLAN, round_id=b"latest"))
    assert not permits.has_round(PLAN.round_id)


def test_states_outlast_a_restart_and_are_deleted_once_the_log_stops_naming_them(tmp_path):
    named, unnamed, states = Blob([b"named"]), Blob([b"unnamed"]), TileStates(tmp_path)
    for blob in (named, unnamed):
        states.add(blob)
        asyncio.run(states.write(blob, is_durable=False))
    states = TileStates(tmp_path)
    for _ in range(RETAINED_PLAN_COUNT + 1):
        assert len(states.list_roots()) == 2
        states.apply_retention({named.root})
    assert states.list_roots() == states.blobs.list_roots() == [named.root]
    path = states.blobs.get_path(named.root)
    path.write_bytes(path.read_bytes()[:-1] + b"?")
    assert asyncio.run(states.load(named.root)) is None and states.list_roots() == []


def test_sizes_of_states_are_known_after_a_restart(tmp_path):
    state, states = Blob([b"state"]), TileStates(tmp_path)
    states.add(state)
    states.blobs.put(state)
    assert states.sizes == TileStates(tmp_path).sizes == {state.root: 5}
