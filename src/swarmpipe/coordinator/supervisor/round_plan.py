"""The plan of a round, and its distribution at a cost to the lab that hardly grows with the stage."""

import math
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.config.uplinks import ROUND_UPLINK_SHARE
from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.sessions import Member, SubmittedUpdate
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.coordinator.supervisor.aggregators import TileAssignment
from swarmpipe.coordinator.supervisor.stage_status import StageUplinks
from swarmpipe.model.layout import get_published_size
from swarmpipe.optimization.contribution_format import get_contribution_size
from swarmpipe.optimization.proof_format import prefers_sketches
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.hosts import select_independent
from swarmpipe.protocol.round_schedule import (
    GRACE_S,
    RELAY_FANOUT,
    count_seeds,
    list_publication_groups,
)
from swarmpipe.protocol.session_messages import (
    ROOT_PREFIX_SIZE,
    RoundNotice,
    RoundPlan,
    RoundResult,
    RoundSchedule,
    TileDuty,
)

SLOW_LINK_RATE = 1.25e6  # bytes a second; a phase on links this slow still meets its timeout
SLOW_LINK_SHARE = 0.25  # of a slower uplink; hops and audits may take the rest
SLOW_COMPUTE_RATE = 1e7  # parameters a second, to encode and aggregate on a third of a core
BASE_TIMEOUT_HEARTBEATS = 1.5  # in units of heartbeat_timeout_s, so that a phase outlasts the sessions of dead nodes
MAX_TIMEOUT_DOUBLING_COUNT = 4
PEER_TIMEOUT_S = 0.02  # an aggregator's time for the handshake and the messages of one replica
MIN_AWAITED_UPLOAD_RATIO = 0.5  # of the median uplink; waiting for a slower one costs more than its late tiles do
RELAY_LEVEL_COUNT = 4  # of the tree of a stage with 777 replicas, its three seeds included
FIRST_RECEIVER_FRACTION = 0.6  # of the replicas: a majority, and spares for dishonest ones


def create_schedule(
    stage: StageEnvironment, replicas: Collection[Member], assignments: Sequence[TileAssignment], timeout_count: int
) -> RoundSchedule:
    layout, config, uplinks = stage.layout, stage.config, StageUplinks(stage, replicas)
    loads: Counter[Member] = Counter()
    for tile, assignment in zip(layout.tiles, assignments, strict=False):
        loads[assignment.owner] += tile.size
    contribution_bytes = get_contribution_size(layout) * (1 - 1 / len(replicas))
    receiver_count = len(list_publication_groups([member.contact for member in replicas]))  # the lab is one
    bytes_per_parameter = get_published_size(layout) / layout.parameter_count * receiver_count
    publication_bytes = bytes_per_parameter * max(loads.values(), default=0)
    timeout_s = (
        BASE_TIMEOUT_HEARTBEATS * config.membership.heartbeat_timeout_s
        + PEER_TIMEOUT_S * len(replicas)
        + layout.parameter_count / SLOW_COMPUTE_RATE
        + (contribution_bytes + publication_bytes) / min(SLOW_LINK_RATE, SLOW_LINK_SHARE * uplinks.median_rate)
    )
    # A partition causes timeouts too, and needs up to three attempts with other aggregators but no more time.
    timeout_s *= 2 ** min(max(0, timeout_count - 2), MAX_TIMEOUT_DOUBLING_COUNT)
    awaited_rates = uplinks.list_awaited_rates()
    contribution_s = contribution_bytes / min(awaited_rates.values())
    publication_s = max((bytes_per_parameter * load / awaited_rates[key] for key, load in loads.items()), default=0.0)
    return RoundSchedule(contribution_s / ROUND_UPLINK_SHARE, publication_s / ROUND_UPLINK_SHARE, timeout_s)


def select_deferred_ids(offenses: OffenseTracker, replicas: Collection[Member]) -> list[int]:
    """Return the replicas that a save can do without. The others can agree on a root, hold it and compute fastest."""
    barred_ids = offenses.list_barred_ids((member.node_id for member in replicas), "hold")
    ordered = sorted(
        replicas,
        key=lambda member: (member.node_id in barred_ids, not member.is_accepting, member.service_s or math.inf),
    )
    quorum = select_independent(ordered, lambda member: member.host_key, MIN_HOLDER_COUNT)
    others = [member.node_id for member in ordered if member not in quorum]
    return others[max(0, math.ceil(FIRST_RECEIVER_FRACTION * len(replicas)) - len(quorum)) :]


def order_replicas(replicas: Collection[Member], owners: Collection[Member]) -> list[Member]:
    """Put owners first, since they relay the plan and every replica has connections to them anyway.

    A replica's index selects its peers for relays. It keeps that index, or one departure would replace all connections.
    """
    ordered: list[Member] = []
    for is_owner in (True, False):
        group = [member for member in replicas if (member in owners) == is_owner]
        indices, kept = range(len(ordered), len(ordered) + len(group)), {item.plan_index: item for item in group}
        moved = (item for item in group if item.plan_index not in indices or kept[item.plan_index] is not item)
        ordered += [kept.get(index) or next(moved) for index in indices]
    for index, member in enumerate(ordered):
        member.plan_index = index
    return ordered


def create_plan(
    stage: StageEnvironment,
    offenses: OffenseTracker,
    round_id: bytes,
    replicas: Collection[Member],
    admitted: Mapping[int, Sequence[SubmittedUpdate]],
    assignments: Sequence[TileAssignment],
    first_owners: Sequence[Member],
    timeout_count: int,
) -> RoundPlan:
    owners = {item.owner for item in assignments}
    named_roots = [root for tile in stage.state.stages[stage.stage_index].optimizer.tiles for root in tile.list_roots()]
    plan = RoundPlan(
        round_id,
        stage.state.next_step,
        [member.contact for member in order_replicas(replicas, owners)],
        {
            node_id: [(update.update_id, len(update.header.batch_ids)) for update in updates]
            for node_id, updates in admitted.items()
        },
        [
            TileDuty(
                item.owner.node_id,
                item.parent_root,
                list(item.source_ids),
                item.owner in first_owners[index : index + 1],
                item.is_proxied,
            )
            for index, item in enumerate(assignments)
        ],
        create_schedule(stage, replicas, assignments, timeout_count),
        [root[:ROOT_PREFIX_SIZE] for root in named_roots],
        select_deferred_ids(offenses, replicas),
        StageUplinks(stage, replicas).select_bit_ratios(),
        is_sketched=prefers_sketches(stage.layout, len(admitted)),
    )
    seeds = plan.replicas[: count_seeds(size := len(encode(plan)))]
    if len(admitted) / 2 < sum(seed.node_id in admitted for seed in seeds) < len(admitted):
        # The seeds alone would set the pace, and close the tiles before the others ask for a plan that was not relayed.
        contribution_s = plan.schedule.contribution_s + _get_relay_timeout_s(size) + GRACE_S
        return replace(plan, schedule=replace(plan.schedule, contribution_s=contribution_s))
    return plan


def _get_relay_timeout_s(document_size: int) -> float:
    """No reported uplink extends it: an early request costs one document, and a late one a replica's whole round."""
    return RELAY_LEVEL_COUNT * (GRACE_S + 2 * RELAY_FANOUT * document_size / SLOW_LINK_RATE)


class DocumentSender:
    """Sends a round's documents, the plan and the results, to a few seeds, and only their digests to the others."""

    def __init__(self, send: Callable[[int, Struct], None], plan: RoundPlan) -> None:
        self._send = send
        self._replica_ids = [contact.node_id for contact in plan.replicas]
        self._documents: dict[type, RoundPlan | RoundResult] = {}  # the latest of each type
        self._served_ids: set[int] = set()  # the replicas that have asked since the latest document

    def send_document(self, document: RoundPlan | RoundResult, receiver_ids: Collection[int]) -> None:
        self._documents[type(document)] = document
        self._served_ids.clear()
        data = encode(document)
        timeout_s = _get_relay_timeout_s(len(data))
        notice = RoundNotice(document.round_id, hash_bytes(data), isinstance(document, RoundPlan), timeout_s)
        seed_count = count_seeds(len(data)) if RoundPlan in self._documents else math.inf  # relays need the plan
        for index, node_id in enumerate(self._replica_ids):
            if node_id in receiver_ids:
                self._send(node_id, document if index < seed_count else notice)

    def resend_documents(self, node_id: int) -> None:
        if node_id not in self._served_ids:
            self._served_ids.add(node_id)
            for document in self._documents.values():
                self._send(node_id, document)
