"""What the volunteer sees while the worker runs."""

import contextlib
import sys
import time
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TYPE_CHECKING

from rich.console import Console
from rich.live import Live
from rich.text import Text

from swarmpipe.protocol.session_messages import Credit
from swarmpipe.reports.reasons import describe_refusals
from swarmpipe.runtime.formatting import escape_text, format_bytes

if TYPE_CHECKING:
    from swarmpipe.worker.process import WorkerProgress

LOG_INTERVAL_S = 30.0
MIN_LOG_INTERVAL_S = 2.0
PAUSED_DRAIN_TEXT = (
    "draining: the run is paused, and saves its last hops once it resumes "
    "(Ctrl-C or SIGTERM of the worker forfeits them)"
)


def describe_activity(progress: "WorkerProgress") -> str:
    text = {
        "connecting": "connecting to the coordinators",
        "waiting": "waiting for enough workers to start the run",
        "downloading": f"downloading the stage's weights, {progress.download_fraction:.0%}",
        "working": "working",
        "penalized": "no work for some steps, after failures of this machine or its account; its credit stands",
        "awaiting_checks": "no work until its open audits have passed, or for a few steps after an overturned flag",
        "paused": "paused",
        "draining": "draining: saving its work and answering its audits",
        "awaiting_resumption": PAUSED_DRAIN_TEXT,
    }[progress.condition]
    return f"{text} ({escape_text(progress.detail)})" if progress.detail else text


def describe_progress(
    activity: str, progress: "WorkerProgress | None", credit: Credit | None, month_traffic_bytes: int
) -> list[str]:
    lines = [f"state    {activity}"]
    if progress is not None and progress.node_id:
        step = f", step {progress.step:,}" if progress.step >= 0 else ""
        lines.append(
            f"work     node {progress.node_id}, stage {progress.stage_index}{step}: {progress.hop_count:,} hops since "
            f"it started, {progress.open_audit_count} audits open"
        )
    if credit is not None:
        refused_count = sum(credit.refused.values())
        lines.append(
            f"credit   {credit.final:,} final, {credit.pending:,} pending, {refused_count:,} refused"
            + (f", {credit.void:,} void (`swarmpipe volunteer ledger` says why)" if credit.void else "")
        )
        if credit.held:
            lines.append(f"         {credit.held:,} pending credits are held (`swarmpipe volunteer ledger` says why)")
        elif credit.pending and not credit.final:
            lines.append("         later work, or a holding period, makes pending credit final")
        lines += [f"         {line}" for line in describe_refusals(credit.refused)]
    return [*lines, f"traffic  {format_bytes(month_traffic_bytes)} this month"]


class ProgressDisplay:
    """Redraws in place on a terminal. Elsewhere it logs a change of state, and otherwise every LOG_INTERVAL_S.

    A thread writes the output, because a selection in a Windows console or a full pipe blocks the writer.
    """

    def __init__(self) -> None:
        self._live = Live(console=Console(), auto_refresh=False) if sys.stdout.isatty() else None
        self._logged_state = ""
        self._log_time = 0.0
        self._executor = ThreadPoolExecutor(1)
        self._output: Future[None] | None = None

    def show_lines(self, lines: list[str]) -> None:
        """Skip these lines if the previous ones are still being written."""
        if self._output is None or self._output.done():
            self._output = self._executor.submit(self._write_lines, lines)

    def _write_lines(self, lines: list[str]) -> None:
        if self._live is not None:
            self._live.start()
            self._live.update(Text("\n".join(lines)), refresh=True)
        elif time.monotonic() - self._log_time >= (
            LOG_INTERVAL_S if lines[0] == self._logged_state else MIN_LOG_INTERVAL_S
        ):
            self._log_lines(lines)

    def close(self, lines: list[str]) -> None:
        self._executor.shutdown()
        with contextlib.suppress(OSError):  # The terminal may have been closed.
            if self._live is None:
                self._log_lines(lines)
            else:
                self._write_lines(lines)
                self._live.stop()

    def _log_lines(self, lines: list[str]) -> None:
        self._logged_state, self._log_time = lines[0], time.monotonic()
        print("\n".join(f"{time.strftime('%H:%M:%S')} {line}" for line in lines), flush=True)
