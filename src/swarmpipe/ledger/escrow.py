"""The stake that makes cheating lose money, and when credit leaves it.

Work worth c is checked with a probability of at least 2c / (stake + c). A failed or abandoned check costs the stake and
c, so forging it changes the node's expected pay by at most -c, whatever the node did before or does later. An abandoned
check holds the stake instead of voiding it, which pays the same: nothing.
"""

from collections.abc import Sequence
from itertools import takewhile

import msgspec

from swarmpipe.ledger.lots import Lot, PackedLots, sum_credit
from swarmpipe.ledger.prices import PRICE_SCALE
from swarmpipe.ledger.transfers import CreditState, Transfer

DETERRENCE_FACTOR = 2


def get_deterrent_rate(stake: float, credit: float) -> float:
    return min(1.0, DETERRENCE_FACTOR * credit / (stake + credit))


class DetachedGroup(msgspec.Struct, array_like=True, gc=False):
    """Pending credit outside the queue of an escrow, until all checks of check_ids have passed."""

    lots: list[Lot]
    check_ids: list[bytes]


class Escrow(msgspec.Struct, array_like=True, gc=False):
    """One node's credit that is not final. Each method returns the transfers that it made.

    The index of a lot counts from the node's first one, so lots[0] has the index removed_count.
    """

    node_id: int
    lots: PackedLots = msgspec.field(default_factory=PackedLots)  # The pending credit, oldest first.
    removed_count: int = 0
    matured_count: int = 0  # These first lots have left the stake, and only a hold keeps them pending.
    stake: int = 0  # The credit of the other lots.
    confirmed_index: int = 0  # A lot below this index is, or precedes, an update that passed a check.
    holds: dict[bytes, int] = {}  # By the id of each open check: the index of the first lot that it holds.
    hop_remainder: int = 0  # Earned, but less than one credit; in units of 1 / PRICE_SCALE.
    audit_remainder: int = 0
    forfeited_sequence: int = -1  # The updates up to this sequence are void when they are saved.
    flagged_lots: list[Lot] | None = None  # While the node is flagged: the credit that an overturn returns.
    forfeited_credit: int = 0  # Void credit that no overturn returns, and that no compensation has paid.
    unverified_credit: int = 0  # Likewise, of the state "unverified".
    detached_groups: list[DetachedGroup] = []  # of the restores that have lost entries, oldest first

    @property
    def detached_lots(self) -> list[Lot]:
        return [lot for group in self.detached_groups for lot in group.lots]

    @property
    def detached_credit(self) -> int:
        return sum_credit(self.detached_lots)

    def earn_hops(self, hop_counts: Sequence[tuple[int, int]], price: int) -> list[Transfer]:
        """hop_counts has the sequence and the paid hops of each saved update."""
        lots, forfeited_lots = list[Lot](), list[Lot]()
        for sequence, hop_count in hop_counts:
            credit, self.hop_remainder = divmod(self.hop_remainder + hop_count * price, PRICE_SCALE)
            (lots if sequence > self.forfeited_sequence else forfeited_lots).append(Lot(sequence, hop_count, credit))
        if not forfeited_lots:
            return self._add_lots(lots, "unearned")
        return self._add_lots(lots, "unearned") + self._forfeit_lots(forfeited_lots, "unearned")

    def earn_audit(self, amount: int, latest_sequence: int) -> list[Transfer]:
        """The credit joins the latest lot of the stake, so that audits add no lots."""
        credit, self.audit_remainder = divmod(self.audit_remainder + amount, PRICE_SCALE)
        if self.matured_count == (count := len(self.lots)):
            return self._add_lots([Lot(latest_sequence, 0, 0, credit)], "unearned")
        (lot,) = self.lots.iterate_lots(count - 1, count)
        lot.audit_credit += credit
        self.lots.replace_lot(count - 1, lot)
        self.stake += credit
        return [Transfer(self.node_id, "unearned", "pending", 0, credit)]

    def add_hold(self, check_id: bytes) -> None:
        """Keep the stake, and all later credit, pending until remove_hold."""
        self.holds[check_id] = self.removed_count + self.matured_count

    def remove_hold(self, check_id: bytes) -> None:
        self.holds.pop(check_id, None)
        for group in [group for group in self.detached_groups if check_id in group.check_ids]:
            group.check_ids.remove(check_id)
            if not group.check_ids:
                self.detached_groups.remove(group)
                self._add_lots(group.lots, "pending")

    def detach_holds(self, is_separate: bool) -> None:
        """Let the open checks hold only the present credit, because even an honest node may be unable to answer."""
        if self.holds:
            if is_separate or not self.detached_groups:
                self.detached_groups.append(DetachedGroup([], []))
            self.detached_groups[-1].lots += self._take_lots()
            self.detached_groups[-1].check_ids += self.holds
            self.holds = {}

    def confirm_update(self, sequence: int) -> None:
        """Record that the update with this sequence has passed a check."""
        earlier_count = sum(1 for _ in takewhile(lambda lot: lot.sequence <= sequence, self.lots))
        self.confirmed_index = max(self.confirmed_index, self.removed_count + earlier_count)

    def release_credit(self, audit_rate: float, has_stopped: bool) -> list[Transfer]:
        """A lot matures once the credit after it would deter the forgery of an equal lot at audit_rate.

        It also waits for a pass of the same or a later update. One in seven nodes that forge every update would
        otherwise stay unsampled until its first forgery is final. A node that has_stopped needs no stake.
        """
        count, stake = self.matured_count, self.stake
        if not self.holds and (has_stopped or not audit_rate):
            count, stake = len(self.lots), 0
        for lot in self.lots.iterate_lots(count, max(0, self.confirmed_index - self.removed_count)):
            if (stake - (credit := lot.credit)) * audit_rate < DETERRENCE_FACTOR * credit:
                break
            count, stake = count + 1, stake - credit
        self.matured_count, self.stake = count, stake
        if self.holds:
            count = min(count, min(self.holds.values()) - self.removed_count)
        if count <= 0:
            return []
        self.matured_count -= count
        self.removed_count += count
        return self._create_transfers(self.lots.take_lots(count), "pending", "final")

    def apply_forfeit(self, last_sequence: int) -> list[Transfer]:
        self.forfeited_sequence = max(self.forfeited_sequence, last_sequence)
        return self._forfeit_lots(self._take_detached_lots() + self._take_lots(), "pending")

    def apply_flag(self) -> list[Transfer]:
        self.flagged_lots, self.holds = self.flagged_lots or [], {}
        return self._add_lots(self._take_detached_lots() + self._take_lots(), "pending")

    def apply_overturn(self, disputed_sequences: Sequence[int]) -> list[Transfer]:
        """Return the flagged credit to the escrow, except the hops of disputed_sequences, which no check has passed."""
        lots, self.flagged_lots = self.flagged_lots or [], None
        for lot in lots:
            if lot.sequence in disputed_sequences:
                self.forfeited_credit += lot.hop_credit
                lot.hop_count = lot.hop_credit = 0
        return self._add_lots(lots, "void", "overturned")

    def pay_compensation(self, includes_forfeited: bool, includes_lots: bool) -> list[Transfer]:
        """Held credit leaves the escrow, so that a later answer releases nothing. Void credit stays void."""
        lots = self._take_detached_lots() + (self._take_lots() if includes_lots else [])
        transfers = self._create_transfers(lots, "pending", "compensated", "held")
        if credit := self.unverified_credit + self.forfeited_credit * includes_forfeited:
            transfers.append(Transfer(self.node_id, "unearned", "compensated", credit, reason="void"))
        self.unverified_credit, self.forfeited_credit = 0, 0 if includes_forfeited else self.forfeited_credit
        return transfers

    def _add_lots(self, lots: list[Lot], source: CreditState, reason: str = "") -> list[Transfer]:
        if self.flagged_lots is not None:
            self.flagged_lots += lots
            return self._create_transfers(lots, source, "void", "flagged")
        for lot in lots:
            self.lots.append_lot(lot)
            self.stake += lot.hop_credit + lot.audit_credit
        return self._create_transfers(lots, source, "pending", reason)

    def _forfeit_lots(self, lots: list[Lot], source: CreditState) -> list[Transfer]:
        self.forfeited_credit += sum_credit(lots)
        return self._create_transfers(lots, source, "void", "forfeited")

    def _take_lots(self) -> list[Lot]:
        lots = self.lots.take_lots(len(self.lots))
        self.removed_count += len(lots)
        self.stake = self.matured_count = 0
        return lots

    def _take_detached_lots(self) -> list[Lot]:
        lots, self.detached_groups = self.detached_lots, []
        return lots

    def _create_transfers(
        self, lots: list[Lot], source: CreditState, target: CreditState, reason: str = ""
    ) -> list[Transfer]:
        hop_credit, audit_credit, sequences = 0, 0, []
        for lot in lots:
            hop_credit += lot.hop_credit
            audit_credit += lot.audit_credit
            if lot.hop_count:
                sequences.append(lot.sequence)
        return [Transfer(self.node_id, source, target, hop_credit, audit_credit, sequences, reason)] if lots else []
