"""Progress on the terminal: one live panel, or plain lines when the output is not a terminal."""

from collections import deque
from collections.abc import Callable
from typing import Self

from rich.console import Console
from rich.live import Live
from rich.table import Table
from rich.text import Text

from swarmpipe.testbed.node.run_view import RunView

PLAIN_INTERVAL_S = 5.0
MIN_PAUSE_S = 2.0  # for a moment after a save, stage statuses and heartbeats still describe the previous step
GOODPUT_WINDOW_STEPS = 8
BARS = "▁▂▃▄▅▆▇█"
MAX_BAR_COUNT = 40


class Display:
    def __init__(self) -> None:
        self._console = Console(highlight=False, markup=False, soft_wrap=True)
        self._live = Live(console=self._console, auto_refresh=False) if self._console.is_terminal else None
        self._saves: deque[tuple[float, float]] = deque(maxlen=GOODPUT_WINDOW_STEPS)  # seconds, tokens
        self._view = RunView()
        self.get_seconds: Callable[[], float] = lambda: 0.0  # the scenario clock, once it runs
        self._printed_s = 0.0

    def __enter__(self) -> Self:
        if self._live:
            self._live.start()
        return self

    def __exit__(self, *_: object) -> None:
        if self._live:
            self._live.stop()

    def print_notice(self, message: str) -> None:
        self._console.print(f"[{self.get_seconds():5.0f} s] {message}")

    def show_view(self, view: RunView, end_s: float) -> None:
        seconds = self.get_seconds()
        for name in view.flags.keys() - self._view.flags.keys():
            self.print_notice(f"{name} is flagged: {view.flags[name]}")
        if view.step > self._view.step:
            self._saves.append((seconds, view.token_count))
        self._view = view
        first_s, first_token_count = self._saves[0] if self._saves else (0.0, 0.0)
        goodput = (view.token_count - first_token_count) / max(seconds - first_s, 1.0)
        values = {
            "saved step": str(view.step),
            "goodput": f"{goodput:,.0f} tokens/s",
            "training loss": f"{view.training_loss:.3f}" if view.training_loss else "-",
            "held-out loss": f"{view.heldout_losses[-1]:.3f}" if view.heldout_losses else "-",
            "working": str(view.working_count),
            "flagged": str(len(view.flags)),
        }
        if view.pause_reasons and (not self._saves or seconds - self._saves[-1][0] >= MIN_PAUSE_S):
            values["paused"] = "; ".join(view.pause_reasons[:2])
        if self._live:
            values["held-out loss"] += f"  {draw_bars(view.heldout_losses)}"
            table = Table.grid(padding=(0, 2))
            for label, value in {"time": f"{seconds:.0f} of {end_s:.0f} s", **values}.items():
                table.add_row(Text(label, style="dim"), Text(value))
            self._live.update(table, refresh=True)
        elif seconds - self._printed_s >= PLAIN_INTERVAL_S:
            self._printed_s = seconds - seconds % PLAIN_INTERVAL_S
            self.print_notice(", ".join(f"{label} {value}" for label, value in values.items()))


def draw_bars(values: list[float]) -> str:
    values = values[:: len(values) // MAX_BAR_COUNT + 1]
    low, high = min(values, default=0), max(values, default=0)
    return "".join(BARS[round((value - low) / (high - low or 1) * (len(BARS) - 1))] for value in values)
