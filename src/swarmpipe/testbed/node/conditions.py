"""The faults in force on a machine. The launcher writes one file and signals the nodes, which apply their part."""

import signal
from collections.abc import Collection
from pathlib import Path

import msgspec

from swarmpipe.storage.files import write_atomically
from swarmpipe.testbed.layout import CONDITIONS_FILE_NAME
from swarmpipe.testbed.scenario import LINK_ACTIONS, Event, Phase

RELOAD_SIGNAL = signal.SIGUSR1


class Fault(msgspec.Struct):
    event: Event
    names: set[str]
    peer_names: set[str] | None = None  # the other ends of the links that are cut; None means every other node


class Conditions(msgspec.Struct):
    origin_time: float | None = None  # the Unix time of scenario second 0
    faults: dict[int, Fault] = {}  # by event index
    armed_phase: Phase | None = None
    coalition_ids: dict[str, int] = {}  # node ids by name

    def find_events(self, action: str, name: str) -> list[Event]:
        events = [fault.event for fault in self.faults.values() if name in fault.names]
        return [event for event in events if event.action == action and event.target != "store"]

    def find_store_events(self, name: str) -> list[Event]:
        """Return the faults of this coordinator's directory of the store, or of its access to the bucket."""
        return [fault.event for fault in self.faults.values() if name in fault.names and fault.event.target == "store"]

    def find_blocked_names(self, name: str, all_names: Collection[str]) -> tuple[set[str], set[str]]:
        """Return the names that this node cannot receive from, and those that it cannot send to."""
        inbound: set[str] = set()
        outbound: set[str] = set()
        for fault in self.faults.values():
            if fault.event.action in LINK_ACTIONS and fault.event.target != "store":
                is_target = name in fault.names
                peer_names = set(all_names if fault.peer_names is None else fault.peer_names) - fault.names
                other_side = peer_names if is_target else fault.names if name in peer_names else set()
                if fault.event.direction != ("outbound" if is_target else "inbound"):
                    inbound |= other_side
                if fault.event.direction != ("inbound" if is_target else "outbound"):
                    outbound |= other_side
        return inbound, outbound


def save_conditions(directory: Path, conditions: Conditions) -> None:
    write_atomically(directory / CONDITIONS_FILE_NAME, [msgspec.json.encode(conditions)])


def load_conditions(directory: Path) -> Conditions:
    return msgspec.json.decode((directory / CONDITIONS_FILE_NAME).read_bytes(), type=Conditions)
