"""The first verdict during a step repeats its rounds, and the others follow that step, also across a failover."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from swarmpipe.coordinator.leader.save_delays import StoredVerdicts
from swarmpipe.referee.convictions import ConvictionStore
from swarmpipe.runlog import entries
from swarmpipe.testbed import history
from swarmpipe.testbed.checker.check import examine_run
from swarmpipe.testbed.scenario import CheaterGroup, Profile, Scenario, SwarmTable
from swarmpipe.testbed.simulation.settings import SimulationSettings
from swarmpipe.verification.round_rules import get_repetition_id
from swarmpipe.worker.averaging.contributor import Contributor
from tests.testbed.honest_cases import HonestCase
from tests.testbed.trust_cases import RUN

CHEATER_COUNT = 3


def create_case(directory):
    """A round takes several seconds."""
    scenario = Scenario(
        seed=1,
        duration_s=1000,
        run=RUN | {"max_window_size": 2, "max_staleness": 3, "heartbeat_timeout_s": 8.0, "audit_rate": 1.0},
        swarm=SwarmTable(replicas_per_stage=7, coordinator_count=3),
        profiles=[Profile(rtt_ms=(400, 500))],
        cheaters=[CheaterGroup(strategy="random_update", stage=index % 2, start_s=20.0) for index in range(3)],
    )
    case = HonestCase(SimulationSettings(scenario=scenario), directory)
    case.oracle.listeners.remove(case.boundary.check_entry)
    return case


@pytest.fixture
def released_ids(monkeypatch):
    """The referee and the store reveal only the verdicts on these nodes."""
    node_ids, commit_flag, send_delays = set(), ConvictionStore.commit_flag, ConvictionStore._send_delays
    read_verdict = StoredVerdicts._read_verdict

    async def read_released_verdict(self, key, flag):
        if flag.node_id in node_ids:
            await read_verdict(self, key, flag)

    async def commit_released_flag(self, flag):
        if flag.node_id in node_ids:
            await commit_flag(self, flag)
        else:
            await asyncio.sleep(0.1)

    def send_released_delays(self):
        """Without these, the flags would race with the first commit of a new leader."""
        flags = {node_id: flag for node_id, flag in self.pending_flags.items() if node_id in node_ids}
        send_delays(SimpleNamespace(pending_flags=flags, _unstored_flags=[], _client=self._client))

    monkeypatch.setattr(ConvictionStore, "commit_flag", commit_released_flag)
    monkeypatch.setattr(ConvictionStore, "_send_delays", send_released_delays)
    monkeypatch.setattr(StoredVerdicts, "_read_verdict", read_released_verdict)
    return node_ids


def repeat_round(case, released_ids):
    """Release the first verdict once the contributions of a round have arrived. Return that round's step."""
    cheater_ids, counts = case.list_cheater_ids(), case.oracle.entry_counts

    def count_verdicts():
        return len({event["flagged_id"] for event in case.list_events("convicted")})

    case.wait_until(lambda: count_verdicts() == CHEATER_COUNT, lambda: "the verdicts")
    case.wait_for_steps(1)
    step = case.state.next_step
    case.wait_until(lambda: any(item["step"] == step for item in case.list_events("step_stored")), lambda: "a result")
    released_ids.add(cheater_ids[0])
    case.wait_until(lambda: counts["RoundsRepeated"], lambda: "the repetition")
    return step


@pytest.mark.parametrize("crash_entry", [None, "RoundsRepeated", "NodesConvicted"])
def test_further_verdicts_follow_the_repeated_step(tmp_path, released_ids, crash_entry):
    case, log = create_case(tmp_path), []
    with case.enter_environment():
        case.start_swarm()
        case.oracle.listeners.append(lambda entry, records: log.append(entry))
        step = repeat_round(case, released_ids)
        late_ids = set(case.list_cheater_ids()) - released_ids
        released_ids.update(late_ids)
        final_credit = sum(case.state.ledger.get_credit(node_id).final for node_id in late_ids)
        if crash_entry:
            case.wait_until(lambda: case.oracle.entry_counts[crash_entry], lambda: crash_entry)
            case.world.kill_machine(case.world.coordinators[case.state.leader_index], is_silent=False)
        case.wait_for_steps(3)
        history.append_history(tmp_path, "stopped", seconds=case.world.scheduler.now)
        findings = examine_run(tmp_path)
    restarts = [event for event in case.list_events("round_restarted") if "flagged" in event["reason"]]
    assert set(Counter((event["stage_index"], event["step"]) for event in restarts).values()) == {1}
    saves = [entry for entry in log if isinstance(entry, entries.StepSaved) and entry.late_flags]
    assert [(entry.step, {flag.node_id for flag in entry.late_flags}) for entry in saves] == [(step, late_ids)]
    assert case.sum_credit(late_ids) == final_credit
    assert findings.coverage["steps with late flags"] == 1
    violations = findings.list_violations()  # The fixture has concealed each verdict for at least one step.
    assert len(violations) == CHEATER_COUNT and all("between the stored verdict" in text for text in violations)


def test_repetition_sends_only_the_tiles_whose_aggregator_has_changed(tmp_path, released_ids, monkeypatch):
    case, sign_tile, tiles_by_plan = create_case(tmp_path), Contributor._sign_tile, {}

    def record_tile(self, tile):
        tiles_by_plan.setdefault(self._plan.round_id, (self._plan, []))[1].append((self._context.node_id, tile.index))
        return sign_tile(self, tile)

    monkeypatch.setattr(Contributor, "_sign_tile", record_tile)
    with case.enter_environment():
        case.start_swarm()
        records = []
        case.oracle.listeners.append(lambda entry, saved: records.extend(saved))
        step = repeat_round(case, released_ids)
        stage_index = case.state.nodes[min(released_ids)].stage_index
        case.wait_for_steps(1)
    (record,) = [item for item in records if (item.step, item.stage_index) == (step, stage_index)]
    first_plan, first_tiles = tiles_by_plan[get_repetition_id(record.round_id)]
    moved_indices = {
        i for i, duty in enumerate(first_plan.tiles) if duty.aggregator_id != record.tiles[i].aggregator_id
    }
    _, repeated_tiles = tiles_by_plan.get(record.round_id, (None, []))
    assert len(repeated_tiles) < len(first_tiles) / 2 and {index for _, index in repeated_tiles} <= moved_indices
    assert {work.delivered_share for work in record.work if work.updates} == {1.0}
