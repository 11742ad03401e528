"""The inputs and effects that a driver gives one stage's supervisor, whose parts perform no I/O and read no clock."""

import random
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Final, Protocol

import msgspec

from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import StageLayout, create_layout
from swarmpipe.protocol.secret import RunSecret
from swarmpipe.runlog.state import RunState


class Emit(Protocol):
    def __call__(self, event: str, **fields: object) -> None: ...


@dataclass(slots=True)
class Clock:
    """The driver sets now before each call of a supervisor, so that the time is constant within one event."""

    now: float


@dataclass(kw_only=True)
class StageEnvironment:
    """It holds no state of the supervisor. A part that reads another part's state gets that as an argument."""

    state: Final[RunState]  # Only the log's replica changes it.
    stage_index: Final[int]
    secret: Final[RunSecret]
    clock: Final[Clock]
    random: Final[random.Random]
    send: Final[Callable[[int, msgspec.Struct], None]]  # to a member, a coordinator or the referee, by node id
    emit: Final[Emit]
    _layout: StageLayout | None = field(default=None, init=False)

    @property
    def now(self) -> float:
        return self.clock.now

    @property
    def config(self) -> RunConfig:
        return self.state.config

    @property
    def layout(self) -> StageLayout:
        if self._layout is None or self._layout.config is not self.state.config:
            self._layout = create_layout(self.state.config, self.stage_index)
        return self._layout
