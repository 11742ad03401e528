"""A replica that drops every microbatch loses its traffic long before the statistical test suspends it."""

import statistics

from swarmpipe.testbed.scenario import CheaterGroup
from tests.testbed.copy_cases import start_copy_case


def test_black_hole_gets_few_microbatches_and_no_honest_replica_is_starved(tmp_path):
    cheaters = [CheaterGroup(strategy="black_hole", stage=1, start_s=8.0)]
    with start_copy_case(tmp_path, [5, 5, 5], cheaters=cheaters, stage_count=3) as case:
        case.wait_for_steps(16)
        (cheater,) = [machine for machine in case.world.workers if machine.node.cheat]
        counts = [machine.event_counts["backward"] for machine in case.world.workers if machine is not cheater]
        microbatch_count = sum(machine.event_counts["backward"] for machine in case.list_workers(0))
    assert 0 < cheater.event_counts["cheated"] <= 0.05 * microbatch_count
    assert min(counts) >= statistics.mean(counts) / 4
