"""Model shapes and the tuned defaults of each preset. rates.py derives their learning rates."""

from typing import Any

STAGE_COUNTS = {"20b": 24, "20b-moe": 24}  # of the presets that are named after their total size
PRESETS: dict[str, dict[str, Any]] = {
    "tiny": {
        "width": 64,
        "feed_forward_width": 176,
        "head_width": 32,
        "blocks_per_stage": 1,
        "sequence_length": 128,
        "tile_rows": 256,
        "microbatch_size": 8,
        # This keeps every pass of one sequence in 24 stages. 256 does so for 8 sequences, for 9% more goodput, but
        # triples a worker's memory, and thousands of these share machines; journal/kept-activations.md.
        "kept_activation_mib": 32,
        "step_interval_s": 1.0,
        "local_steps": 2,  # Four gain under 0.01 nats, and cost 8% or more of the goodput, here and in 20b.
        "contribution_bits": 8,  # This gains 0.02 nats over 4 bits, and a stage has only 50,000 parameters.
    },
    "small": {
        "width": 256,
        "feed_forward_width": 688,
        "head_width": 64,
        "blocks_per_stage": 1,
        "sequence_length": 256,
        "tile_rows": 688,
        "arithmetic": "int8",
        "microbatch_size": 2,
        "kept_activation_mib": 1024,  # like that of medium, it holds the microbatches in flight in 24 stages
        "step_interval_s": 1.0,
    },
    "medium": {
        "width": 1024,
        "feed_forward_width": 2560,
        "head_width": 64,
        "blocks_per_stage": 1,
        "sequence_length": 256,
        "tile_rows": 512,
        "arithmetic": "int8",
        "microbatch_size": 2,
        "kept_activation_mib": 2048,
        "step_interval_s": 15.0,
    },
    "20b": {
        "width": 5888,
        "feed_forward_width": 15744,
        "head_width": 128,
        "query_key_norm": True,
        "norm_gains": True,
        "blocks_per_stage": 2,
        "sequence_length": 2048,
        "tile_rows": 128,
        "arithmetic": "int8",
        "microbatch_size": 1,
        "kept_activation_mib": 8192,  # a machine with 16 GB has room for less, and keeps what fits
        "sequence_chunk_count": 4,
        "weight_gradient_slice_count": 8,
        "step_interval_s": 160.0,
        "heartbeat_timeout_s": 15.0,  # a round lasts minutes, and a session that ends leaves it
        "local_steps": 2,
        "contribution_bits": 2,  # journal/contribution-coding.md explains these four keys.
        "whiten_contributions": True,
        "published_bits": 0.5,
        "published_vocabulary_bits": 2,
        "pass_audit_share": 0.25,  # Such a check downloads as much as 16 hops; journal/disk-wear.md.
        "snapshot_steps": 48,  # journal/disk-wear.md
    },
}
PRESETS["20b-moe"] = PRESETS["20b"] | {  # journal/experts.md compares other shapes.
    "width": 3072,
    "feed_forward_width": 43008,
    "expert_count": 42,
    "active_expert_count": 6,
    "key_value_head_count": 8,
    "end_stage_blocks": 1,  # The head takes as long as two blocks.
}
