"""Cheaters that delay a save or a tile's update."""

import pytest

from swarmpipe.coordinator.supervisor.aggregators import MAX_FETCH_COUNT
from swarmpipe.testbed.scenario import CheaterGroup
from tests.coordinator.test_unavailable_states import HOLDER_ID, get_lineage, stage  # noqa: F401
from tests.known_bugs.marks import mark_open, require_setup
from tests.testbed.test_late_auditor import create_emulated_case


@pytest.mark.known_bug
@mark_open("K68: the peer and then the referee get the time of the replay's bytes on a slow uplink")
def test_colluding_aggregator_and_auditor_double_no_save(tmp_path):
    case = create_emulated_case(tmp_path, CheaterGroup(strategy="late_partner_pass", stage=1, count=2))
    with case.enter_environment():
        case.start_swarm()
        case.wait_for_steps(6)
    events = [event for event in case.list_events("round_prepared") if event["step"]]
    honest_s, delayed_s = ([item["lab_stored_s"] for item in events if item["stage_index"] == key] for key in (0, 1))
    assert max(delayed_s) < 2 * max(honest_s)


@mark_open("K69: a failed fetch counts only against the aggregator that fetches")
def test_holder_that_withholds_the_only_copies_of_states_loses_its_duties(stage):  # noqa: F811
    stage.supervisor.offenses.suspend_node("aggregating", HOLDER_ID, "")
    stage.members[HOLDER_ID].serves_state = lambda root: False
    stage.save_steps(MAX_FETCH_COUNT + 1)
    require_setup(get_lineage(stage).reset_count, "a lost state")
    assert not stage.supervisor.offenses.is_allowed(HOLDER_ID, "audit")
