# Attacks on the verification of tiles

A review of [sketches and standing auditors](tile-sketches.md) and of [duties by uplink](thin-uplinks.md), by someone who designed none of them.
The goals were to save a forged tile, to frame an honest node, and to delay saves without a penalty.
Each cheater below is a strategy of the testbed, and `tests/testbed/test_tile_attack_cases.py` has the swarms. Figures are simulated, from one run unless seeds are given.
"Emulated" means the costs of `20b` in two stages of six replicas at 40 Mbps, for eight steps.

## What worked

| Strategy | Fault | Before | After its fix |
|---|---|---|---|
| `unpaid_bad_aggregate` | A flag of a node that only aggregates repeats the round with the same inputs. The evidence of both proofs had one key, so the second was dropped | An honest aggregator could not serve its proof. Its tiles were omitted, and it was suspended | The key includes the proof |
| `standing_auditor_forgery` | An omission checked one tile, and preferred a held replay. The forger stalled the new auditor and refused true tiles to another one | Six seeds of 40 steps without routine samples: 51 forgeries, 22 withdrawals, no flag, 2 forfeits | Every redrawn tile is checked, up to 32 |
| `late_partner_pass` | A late pass counted, kept the auditor, and was no failure. Its partner stalled the referee meanwhile | Emulated: every save took 285 to 310 s instead of 75, without a penalty | Each of the two delays one save, to between 311 and 491 s in two runs, and is then suspended |
| `false_hop_share` | The pace was the lower quartile of the fast uplinks, which is the minimum of three | One of five emulated replicas lengthened every save from 110 to 175 s | 110 to 120 s, with the median replica's hops |
| `tolerated_shift` | The tolerance of 4% is a forgery that no check can find. Momentum averages the noise, and Muon normalizes a shift of rank one | After 60 steps, the cosine of a tile's total update with the chosen pattern was 0.24 to 0.41, and under 0.05 in other tiles | The tolerance is 1.5%, and the largest cosine 0.29. Real sums were rounded by 0.67% at the median, and 1.3% at most |
| `sole_input` | A sum is true for any subset of the inputs, so an aggregator listed only its own, forged one | Three seeds: saved in three steps with an honest auditor, and then a suspension | A tile needs half the median tile's contributors |
| `late_pass` | An assignment's timeout reveals the allowance for its download, and only an expired attempt is a failure | Emulated: one auditor lengthened every save from 80 to between 135 and 185 s, and the step from 159 to 175 and 188 s in two runs | 105 to 135 s in four saves, and then 80: [a late pass counts as a failure](pilot-saves.md#replays-that-expired) |

One more fault showed because an attack did nothing: the emulated pair never audited each other. The share of redrawn tiles was rounded down, and an emulated
aggregator has one or two tiles, so 0 of 112 were redrawn where 12 were due. Emulated pilots had therefore omitted the bytes of the states.

The lower tolerance was a partly wrong guess. It reduces the shift much less than in proportion, and it was derived from tiles of 32 columns.
Synthetic sums of 128 × 5,888 values with outlier columns are rounded by more, which would open every input of an honest tile (measured, in percent):

| Values that share a scale | Gaussian | 6 columns × 100 | 30 columns × 30 | Spikes of two colluders among six |
|---|---|---|---|---|
| 64 | 0.60 | 1.71 | 1.63 | 1.50 |
| 32, chosen | 0.54 | 1.21 | 1.16 | 1.08 |
| 16 | 0.49 | 0.84 | 0.82 | 0.77 |

## What a pair can save

Projected for 960 tiles, `audit_rate = 0.02` and one forging aggregator. A new auditor is a partner with probability `p`, and a tile is redrawn with probability `r`.
A forged tile at a standing partner is saved with probability `q = 1 - r + rp`, so `q / (1 - 0.98q)` are saved before the flag.
With one auditor for all of an aggregator's tiles, as in 0.5.0, it forges all of them at once.

| Replicas, colluders | `p`, `r` | Now: saved in the first step; in total; steps to the flag | 0.5.0: in total, nearly all in one step |
|---|---|---|---|
| 6, 2 | 0.2, 1/8 | 0.9; 7.6; 8.5 | 32 |
| 20, 2 | 0.053, 1/2 | 0.53; 1.1; 2.1 | 2.6 |
| 167, 8 | 0.042, 1 | 0.25; 0.26; 1.0 | 0.26 |

Forging more tiles at once gains nothing at 6 replicas: 8 give 6.4, and all 32 of the partner give 7.6. When a flag has discarded the states, every auditor is new, and the last column applies.
Standing auditors thus make a first forgery likely to succeed, and do not raise the total. That holds only if a withdrawal is flagged; before that fix, only the routine samples found a pair.

These ways to steer were read in the code, and not simulated:

- **Timeouts.** A tile that the referee has replayed gets a new auditor. An aggregator can withhold from honest auditors until it draws its partner, and two accounts cannot get it suspended. The redraw then still applies.
- **Reported uplink.** It doubles a share at most: 29% of the tiles instead of 17% with six replicas.
- **Restarts and claimed states** choose no auditor, since only the log's holders count.

## What failed

- **Extreme values.** 1,203 random rounds had scales of 2^60, subnormal and negative ones, random codes, every ratio of bits, 4,000 hops, and sketches and RMS values of NaN and infinity. The honest aggregator always signed a valid proof and blamed no honest contributor. Every fourth seed also ran on five kernel builds, with the same bits. `tests/verification/test_extreme_inputs.py` keeps 36 of them.
- **A second seed.** The seed is a keyed hash of the statements, which name the round. A contributor answers each aggregator once. A withheld proof reveals no auditor, and costs the duty.
- **A huge seed,** to amplify the contributors' uploads: its size is bounded.
- **Another proof in an accusation,** to convict the honest auditor of the first one. A repeated accusation carries only its sender's attestation.
- **A proof after leaving the round,** so that no replay is pending. The supervisor ignores round messages of such a node.
- **A false early tile for the lab.** The referee uses the tiles only if their digests give the result's root, and otherwise downloads the rest.
- **A forged offset.** It is committed before the sample of its update, and each check of a pass bounds it.

Only the first of these was run; the others were rejected by reading the code.

## What remains

- A forger can list half of the honest inputs, which doubles its share of a sum. With six replicas, a pair and one honest input suffice, until the omissions get it suspended.
- A holder that withholds a moved tile's state is never blamed, only the aggregator that fetches it. The tile loses that step.
- A contribution's clip bound grows with the root of its hops, now without a cap. A colluder with 25 times the median's hops has five times its bound. The effect on the loss was not measured.
