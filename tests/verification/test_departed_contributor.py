"""The check of a contribution opens once its tile has passed, which can be after its signer's drain."""

from unittest import mock

import pytest

from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.protocol.audit_messages import ContributionTask


def open_contribution_check(has_left):
    """Return the Origin of the check."""
    scheduler = mock.Mock(_start_step=0, _processes={100: mock.Mock(has_left=has_left)})
    AuditScheduler._open_check(scheduler, ContributionTask(0, mock.Mock(signer_id=100)), 12)
    return scheduler._checks.open_check.call_args.args[0]


@pytest.mark.parametrize("has_left", [False, True])
def test_check_awaits_its_subject_only_if_it_opened_before_the_departure(has_left):
    assert open_contribution_check(has_left).survives_restart != has_left
