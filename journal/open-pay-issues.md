# Forged contributions, and the last known issues about pay

## A worker that forged only its contributions was paid

In 92 steps of 10,008 workers, 2 of 21 such keys were flagged (measured). A contribution was checked only if its tile was sampled, and then at most eight of that tile's contributors were.
A node's rate was thus `tiles × audit_rate × min(1/4, 8 / replicas)` a step: 0.7% with 18 tiles and 417 replicas, whatever its escrow. [Held credit](held-credit.md) had shown the same,
with three of six forgers never sampled, and had excused it because such a forger saves no compute. Rule 5 has no such exception.

| Option | Outcome |
|---|---|
| More contributors in each sampled tile | Not built. The rate would still follow the tiles, of which a stage of `20b` has 960, and not the escrow |
| Check the contribution of each sampled update | Not built. The admission tells the worker whether its update is sampled, before it contributes |
| An independent draw for each tile, at the rate over the tile count | Not built. A new key would be checked with probability 0.63 instead of 1 |
| **One draw for each contribution, at the rate of an update with the same hops, in the tile of a random parameter** | Chosen |

A forger of a share `f` of the parameters now loses `2fc` on average for a contribution worth `c`, and saves nothing. The tile is drawn by size, since pay follows the delivered parameters: a forger could otherwise omit the small tiles, and with them most draws.
The sample of tiles remains, because it finds a forger of few tiles in a large stage far sooner. It no longer weights its contributors by their rates.

`python -m benchmarks.verification.causes --replica-count 14 --duration-s 500 --cheater-share 0.1 --strategies bad_contribution`, simulated, one seed, this change alone:

| | Before | After |
|---|---|---|
| Forging keys that were flagged | 6 of 7 | 6 of 6 |
| Longest time to a flag, s | 160 | 22 |
| Falsified hops in saved steps | 1,055 | 132 |
| Attempts on contributions; on updates | 311; 567 | 639; 575 |
| Audits and screens in the last two quarters, share of the compute | 3.5%, 3.3% | 3.2%, 3.7% |
| Tokens/s | 3,039 | 2,973 |

Stages this small had a fair rate before, so the gain is larger in wide ones. With 400 contributors, a unit test now measures the formula's rate at four stakes.
The cost is in the log and the supervisor, and was not measured at scale: while every key is new, each replica gets one more check a step. The backlog that pauses a node does not count them.

## Six slow colluders shielded a silent forger

A forger that refused its auditor at once was not paused, since one false report must not pause an honest node. Its check then waited for one of the stage's six slots at the referee, and a queue excuses any backlog.

| Option | Outcome |
|---|---|
| A check with an extension gives up its slot | Not built. Colluders would serve just before the first timeout |
| Count refused checks in the backlog | Not built. At the default rate a forger has only one |
| A refused check needs no slot | Not built. 200 colluders can fill the referee's own slots too |
| **The pause begins one timeout after the auditor's start, whenever the refusal was reported, unless the referee is replaying** | Chosen. A lying auditor gains nothing, since it could always wait for that timeout |

In a scripted test the subject is now paused after one timeout, and before it was not. I first forgot to score such a pause against a lying auditor; a review found that.

## The other issues

| Issue | Attempt | Decision |
|---|---|---|
| Forgers return under new accounts | A new key's traffic rises over 12 steps; see below | A limit: accounts must cost something |
| A worker and its supervisor both crash, and submitted hops are not counted | `Register` carried the stored headers, and the supervisor counted the unresolved ones as abandoned. The expected failure and the seven related tests then passed | Not kept, and open. A worker that never returns stays uncounted, and a header that was stored but never sent would count as refused. Only a log entry for each submission is exact |
| A restore from a backup leaves credit held | None is possible within rule 6, which forbids closing a check without an answer. Keeping evidence until the next backup would fail for any older one. [Held credit](held-credit.md) has three other options | A limit. `admin compensate` pays it |
| An older copy of a directory lacks evidence | The same: a forger can always claim an old disk. [Two earlier fixes](bugs/checks-4-accepted-older-copy.md) keep the credit from becoming void | A limit: a disk keeps what it has synced |
| Two receipts across a failover | None; [audit-costs](audit-costs.md#evasions) has the design. It costs no honest pay | Open |
| An understated uplink | By arithmetic only. Inferring a rate from the saved hops raises the forger's bits from an eighth to at most a half, since hops may claim two thirds of any uplink. Pay by bits would cost an honest 10 Mbps volunteer seven eighths | Open |
| A drain during a pause; slow evidence | [Earlier](bugs/leads-10-drain-during-a-pause.md) [attempts](audit-costs.md#evasions) | Open |
| Colluders delay one worker | [Three earlier attempts](bugs/K28-delays-take-a-victims-credit.md). The victim now keeps 89% with seed 1 and 81% with seed 2 (simulated) | Open, with both seeds |
| Workers drop every microbatch | [Earlier attempts](bugs/K42-black-holes.md). 4.9% of the honest hops are now unpaid, at 86% of the goodput (simulated, one seed) | Open |
| A forger every 1.7 s; steps at `max_staleness = 1` | | The first is a missed speed goal. The second [stays open](bugs/damage-8-screens-delay-every-cutoff.md) with another seed |
| Colluders shift a sum within its bound | [tile-sketches](tile-sketches.md) | A limit |

`make known-bugs` had failed unnoticed, because its two long tests exceeded the default timeout of 600 s.

## A slow start for new keys

In `StageWiring`, I multiplied the capacity of each key that joined after step 1 by `min(1, (age_in_steps + 1) / 12)`.
`causes --stage-count 8 --replica-count 5 --hop-s 0.4 --duration-s 300 --cheater-share 0.1 --strategies returning_cheater`, simulated, one seed each:

| | Flags | Refused hops for each flag | Unpaid | Tokens/s |
|---|---|---|---|---|
| Today; keys forge after 2 steps | 23 | 155 | 20.7% | 762 |
| Slow start | 14 | 233 | 10.6% | 884 |
| Slow start; keys forge after 12 steps | 6 | 245 | 5.3% | 1,082 |

I expected each flag to cost a quarter. It cost more, probably because one dependent hop refuses a whole update. The gain came from fewer flags.
It misses 3%, and every honest newcomer would lose half of 12 steps, also when it refills a stage after a failure. It was not kept.
A flag costs about `1.5 / replicas` of a step's hops, so the signup's `daily_limit` bounds the loss: 500 forgers a day cost the target 1.2%, and a pilot with six replicas a third (arithmetic).

## Size

Writing the assignment, the attestation's check and the referee's task count once removed about 35 lines. I found no larger duplicate between the scheduler, the table, the log and the screens; [audit-costs](audit-costs.md#no-scan-of-the-open-checks) lists what could go only with a tested behaviour.

## A race in the test of late flags

`test_further_verdicts_follow_the_repeated_step` failed after an unrelated change, and passed again after another. Its fixture hid every `DelaySaves`, by which a referee makes a new leader wait for its stored verdicts.
After the leader's crash, two flags thus raced with the commit. The fixture now hides only the verdicts that the test has not released, and the test passes on the two commits where it was seen to fail.

## The remedy after a restore failed

I had called the credit that a restore leaves held a limit, because `admin compensate --all` pays it. The independent check then ran that command on a training lab, and it was refused: the amount had changed since it read the ledger.
A detached check is overdue for good, so the command also took the node's new escrow whenever a routine check held that, and the node kept earning. Had it succeeded, it would have paid unchecked credit.
A node with detached credit is now compensated only that, unless a check of its new escrow is overdue too. A ledger test reproduces the refusal; the fix was not run on a real lab by its author.

## Not done

`LoggedCheck.can_start` reads all checks of its subject, so a review is quadratic in one node's open checks. In simulator seed 5035, a cheater that resubmits updates and withholds its evidence made that half of the CPU time, also before these changes.
Computing the subject's running attempts once in `start_attempts` would make it linear.
Nothing bounds a node's open checks of tiles and contributions either; `test_open_checks_of_tiles_are_bounded_or_pause_their_subject` is the expected failure.

## A forged tile that was withdrawn from a standing auditor

An omission checked every tile with a new auditor, but at most one of each standing auditor, since a forger knows those and cannot save a forgery through an honest one.
In a simulated test, a forger returned from a suspension, wrongly believed that its partner still audited a tile, and forged it. It stalled the honest auditor and offered decoys, so the tile was omitted, and the forger kept its pay.
A wrong guess was thus free. The limit of 32 checks now covers all unfinished tiles of the aggregator, those with a new auditor first. One with more than 32 can still be lucky, and an honest omitted aggregator serves more checks.
The simulated test no longer reaches that case, because the change shifts its draws. A scripted test has it: none of three such tiles was checked before, and all are now.

An omitted aggregator's 32 checks are spent in the order of its replays, the redrawn ones first. With more than 32 unfinished tiles, as in a narrow stage of `20b`, a later replay gets at most one. That was found by reading, and not tested.
