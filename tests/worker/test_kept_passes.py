import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_layout, get_trace_size
from swarmpipe.storage.spill import HeapBudget
from swarmpipe.worker.pipeline.kept_passes import KeptPasses, OpenPass

LAYOUT = create_layout(create_config({"model": "tiny", "stage_count": 3, "kept_activation_mib": 16}), 1)
TRACE_BYTES = get_trace_size(LAYOUT)


def add_until_full(passes):
    hops = []
    while passes.has_capacity:
        hops.append(object())
        passes.add(OpenPass(hops[-1], None))
    return hops


@pytest.mark.parametrize(("budget_bytes", "expected"), [(0, 0), (3 * TRACE_BYTES, 3), (1 << 30, 5)])
def test_traces_fit_both_the_run_s_limit_and_the_machine_s_budget(tmp_path, budget_bytes, expected):
    assert len(add_until_full(KeptPasses(LAYOUT, HeapBudget(budget_bytes, tmp_path)))) == expected


def test_other_memory_displaces_the_newest_traces_until_it_is_released(tmp_path):
    passes = KeptPasses(LAYOUT, budget := HeapBudget(3 * TRACE_BYTES, tmp_path))
    hops = add_until_full(passes)
    budget.reserve_bytes(passes, TRACE_BYTES + 1)
    assert [hop in passes for hop in hops] == [True, False, False] and not passes.has_capacity
    budget.release_bytes(passes)
    assert len(add_until_full(passes)) == 2
