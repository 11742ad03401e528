"""A restore from an outdated --log needs a confirmation if a longer log has other credit or an operator's decision."""

import pytest

from swarmpipe.runlog import entries
from tests.cli.commands import get_error
from tests.ledger.run_log import complete_check

LATER_CHANGES = {
    "overturn": lambda lab: lab.overturn_flag(101),
    "compensation": lambda lab: lab.compensate_all(),
    "invite": lambda lab: lab.append_entry(entries.InviteCreated(entries.InviteRecord(bytes(32), "grace", 1))),
    "forfeiture": lambda lab: lab.append_entry(
        entries.AuditsRecorded(0, entries.AuditOutcomes(complete_check(102, 2, "expired")), False)
    ),
}


@pytest.mark.parametrize("change", LATER_CHANGES)
def test_restore_refuses_to_lose_a_change_that_another_log_has(lab, change):
    lab.flag_node(101)
    lab.save_step(checks=complete_check(100, 2, "unverified"))
    backup = lab.write_backup()
    LATER_CHANGES[change](lab)
    assert "would be lost" in get_error(*lab.get_restore_command(backup, "--log", backup))


def test_later_election_needs_no_confirmation(lab):
    backup = lab.write_backup()
    lab.append_entry(entries.RolesAssigned(0, [0, 0]))
    lab.restore_backup(backup, "--log", backup)
