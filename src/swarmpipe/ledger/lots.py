"""The credit of single updates, and their compact storage."""

import itertools
import struct
from collections.abc import Iterable, Iterator

import msgspec

LOT_FORMAT = struct.Struct("<qiqq")


class Lot(msgspec.Struct, array_like=True, gc=False):
    """The credit of one saved update, and of the audits that its node performed before its next one."""

    sequence: int
    hop_count: int
    hop_credit: int
    audit_credit: int = 0

    @property
    def credit(self) -> int:
        return self.hop_credit + self.audit_credit


class PackedLots(msgspec.Struct, array_like=True, gc=False):
    """A queue that holds copies of its lots in one buffer.

    As objects, the 400,000 pending lots of 4,000 workers would block each snapshot and garbage collection for 0.2 s.
    """

    data: bytearray = msgspec.field(default_factory=bytearray)

    def __len__(self) -> int:
        return len(self.data) // LOT_FORMAT.size

    def __iter__(self) -> Iterator[Lot]:
        return self.iterate_lots(0, len(self))

    def iterate_lots(self, start: int, stop: int) -> Iterator[Lot]:
        return itertools.starmap(
            Lot, LOT_FORMAT.iter_unpack(self.data[start * LOT_FORMAT.size : stop * LOT_FORMAT.size])
        )

    def append_lot(self, lot: Lot) -> None:
        self.data += LOT_FORMAT.pack(lot.sequence, lot.hop_count, lot.hop_credit, lot.audit_credit)

    def replace_lot(self, index: int, lot: Lot) -> None:
        LOT_FORMAT.pack_into(self.data, index * LOT_FORMAT.size, *msgspec.structs.astuple(lot))

    def take_lots(self, count: int) -> list[Lot]:
        """Remove and return the oldest count lots."""
        lots = list(self.iterate_lots(0, count))
        del self.data[: count * LOT_FORMAT.size]
        return lots


def sum_credit(lots: Iterable[Lot]) -> int:
    return sum([lot.hop_credit + lot.audit_credit for lot in lots])
