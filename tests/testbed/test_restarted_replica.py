"""Whole workers and a coordinator keep a microbatch whose claim fails and whose middle replica restarts."""

from unittest import mock

from swarmpipe.coordinator.supervisor.grants import GrantTable
from swarmpipe.runtime.errors import UnavailableError
from tests.testbed.honest_cases import start_honest_case


def test_microbatch_outlasts_failed_claims_and_the_restart_of_a_replica(tmp_path):
    with start_honest_case(tmp_path, {"stage_count": 3, "max_staleness": 7}) as case:
        case.wait_for_steps(2)
        machines = [machine for machine in case.world.workers if case.get_node(machine).stage_index == 1]
        with mock.patch.object(GrantTable, "handle_claim", side_effect=UnavailableError("failover")):
            case.advance_time(1.0)
            machine = max(machines, key=lambda item: len(item.worker.replica.pipeline.state.open_hops))
            batch_ids = set(machine.worker.replica.pipeline.state.open_hops)
            case.world.kill_machine(machine, is_silent=False)
            case.world.start_machine(machine)
            case.advance_time(1.0)
        saved_ids = set()
        case.oracle.listeners.append(
            lambda _, records: saved_ids.update(
                key for record in records[:1] for work in record.work for item in work.updates for key in item.batch_ids
            )
        )
        with mock.patch.object(
            GrantTable, "handle_release", autospec=True, side_effect=GrantTable.handle_release
        ) as spy:
            case.wait_for_steps(8)
    assert spy.called and batch_ids and batch_ids <= saved_ids
