"""Builds the worker class of a cheater."""

import random

import numpy as np

from swarmpipe.testbed.cheaters import (
    aggregates,
    duties,
    equivocation,
    evasion,
    mutating,
    passes,
    reports,
    resubmission,
    rounds,
    routing,
    sessions,
    sketches,
    standing_auditors,
    tactics,
    updates,
    waste,
    weight_gradients,
    withholding,
)
from swarmpipe.testbed.cheaters.base import CheatPlan, Dishonest
from swarmpipe.worker.process import Worker
from swarmpipe.worker.replica import Replica

__all__ = ["COMPONENTS", "CheatPlan", "create_cheater_class"]

COMPONENT_ATTRIBUTES = ("trainer_class", "pipeline_class", "averager_class", "saver_class", "auditor_class")

COMPONENTS: dict[str, tuple[type[Dishonest], ...]] = {
    "zero_activation": (passes.ZeroActivation,),
    "noise_activation": (passes.NoiseActivation,),
    "scaled_activation": (passes.ScaledActivation,),
    "skip_layers": (passes.SkipLayers,),
    "cached_output": (passes.CachedOutput,),
    "flip_gradient": (passes.FlipGradient,),
    "random_update": (updates.RandomUpdate,),
    "zero_update": (updates.FalseUpdate,),
    "copy_update": (updates.CopyUpdate,),
    "stale_weights": (passes.StaleWeights,),
    "label_flip": (passes.LabelFlip,),
    "false_loss": (passes.FalseLoss,),
    "collude_adjacent": (passes.CollusionPartner, duties.PartnerAuditor),
    "bad_aggregate": (updates.BadAggregate,),
    "false_storage": (duties.FalseStorage,),
    "corrupt_snapshot": (duties.CorruptSnapshot,),
    "lazy_auditor": (duties.LazyAuditor,),
    "false_accusation": (duties.FalseAccusation,),
    "duplicate_claim": (updates.DuplicateClaim,),
    "black_hole": (duties.BlackHole,),
    "under_tolerance": (passes.UnderTolerance,),
    "corrupt_token": (passes.CorruptToken,),
    "noise_after_prefix": (passes.NoiseAfterPrefix,),
    "bad_contribution": (updates.BadContribution,),
    "frame_neighbour": (passes.FrameNeighbour,),
    "never_lodge": (passes.NoiseActivation, duties.NeverLodge),
    "vanish_when_audited": (passes.ScaledActivation, duties.VanishWhenAudited),
    "oversized_repair": (routing.OversizedRepair,),
    "false_heartbeat": (updates.RandomUpdate, sessions.FalseHeartbeat),
    "padded_update": (sessions.PaddedHeader, sessions.PaddingLeases),
    "forged_momentum": (aggregates.ForgedMomentum, aggregates.DeferredRandomUpdate, aggregates.MomentumHandover),
    "withhold_tiles": (sessions.WithholdTiles,),
    "unknown_path_node": (routing.UnknownPathNode,),
    "withhold_evidence": (updates.BadAggregate, aggregates.WithholdEvidence),
    "partial_weight_gradient": (weight_gradients.PartialWeightGradient,),
    "abandon_audit": (updates.RandomUpdate, sessions.AbandonAudit),
    "late_gradient": (routing.LateGradient,),
    "duplicate_forward": (routing.DuplicateForward,),
    "abort_and_reconnect": (duties.BlackHole, sessions.Reconnect),
    "omit_contribution": (sessions.OmitContribution,),
    "slow_evidence": (sessions.SlowEvidence,),
    "equivocated_gradient": (equivocation.EquivocatedGradient,),
    "substituted_gradient": (equivocation.SubstitutedGradient,),
    "zero_gradient_pay": (equivocation.SkippedZeroGradient, equivocation.ZeroGradientToPartner),
    "withheld_contribution": (withholding.PatternContribution, withholding.WithholdFromTileChecks),
    "restart_when_checked": (withholding.PatternContribution, withholding.RestartWhenChecked),
    "resubmitted_update": (resubmission.ResubmittedUpdate,),
    "audit_flood": (passes.DeferredNoiseActivation, resubmission.AuditFlood),
    "audit_capture": (resubmission.DeferredSkipLayers, resubmission.FalseAlarmSubject, resubmission.ApprovingAuditor),
    "returning_cheater": (updates.ReturningCheater,),
    "memory_fault": (updates.MemoryFault,),
    "mutate_messages": (mutating.MutateMessages,),
    "mutate_and_forge": (updates.RandomUpdate, mutating.MutateMessages),
    "combine_tactics": (tactics.CombineTactics, tactics.ColludingAuditor),
    "hoard_window": (reports.HoardWindow,),
    "false_load": (reports.FalseLoad,),
    "toggle_draining": (reports.ToggleDraining,),
    "blame_peers": (reports.BlamePeers,),
    "refuse_duties": (reports.RefuseDuties,),
    "withhold_gradient": (waste.WithholdGradient,),
    "abort_victim_paths": (waste.AbortVictimPaths,),
    "drop_victim_paths": (waste.DropVictimPaths,),
    "delay_victim_paths": (waste.DelayVictimPaths,),
    "duplicate_segments": (waste.DuplicateSegments,),
    "rotate_omissions": (rounds.RotateOmissions,),
    "late_report": (rounds.LateReport,),
    "pruned_weights_step": (evasion.PrunedWeightsStep,),
    "inflated_offset": (evasion.InflatedOffset,),
    "decoy_check": (aggregates.DeferredRandomUpdate, evasion.DecoyCheck),
    "empty_tiles": (aggregates.EmptyTiles,),
    "false_sketch": (sketches.FalseSketch,),
    "withheld_sketch": (sketches.WithheldSketch,),
    "forged_sum": (sketches.ForgedSum,),
    "sketch_collusion": (sketches.SketchCollusion,),
    "unpaid_bad_aggregate": (updates.BadAggregate, duties.NeverLodge),
    "standing_auditor_forgery": (
        standing_auditors.PartnerTileForger,
        standing_auditors.CoveringAuditor,
        standing_auditors.DecoyWithdrawal,
    ),
    "late_pass": (standing_auditors.LateAuditor,),
    "late_partner_pass": (standing_auditors.LatePartnerAuditor, standing_auditors.StalledReferee),
    "false_hop_share": (standing_auditors.FalseHopShare,),
    "tolerated_shift": (sketches.ToleratedShift,),
    "sole_input": (aggregates.SoleInput,),
    "flood_fetches": (rounds.FloodFetches,),
    "flood_downloads": (rounds.FloodDownloads,),
}
# The seed adds at most one of these forgers to the components of a strategy.
OPTIONAL_COMPONENTS: dict[str, tuple[type[Dishonest], ...]] = {
    "combine_tactics": (
        passes.ScaledActivation,
        passes.FlipGradient,
        weight_gradients.PartialWeightGradient,
        updates.CopyUpdate,
        updates.BadContribution,
        updates.BadAggregate,
    )
}


def create_cheater_class(base: type[Worker], plan: CheatPlan) -> type[Worker]:
    """Return a subclass of base whose replica has the dishonest components of plan.strategy."""
    attributes: dict[str, object] = {"plan": plan, "generator": np.random.default_rng(plan.seed)}
    replica_attributes, replica_bases = dict(attributes), [base.replica_class]
    generator, options = random.Random(plan.seed), OPTIONAL_COMPONENTS.get(plan.strategy, ())
    forgers = [generator.choice(options)] if options and generator.random() < 0.4 else []
    for component in (*COMPONENTS[plan.strategy], *forgers):
        if issubclass(component, Replica):
            replica_bases = [component] if base.replica_class is Replica else [component, base.replica_class]
        for name in COMPONENT_ATTRIBUTES:
            if issubclass(component, getattr(Replica, name)):
                replica_attributes[name] = type(component.__name__, (component,), attributes)
    replica_class = type("DishonestReplica", tuple(replica_bases), replica_attributes)
    return type("DishonestWorker", (base,), {"replica_class": replica_class})
