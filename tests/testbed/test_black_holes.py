"""A replica that drops every microbatch loses its traffic, whether or not the statistical test suspends it."""

import statistics

from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.testbed.scenario import CheaterGroup
from tests.testbed.copy_cases import start_copy_case


def test_black_hole_gets_only_probes_after_four_steps_and_no_honest_replica_is_starved(tmp_path, monkeypatch):
    monkeypatch.setattr(OffenseTracker, "suspend_node", lambda *_: None)
    cheaters = [CheaterGroup(strategy="black_hole", stage=1, start_s=8.0)]
    with start_copy_case(tmp_path, [5, 5, 5], cheaters=cheaters, stage_count=3) as case:
        (cheater,) = [machine for machine in case.world.workers if machine.node.cheat]

        def count_microbatches():
            return cheater.event_counts["cheated"], sum(item.event_counts["backward"] for item in case.list_workers(0))

        case.wait_until(lambda: cheater.event_counts["cheated"], lambda: "a dropped microbatch")
        case.wait_for_steps(4)
        earlier_counts = count_microbatches()
        case.wait_for_steps(8)
        dropped_count, returned_count = (
            new - old for new, old in zip(count_microbatches(), earlier_counts, strict=True)
        )
        hop_counts = [machine.event_counts["backward"] for machine in case.world.workers if machine is not cheater]
    assert dropped_count <= 0.03 * returned_count
    assert min(hop_counts) >= statistics.mean(hop_counts) / 4
