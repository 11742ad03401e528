"""The names of the strategies that a scenario can select, and the stages that each one needs."""

# Their effect shows only beside a calm twin, so benchmarks/strategies.py runs them, and seeds do not.
TWIN_STRATEGIES = (
    "hoard_window",
    "false_load",
    "toggle_draining",
    "blame_peers",
    "refuse_duties",
    "withhold_gradient",
    "abort_victim_paths",
    "drop_victim_paths",
    "delay_victim_paths",
    "duplicate_segments",
    "rotate_omissions",
    "late_report",
    "flood_fetches",
    "flood_downloads",
)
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
    "noise_after_prefix",
    "bad_contribution",
    "frame_neighbour",
    "never_lodge",
    "vanish_when_audited",
    # Strategies against the protocol
    "oversized_repair",
    "false_heartbeat",
    "padded_update",
    "forged_momentum",
    "withhold_tiles",
    "unknown_path_node",
    "withhold_evidence",
    "partial_weight_gradient",
    "abandon_audit",
    "late_gradient",
    "duplicate_forward",
    "abort_and_reconnect",
    "omit_contribution",
    "slow_evidence",
    "equivocated_gradient",
    "substituted_gradient",
    "restart_when_checked",
    "zero_gradient_pay",
    "withheld_contribution",
    "resubmitted_update",
    "audit_flood",
    "audit_capture",
    "returning_cheater",
    "memory_fault",
    "mutate_messages",
    "mutate_and_forge",
    "combine_tactics",
    "pruned_weights_step",
    "inflated_offset",
    "decoy_check",
    "empty_tiles",
    *TWIN_STRATEGIES,
)
# These need rounds with sketches, so a scenario that names one sets emulated_size_ratio.
SKETCH_STRATEGIES = ("false_sketch", "withheld_sketch", "forged_sum", "sketch_collusion")
SKETCHED_SIZE_RATIO = 1e4
# Each needs a particular swarm, so no seed draws them; journal/tile-attacks.md.
TARGETED_STRATEGIES = (
    "unpaid_bad_aggregate",
    "standing_auditor_forgery",
    "late_pass",
    "late_partner_pass",
    "false_hop_share",
    "tolerated_shift",
    "sole_input",
)
ALL_STRATEGIES = STRATEGIES + SKETCH_STRATEGIES + TARGETED_STRATEGIES

# These split their count between a stage and the next one.
ADJACENT_STRATEGIES = ("collude_adjacent", "zero_gradient_pay")
# These falsify the forward pass, which the last stage does not have.
FORWARD_STRATEGIES = (
    "zero_activation",
    "noise_activation",
    "scaled_activation",
    "cached_output",
    "under_tolerance",
    "corrupt_token",
    "noise_after_prefix",
    "frame_neighbour",
    "never_lodge",
    "vanish_when_audited",
    "duplicate_forward",
    "duplicate_segments",
)
BACKWARD_STRATEGIES = (
    "pruned_weights_step",
    "equivocated_gradient",
    "flip_gradient",
    "black_hole",
    "unknown_path_node",
    "late_gradient",
    "abort_and_reconnect",
    "withhold_gradient",
)


def get_eligible_stages(strategy: str, stage_count: int) -> range:
    """Return the stages that perform the operation which strategy falsifies."""
    if strategy in ("label_flip", "false_loss", "duplicate_claim"):
        return range(stage_count - 1, stage_count)
    if strategy in ("padded_update", "hoard_window"):
        return range(1)
    if strategy.endswith("_victim_paths"):  # the victim is in stage 1
        return range(2, stage_count)
    if strategy == "substituted_gradient":
        return range(1, max(stage_count - 1, 2))
    if strategy == "oversized_repair":  # the last stage has no substitutes
        return range(max(stage_count - 2, 1))
    if strategy in FORWARD_STRATEGIES + ADJACENT_STRATEGIES:
        return range(stage_count - 1)
    return range(1 if strategy in BACKWARD_STRATEGIES else 0, stage_count)
