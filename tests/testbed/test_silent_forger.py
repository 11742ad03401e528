"""A forger that serves no screen gets no value saved after the first screen has timed out."""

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


def test_no_round_after_the_first_timeout_depends_on_a_silent_forger(tmp_path, monkeypatch):
    monkeypatch.setitem(COMPONENTS, "noise_activation", (NoiseActivation, IgnoreFetches))
    with start_case(tmp_path, "noise_activation", replica_count=5, stage=0, start_s=8.0) as case:
        records, (forger_id,) = [], case.list_cheater_ids()
        case.oracle.listeners.append(lambda entry, saved: records.extend(saved))
        case.wait_for_steps(16)
    screens = (event for event in case.list_events("audit_verdict") if event["kind"] == "screen")
    timeout_time = min(event["time"] for event in screens if event["outcome"] == "unanswered")
    # The other supervisor needs one StageStatus.
    steps = {event["step"] for event in case.list_events("round_started") if event["time"] < timeout_time + 0.3}
    later_records = [record for record in records if record.step not in steps and record.has_work]
    assert later_records and all(forger_id not in unpack_ids(record.dependencies) for record in later_records)
