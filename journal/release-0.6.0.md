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

## The demo, before this comparison

In the demo, this version saves 29% more steps than 0.5.0, and its held-out loss after 50 s is 0.15 nats lower (medians). The ranges of goodput overlap.
**It saves more forged hops,** because no work waits for a suspect. None of them earned final credit.

`swarmpipe local` ran [the demo](../src/swarmpipe/testbed/demo.toml), which has one cheater, and `--scenario scenarios/demo_faults.toml`, which also freezes the leader and restarts two workers.
Each ran alternately with 1903c3bc (0.5.0) on an idle AMD EPYC with 32 cores. The table has every run, in order. None had a violation or an honest flag, and the cheater was always flagged.

| Scenario | Commit | Thousand tokens/s | Steps | Median save, s | Longest gap, s | Honest hops unpaid, % | Forged hops saved | Final held-out loss |
|---|---|---|---|---|---|---|---|---|
| Demo | 0.5.0 | 100, 109, 106 | 33, 35, 36 | 0.82 to 0.84 | 2.1 to 3.5 | 3.2, 2.7, 2.4 | 0, 16, 48 | 1.924, 1.962, 1.984 |
| | 7435a641 | 107, 105, 121 | 45, 45, 45 | 0.58 to 0.60 | 1.8 to 2.0 | 1.7, 1.4, 1.5 | 36, 56, 168 | 1.829, 1.806, 1.813 |
| With faults | 0.5.0 | 116, 106, 135 | 27, 27, 26 | 0.84 to 0.93 | 4.4 to 5.4 | 11.3, 10.0, 8.1 | 0, 2, 0 | 2.090, 2.109, 2.083 |
| | 478d7bbf | 117, 135, 136 | 34, 36, 36 | 0.63 to 0.64 | 5.3 to 5.4 | 2.1, 1.5, 1.8 | 0, 271, 0 | 1.947, 1.930, 1.898 |

With faults, this version passed 0.5.0's final loss after 40 to 41 s instead of 50 (interpolated). The demo trains `tiny` with steps of 1 to 2 s, so it does not show the cost of a save in a larger model.
