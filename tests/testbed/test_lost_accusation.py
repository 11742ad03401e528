"""An auditor repeats an accusation that the lab has lost in a crash."""

from swarmpipe.coordinator.audit.check_table import CheckTable
from swarmpipe.protocol.audit_messages import UpdateTask, Verdict
from swarmpipe.testbed.cheaters.duties import FalseAccusation
from swarmpipe.testbed.scenario import CheaterGroup
from swarmpipe.worker.auditor import Auditor
from tests.testbed.copy_cases import start_copy_case


def test_accusation_opens_a_dispute_although_the_supervisor_crashes_on_its_arrival(tmp_path, monkeypatch):
    """The accuser has a transient fault, and is honest otherwise."""
    verdicts, lost_reports, disputed_ids, handle_report = [Verdict("failed")], [], set(), CheckTable.handle_report

    def drop_accusation(self, sender_id, report):
        if report.verdict.outcome != "failed":
            return handle_report(self, sender_id, report)
        return lost_reports.append(report)

    def record_disputes(self, sender_id, report):
        handle_report(self, sender_id, report)
        disputed_ids.update(key for key, check in self.checks.items() if check.progress.is_disputed)

    async def accuse_once(self, assignment):
        if isinstance(assignment.task, UpdateTask) and verdicts:
            return verdicts.pop()
        return await Auditor.verify_assignment(self, assignment)

    monkeypatch.setattr(FalseAccusation, "verify_assignment", accuse_once)
    monkeypatch.setattr(CheckTable, "handle_report", drop_accusation)
    cheaters = [CheaterGroup(strategy="false_accusation", stage=1)]
    with start_copy_case(tmp_path, 4, cheaters=cheaters, screening=False, audit_rate=1.0) as case:
        case.wait_until(lambda: lost_reports, lambda: "an accusation")
        case.remove_machines(case.world.coordinators)
        monkeypatch.setattr(CheckTable, "handle_report", record_disputes)
        case.advance_time(1.0)
        case.restart_machines(case.world.coordinators)
        case.wait_until(lambda: lost_reports[0].task_id in disputed_ids, lambda: "the dispute")
