"""No step is proposed between a verdict and its flag, however long the referee needs to store the evidence."""

import asyncio

import pytest

from swarmpipe.referee.convictions import ConvictionStore
from swarmpipe.testbed.scenario import CheaterGroup
from tests.testbed.copy_cases import start_copy_case

CHEATERS = [CheaterGroup(strategy="bad_aggregate", stage=1, start_s=6.0)]
COMMIT_DELAY_S = 15.0


@pytest.mark.parametrize("has_failover", [False, True])
def test_no_step_is_proposed_between_a_verdict_and_its_flag(tmp_path, monkeypatch, has_failover):
    commit_flag = ConvictionStore.commit_flag

    async def commit_flag_late(service, flag):
        await asyncio.sleep(COMMIT_DELAY_S)
        await commit_flag(service, flag)

    monkeypatch.setattr(ConvictionStore, "commit_flag", commit_flag_late)
    with start_copy_case(tmp_path, 5, 1, CHEATERS, coordinator_count=3, audit_rate=1.0) as case:
        case.wait_until(lambda: case.list_events("convicted"), lambda: "a verdict", 60.0)
        if has_failover:
            case.remove_machines([case.world.coordinators[case.state.leader_index]])
        case.wait_for_flag(60.0)
        case.wait_for_steps(2)
        start_time, stop_time = (
            min(item["time"] for item in case.list_events(name)) for name in ("convicted", "flagged")
        )
        assert stop_time - start_time >= COMMIT_DELAY_S
        assert not [item for item in case.list_events("step_proposed") if start_time < item["time"] < stop_time]
