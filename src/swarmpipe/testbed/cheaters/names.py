"""The names of the strategies that a scenario can select."""

STRATEGIES = (
    "zero_activation",
    "noise_activation",
    "scaled_activation",
    "skip_layers",
    "cached_output",
    "flip_gradient",
    "random_update",
    "zero_update",
    "copy_update",
    "stale_weights",
    "label_flip",
    "false_loss",
    "collude_adjacent",
    "bad_aggregate",
    "false_storage",
    "corrupt_snapshot",
    "lazy_auditor",
    "false_accusation",
    "duplicate_claim",
    "black_hole",
    # Adaptive strategies, which know the defences
    "under_tolerance",
    "corrupt_token",
    "bad_contribution",
    "frame_neighbour",
    "never_lodge",
    "vanish_when_audited",
)

# These falsify the forward pass, which the last stage does not have.
FORWARD_STRATEGIES = (
    "zero_activation",
    "noise_activation",
    "scaled_activation",
    "cached_output",
    "under_tolerance",
    "corrupt_token",
    "frame_neighbour",
    "never_lodge",
    "vanish_when_audited",
)
