"""When a cheater cheats, and the ground truth that it records."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from swarmpipe.runtime.arrays import Floats
from swarmpipe.testbed.forgeries import ForgedValue
from swarmpipe.worker.context import ReplicaContext
from swarmpipe.worker.replica import Replica


@dataclass(frozen=True)
class CheatPlan:
    strategy: str
    probability: float  # for each operation
    is_active: Callable[[], bool]
    get_partner_ids: Callable[[], set[int]]
    seed: int


class Dishonest:
    """A mixin for the components of a replica. The factory sets plan and generator."""

    plan: CheatPlan
    generator: np.random.Generator
    context: ReplicaContext
    forged_value: ForgedValue | None = None  # what its cheats falsify, of the values that reach the weights
    is_gross = False  # the forged value is unrelated to the true one
    is_observable = False  # its victims can prove or observe each cheat, so it must be penalized
    is_deferred = False  # it is honest until another component resets this

    def sample_cheat(self) -> bool:
        return not self.is_deferred and self.plan.is_active() and self.generator.random() < self.plan.probability

    def record_cheat(self, **identity: int) -> None:
        """identity is batch_id, sequence or step."""
        self.record_forgery(self.forged_value, **identity)

    def record_forgery(self, value: ForgedValue | None, **identity: int) -> None:
        """Emit the fields of a Forgery, from which the checker judges any strategy."""
        context = self.context
        context.events.emit(
            "cheated",
            kind=self.plan.strategy,
            value=value,
            stage_index=context.layout.stage_index,
            saved_step=context.saved_step,
            is_gross=self.is_gross,
            is_equivocated=isinstance(self, Replica) and "sequence" not in identity,
            is_observable=self.is_observable,
            **identity,
        )

    def try_cheat(self, **identity: int) -> bool:
        """Return whether to cheat on this operation, and record it if so."""
        if is_cheating := self.sample_cheat():
            self.record_cheat(**identity)
        return is_cheating

    def create_noise(self, shape: tuple[int, ...]) -> Floats:
        return self.generator.standard_normal(shape, np.float32)
