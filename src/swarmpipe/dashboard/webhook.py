"""Posts the start and the end of each alert to alert_webhook."""

from collections import Counter
from collections.abc import Callable

import aiohttp

from swarmpipe.dashboard.status import AlertKind, RunStatus

TIMEOUT_S = 10.0
REMINDER_INTERVAL_S = 6 * 3600.0
RESOLVE_DELAY_S = 60.0  # An alert that returns within this time is one incident.


class AlertNotifier:
    """The leader reports every kind. Any coordinator reports its own loss of the quorum, when there may be no leader.

    A summary changes with its durations, so an incident is identified by its kind, and repeated if its count rises.
    """

    def __init__(self, source: str, report: Callable[[str], None]) -> None:
        self._source = source
        self._report = report
        self._posts: dict[AlertKind, tuple[int, float]] = {}  # the count of alerts and the time of the latest post
        self._active_times: dict[AlertKind, float] = {}
        self._error = ""

    async def post_changes(self, url: str, status: RunStatus, is_leader: bool, now: float) -> None:
        """A post that fails is repeated by the next call."""
        counts = Counter(alert.kind for alert in status.alerts)
        self._active_times |= dict.fromkeys(counts, now)
        for kind, count in counts.items():
            posted_count, post_time = self._posts.get(kind, (0, now))
            is_due = count > posted_count or now >= post_time + REMINDER_INTERVAL_S
            if is_due and (is_leader or kind == "quorum") and await self._post_alerts(url, status, kind):
                self._posts[kind] = count, now
        for kind in list(self._posts) if "quorum" not in counts else ():  # That alert hides all others.
            if now >= self._active_times[kind] + RESOLVE_DELAY_S and await self._post_alerts(url, status, kind):
                del self._posts[kind]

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
