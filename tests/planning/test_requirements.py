from swarmpipe.config.defaults import create_config
from swarmpipe.planning.requirements import estimate_requirements, get_activation_size
from swarmpipe.protocol.work import MAX_UPDATE_HOPS


def test_disk_estimate_covers_the_inputs_of_all_unsaved_hops():
    config = create_config({"model": "tiny", "stage_count": 2, "step_interval_s": 45.0, "microbatch_size": 64})
    evidence_bytes = config.max_unsaved_updates * MAX_UPDATE_HOPS * 2 * get_activation_size(config)
    assert estimate_requirements(config, "int8").disk_bytes > evidence_bytes
