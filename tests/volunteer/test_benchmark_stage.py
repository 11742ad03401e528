"""`doctor` measures one stage of the run, however its blocks are counted."""

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import get_block_indices
from swarmpipe.volunteer import suitability


@pytest.mark.parametrize(("block_count", "stage_count"), [(2, 2), (96, 48)])
def test_benchmark_has_the_blocks_of_one_stage(monkeypatch, block_count, stage_count):
    layouts, executor_class = [], suitability.StageExecutor

    def create_executor(layout, *arguments, **options):
        layouts.append(layout)
        return executor_class(layout, *arguments, **options)

    monkeypatch.setattr(suitability, "StageExecutor", create_executor)
    monkeypatch.setattr(suitability, "configure_process", lambda _: None)
    monkeypatch.setattr(suitability, "BENCHMARK_DURATION_S", 0)
    config = create_config({"model": "tiny", "stage_count": stage_count, "block_count": block_count})
    assert suitability.measure_operation_rate(config, 1, "cpu") > 0
    assert [len(get_block_indices(item.config, item.stage_index)) for item in layouts] == [block_count // stage_count]
