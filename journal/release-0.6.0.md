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

`benchmarks/results/release.jsonl` has the curves of the three tables below. All figures are measured, on virtual Zen 3 machines with 32 cores, and each table had its own.
No run reported a violation, a crash or an honest flag; the first version has no checker. Durations and faults were never changed after a loss had been seen.

## Against 0.5.0

**The goal is missed.** The targets are 1.937 with faults and 1.869 without. The median run needs 84% of 120 s with faults, and the runs of 60 s end 0.26 to 0.34 nats above their targets.
Four swarms of one version ran side by side, and the versions alternated. The host withheld 307, 88 and 217 core-seconds from the runs of 0.5.0, and 188, 182 and 208 from the release's, of about 4,200 each.
The release had a fifth less goodput here than 7498c431 has in the next section. To tell a regression from the host, the two alternated on a third machine, with two faulted and two calm swarms of 60 s a run:

| Seed | 7498c431: thousand tokens/s with faults; calm | Core-seconds withheld | 305bb93d | Core-seconds withheld |
|---|---|---|---|---|
| 101 | 19.3, 20.5; 21.4, 20.3 | 255 | 20.2, 19.7; 21.5, 21.1 | 322 |
| 102 | 22.4, 21.4; 25.0, 24.3 | 151 | 19.2, 20.5; 22.0, 20.0 | 330 |
| 103 | 23.8, 25.6; 27.3, 24.3 | 159 | 24.8, 24.3; 27.8, 26.5 | 106 |

The earlier commit is as slow on such a host, and goodput follows the withheld time. A regression of a few percent would not show in this noise.

| Kind | Commit | Duration, s | Seed | Tokens/s | Steps | Longest gap, s | Honest hops unpaid, % | Cheaters flagged | Final loss | Seconds to the target |
|---|---|---|---|---|---|---|---|---|---|---|
| faults | 1903c3bc | 120 | 101 | 25,532 | 51 | 5.2 | 2.9 | 3 of 3 | 1.924 | 117 |
| faults | 1903c3bc | 120 | 102 | 28,151 | 48 | 12.8 | 3.0 | 3 of 3 | 1.937 | 119 |
| faults | 1903c3bc | 120 | 103 | 26,405 | 49 | 5.5 | 3.6 | 3 of 3 | 1.963 | never |
| faults | 757ec63c | 120 | 101 | 28,595 | 60 | 6.2 | 1.8 | 3 of 3 | 1.717 | 98 |
| faults | 757ec63c | 120 | 102 | 25,847 | 55 | 11.7 | 2.1 | 3 of 3 | 1.898 | 113 |
| faults | 757ec63c | 120 | 103 | 28,044 | 56 | 6.6 | 1.6 | 3 of 3 | 1.768 | 101 |
| faults | 1903c3bc | 60 | 101 | 21,606 | 22 | 6.8 | 2.9 | 2 of 2 | 2.276 | never |
| faults | 1903c3bc | 60 | 102 | 26,231 | 23 | 5.6 | 5.8 | 2 of 2 | 2.284 | never |
| faults | 1903c3bc | 60 | 103 | 24,543 | 24 | 5.7 | 5.2 | 2 of 2 | 2.275 | never |
| faults | 757ec63c | 60 | 101 | 22,220 | 24 | 6.0 | 2.0 | 2 of 2 | 2.231 | never |
| faults | 757ec63c | 60 | 102 | 21,828 | 25 | 6.8 | 4.2 | 2 of 2 | 2.260 | never |
| faults | 757ec63c | 60 | 103 | 23,639 | 27 | 5.2 | 2.6 | 2 of 2 | 2.201 | never |
| calm | 1903c3bc | 120 | 101 | 28,988 | 53 | 3.6 | 0.4 | | 1.875 | never |
| calm | 1903c3bc | 120 | 102 | 33,903 | 56 | 3.0 | 0.4 | | 1.869 | 120 |
| calm | 1903c3bc | 120 | 103 | 31,326 | 53 | 4.0 | 0.4 | | 1.838 | 113 |
| calm | 757ec63c | 120 | 101 | 31,155 | 65 | 3.2 | 0.3 | | 1.674 | 99 |
| calm | 757ec63c | 120 | 102 | 30,071 | 65 | 3.2 | 0.7 | | 1.742 | 102 |
| calm | 757ec63c | 120 | 103 | 32,648 | 65 | 4.4 | 0.3 | | 1.684 | 98 |
| calm | 1903c3bc | 60 | 101 | 22,798 | 25 | 4.0 | 0.5 | | 2.235 | never |
| calm | 1903c3bc | 60 | 102 | 28,790 | 26 | 3.5 | 0.2 | | 2.224 | never |
| calm | 1903c3bc | 60 | 103 | 27,919 | 23 | 4.7 | 0.4 | | 2.246 | never |
| calm | 757ec63c | 60 | 101 | 21,794 | 26 | 3.6 | 0.6 | | 2.211 | never |
| calm | 757ec63c | 60 | 102 | 23,381 | 28 | 3.1 | 0.8 | | 2.205 | never |
| calm | 757ec63c | 60 | 103 | 25,360 | 28 | 4.4 | 0.4 | | 2.179 | never |

## Against the first version

The targets are 1.778 and 1.767. **I had expected twice its goodput, as 0.2.0 had on `peer.toml`. The release has 15% less with faults, and 22% less without** (medians).
Beside the first version's two swarms ran two calibrations of the long scenario, so that both versions shared the machine with four swarms.

| Kind | Commit | Duration, s | Seed | Tokens/s | Steps | Longest gap, s | Honest hops unpaid, % | Cheaters flagged | Final loss | Seconds to the target |
|---|---|---|---|---|---|---|---|---|---|---|
| faults | efacc15b | 120 | 101 | 41,144 | 55 | 6.1 | 6.6 | 3 of 3 | 1.778 | 118 |
| faults | efacc15b | 120 | 102 | 37,307 | 51 | 11.9 | 7.3 | 3 of 3 | 1.846 | never |
| faults | efacc15b | 120 | 103 | 39,730 | 57 | 4.3 | 6.4 | 3 of 3 | 1.770 | 115 |
| faults | 7498c431 | 120 | 101 | 34,875 | 67 | 4.6 | 1.5 | 2 of 3 | 1.655 | 105 |
| faults | 7498c431 | 120 | 102 | 33,152 | 64 | 11.7 | 1.9 | 3 of 3 | 1.721 | 112 |
| faults | 7498c431 | 120 | 103 | 33,919 | 67 | 4.5 | 1.8 | 3 of 3 | 1.641 | 103 |
| faults | 7498c431 | 60 | 101 | 29,388 | 30 | 5.2 | 2.5 | 2 of 2 | 2.133 | never |
| faults | 7498c431 | 60 | 102 | 27,630 | 30 | 4.7 | 3.8 | 2 of 2 | 2.176 | never |
| faults | 7498c431 | 60 | 103 | 28,825 | 28 | 4.6 | 2.8 | 2 of 2 | 2.198 | never |
| calm | efacc15b | 120 | 101 | 50,192 | 58 | 3.4 | 0.6 | | 1.767 | 120 |
| calm | efacc15b | 120 | 102 | 49,066 | 58 | 3.5 | 0.5 | | 1.784 | never |
| calm | efacc15b | 120 | 103 | 55,680 | 59 | 3.1 | 0.4 | | 1.731 | 109 |
| calm | 7498c431 | 120 | 101 | 38,007 | 73 | 3.4 | 0.3 | | 1.595 | 101 |
| calm | 7498c431 | 120 | 102 | 39,492 | 71 | 2.7 | 0.5 | | 1.661 | 105 |
| calm | 7498c431 | 120 | 103 | 39,253 | 74 | 2.7 | 0.3 | | 1.618 | 100 |
| calm | 7498c431 | 60 | 101 | 29,166 | 32 | 3.3 | 0.4 | | 2.141 | never |
| calm | 7498c431 | 60 | 102 | 30,361 | 33 | 2.7 | 0.3 | | 2.172 | never |
| calm | 7498c431 | 60 | 103 | 31,214 | 32 | 3.0 | 0.5 | | 2.139 | never |

## The long run

The target is 1.090, and the release does not reach it. Its loss is 0.001 below, 0.009 above and 0.005 above that of 0.5.0 with the same seed, which is within the spread of the seeds. It has 4 to 7% less goodput and 3 to 7% more steps.
At equal tokens the two differ by 0.02 nats or less in the last quarter. The versions ran side by side and exchanged cores for the second seed. The host withheld 292 core-seconds during the first seed, and 5 during each other.

| Kind | Commit | Duration, s | Seed | Tokens/s | Steps | Longest gap, s | Honest hops unpaid, % | Cheaters flagged | Final loss | Seconds to the target |
|---|---|---|---|---|---|---|---|---|---|---|
| faults | 1903c3bc | 750 | 101 | 42,221 | 1306 | 10.5 | 0.3 | 2 of 3 | 1.102 | never |
| faults | 1903c3bc | 750 | 102 | 51,968 | 1537 | 4.4 | 0.3 | 3 of 3 | 1.086 | 737 |
| faults | 1903c3bc | 750 | 103 | 50,173 | 1583 | 4.3 | 0.3 | 3 of 3 | 1.090 | 750 |
| faults | a391122f | 750 | 101 | 40,558 | 1354 | 10.3 | 0.4 | 3 of 3 | 1.101 | never |
| faults | a391122f | 750 | 102 | 48,183 | 1640 | 5.2 | 0.4 | 3 of 3 | 1.095 | never |
| faults | a391122f | 750 | 103 | 47,124 | 1628 | 3.9 | 0.4 | 3 of 3 | 1.095 | never |

My first scenario had steps of 0.9 s, and five variants with faster or fewer workers had 0.8 to 1.1 s, so 1,000 did not fit. I then capped the window, lowered the minimum step and used a RAM disk, together.
With windows of 6, 4, 3 and 2, 0.5.0 saved 52, 54, 59 and 63 steps in 30 s, and the rule was to take the largest window that sufficed. These calibrations printed no loss.
**The price is that this scenario hides what the release changed:** a save on short links is short in both versions, and the window is fixed. The model is also small for 35M tokens, so that its loss responds little to speed.
A run of 1,000 steps on the links of `release.toml` takes 35 to 40 minutes, and was not made.

## Against hivemind

The benchmark no longer started, because the dataset reader had gained two imports that its environment lacked. These cores have no bf16, so hivemind used fp32, with the settings that were tuned on Zen 5.

| Round | hivemind: loss at 100 to 600 s | Its tokens/s | a391122f, 80 s: seconds and loss | 50 s: final loss | 35 s: final loss |
|---|---|---|---|---|---|
| 1 | 2.259, 1.946, 1.778, 1.647, 1.554, 1.523 | 7,382 | 33: 2.258; 65: 1.516; 79: 1.397 | 1.696 | 2.023 |
| 2 | 2.204, 1.919, 1.764, 1.613, 1.535, 1.509 | 8,449 | 33: 2.259; 67: 1.475; 80: 1.387 | 1.713 | 2.001 |
| 3 | 2.283, 2.015, 1.828, 1.729, 1.639, 1.606 | 8,386 | 31: 2.244; 67: 1.473; 79: 1.388 | 1.683 | 2.022 |

Interpolated, the release has 1.509 after 65 to 66 s, which is a ninth of hivemind's time. The earlier "twelfth" came from a faster CPU, and from two machines.
hivemind keeps most of its goodput on this CPU, and we keep half. Our 21,000 to 23,000 tokens/s are also below the 26,000 to 32,000 that [0.2.0 had on another Zen 3](roofline.md#results-of-020); the two did not run alternately.

## What stands in the way

1. **The first 40% of a short run gains almost nothing.** From 17 s to 45 s, the release's loss stays between 2.55 and 3.05 and often rises, while the first version's falls from 2.65 to 2.35. The release overtakes it only
   in the last third, as its rate decays. The default peak rate is probably too high for 60 steps: its rule treats every run as at least 100. That is a guess, and I tuned nothing on this text. 0.5.0 has the same rule and the same plateau.
2. **Steps, not tokens, are what the release gained.** It saves 14 to 23% more steps than 0.5.0 at about the same goodput. Where a save is short anyway, as in the long run, 3 to 7% remain, and no gain in loss.
3. **Goodput is not the lever at this size.** The first version has more of it and a worse final loss. In the long run, the first seed had 15% fewer tokens than the others and ended only 0.006 to 0.016 nats higher.
4. Faults and cheaters cost the release 8 to 14% of its goodput, so removing their whole cost would not reach half the time either.

Measuring the simulations again also found [a bug that corrupted the stored log](bugs/release-1-join-stores-an-entry-twice.md), in one seed of 100.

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
