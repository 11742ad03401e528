"""Without a referee, a supervisor cannot tell a silent screener from a forger that delays an honest one."""

from tests.coordinator.test_open_screens import create_late_screen
from tests.known_bugs.test_forged_work import mark_open


@mark_open("screen-draws: a forger that delays its honest screener gets a second draw for a partner")
def test_update_that_only_a_second_screener_passes_is_not_saved_without_a_referee():
    harness, _, _ = create_late_screen(is_referee_available=False)
    harness.report("passed")
    assert not harness.list_admitted()
