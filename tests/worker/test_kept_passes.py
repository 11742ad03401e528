from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_layout, get_trace_size
from swarmpipe.model.stage import StageExecutor
from swarmpipe.worker.pipeline.kept_passes import KeptPass, KeptPasses

LIMIT_MIB = 32
CONFIG = create_config({"model": "small", "stage_count": 3, "arithmetic": "fp32", "kept_activation_mib": LIMIT_MIB})
LAYOUT = create_layout(CONFIG, 1)


def add_until_full(passes, get_executor):
    """Return the executor of each pass that fitted."""
    executors = []
    while passes.has_capacity(executor := get_executor()):
        passes.add(len(executors), KeptPass(executor, None, None))
        executors.append(executor)
    return executors


def test_limit_covers_traces_and_each_version_of_the_weights():
    executor, trace_size = StageExecutor(LAYOUT, "fp32"), get_trace_size(LAYOUT)
    shared = add_until_full(KeptPasses(LAYOUT), lambda: executor)
    distinct = add_until_full(KeptPasses(LAYOUT), lambda: StageExecutor(LAYOUT, "fp32"))
    assert len(shared) == ((LIMIT_MIB << 20) - 4 * LAYOUT.parameter_count) // trace_size == 5
    assert len(distinct) == (LIMIT_MIB << 20) // (trace_size + 4 * LAYOUT.parameter_count) == 3


def test_removing_a_pass_releases_its_capacity_and_its_executor():
    passes = KeptPasses(LAYOUT)
    first, second, _ = add_until_full(passes, lambda: StageExecutor(LAYOUT, "fp32"))
    passes.remove(0)
    assert passes.has_capacity(first)
    assert (passes.uses_executor(first), passes.uses_executor(second)) == (False, True)


def test_last_stage_keeps_nothing():
    layout = create_layout(CONFIG, 2)
    assert not KeptPasses(layout).has_capacity(StageExecutor(layout, "fp32"))
