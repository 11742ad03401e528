"""A mutating cheater that ignores a fetch answers None, and keeps running."""

from swarmpipe.testbed.cheaters.mutation import Mutator
from swarmpipe.testbed.scenario import CheaterGroup
from tests.testbed.copy_cases import start_copy_case


def test_cheater_that_ignores_every_fetch_does_not_crash(tmp_path, monkeypatch):
    ignored_keys = []

    def select_rule(mutator, key):
        if key != "FetchChunks:ignore":
            return None
        ignored_keys.append(key)
        return True

    monkeypatch.setattr(Mutator, "sample_rule", select_rule)
    cheaters = [CheaterGroup(strategy="mutate_messages", stage=1)]
    with start_copy_case(tmp_path, 4, cheaters=cheaters, audit_rate=1.0) as case:
        (cheater,) = (machine for machine in case.world.workers if machine.node.cheat)
        case.wait_for_steps(4)
        assert ignored_keys and cheater.event_counts["started"] == 1 and cheater.process
