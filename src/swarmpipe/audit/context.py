"""What sampling and edges read of a stage's supervisor."""

from collections.abc import Sequence
from typing import Protocol, TypeVar

from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import StageLayout
from swarmpipe.protocol.secret import RunSecret
from swarmpipe.runlog.state import RunState

T = TypeVar("T")


class RandomSource(Protocol):
    def random(self) -> float: ...

    def choice(self, seq: Sequence[T], /) -> T: ...


class AuditContext(Protocol):
    @property
    def state(self) -> RunState: ...

    @property
    def layout(self) -> StageLayout: ...

    @property
    def secret(self) -> RunSecret: ...

    @property
    def random(self) -> RandomSource: ...

    @property
    def config(self) -> RunConfig: ...

    @property
    def stage_index(self) -> int: ...
