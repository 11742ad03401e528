"""Model shapes and the tuned defaults of each preset."""

from typing import Any

REFERENCE_STAGE_COUNT = 4  # at which the presets' rates are tuned
MAX_TUNED_STAGE_COUNT = 24

PRESETS: dict[str, dict[str, Any]] = {
    "tiny": {
        "width": 64,
        "feed_forward_width": 176,
        "head_width": 32,
        "blocks_per_stage": 1,
        "sequence_length": 128,
        "tile_rows": 256,
        "microbatch_size": 8,
        # 256 gives 9% more goodput but triples a worker's memory, and thousands of these share machines. Set it when
        # workers are few and compute-bound; journal/kept-activations.md.
        "kept_activation_mib": 0,
        "step_interval_s": 1.0,
        "learning_rate": 0.009,
        "local_learning_rate": 7e-4,
    },
    "small": {
        "width": 256,
        "feed_forward_width": 688,
        "head_width": 64,
        "blocks_per_stage": 1,
        "sequence_length": 256,
        "tile_rows": 688,
        "microbatch_size": 2,
        "kept_activation_mib": 1024,  # like that of medium, it holds the microbatches in flight in 24 stages
        "step_interval_s": 1.0,
        "learning_rate": 0.0042,
        "local_learning_rate": 2.5e-4,
        "contribution_bits": 4,  # few replicas average out little noise; journal/optimizer.md
    },
    "medium": {
        "width": 1024,
        "feed_forward_width": 2560,
        "head_width": 64,
        "blocks_per_stage": 1,
        "sequence_length": 256,
        "tile_rows": 512,
        "microbatch_size": 2,
        "kept_activation_mib": 2048,
        "step_interval_s": 15.0,
        "learning_rate": 0.002,
        "local_learning_rate": 7e-5,
    },
    "20b": {
        "width": 5888,
        "feed_forward_width": 15744,
        "head_width": 128,
        "blocks_per_stage": 2,
        "sequence_length": 2048,
        "tile_rows": 128,
        "microbatch_size": 1,
        "sequence_chunk_count": 4,
        "weight_gradient_slice_count": 8,
        "notice_stage_count": 4,
        "step_interval_s": 150.0,
        "learning_rate": 4e-4,
        "local_learning_rate": 1.4e-5,
        "heartbeat_timeout_s": 15.0,  # a round lasts minutes, and a session that ends leaves it
        "published_bits": 1,  # journal/real-size-averaging.md
        "snapshot_steps": 16,
    },
}


def get_default_rates(model: str, stage_count: int) -> dict[str, float]:
    """Return the optimizer defaults of a pipeline with more than REFERENCE_STAGE_COUNT stages.

    With the presets' rates, the delayed outer step of a deep pipeline overshoots, and its loss oscillates. These make
    that step smaller and smoother, and strengthen the local steps that damp it; see journal/deep-pipelines.md.
    """
    if stage_count <= REFERENCE_STAGE_COUNT:
        return {}
    preset, depth_ratio = PRESETS[model], min(stage_count, MAX_TUNED_STAGE_COUNT) / REFERENCE_STAGE_COUNT
    rates = {
        "residual_rate_ratio": depth_ratio**-0.5,
        "gradient_weight": 0.5 * depth_ratio**-0.4,
        "learning_rate": preset["learning_rate"] * depth_ratio**-0.15,
        "local_learning_rate": preset["local_learning_rate"] * depth_ratio**0.3,
    }
    return {key: float(f"{value:.3g}") for key, value in rates.items()}
