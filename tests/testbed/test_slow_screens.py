"""An honest worker whose uplink is occupied for a step does not become a suspect, which would defer its consumers."""

import asyncio

from swarmpipe.protocol.peer_messages import FetchChunks
from tests.testbed.honest_cases import start_honest_case

STEP_INTERVAL_S = 8.0


def test_screens_outlast_an_uplink_that_is_busy_for_over_a_step(tmp_path):
    with start_honest_case(tmp_path, {"step_interval_s": STEP_INTERVAL_S, "screen_interval_hops": 4}) as case:
        case.wait_for_steps(2)
        scheduler, handlers = case.world.scheduler, case.world.workers[0].worker.replica.handlers
        (handle_fetch, roles), free_time = handlers[FetchChunks], scheduler.now + 1.4 * STEP_INTERVAL_S

        async def handle_when_free(connection, request):
            await asyncio.sleep(free_time - scheduler.now)
            return await handle_fetch(connection, request)

        handlers[FetchChunks] = handle_when_free, roles
        case.wait_for_steps(3)
    outcomes = {event["outcome"] for event in case.list_events("audit_verdict") if event["kind"] == "screen"}
    assert "passed" in outcomes and "unanswered" not in outcomes
