"""The checker also runs in the processes of a search, which may start none of their own."""

from types import SimpleNamespace

from swarmpipe.testbed import parallel


def test_daemonic_process_runs_the_tasks_itself(monkeypatch):
    monkeypatch.setattr(parallel, "count_usable_cpus", lambda: 2)
    monkeypatch.setattr(parallel.multiprocessing, "current_process", lambda: SimpleNamespace(daemon=True))
    local_tasks = []
    with parallel.map_in_parallel(local_tasks.append, [1, 2], min_tasks_per_process=1) as results:
        list(results)
    assert local_tasks == [1, 2]
