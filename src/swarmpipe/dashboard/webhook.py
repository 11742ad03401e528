"""Posts the start and the end of each alert to alert_webhook."""

import contextlib
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import aiohttp
import msgspec

from swarmpipe.dashboard.status import AlertKind, RunStatus
from swarmpipe.protocol.encoding import decode_json, encode_json
from swarmpipe.storage.files import write_durably

INCIDENTS_FILE_NAME = "incidents.json"
TIMEOUT_S = 10.0
REMINDER_INTERVAL_S = 6 * 3600.0
RESOLVE_DELAY_S = 60.0  # An alert that returns within this time is one incident.


class AlertNotifier:
    """The leader reports every kind. Any coordinator reports its own loss of the quorum, when there may be no leader.

    A summary changes with its durations, so an incident is identified by its kind, and repeated if its count rises.
    Its end is posted by the coordinator that posted its start, and by one that has become the leader since it began.
    """

    def __init__(self, source: str, report: Callable[[str], None], path: Path | None = None) -> None:
        """path keeps the kinds whose end is still to be posted across a restart."""
        self._path = path
        self._source = source
        self._report = report
        self._posts: dict[AlertKind, tuple[int, float]] = {}  # the count of alerts and the time of the latest post
        self._active_times: dict[AlertKind, float] = {}
        self._follower_kinds: set[AlertKind] = set()  # that were active while another coordinator was to post them
        self._open_kinds: set[AlertKind] = set()  # whose start this one has posted, or tried to
        self._error = ""
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self._open_kinds = decode_json(path.read_bytes(), set[AlertKind]) if path else set()

    async def post_changes(self, url: str, status: RunStatus, is_leader: bool, now: float) -> None:
        """A post that fails is repeated by the next call."""
        counts = Counter(alert.kind for alert in status.alerts)
        self._active_times |= dict.fromkeys(counts, now)
        for kind, count in counts.items():
            posted_count, post_time = self._posts.get(kind, (0, now))
            if not (is_leader or kind == "quorum"):
                self._follower_kinds.add(kind)
            elif count > posted_count or now >= post_time + REMINDER_INTERVAL_S:
                self._save_open_kinds(self._open_kinds | {kind})
                if await self._post_alerts(url, status, kind):
                    self._posts[kind] = count, now
        for kind in sorted(self._open_kinds | self._follower_kinds) if "quorum" not in counts else ():  # It hides all.
            inactive_s = now - self._active_times.setdefault(kind, now)
            if is_leader or kind in self._open_kinds:
                is_closed = inactive_s >= RESOLVE_DELAY_S and await self._post_alerts(url, status, kind)
            else:  # A leader that fails before its post is replaced within the second delay.
                is_closed = inactive_s >= 2 * RESOLVE_DELAY_S
            if is_closed:
                self._posts.pop(kind, None)
                self._follower_kinds.discard(kind)
                self._save_open_kinds(self._open_kinds - {kind})

    def _save_open_kinds(self, kinds: set[AlertKind]) -> None:
        if self._path and kinds != self._open_kinds:
            with contextlib.suppress(OSError):  # A full disk must not stop its own alert.
                write_durably(self._path, [encode_json(sorted(kinds))])
        self._open_kinds = kinds

    async def _post_alerts(self, url: str, status: RunStatus, kind: AlertKind) -> bool:
        alerts = [{"summary": alert.summary, "action": alert.action} for alert in status.alerts if alert.kind == kind]
        text = "\n".join(f"{alert['summary']}. {alert['action']}" for alert in alerts) or "resolved"
        body = {
            "text": f"{status.about.name or 'swarmpipe'}, {self._source}, {kind}: {text}",
            "status": "firing" if alerts else "resolved",
            "kind": kind,
            "alerts": alerts,
            "run_id": status.run_id,
            "step": status.step,
        }
        try:
            async with (
                aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(TIMEOUT_S), trust_env=True) as session,
                session.post(url, json=body, allow_redirects=False) as response,
            ):
                error = "" if 200 <= response.status < 300 else f"HTTP status {response.status}"
        except (aiohttp.ClientError, TimeoutError, ValueError) as exception:
            error = type(exception).__name__  # Its message may have the secret path of the URL.
        if error and error != self._error:
            self._report(f"cannot post to alert_webhook: {error}")
        self._error = error
        return not error
