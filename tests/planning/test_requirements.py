from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_layout, get_quantized_size
from swarmpipe.optimization.contribution_format import get_contribution_size
from swarmpipe.optimization.state import get_state_size
from swarmpipe.planning.requirements import estimate_requirements, get_activation_size, list_distinct_layouts
from swarmpipe.protocol.work import MAX_UPDATE_HOPS
from swarmpipe.runtime.machine import Memory
from swarmpipe.worker.averaging.tile_states import RETAINED_PLAN_COUNT
from swarmpipe.worker.memory import estimate_memory_bytes, estimate_unspillable_bytes, get_heap_budget_bytes


def test_disk_estimate_covers_the_inputs_of_all_unsaved_hops():
    config = create_config({"model": "tiny", "stage_count": 2, "step_interval_s": 45.0, "microbatch_size": 64})
    evidence_bytes = config.max_unsaved_updates * MAX_UPDATE_HOPS * 2 * get_activation_size(config)
    assert estimate_requirements(config, "int8").disk_bytes > evidence_bytes


def create_wide_config(width):
    """Short sequences leave only the terms that grow with the parameters."""
    keys = {"width": width, "feed_forward_width": width * 43 // 16, "blocks_per_stage": 1, "sequence_chunk_count": 1}
    return create_config({"model": "20b", "stage_count": 2, "sequence_length": 32, "microbatch_size": 1, **keys})


def test_memory_estimate_covers_a_new_update_and_the_inputs_of_a_round():
    config = create_wide_config(8192)
    layout, optimizer = create_layout(config, 1), config.optimizer
    held_bytes = sum(get_quantized_size(layout, bits) for bits in (optimizer.update_bits, optimizer.offset_bits))
    held_bytes += 3 * get_contribution_size(layout)  # if one of three replicas aggregates every tile
    assert estimate_requirements(config, "int8").memory_bytes >= estimate_memory_bytes(layout, "int8") + held_bytes


def test_disk_estimate_grows_by_the_retained_optimizer_states(monkeypatch):
    config = create_wide_config(8192)
    state_bytes = sum(map(get_state_size, create_layout(config, 1).tiles))
    disk_bytes = estimate_requirements(config, "int8").disk_bytes
    monkeypatch.setattr("swarmpipe.planning.requirements.get_state_size", lambda tile: 0, raising=False)
    assert disk_bytes - estimate_requirements(config, "int8").disk_bytes >= (RETAINED_PLAN_COUNT + 2) * state_bytes


def test_heap_budget_under_the_planned_cap_holds_the_unspillable_bytes(monkeypatch):
    monkeypatch.setattr("swarmpipe.worker.memory.read_memory", lambda: Memory(16_000_000_000, 16_000_000_000))
    config = create_config({"model": "20b", "stage_count": 24})
    cap_bytes = estimate_requirements(config, "int8").memory_bytes
    for layout in list_distinct_layouts(config):
        assert get_heap_budget_bytes(layout, "int8", cap_bytes) + 1 >= estimate_unspillable_bytes(layout)
