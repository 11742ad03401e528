"""Credit changes its state only by a transfer, and a node's totals are the sum of its transfers."""

from typing import Literal

import msgspec

# "unverified" is void credit of imported history that the operator may compensate. No rule of this release adds any.
CreditState = Literal["unearned", "pending", "final", "void", "unverified", "compensated"]


class Transfer(msgspec.Struct, frozen=True, array_like=True, gc=False):
    node_id: int
    source: CreditState
    target: CreditState
    hop_credit: int
    audit_credit: int = 0
    sequences: list[int] = []  # The updates whose hops have the state target from now on.
    reason: str = ""  # Earning and releasing credit have none.

    @property
    def credit(self) -> int:
        return self.hop_credit + self.audit_credit


class Totals(msgspec.Struct, array_like=True, gc=False):
    """The credit in each CreditState, which adds up to zero, and the further columns of a node's statement."""

    unearned: int = 0
    pending: int = 0
    final: int = 0  # It never decreases, like compensated.
    void: int = 0
    unverified: int = 0
    compensated: int = 0
    final_audits: int = 0  # A part of final.
    held: int = 0  # A part of pending.
    refused: int = 0  # In hops.
    is_flagged: bool = False

    @property
    def total_void(self) -> int:
        return self.void + self.unverified

    def apply_transfer(self, transfer: Transfer) -> None:
        source, target, credit = transfer.source, transfer.target, transfer.hop_credit + transfer.audit_credit
        setattr(self, source, getattr(self, source) - credit)
        setattr(self, target, getattr(self, target) + credit)
        if target == "final":
            self.final_audits += transfer.audit_credit
