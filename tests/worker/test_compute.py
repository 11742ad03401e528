import asyncio
import threading

from swarmpipe.worker.compute import ComputeThread, Job, Urgency


def run_queued_jobs(jobs, earlier_kinds=()):
    """Queue jobs while the thread is busy, and return their kinds in the order of execution."""

    async def run_jobs():
        compute, started, released, order = ComputeThread(), threading.Event(), threading.Event(), []
        for kind in earlier_kinds:
            await compute.run(Urgency.PASS, kind, int)
        blocker = asyncio.create_task(compute.run(Urgency.UPDATE, "blocker", lambda: (started.set(), released.wait())))
        await asyncio.to_thread(started.wait)
        tasks = [asyncio.create_task(compute.run(urgency, kind, order.append, kind)) for urgency, kind in jobs]
        await asyncio.sleep(0)
        released.set()
        await asyncio.gather(blocker, *tasks)
        compute.stop()
        return order

    return asyncio.run(run_jobs())


def test_forward_and_backward_passes_alternate():
    order = run_queued_jobs([(Urgency.PASS, "backward")] * 4 + [(Urgency.PASS, "forward")] * 2)
    assert order == ["backward", "forward", "backward", "forward", "backward", "backward"]


def test_a_kind_gains_no_priority_while_it_has_no_jobs():
    order = run_queued_jobs([(Urgency.PASS, "audit")] * 3 + [(Urgency.PASS, "forward")] * 2, ["forward"] * 20)
    assert order == ["audit", "audit", "forward", "audit", "forward"]


def test_updates_and_screens_overtake_passes():
    order = run_queued_jobs([(Urgency.PASS, "forward"), (Urgency.SCREEN, "screen"), (Urgency.UPDATE, "update")])
    assert order == ["update", "screen", "forward"]


def test_repeating_job_yields_to_a_job_that_waits():
    async def run_jobs():
        compute, started, released, order = ComputeThread(), threading.Event(), threading.Event(), []

        def run_slice():
            order.append("slice")
            if len(order) == 3:
                started.set()
                released.wait()

        compute.submit(Job(Urgency.PASS, "slice", run_slice, lambda *_: None, bool, lambda: len(order) < 8))
        await asyncio.to_thread(started.wait)
        task = asyncio.create_task(compute.run(Urgency.PASS, "forward", order.append, "forward"))
        await asyncio.sleep(0)
        released.set()
        await task
        compute.stop()
        return order, compute.queued_count

    assert asyncio.run(run_jobs()) == (["slice"] * 3 + ["forward"], 0)
