"""When a cheater cheats, and the ground truth that it records."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from swarmpipe.runtime.arrays import Floats
from swarmpipe.worker.context import ReplicaContext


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

    def sample_cheat(self) -> bool:
        return self.plan.is_active() and self.generator.random() < self.plan.probability

    def record_cheat(self, **identity: int) -> None:
        """identity is batch_id, sequence or step."""
        self.context.events.emit("cheated", kind=self.plan.strategy, **identity)

    def try_cheat(self, **identity: int) -> bool:
        """Return whether to cheat on this operation, and record it if so."""
        if is_cheating := self.sample_cheat():
            self.record_cheat(**identity)
        return is_cheating

    def create_noise(self, shape: tuple[int, ...]) -> Floats:
        return self.generator.standard_normal(shape, np.float32)
