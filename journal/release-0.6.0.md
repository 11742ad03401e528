# The release against 0.5.0, the first version and hivemind

**Problem.** The goal of 0.6.0 was the loss of 0.5.0 in half its time, with faults and cheaters. The only evidence was the demo, which has equal machines and the corpus on which most defaults were tuned.

## The protocol, committed before the first comparison

- **Swarm.** `scenarios/release.toml`, and its calm twin without churn, cheaters and events. Seeds are 101, 102 and 103.
- **Text.** The Rust sources of Debian's `rust-src` 1.63, as 52M bytes. No earlier experiment used Rust, and no run repeats a token.
- **Target.** The median final held-out loss of the earlier version's three runs of 120 s, in the same scenario. The time to it is interpolated between evaluations.
- **The goal.** The learning rate decays over the run, so the middle of a long run understates what a short one reaches. The goal is therefore tested directly: it is met if the median run of 60 s ends at or below the target.
- **A claim about loss** comes only from `scenarios/release_long.toml`, with the same rule for its target. Its speeds may be adjusted beforehand, by the number of steps alone, so that both versions save 1,000 steps.
- **hivemind.** `scenarios/peer.toml` and the tuned baseline of 600 s, unchanged. The target is the lowest of its three final losses.
- Every run is reported, and none is repeated because of its result.
