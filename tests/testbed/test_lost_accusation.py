"""An auditor repeats an accusation that the lab has lost in a crash."""

from swarmpipe.coordinator.audit.check_table import CheckTable
from swarmpipe.testbed.cheaters.duties import FalseAccusation
from swarmpipe.testbed.scenario import CheaterGroup
from tests.testbed.copy_cases import start_copy_case


def test_accusation_reaches_the_referee_although_the_supervisor_crashes_on_its_arrival(tmp_path, monkeypatch):
    """The accuser has a transient fault, and is honest otherwise."""
    lost_reports, handle_report = [], CheckTable.handle_report

    def drop_accusation(self, sender_id, report):
        if report.verdict.outcome != "failed":
            return handle_report(self, sender_id, report)
        monkeypatch.setattr(FalseAccusation, "try_cheat", lambda self, **fields: False)
        return lost_reports.append(report)

    monkeypatch.setattr(CheckTable, "handle_report", drop_accusation)
    cheaters = [CheaterGroup(strategy="false_accusation", stage=1)]
    with start_copy_case(tmp_path, 4, cheaters=cheaters, screening=False, audit_rate=1.0) as case:
        case.wait_until(lambda: lost_reports, lambda: "an accusation")
        case.remove_machines(case.world.coordinators)
        monkeypatch.setattr(CheckTable, "handle_report", handle_report)
        case.advance_time(1.0)
        case.restart_machines(case.world.coordinators)
        case.wait_for_flag()
        assert list(case.state.flags) == case.list_cheater_ids()
