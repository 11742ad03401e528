"""Work computed on a GPU is verified on the CPU."""

import pytest
import torch

from tests.verification.miniature import Miniature

pytestmark = pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a CUDA device")


@pytest.mark.parametrize("precision", ["fp32", "bf16"])
def test_cuda_work_passes_cpu_audits_and_screens(tmp_path, precision):
    swarm = Miniature(tmp_path, precision=precision, device="cuda")
    for stage_index, update in enumerate(swarm.create_updates()):
        for verdict in (
            swarm.verify_update(stage_index, update),
            swarm.verify_update(stage_index, update, is_referee=False),
            swarm.screen_update(stage_index, update),
        ):
            assert verdict.outcome == "passed", verdict.reason
