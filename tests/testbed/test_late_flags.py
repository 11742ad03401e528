"""Each verdict during a step precedes that step and repeats its rounds, also across a failover."""

import asyncio
from types import SimpleNamespace

import pytest

from swarmpipe.checker.lab_failures import VERDICT_DELAY_S
from swarmpipe.coordinator.leader.save_delays import StoredVerdicts
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.referee.convictions import ConvictionStore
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


@pytest.mark.parametrize("crash_entry", [None, "RoundsRepeated", "NodesFlagged"])
def test_further_verdicts_precede_the_repeated_step(tmp_path, released_ids, monkeypatch, crash_entry):
    case, saved_records = create_case(tmp_path), []
    with case.enter_environment():
        case.start_swarm()
        case.oracle.listeners.append(lambda entry, records: saved_records.extend(records))
        step = repeat_round(case, released_ids)
        cheater_ids = set(case.list_cheater_ids())
        later_ids = cheater_ids - released_ids
        final_credit = sum(case.state.ledger.get_credit(node_id).final for node_id in later_ids)
        case.advance_time(1.0)  # The repetition has started.
        released_ids.update(later_ids)
        if crash_entry:
            case.wait_until(lambda: case.oracle.entry_counts[crash_entry] > 1, lambda: crash_entry)
            case.world.kill_machine(case.world.coordinators[case.state.leader_index], is_silent=False)
        case.wait_for_steps(3)
        history.append_history(tmp_path, "stopped", seconds=case.world.scheduler.now)
        findings = examine_run(tmp_path)
        monkeypatch.setattr("swarmpipe.checker.lab_failures.VERDICT_DELAY_S", 0.0)
        all_violations = examine_run(tmp_path).list_violations()
    dependency_ids = {key for item in saved_records if item.step >= step for key in unpack_ids(item.dependencies)}
    assert dependency_ids and dependency_ids.isdisjoint(cheater_ids)
    assert {case.state.ledger.get_balance(node_id).flag_step for node_id in cheater_ids} == {step - 1}
    assert case.sum_credit(later_ids) == final_credit and case.state.last_saved.excludes_convicted_nodes
    round_ids = [event["round_id"] for event in case.list_events("round_started")]
    assert len(set(round_ids)) == len(round_ids)
    # The fixture has concealed each verdict from step - 1. The checker permits that only within VERDICT_DELAY_S.
    assert len(all_violations) == CHEATER_COUNT and all("between the stored verdict" in text for text in all_violations)
    proposal_time = max(event["time"] for event in case.list_events("step_proposed") if event["step"] == step - 1)
    max_time = proposal_time - VERDICT_DELAY_S
    verdicts = [event for event in case.list_events("convicted") if event["time"] - event["verdict_age_s"] < max_time]
    expected_ids, violations = {event["flagged_id"] for event in verdicts}, findings.list_violations()
    assert len(violations) == len(expected_ids) > 0
    for node_id in expected_ids:
        assert any(f"between the stored verdict against node {node_id} " in text for text in violations)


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


def test_second_repetition_also_reuses_the_contributions(tmp_path, released_ids, monkeypatch):
    case, sign_tile, signed_tiles, records = create_case(tmp_path), Contributor._sign_tile, [], []

    def record_tile(self, tile):
        signed_tiles.append((self._plan.round_id, self._plan.tiles[tile.index].has_inputs))
        return sign_tile(self, tile)

    def list_round_ids():
        events = [item for item in case.list_events("round_started") if item["step"] == step]
        return [bytes.fromhex(item["round_id"]) for item in events if item["stage_index"] == 0]

    monkeypatch.setattr(Contributor, "_sign_tile", record_tile)
    with case.enter_environment():
        case.start_swarm()
        case.oracle.listeners.append(lambda entry, saved: records.extend(saved))
        cheater_ids = sorted(case.list_cheater_ids(), key=lambda node_id: case.state.nodes[node_id].stage_index)
        monkeypatch.setattr(case, "list_cheater_ids", lambda: cheater_ids)  # The first two are in stage 0.
        step = repeat_round(case, released_ids)
        case.wait_until(lambda: len(list_round_ids()) == 2, lambda: "the first repetition")
        released_ids.add(cheater_ids[1])
        case.wait_for_steps(1)
    (record,) = [item for item in records if (item.step, item.stage_index) == (step, 0)]
    first_id, *repetition_ids = list_round_ids()
    assert repetition_ids == [get_repetition_id(first_id, 1), get_repetition_id(first_id, 2)]
    assert record.round_id == repetition_ids[-1] and (record.round_id, True) not in signed_tiles
    assert {work.delivered_share for work in record.work if work.updates} == {1.0}
