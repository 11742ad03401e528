"""The first stage's supervisor keeps one lease request open, however long the leader's append takes."""

import asyncio
from types import SimpleNamespace

import pytest

from swarmpipe.coordinator.supervisor import service
from swarmpipe.coordinator.supervisor.leases import LeasePool
from swarmpipe.runlog.messages import BatchLease, LeaseBatches
from swarmpipe.runtime.tasks import Notifier
from tests.transport.network import Network, wait_until


@pytest.mark.parametrize("is_replaced", [False, True])
def test_late_lease_is_used_unless_the_leader_is_replaced(tmp_path, monkeypatch, is_replaced):
    monkeypatch.setattr(service, "LEASE_TIMEOUT_S", 0.05)
    network, requested_indices, is_appended = Network(tmp_path), [], asyncio.Event()

    async def run_case():
        endpoints = [await network.start_node(index + 1, "coordinator") for index in range(3)]

        async def lease_batches(index):
            requested_indices.append(index)
            if index == 0:
                await is_appended.wait()
            return BatchLease(0, list(range(64)))

        for index in range(2):
            endpoints[index].register(LeaseBatches, lambda *_, index=index: lease_batches(index), ["coordinator"])
        supervisors = object.__new__(service.SupervisorService)
        vars(supervisors).update(
            supervisors={0: None},
            _state=(state := SimpleNamespace(step=0, stop_reason="", leader_index=0, entry_count=1)),
            _description=SimpleNamespace(coordinators=[endpoint.contact for endpoint in endpoints]),
            _endpoint=endpoints[2],
            _leader_service=None,
            _max_issued_ids={},
            _pool=(pool := LeasePool(64)),
            _pool_changes=(changes := Notifier()),
        )
        refills = asyncio.create_task(supervisors.refill_leases())
        await wait_until(lambda: requested_indices)
        await asyncio.sleep(10 * service.LEASE_TIMEOUT_S)
        if is_replaced:
            state.leader_index = 1
            changes.notify()
        else:
            is_appended.set()
        await wait_until(lambda: pool.step == 0)
        assert requested_indices == ([0, 1] if is_replaced else [0])
        refills.cancel()

    network.run(run_case)
