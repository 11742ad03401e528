"""What a restore records in the stores that it replaces, so that a later or a concurrent restore knows of its lab.

A lossless restore puts its start, its marker and its Successor in this order, and only then publishes its output. A
marker therefore stands for a lab, unless the lab's current store has the start without the Successor.
"""

import contextlib
from dataclasses import dataclass, field
from typing import Literal, Self

import msgspec

from swarmpipe.operations.store_copy import SUCCESSOR_PREFIX
from swarmpipe.protocol.encoding import decode
from swarmpipe.runlog.stored_log import GENERATION_PREFIX
from swarmpipe.store.base import DamagedObjectError, Store

RecordSuffix = Literal["", "-started", "-abandoned"]


class Successor(msgspec.Struct, frozen=True):
    generation: int
    directory: bytes
    store: str
    entry_count: int | None = None  # of the fenced lab. The restore has put its own entry after them.


def get_successor_key(generation: int, suffix: RecordSuffix = "") -> str:
    return f"{SUCCESSOR_PREFIX}{generation:015}{suffix}"


@dataclass
class RestoreRecords:
    generations: set[int] = field(default_factory=set)  # of the markers and of all records
    started_generations: set[int] = field(default_factory=set)
    abandoned_generations: set[int] = field(default_factory=set)  # Their restores failed before the publication.
    successors: dict[int, Successor] = field(default_factory=dict)  # by generation

    @classmethod
    async def fetch(cls, store: Store, is_backup: bool = False) -> Self:
        """A backup's Successor proves only that its generation exists, which the key of a damaged one shows too."""
        records = cls()
        for key in [*await store.list_keys(GENERATION_PREFIX), *await store.list_keys(SUCCESSOR_PREFIX)]:
            if not (number := key.partition("/")[2].partition("-")[0]).isdigit():
                continue
            records.generations.add(generation := int(number))
            if key == get_successor_key(generation, "-started"):
                records.started_generations.add(generation)
            elif key == get_successor_key(generation, "-abandoned"):
                records.abandoned_generations.add(generation)
            elif key == get_successor_key(generation):
                with contextlib.suppress(*[DamagedObjectError] * is_backup):
                    records.successors[generation] = decode(await store.get(key) or b"", Successor)
        return records
