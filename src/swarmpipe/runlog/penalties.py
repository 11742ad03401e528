"""The duties that nodes and accounts have lost: a deterministic function of the penalties in the log."""

from collections.abc import Callable

import msgspec

from swarmpipe.protocol.account_names import canonicalize_account_name
from swarmpipe.runlog.entries import Duty, Penalty
from swarmpipe.runlog.tables import Table

FORGIVENESS_STEPS = 256  # each such interval after a penalty has ended lowers its level by one


class PenaltyHistory(msgspec.Struct, array_like=True):
    """The penalties of one node or one account."""

    latest: dict[str, Penalty] = {}  # by offense kind
    until_steps: dict[str, int] = {}  # by duty: the first saved step at which the duty is allowed again
    suspension_end_step: int = -1  # Until this step is saved, a flag bars the account's nodes from all duties.

    def add_penalty(self, penalty: Penalty) -> None:
        latest = self.latest.get(penalty.kind)
        if not (latest and latest.node_id == penalty.node_id and latest.until_step > penalty.until_step):
            self.latest[penalty.kind] = penalty  # a stage record may repeat a penalty after a later one
        for duty in penalty.duties:
            self.until_steps[duty] = max(self.until_steps.get(duty, 0), penalty.until_step)

    def extend_penalties(self, step: int, step_count: int) -> None:
        """Add step_count steps to each penalty that has not ended at step."""
        for kind, penalty in self.latest.items():
            if step < penalty.until_step:
                self.latest[kind] = msgspec.structs.replace(penalty, until_step=penalty.until_step + step_count)
        for duty, until_step in self.until_steps.items():
            if step < until_step:
                self.until_steps[duty] += step_count

    def is_barred(self, duty: Duty, step: int) -> bool:
        return step < self.until_steps.get(duty, step)

    def get_next_level(self, kind: str, step: int) -> int:
        """Return how many earlier offenses of this kind count against a new one at step."""
        if (penalty := self.latest.get(kind)) is None:
            return 0
        return max(0, penalty.level + 1 - max(0, step - penalty.until_step) // FORGIVENESS_STEPS)


class PenaltyTable(msgspec.Struct):
    nodes: Table[int, PenaltyHistory] = msgspec.field(default_factory=Table)
    accounts: Table[str, PenaltyHistory] = msgspec.field(default_factory=Table)  # by canonical name

    def get_account_history(self, account: str) -> PenaltyHistory | None:
        return self.accounts.get(canonicalize_account_name(account))

    def add_penalty(self, penalty: Penalty, account: str) -> None:
        self.nodes.setdefault(penalty.node_id, PenaltyHistory()).add_penalty(penalty)
        self.accounts.setdefault(canonicalize_account_name(account), PenaltyHistory()).add_penalty(penalty)

    def extend_penalties(self, step: int, step_count: int) -> None:
        for history in (*self.nodes.values(), *self.accounts.values()):
            history.extend_penalties(step, step_count)

    def suspend_account(self, account: str, end_step: int) -> None:
        self.accounts.setdefault(canonicalize_account_name(account), PenaltyHistory()).suspension_end_step = end_step

    def is_suspended(self, account: str, step: int) -> bool:
        history = self.get_account_history(account)
        return history is not None and step < history.suspension_end_step

    def is_barred(
        self, node_id: int, account: str, duty: Duty, step: int, is_revoked: Callable[[int], bool] = lambda _: False
    ) -> bool:
        """A penalty covers its node and, until that is revoked, the account's nodes from first_covered_id on."""
        if (history := self.get_account_history(account)) is None:
            return False
        if node_id in self.nodes and self.nodes[node_id].is_barred(duty, step):
            return True
        return any(
            duty in penalty.duties
            and step < penalty.until_step
            and node_id >= penalty.first_covered_id
            and not is_revoked(penalty.node_id)
            for penalty in history.latest.values()
        )
