"""A forger that serves no screen gets no work after the first screen has timed out."""

import asyncio

from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.testbed.cheaters.base import Dishonest
from swarmpipe.testbed.cheaters.factory import COMPONENTS
from swarmpipe.testbed.cheaters.passes import NoiseActivation
from swarmpipe.worker.replica import Replica
from tests.testbed.trust_cases import start_case


class IgnoreFetches(Dishonest, Replica):
    async def handle_fetch(self, connection, request):
        if self.plan.is_active():
            await asyncio.Event().wait()
        return await super().handle_fetch(connection, request)


def test_silent_forger_is_paused_after_the_first_timeout(tmp_path, monkeypatch):
    monkeypatch.setitem(COMPONENTS, "noise_activation", (NoiseActivation, IgnoreFetches))
    with start_case(tmp_path, "noise_activation", replica_count=5, stage=0, start_s=8.0) as case:
        records, (forger_id,) = [], case.list_cheater_ids()
        case.oracle.listeners.append(lambda entry, saved: records.extend(saved))
        case.wait_for_steps(16)
    verdicts = (event for event in case.list_events("audit_verdict") if event["kind"] == "screen")
    pause_time = min(event["time"] for event in verdicts if event["outcome"] == "unanswered")
    step = max(event["step"] for event in case.list_events("round_started") if event["time"] < pause_time)
    assert not any(work.node_id == forger_id and work.updates for r in records if r.step > step for work in r.work)
    # Its values that are in flight become stale.
    later_records = [record for record in records if record.step > step + 1 + case.state.config.pipeline.max_staleness]
    assert later_records and all(forger_id not in unpack_ids(record.dependencies) for record in later_records)
    assert case.sum_credit([forger_id]) == 0
