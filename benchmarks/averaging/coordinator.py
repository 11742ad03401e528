"""Drives the production Round, makes replicas depart, and reports when the tiles have arrived and passed."""

import asyncio
import json
import random
import statistics
import time
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from benchmarks.averaging.protocol import (
    HOPS_PER_UPDATE,
    STAGE_INDEX,
    Alive,
    Collected,
    Depart,
    Enrol,
    GetUsage,
    HoldStates,
    Setup,
    Stop,
    Usage,
    create_state,
    issue_credentials,
)
from swarmpipe.config.run import RunConfig
from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.sessions import Member, Sessions, SubmittedUpdate
from swarmpipe.coordinator.stage_environment import Clock, StageEnvironment
from swarmpipe.coordinator.supervisor.admission import NodeAdmission
from swarmpipe.coordinator.supervisor.aggregators import TileCustody
from swarmpipe.coordinator.supervisor.round import Failed, Round, Storing
from swarmpipe.coordinator.supervisor.state_records import create_tile_records
from swarmpipe.model.layout import get_published_size
from swarmpipe.optimization.contribution_format import get_contribution_size
from swarmpipe.protocol.audit_messages import AuditAssignment, AuditReport
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, REFEREE_ID, WORKERS, Contact
from swarmpipe.protocol.encoding import encode, unpack_ids
from swarmpipe.protocol.peer_messages import Publish
from swarmpipe.protocol.secret import RunSecret
from swarmpipe.protocol.session_messages import (
    DocumentMissing,
    PipelineReport,
    StatesHeld,
    TilesAggregated,
    TilesMissing,
    TilesProven,
)
from swarmpipe.protocol.work import UpdateHeader
from swarmpipe.runlog import entries
from swarmpipe.runlog.state import RunState
from swarmpipe.testbed.shaper import LinkSettings, ShapedLink
from swarmpipe.transport.endpoint import Connection, Endpoint

TICK_S = 0.05
ENROL_TIMEOUT_S = 120.0
COLLECTION_TIMEOUT_RATIO = 3  # of the time until the result; replicas that are then unfinished are reported
CONNECTION_COUNTS = 200, 512  # of a limited replica and of the others
ROUND_GAP_S = 5.0
AVERAGING_MESSAGES = "Contribute", "Publish"
VERIFICATION_MESSAGES = "RequestSketches", "Sketches", "TilesProven", "FetchChunks", "Chunks", "AuditReport"


@dataclass(frozen=True, kw_only=True)
class Experiment:
    config: RunConfig
    replica_count: int
    round_count: int = 1
    aggregator_fraction: float = 1.0
    departure_times_s: Sequence[float] = ()  # after each cutoff; one aggregator departs at each
    upload_mbps: float | None = 40.0
    download_mbps: float = 200.0
    rtt_range_ms: tuple[float, float] = (50.0, 200.0)
    slow_fraction: float = 0.0  # of the replicas, which have half the upload rate
    limited_fraction: float = 0.0  # of the replicas, which have few connections
    is_busy: bool = False
    hop_interval_s: float = 0.0
    memoized_time_scale: float = 1.0
    seed: int


@dataclass
class Observations:
    """Times are in seconds since the cutoff."""

    cutoff_time: float
    lab_bytes: int = 0
    referee_count: int = 0  # of the tiles that no replica passed
    phase_times_s: defaultdict[str, dict[int, float]] = field(default_factory=lambda: defaultdict(dict))  # by node id
    collected: dict[int, tuple[float, Collected]] = field(default_factory=dict)
    upload_rates: list[float] = field(default_factory=list)  # of every heartbeat
    departed_ids: set[int] = field(default_factory=set)

    def list_finished_ids(self) -> set[int]:
        return self.collected.keys() | self.departed_ids


class Driver:
    def __init__(self, experiment: Experiment, endpoint: Endpoint) -> None:
        self.experiment = experiment
        self.endpoint = endpoint
        config = experiment.config
        self.stage = StageEnvironment(
            state=RunState.create(entries.RunCreated(entries.LOG_FORMAT_VERSION, config, 1 << 30, b"")),
            stage_index=STAGE_INDEX,
            secret=RunSecret(bytes(32)),
            random=random.Random(experiment.seed),
            send=self.send_message,
            emit=lambda event, **fields: None,
            clock=Clock(time.monotonic()),
        )
        self.contacts: dict[int, Contact] = {}
        self.round: Round | None = None
        self.members: dict[int, Member] = {}
        self.offenses = OffenseTracker(self.stage.state, self.stage.emit, STAGE_INDEX)
        self.custody = TileCustody(self.stage, self.members, self.offenses)
        self.audits = AuditScheduler(self.stage, Sessions(self.members, {}), self.offenses, {})
        self.observations = Observations(0.0)
        endpoint.register(Publish, lambda *_: None, WORKERS)  # A supervisor forwards these to the referee.
        endpoint.register(AuditReport, self.handle_report, WORKERS)
        endpoint.register(Enrol, self.handle_enrol, WORKERS)
        endpoint.register(Alive, self.handle_alive, WORKERS)
        endpoint.register(StatesHeld, self.handle_states, WORKERS)
        for message_type in (TilesAggregated, TilesProven, TilesMissing, DocumentMissing, Collected):
            endpoint.register(message_type, self.handle_round_message, WORKERS)

    def send_message(self, node_id: int, message: msgspec.Struct) -> None:
        self.observations.lab_bytes += len(encode(message))
        if node_id in self.contacts:
            self.endpoint.send(self.contacts[node_id], message)
        self.observations.referee_count += node_id == REFEREE_ID and isinstance(message, AuditAssignment)

    def handle_report(self, connection: Connection, message: AuditReport) -> None:
        self.stage.clock.now = time.monotonic()
        self.record_phase("audited", connection.peer.node_id)
        self.audits.handle(connection.peer.node_id, message)

    def record_phase(self, phase: str, node_id: int) -> None:
        self.observations.phase_times_s[phase][node_id] = self.stage.now - self.observations.cutoff_time

    def handle_states(self, connection: Connection, message: StatesHeld) -> None:
        if member := self.members.get(connection.peer.node_id):
            member.state_roots = set(message.roots)

    def handle_enrol(self, connection: Connection, message: Enrol) -> Setup:
        experiment, peer = self.experiment, connection.peer
        self.contacts[peer.node_id] = Contact(peer.node_id, connection.remote_host, message.port)
        record = entries.NodeRecord(peer.node_id, peer.public_key, "", b"", str(peer.node_id), STAGE_INDEX)
        self.stage.state.nodes[peer.node_id] = record
        upload_mbps = experiment.upload_mbps
        if upload_mbps and len(self.contacts) <= experiment.slow_fraction * experiment.replica_count:
            upload_mbps /= 2
        rtt_ms = self.stage.random.uniform(*experiment.rtt_range_ms)
        is_limited = self.stage.random.random() < experiment.limited_fraction
        load = (
            experiment.is_busy,
            experiment.hop_interval_s,
            CONNECTION_COUNTS[not is_limited],
            experiment.memoized_time_scale,
        )
        return Setup(experiment.config, upload_mbps, experiment.download_mbps, rtt_ms, *load)

    def handle_alive(self, connection: Connection, message: Alive) -> None:
        stage, node_id = self.stage, connection.peer.node_id
        if self.round is None and node_id not in self.members:
            member = self.members[node_id] = Member(self.contacts[node_id], str(node_id), "", 0, 0, is_accepting=True)
            member.step = self.experiment.round_count
            member.pipeline = PipelineReport(upload_rate=message.upload_rate)
            member.max_connection_count = message.max_connection_count
            for sequence, update_id in enumerate(message.update_ids):
                batch_ids = stage.state.batches.select_batches(HOPS_PER_UPDATE)
                stage.state.batches.open_lease(0, batch_ids)
                header = UpdateHeader(STAGE_INDEX, sequence, 0, batch_ids, b"", b"", b"", stage.config.model.arithmetic)
                member.submitted[sequence] = SubmittedUpdate(node_id, update_id, header)
        self.observations.upload_rates.append(message.upload_rate)
        if node_id in self.members:
            self.members[node_id].heard_time = time.monotonic()
        if self.round and message.is_reconnected:
            self.round.resend_documents(node_id)

    def handle_round_message(
        self,
        connection: Connection,
        message: TilesAggregated | TilesProven | TilesMissing | DocumentMissing | Collected,
    ) -> None:
        current, observations, node_id = self.round, self.observations, connection.peer.node_id
        if current is None or message.round_id != current.round_id or node_id not in current.replicas:
            return
        self.stage.clock.now = time.monotonic()
        if isinstance(message, TilesAggregated):
            current.handle_aggregates(node_id, message)
            self.record_phase("aggregated", node_id)
        elif isinstance(message, TilesProven):
            current.replays.handle_proofs(node_id, message)
            self.record_phase("proven", node_id)
        elif isinstance(message, TilesMissing):
            current.handle_storage(node_id, message)
        elif isinstance(message, DocumentMissing):
            current.resend_documents(node_id)
        else:
            observations.collected[node_id] = self.stage.now - observations.cutoff_time, message
            self.record_phase("collected", node_id)

    async def run(self) -> None:
        experiment, stage = self.experiment, self.stage
        deadline = time.monotonic() + ENROL_TIMEOUT_S
        while len(self.members) < experiment.replica_count and time.monotonic() < deadline:
            await asyncio.sleep(TICK_S)
        excluded_count = round((1 - experiment.aggregator_fraction) * len(self.members))
        for member in stage.random.sample(list(self.members.values()), excluded_count):
            member.is_accepting = False
        await self.create_states()
        for step in range(experiment.round_count):
            await asyncio.sleep(ROUND_GAP_S if step else 0.0)
            print(json.dumps(await self.run_round(step)), flush=True)

    async def create_states(self) -> None:
        """Each tile's state is on its first aggregator and on a random other replica, its auditor."""
        stage, members, indices = self.stage, list(self.members.values()), defaultdict(list)
        for tile, item in zip(stage.layout.tiles, self.custody.assign_tiles(members, ()), strict=True):
            state, owner = create_state(tile), item.owner
            auditor = stage.random.choice([member for member in members if member is not owner])
            record = entries.TileRecord(owner.node_id, state.root, owner.node_id, b"", auditor.node_id)
            stage.state.stages[STAGE_INDEX].optimizer.tiles.append(record)
            for member in (owner, auditor):
                member.add_state(state.root, state.byte_count)
                indices[member.contact].append(tile.index)
        await asyncio.gather(
            *(self.endpoint.call(key, HoldStates(item), type(None), 60.0) for key, item in indices.items())
        )

    async def run_round(self, parent_step: int) -> dict[str, object]:
        stage, config = self.stage, self.experiment.config
        stage.state.last_saved = entries.StepSaved(parent_step, [], 0.0, config.optimizer.step_interval_s, 0.0, 1.0)
        stage.clock.now = time.monotonic()
        self.observations = observations = Observations(stage.now)
        replicas = list(self.members.values())
        admissions = {member.node_id: NodeAdmission(0, list(member.submitted.values())) for member in replicas}
        assignments = self.custody.assign_tiles(replicas, ())
        self.round = current = Round(stage, self.members, self.offenses, replicas, admissions, assignments)
        replica_count, departure_times_s = len(self.members), sorted(self.experiment.departure_times_s)
        self.audits.follow_replays(current.replays)

        def is_waiting() -> bool:
            owner_ids = {current.plan.tiles[index].aggregator_id for index in current.statements}
            is_passed = all(map(current.replays.has_passed, owner_ids & current.replicas.keys()))
            return not is_passed or bool(current.replicas.keys() - observations.list_finished_ids())

        while not isinstance(current.phase, Failed) and is_waiting():
            await asyncio.sleep(TICK_S)
            stage.clock.now = time.monotonic()
            if departure_times_s and stage.now >= observations.cutoff_time + departure_times_s[0]:
                del departure_times_s[0]
                self.remove_aggregator()
            for member in list(self.members.values()):
                if stage.now > member.heard_time + config.membership.heartbeat_timeout_s:
                    del self.members[member.node_id]
                    current.remove_replica(member.node_id)
            current.advance_phase()
            self.audits.tick()
            if isinstance(phase := current.phase, Storing):
                reports = observations.collected.items()
                observations.collected = {
                    key: item for key, item in reports if item[1].revision == phase.tally.revision
                }
                if stage.now > observations.cutoff_time + COLLECTION_TIMEOUT_RATIO * current.phase_times["result_s"]:
                    break
        for node_id in observations.departed_ids:
            self.members.pop(node_id, None)
        lineage = stage.state.stages[STAGE_INDEX].optimizer  # the next round starts from this one's states
        previous = lineage.list_tiles(len(stage.layout.tiles))
        lineage.tiles = create_tile_records(
            self.members.values(), previous, current.assignments, current.statements, current.replays.auditor_ids
        )
        failure = current.phase.reason if isinstance(current.phase, Failed) else ""
        usage = await self.summarize_usage()
        return {"replica_count": replica_count, "failure": failure, **self.summarize_round(current), **usage}

    async def summarize_usage(self) -> dict[str, object]:
        """The bound is the time of the mean replica's contributions and publications at the nominal upload rate."""
        calls = (self.endpoint.call(item.contact, GetUsage(), Usage, 30.0) for item in self.members.values())
        usages, observations = await asyncio.gather(*calls), self.observations
        sent_mb = _average_fields([dict(usage.sent_bytes) for usage in usages], 1e6)
        averaging_mb, verification_mb = (
            sum(sent_mb.get(name, 0) for name in names) for names in (AVERAGING_MESSAGES, VERIFICATION_MESSAGES)
        )
        end_s = max(max(times_s.values()) for times_s in observations.phase_times_s.values())
        return {
            "mean_cpu_s": _average_fields([usage.cpu_s for usage in usages], 1),
            "mean_sent_mb": sent_mb,
            "verification_ratio": round(verification_mb / averaging_mb, 4),
            "time_ratio": round(end_s * (self.experiment.upload_mbps or 0) / 8 / averaging_mb, 3),
        }

    def remove_aggregator(self) -> None:
        departed_ids = self.observations.departed_ids
        candidates = [m for m in self.members.values() if m.is_accepting and m.node_id not in departed_ids]
        member = self.stage.random.choice(candidates)
        departed_ids.add(member.node_id)
        self.endpoint.send(member.contact, Depart())

    def summarize_round(self, current: Round) -> dict[str, object]:
        observations, layout = self.observations, self.stage.layout
        sizes = [layout.tiles[statement.tile_index].size for statement in current.statements.values()]
        counts = [len(unpack_ids(statement.contributor_ids)) for statement in current.statements.values()]
        applied_size = sum(size * count for size, count in zip(sizes, counts, strict=True))
        published_bytes = get_published_size(layout)
        summary: dict[str, object] = {
            "parameter_count": layout.parameter_count,
            "departed_count": len(observations.departed_ids),
            "remaining_count": len(self.members),
            "aggregator_count": len({duty.aggregator_id for duty in current.plan.tiles}),
            "result_s": round(current.phase_times.get("result_s", 0.0), 1),
            "is_sketched": current.plan.is_sketched,
            "p50_p90_last_s": {
                phase: [round(sorted(times_s.values())[(len(times_s) - 1) * rank // 10], 1) for rank in (5, 9, 10)]
                for phase, times_s in observations.phase_times_s.items()
            },
            "passed_count": len(current.replays.auditor_ids),
            "referee_count": observations.referee_count,
            "tile_count": len(layout.tiles),
            "round_mb": round((get_contribution_size(layout) + published_bytes) / 1e6, 1),
            "lab_mb": round(observations.lab_bytes / 1e6, 2),
            "tile_share": round(sum(sizes) / layout.parameter_count, 4),
            "contribution_share": round(applied_size / layout.parameter_count / len(current.admitted), 4),
            "upload_limit_mbps": [round(rate / 125_000, 1) for rate in statistics.quantiles(observations.upload_rates)],
            "collected_count": len(observations.collected),
            "unfinished_count": len(current.replicas.keys() - observations.list_finished_ids()),
        }
        if collected := sorted(observations.collected.values(), key=lambda item: item[0]):
            reports = [report for _, report in collected]
            summary |= {
                "first_s": round(collected[0][0], 1),
                "median_s": round(collected[len(collected) // 2][0], 1),
                "p95_s": round(collected[len(collected) * 95 // 100][0], 1),
                "last_s": round(collected[-1][0], 1),
                "distinct_root_count": len({report.update_root for report in reports}),
            }
            limited_ids = {
                key for key, item in current.replicas.items() if item.max_connection_count < CONNECTION_COUNTS[1]
            }
            if limited_ids := limited_ids & observations.collected.keys():
                counts = [
                    len(limited_ids.intersection(unpack_ids(item.contributor_ids)))
                    for item in current.statements.values()
                ]
                summary["limited_share"] = round(sum(counts) / len(limited_ids) / len(layout.tiles), 4)
                summary["limited_connection_count"] = max(
                    observations.collected[key][1].connection_count for key in limited_ids
                )
            if delays_s := sorted(delay_s for report in reports for delay_s in report.hop_delays_s):
                summary["hop_delay_s"] = {
                    f"p{percent}": round(delays_s[(len(delays_s) - 1) * percent // 100], 2) for percent in (50, 99, 100)
                }
        return summary


def _average_fields(rows: list[dict[str, float]], unit: float) -> dict[str, float]:
    names = sorted({name for row in rows for name in row})
    means = {name: round(statistics.fmean(row.get(name, 0) for row in rows) / unit, 3) for name in names}
    return {name: mean for name, mean in means.items() if mean}


async def run_coordinator(experiment: Experiment, port: int, authority: Path, directory: Path) -> None:
    credentials = issue_credentials(authority, directory, FIRST_COORDINATOR_ID, "coordinator")
    link_settings = LinkSettings("lab", None, None, statistics.fmean(experiment.rtt_range_ms), is_lab=True)
    endpoint = Endpoint(
        credentials, link=ShapedLink(link_settings) if experiment.upload_mbps and link_settings.rtt_ms else None
    )
    driver = Driver(experiment, endpoint)
    await endpoint.listen("0.0.0.0", port)
    try:
        await driver.run()
    finally:
        for contact in driver.contacts.values():
            endpoint.send(contact, Stop())
        await asyncio.sleep(1.0)
        await endpoint.close()
