"""A fast colluder can move a sum further than an ordinary one."""

from swarmpipe.optimization.outer import get_rms_bound
from tests.coordinator.scripted_stage import CONFIG
from tests.known_bugs.marks import mark_open


@mark_open("the bound follows the root of the hops, as the sum of an honest worker does")
def test_clip_bound_of_a_fast_worker_has_a_cap():
    assert get_rms_bound(CONFIG, 1.0, [150]) <= 2 * get_rms_bound(CONFIG, 1.0, [6])
