"""A compact index of the nodes' events, which are read line by line."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import msgspec

from swarmpipe.checker.events import Event, iterate_events
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.testbed.checker.truth import GroundTruth
from swarmpipe.testbed.forgeries import Forgery
from swarmpipe.testbed.layout import get_node_directory
from swarmpipe.testbed.results.bundle import SAMPLING_KEYS, get_sampling_period
from swarmpipe.verification.round_rules import get_round_prefix

LOCAL_WEIGHT_EVENTS = ("started", "synced", "update_lodged", "updates_dropped")


class Observations:
    def __init__(self, directory: Path, truth: GroundTruth) -> None:
        self.submitted: dict[tuple[int, int], Event] = {}  # by node id and sequence
        # The sorted update ids in a round and in each repetition, by node id and the prefix of their round ids.
        self.contributions: dict[tuple[int, bytes], list[list[str]]] = {}
        self.stored_roots: set[tuple[int, int, str]] = set()  # node id, step, weights root
        self.applied_roots: defaultdict[tuple[int, int], dict[str, int]] = defaultdict(dict)  # step, stage: root, node
        self.cheats: dict[int, list[float]] = {}  # of each node that cheated: the times of its observable cheats
        self.forgeries: set[Forgery] = set()
        self.local_events: list[list[Event]] = []  # of each honest worker: those that LocalWeightRules follows
        self.round_times: dict[str, float] = {}  # when each round started, by its id
        self.round_counts: Counter[tuple[int, int]] = Counter()  # by stage index and step
        self.withheld_times: dict[int, list[float]] = {}  # when the referee was refused a tile's evidence, by node id
        self.proposal_times: dict[tuple[str, int], float] = {}  # the first, by coordinator name and step
        self.save_times: dict[int, float] = {}  # when a coordinator first applied each step
        self.apply_times: dict[tuple[int, int], float] = {}  # the first, by coordinator id and step
        # A node's name, its start time, the step that it reached, and a worker's supervisor, which may lag the log.
        self.resumptions: list[tuple[str, float, int, int | None]] = []
        # Sampling kept an event, if it happened, when the value of its key is a multiple of its period.
        stride = truth.manifest.sampling_stride
        self.periods = {event: get_sampling_period(key, stride) for event, key in SAMPLING_KEYS.items()}
        for name, node in truth.nodes.items():
            events = iterate_events(get_node_directory(directory, name) / EVENTS_FILE_NAME)
            if node.role == "worker":
                self._add_worker_events(name, events, follows_weights=stride == 1 and not node.cheat)
            elif node.role in ("coordinator", "supervisor"):
                self._add_coordinator_events(name, events)

    def _add_worker_events(self, name: str, events: Iterator[Event], follows_weights: bool) -> None:
        start_time, weights_step, supervisor_id, local_events = 0.0, -1, 0, list[Event]()
        for event in events:
            if event.event in LOCAL_WEIGHT_EVENTS or event.weights_step > weights_step:
                weights_step = max(weights_step, event.weights_step)
                local_events.append(event)
            if event.event in ("forward", "backward", "routed"):
                continue
            if event.event == "update_lodged":
                self.submitted[event.node_id, event.sequence] = event
            elif event.event == "contributed":
                round_prefix = get_round_prefix(bytes.fromhex(event.round_id))
                self.contributions.setdefault((event.node_id, round_prefix), []).append(sorted(event.update_ids))
            elif event.event == "step_stored":
                self.stored_roots.add((event.node_id, event.step, event.weights_root))
            elif event.event == "step_applied":
                self.applied_roots[event.step, event.stage_index][event.weights_root] = event.node_id
            elif event.event == "cheated":
                self.cheats.setdefault(event.node_id, []).extend([event.time] * event.is_observable)
                if event.value:
                    self.forgeries.add(msgspec.convert(event, Forgery, from_attributes=True))
            elif event.event == "started":
                start_time = event.time
            elif event.event == "registered":
                supervisor_id = event.coordinator_id
            elif event.event == "synced":
                self.resumptions.append((name, start_time, event.step, supervisor_id))
        if follows_weights:
            self.local_events.append(local_events)

    def _add_coordinator_events(self, name: str, events: Iterator[Event]) -> None:
        start_time = 0.0
        for event in events:
            if event.event == "started":
                start_time = event.time
            elif event.event == "caught_up":
                self.resumptions.append((name, start_time, event.step, None))
            elif event.event == "round_started":
                self.round_times[event.round_id] = event.time
                self.round_counts[event.stage_index, event.step] += 1
            elif (event.task, event.outcome, event.verifier_id) == ("TileTask", "withheld", REFEREE_ID):
                self.withheld_times.setdefault(event.subject_id, []).append(event.time)
            elif event.event == "step_proposed":
                self.proposal_times.setdefault((name, event.step), event.time)
            elif event.event == "step_saved":
                self.apply_times.setdefault((event.node_id, event.step), event.time)
                self.save_times[event.step] = min(event.time, self.save_times.get(event.step, math.inf))
