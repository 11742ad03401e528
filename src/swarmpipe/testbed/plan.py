"""Placement, links, cheaters and churn as a pure function of the scenario. Every machine derives the same plan."""

import itertools
import random
from collections import Counter
from typing import Literal

import msgspec

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.protocol.contact import REFEREE_IDS
from swarmpipe.runlog.lab_directories import get_referee_name
from swarmpipe.runtime.errors import UserError
from swarmpipe.testbed.cheaters.names import ADJACENT_STRATEGIES, get_eligible_stages
from swarmpipe.testbed.scenario import CheaterGroup, Event, Profile, Scenario

REFEREE_NAME = get_referee_name(0)  # and the prefix of the others
MAX_MACHINE_COUNT = 1000


class NodePlan(msgspec.Struct, frozen=True, kw_only=True):
    name: str  # also a worker's account
    role: Literal["worker", "coordinator", "supervisor", "referee"]
    index: int  # among the nodes of its role
    host_id: str
    machine_index: int
    rtt_ms: float
    upload_mbps: float | None = None
    download_mbps: float | None = None
    slowdown: float = 1.0
    gflops: float | None = None
    kernels: str = "native"
    stage_index: int | None = None  # None leaves the choice to the leader
    is_initial: bool = True
    cheat: CheaterGroup | None = None
    partner_names: list[str] = []


class PlannedEvent(msgspec.Struct, frozen=True):
    index: int
    event: Event
    joiner_names: list[str]


class Plan(msgspec.Struct, frozen=True):
    scenario: Scenario
    nodes: dict[str, NodePlan]
    events: list[PlannedEvent]  # ordered by at_s

    def get_names(self, role: str) -> list[str]:
        return [name for name, node in self.nodes.items() if node.role == role]


def get_coordinator_name(index: int) -> str:
    return f"coordinator-{index}"


def count_selected(event: Event, candidate_count: int) -> int:
    if event.fraction is not None:
        return max(round(event.fraction * candidate_count), int(event.fraction > 0))
    return candidate_count if event.count is None else event.count


def create_plan(scenario: Scenario, machine_count: int = 1) -> Plan:
    """With several machines, the coordinators and the referees take the first ones, and each other one is a host."""
    coordinator_count, referee_count = scenario.swarm.coordinator_count, scenario.swarm.referee_count
    lab_machine_count = coordinator_count + referee_count
    if machine_count != 1 and not lab_machine_count + MIN_HOLDER_COUNT <= machine_count <= MAX_MACHINE_COUNT:
        raise UserError(
            f"machine_count={machine_count} must be from {lab_machine_count + MIN_HOLDER_COUNT} (one a coordinator, "
            f"one a referee and {MIN_HOLDER_COUNT} for workers) to {MAX_MACHINE_COUNT}"
        )
    if machine_count > 1 and any(event.phase for event in scenario.events):
        raise UserError("events.phase holds a process of the launcher's machine, so it needs machine_count=1")
    if any(profile.hours_per_day < 24 or profile.monthly_traffic_gb for profile in scenario.profiles):
        raise UserError("only `plan` reads profiles.hours_per_day and monthly_traffic_gb; use swarm.churn_per_hour")
    replica_counts = scenario.get_replica_counts()
    if referee_count > len(REFEREE_IDS):
        raise UserError(f"referee_count={referee_count} must be at most {len(REFEREE_IDS)}")
    stage_indices: list[int | None] = [stage for stage, count in enumerate(replica_counts) for _ in range(count)]
    initial_count = len(stage_indices)
    cheats = _place_cheaters(scenario, replica_counts)

    events = []
    for index, event in enumerate([*scenario.events, *_create_churn_events(scenario)]):
        first_index = len(stage_indices)
        if event.action == "join":
            base_count = initial_count if event.stage is None else replica_counts[event.stage]
            is_single = event.count is None and event.fraction is None
            stage_indices += [event.stage] * (1 if is_single else count_selected(event, base_count))
        events.append(PlannedEvent(index, event, [_get_worker_name(i) for i in range(first_index, len(stage_indices))]))

    lab_rtt_ms = min(profile.rtt_ms[0] for profile in scenario.profiles)
    lab_names = [*map(get_coordinator_name, range(coordinator_count)), *map(get_referee_name, range(referee_count))]
    nodes = {
        name: NodePlan(
            name=name,
            role="coordinator" if index < coordinator_count else "referee",
            index=index if index < coordinator_count else index - coordinator_count,
            host_id=name,
            machine_index=index if machine_count > 1 else 0,
            rtt_ms=lab_rtt_ms,
        )
        for index, name in enumerate(lab_names)
    }
    for index in range(scenario.swarm.supervisor_count):  # on the coordinators' machines
        name, neighbour = f"supervisor-{index}", nodes[get_coordinator_name(index % scenario.swarm.coordinator_count)]
        nodes[name] = msgspec.structs.replace(neighbour, name=name, role="supervisor", index=index, host_id=name)
    if machine_count > 1:
        host_indices = [lab_machine_count + i % (machine_count - lab_machine_count) for i in range(len(stage_indices))]
    else:
        host_indices = _place_hosts(scenario, replica_counts, len(stage_indices))
    profiles = _assign_profiles(scenario, initial_count, len(stage_indices))
    generator = _create_generator(scenario, "links")
    for index, (stage_index, host_index, profile) in enumerate(zip(stage_indices, host_indices, profiles, strict=True)):
        cheat, partner_indices = cheats.get(index, (None, []))
        nodes[_get_worker_name(index)] = NodePlan(
            name=_get_worker_name(index),
            role="worker",
            index=index,
            host_id=f"host-{host_index}",
            machine_index=host_index if machine_count > 1 else 0,
            rtt_ms=generator.uniform(*profile.rtt_ms),
            upload_mbps=profile.upload_mbps,
            download_mbps=profile.download_mbps,
            slowdown=profile.slowdown,
            gflops=profile.gflops,
            kernels=profile.kernels,
            stage_index=stage_index,
            is_initial=index < initial_count,
            cheat=cheat,
            partner_names=[_get_worker_name(other) for other in partner_indices if other != index],
        )
    return Plan(scenario, nodes, sorted(events, key=lambda planned: planned.event.at_s))


def _get_worker_name(index: int) -> str:
    return f"worker-{index:04d}"


def _create_generator(scenario: Scenario, purpose: str) -> random.Random:
    """Separate generators keep the links and hosts of a scenario when its churn, cheaters or events are removed."""
    return random.Random(f"{scenario.seed}:{purpose}")


def _create_churn_events(scenario: Scenario) -> list[Event]:
    """Return equal numbers of departures and arrivals at uniform times. Every second departure is graceful.

    Before rebalance_after_s, arrivals take random stages, or the leader would refill a weak stage with them.
    """
    generator, stage_generator = _create_generator(scenario, "churn"), _create_generator(scenario, "arrival_stages")
    replica_counts = scenario.get_replica_counts()
    worker_count = sum(replica_counts)
    expected_count = worker_count * scenario.swarm.churn_per_hour * scenario.duration_s / 3600 / 2
    events = []
    for index in range(int(expected_count + generator.random())):
        departure_s, arrival_s = generator.uniform(0, scenario.duration_s), generator.uniform(0, scenario.duration_s)
        events.append(Event(at_s=departure_s, action="leave" if index % 2 else "kill", count=1))
        stage_index = None
        if arrival_s < scenario.run.get("rebalance_after_s", 0):
            stage_index = stage_generator.choices(range(len(replica_counts)), replica_counts)[0]
        events.append(Event(at_s=arrival_s, action="join", count=1, stage=stage_index))
    return events


def _place_hosts(scenario: Scenario, replica_counts: list[int], worker_count: int) -> list[int]:
    host_count, skew = scenario.swarm.host_count, scenario.swarm.host_skew
    if host_count is None:
        return list(range(worker_count))
    if skew == 0:
        return [index % host_count for index in range(worker_count)]
    generator = _create_generator(scenario, "hosts")
    weights = [(rank + 1) ** -skew for rank in range(host_count)]
    host_indices: list[int] = []
    for replica_count in replica_counts:
        unused_weights = weights.copy()
        for replica_index in range(replica_count):
            is_distinct = replica_index < MIN_HOLDER_COUNT
            host_indices += generator.choices(range(host_count), unused_weights if is_distinct else weights)
            unused_weights[host_indices[-1]] = 0
    return host_indices + generator.choices(range(host_count), weights, k=worker_count - len(host_indices))


def _assign_profiles(scenario: Scenario, initial_count: int, worker_count: int) -> list[Profile]:
    """The initial workers match the fractions up to rounding. Later workers sample their profile."""
    generator = _create_generator(scenario, "profiles")
    fractions = [profile.fraction for profile in scenario.profiles]
    profiles: list[Profile] = []
    for profile, cumulative in zip(scenario.profiles, itertools.accumulate(fractions), strict=True):
        profiles += [profile] * (round(cumulative / sum(fractions) * initial_count) - len(profiles))
    generator.shuffle(profiles)
    return profiles + generator.choices(scenario.profiles, fractions, k=worker_count - initial_count)


def _place_cheaters(scenario: Scenario, replica_counts: list[int]) -> dict[int, tuple[CheaterGroup, list[int]]]:
    """Return {worker index: (its group, the worker indices of its coalition)}."""
    generator = _create_generator(scenario, "cheaters")
    starts = itertools.accumulate(replica_counts, initial=0)
    honest_indices = [generator.sample(range(start, stop), stop - start) for start, stop in itertools.pairwise(starts)]
    cheats = {}
    for group_index, group in sorted(enumerate(scenario.cheaters), key=lambda item: item[1].stage is None):
        if group.strategy in ADJACENT_STRATEGIES:
            first_stage = generator.randrange(len(replica_counts) - 1) if group.stage is None else group.stage
            stages = [first_stage + index % 2 for index in range(group.count)]
        elif group.stage is not None:
            stages = [group.stage] * group.count
        else:
            eligible_stages = get_eligible_stages(group.strategy, len(replica_counts))
            candidates = [stage for stage in eligible_stages for _ in honest_indices[stage]]
            stages = generator.sample(candidates, min(group.count, len(candidates)))
        if len(stages) < group.count or any(n > len(honest_indices[s]) for s, n in Counter(stages).items()):
            raise UserError(f"cheaters[{group_index}].count={group.count} exceeds the replicas that are available")
        indices = [honest_indices[stage].pop() for stage in stages]
        cheats.update(dict.fromkeys(indices, (group, indices)))
    return cheats
