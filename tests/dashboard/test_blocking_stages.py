"""Only a stage that prevents saves is shown as blocking."""

from swarmpipe.dashboard.public import create_public_status
from swarmpipe.protocol.contact import Contact
from tests.dashboard.synthetic_run import SyntheticRun


def test_silent_referee_does_not_change_the_public_status(tmp_path):
    run = SyntheticRun(tmp_path, stage_count=2, replica_count=8)
    expected = create_public_status(run.get_status())
    run.observed = {"referee_silences_s": {Contact(20, "referee", 7450): 3600.0}}
    status = run.get_status()
    assert [alert.kind for alert in status.alerts] == ["referee"]
    assert create_public_status(status) == expected
