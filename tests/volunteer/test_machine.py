import psutil
import pytest

from swarmpipe.runtime import machine

CGROUP_FILES = {
    "version 1": {
        "membership": "4:memory:/user/worker\n2:cpu,cpuacct:/user/worker\n0::/\n",
        "cpu/user/worker/cpu.cfs_quota_us": "-1\n",
        "cpu/user/worker/cpu.cfs_period_us": "100000\n",
        "cpu/user/cpu.cfs_quota_us": "250000\n",
        "cpu/user/cpu.cfs_period_us": "100000\n",
        "memory/user/worker/memory.limit_in_bytes": "9223372036854771712\n",
        "memory/user/memory.limit_in_bytes": "5000\n",
        "memory/user/memory.stat": "total_cache 3000\ntotal_rss 1000\n",
    },
    "version 2": {
        "membership": "0::/user/worker\n",
        "user/worker/cpu.max": "max 100000\n",
        "user/cpu.max": "250000 100000\n",
        "user/worker/memory.max": "max\n",
        "user/memory.max": "5000\n",
        "user/memory.stat": "anon 1000\nfile 3000\n",
    },
    "container": {
        "membership": "0::/\n",
        "cpu.max": "300000 100000\n",
        "memory.max": "5000\n",
        "memory.stat": "anon 1000\n",
    },
}


@pytest.fixture(autouse=True)
def replace_machine(tmp_path, monkeypatch):
    monkeypatch.setattr(machine, "CGROUP_ROOT", tmp_path)
    monkeypatch.setattr(machine, "CGROUP_MEMBERSHIP", tmp_path / "membership")
    monkeypatch.setattr(psutil.Process, "cpu_affinity", lambda _: [1, 2, 3, 5, 8], raising=False)


def test_affinity_and_physical_memory_apply_without_cgroups():
    assert machine.count_usable_cpus() == 5
    assert machine.read_memory().total_bytes == psutil.virtual_memory().total


@pytest.mark.parametrize("name", CGROUP_FILES)
def test_lowest_limit_among_the_ancestors_applies(tmp_path, name):
    for path, text in CGROUP_FILES[name].items():
        (tmp_path / path).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / path).write_text(text)
    assert machine.count_usable_cpus() == 3
    assert machine.read_memory() == (5000, 4000)
