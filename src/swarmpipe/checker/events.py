"""Reads the events that a node has written."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec


class Event(msgspec.Struct, gc=False):
    """The fields that the checker reads, of any event."""

    event: str
    time: float
    node_id: int
    step: int = -1
    stage_index: int = -1
    batch_id: int = -1
    weights_step: int = -1
    lease_step: int = -1
    path: str = ""
    sequence: int = -1
    update_id: str = ""
    version: int = -1
    batch_ids: list[int] = []
    dependencies: str = ""
    round_id: str = ""
    update_ids: list[str] = []
    weights_root: str = ""
    sequences: list[int] = []
    coordinator_id: int = 0
    subject_id: int = 0
    verifier_id: int = 0
    member_id: int = 0
    flagged_id: int = 0
    node_ids: list[int] = []
    check_id: str = ""
    task: str = ""
    outcome: str = ""
    entry_count: int = 0
    verdict_age_s: float = 0.0  # since the store has had the verdict
    value: Any = None  # what a cheater of the testbed has forged
    saved_step: int = -1
    is_gross: bool = False
    is_equivocated: bool = False
    is_observable: bool = False


def iterate_events(path: Path) -> Iterator[Event]:
    """Yield a node's events, except lines that a crash truncated. A node that never started has no file."""
    decoder = msgspec.json.Decoder(Event)
    with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
        for line in file:
            try:
                yield decoder.decode(line)
            except msgspec.DecodeError:
                continue
