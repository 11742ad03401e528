"""The bits of a contribution follow the uplink that its replica reports, and its pay does not."""

import pytest

from swarmpipe.runlog.credit import list_hop_prices
from tests.coordinator.scripted_stage import ScriptedStage
from tests.coordinator.test_aggregator_uplinks import report_upload_rate


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="nothing confirms the report of a thin uplink")
def test_replica_with_the_usual_hops_and_a_false_report_sends_all_bits_or_earns_less():
    stage = ScriptedStage()
    for node_id, member in stage.members.items():
        report_upload_rate(member, 1 if node_id == 100 else 1e4)
    stage.save_steps(4)
    prices = {work.node_id: price for work, price in list_hop_prices(stage.prepare_record())}
    assert 100 not in stage.supervisor.saver.round.plan.bit_ratios or prices[100] < prices[101]
