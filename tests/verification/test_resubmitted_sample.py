"""The log shows that an update was sampled, even if its worker omits the admission from a resubmission."""

import pytest

from tests.verification.audit_harness import Harness


@pytest.mark.parametrize("audit_rate", [1.0, 1e-9])
def test_update_whose_check_has_passed_stays_sampled_without_its_admission(audit_rate):
    harness = Harness(audit_rate=audit_rate, probation_audit_rate=1.0)
    harness.submit()
    harness.report_all("passed")
    harness.record_outcomes()
    harness.start_scheduler()
    assert harness.resubmit(None).is_sampled and not harness.count_tasks()
