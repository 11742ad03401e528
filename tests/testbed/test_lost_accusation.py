"""An auditor repeats an accusation that the lab has lost in a crash."""

import pytest

from swarmpipe.coordinator.audit.check_table import CheckTable
from swarmpipe.testbed.scenario import CheaterGroup
from tests.testbed.copy_cases import start_copy_case


@pytest.mark.parametrize("strategy", ["bad_aggregate", "label_flip"])
def test_forger_is_flagged_although_the_lab_crashes_on_the_arrival_of_the_accusation(tmp_path, monkeypatch, strategy):
    """The forger leaves for good, so no later check can fail."""
    lost_reports, handle_report = [], CheckTable.handle_report

    def drop_accusation(self, sender_id, report):
        if report.verdict.outcome != "failed":
            return handle_report(self, sender_id, report)
        return lost_reports.append(report)

    monkeypatch.setattr(CheckTable, "handle_report", drop_accusation)
    with start_copy_case(tmp_path, 5, cheaters=[CheaterGroup(strategy=strategy, stage=1)], screening=False) as case:
        case.wait_until(lambda: lost_reports, lambda: "an accusation")
        lab = case.world.coordinators + case.world.referees
        case.remove_machines([*lab, *(machine for machine in case.world.workers if machine.node.cheat)])
        case.advance_time(1.0)
        case.restart_machines(case.world.coordinators)
        case.advance_time(5.0)
        case.restart_machines(case.world.referees)
        case.wait_for_flag()
    assert list(case.state.flags) == case.list_cheater_ids()
