# Judging outcomes, and searching valid but inconsistent messages

## The problem

0.3.0 had 56 strategies and a search over mutated messages. A review that only read its code then found four cheats under the defaults, and `check`
reported no violation in any of them:

1. A worker sent one gradient, and submitted another.
2. A worker forged its contributions, and withheld the evidence only from the checks that would show it.
3. A worker resubmitted one update, until its audits displaced all other checks.
4. An old update that was resubmitted failed screens and passed replays, which got the honest screeners penalized.

The testbed missed them for two reasons. The checker applied rules 2 to 5 only to listed strategy names, so even a search that hit such a cheat would have passed.
And a mutated field almost always makes a message invalid, which its receiver rejects. In all four cheats, every message is valid by itself.

## What is the ground truth?

| Option | Result |
|---|---|
| Add the new names to the lists | Not tried. It repeats the cause |
| Replay every statement in the simulator | Not built. It would share the verifier's blind spots, and no real swarm could use it |
| Record which value a cheater forged, and follow it through the log | Chosen. It costs one attribute for each class, and serves the checker, the report and real swarms alike |

`testbed/forgeries.py` follows each forgery into the saved hops that consumed it, which is `falsified_saved_hop_count`. It attributes a hop by its batch, its lease
and the record's dependencies, and does not see the bytes. A cheater that sends a forgery, has it rejected, and then sends the true value would be overcounted.
Two of the first 549 seeds failed for that reason, so `combine_tactics` now repeats a forgery in every retry.

The rules in `checker/outcome_rules.py` read no names. Two attributes keep the earlier rules as strict as they were: `is_gross`, for forgeries that a screen must
recognize, and `is_observable`, for damage that must be penalized.

## The search on 0.3.0

`combine_tactics` knows four kinds of cheat, and no message type that they apply to. It finds a payload and its digest by comparing hashes, a counter by its type, and
evidence by the digests that it has signed. It was written after the review, so this shows that the kinds generalize to those faults, and not that the search would have
invented the kinds. The production code was that of ae0f47b, and each seed had one or two such cheaters (simulated, 14 s of CPU a seed).

| Fault | Reported as | Seeds of 1,310 | The smallest tactics |
|---|---|---|---|
| 1 | An update passed its audit and is paid, but it sent a forged gradient | 41 | `Backward:equivocate` |
| 2 | 11 to 16 steps saved a forged contribution at `audit_rate=1` | 2 | `Contribute:equivocate`, `UpdateHeader:withhold` |
| 3 | A node computed 2 updates and caused 190 checks; or `admin finish` never ends | 75 | `SubmitUpdate:resubmit sequence` |
| 4 | An honest node has the penalty `false_dispute` | 3 | `SubmitUpdate:resubmit sequence` |

It also found equivocated activations, which the review had not listed. Faults 2 and 4 need several choices at once, so they take hundreds of seeds, and CI's 60 would miss them.
The eight reviewed cases are therefore also scripted tests of 2 to 6 s each, all of which fail with 0.3.0's production code.

Two failures of the lab had also passed `check`: credit that was voided during an outage, and a dispute that a restart forgot. The log of 0.3.0 shows neither, so
`checker/lab_failures.py` reads the supervisors' events. It reports both on ae0f47b (`tests/testbed/test_lab_failure_cases.py`).

## The control

Rule 3 bounds goodput and loss, which one run cannot show. One seed in 64 runs 20 workers for 100 s, with and without one cheater. These runs have about 50 steps, so they
find gross damage, and support no claim about the loss of a long run.

| Attempt | What went wrong |
|---|---|
| The seeds' small dataset | The model overfitted it in 20 steps, and the run paused for divergence |
| An honest worker in the cheater's place | Flagging one of five first-stage replicas costs 20% of the goodput, which no protocol can avoid. The control now lacks that worker |
| The tuned learning rate, and 16 held-out sequences | Two honest runs differed by up to 0.05 nats |
| Loss at equal tokens in every case | A "cheater" that only worked made steps 25% larger, and the loss 0.042 higher at equal tokens. A run with more goodput than its control now compares at equal times |

With a rate of 0.004 and 64 sequences, 19 pairs of honest runs differed by at most 1% in goodput, and by 0.007 nats (standard deviation). The threshold for the loss is the rule's 0.02 plus three of those.

## The search on 0.4.0

The search ran while 0.4.0 was being written, and each row has other seeds and the fixes for most of the row before (simulated, 6 to 7 s of CPU a seed).

| Commit | Seeds | Failed |
|---|---|---|
| 6510609 | 5,291 | 29 |
| 06a7b94 | 4,874 | 10 |
| 8486a37 | 7,278 | 8 |
| 7944c3b | 2,944 | 8 |
| e61a89e | 5,082 | 8 |

These runs, and 1,400 seeds before them, found the following faults, which are fixed.

- A node that moved during a round lost the record of its open check, so a sampled update was paid without an audit.
- After a supervisor's restart, an equivocation in that step was never checked.
- A replica that had missed one failed round was left out of all later ones, which stalled a stage of three honest replicas.
- One cheater could get honest aggregators suspended.
- A replica that had refused a sender's segments never got a microbatch again.
- A supervisor that took over after the last step never connected to the referee, so `admin finish` never ended. Another change of supervisor restarted the settlement's deadline.
- A forger that never answered kept working for seven timeouts. It is now two.

About eight failures were errors of the new rules themselves, such as a dispute of a node that was already flagged. The search is not clean. These failures remain:

| Failure | Frequency |
|---|---|
| A silent forger is excluded after 9 to 12 steps, where the rule allows 8 at `audit_rate=1`. A single timeout would let one lying auditor idle an honest node | 3 of 14,700 |
| An aggregator that withheld evidence aggregates again within 8 steps, after a feigned restart or under faults | 2 of 14,700 |
| An honest first-stage node with three successors is suspended for `sending`, after few lost microbatches | 3 of 14,700 |
| `unknown_path_node` does damage for 7 steps without a penalty, under faults | 1 of 14,700 |
| A run ends without a verdict on a cheater's accusation, under faults | 1 of 14,700 |
| `abort_and_reconnect` leaves 81% of the control's goodput (seed 400511) | 1 of the last 5,082 |
| A seed with `combine_tactics` exceeds the simulator's CPU limit (seed 100291, not diagnosed) | 1 of the last 5,082 |
| The loss of the width-32 model diverges within 10 steps (seeds 262, 595, 100092, 400091, and 400337 without a cheater) | 5 of the last 5,082 |

The last two failures at 7944c3b were not traced, and the frequencies omit that commit's last 624 seeds. Two of its other failures were divergences.
None of the 17,000 seeds before the preconditioner and the refitted rates (1bbe627) diverged. All five at e61a89e have `local_steps=2` and the default rates.
They pass at half the `learning_rate`, but four also pass at 98% of it, so that experiment does not identify the cause.
The rate is now lower below width 64 (fa78d72), and warms up again after a discard. The five seeds pass with that, but the search was not repeated.

In the seeds that finished, cheaters earned this much for an honest hop, against the honest replicas of their stages: 0.5 to 0.6 with `mutate_messages`, 0.4 to 0.7 with `combine_tactics`, and 0.2 to 0.4
with `mutate_and_forge`. Strategies that forge nothing earned about 1. `late_gradient` gave 2.1, 1.6 and 1.0 in three samples of 11 seeds, which is not explained.

Reading the new verification code found more in the same time than the search did. The first two were confirmed with new strategies.

| Fault | Outcome before the fix |
|---|---|
| A receipt's inputs were not tied to a neighbour's signature, so the true pass of an invented gradient passed its check (`substituted_gradient`) | 40 and 74 falsified saved hops in 30 steps, without a penalty |
| A feigned restart cancelled any check of a contribution (`restart_when_checked`) | 137 and 153 falsified saved hops in 60 steps, with one suspension |
| A source's path was not tied to its consumer's, so one of two adjacent colluders could sign its own input | Not run |
| Screens ignored the sent receipt of a salvaged hop | Not run |
| Withholding evidence only from peers was free, and moved all of a node's checks to the referee | Not run |

## Real swarms

`scenarios/long_run_cheaters.toml` ran once with each pair of cheaters among 40 workers, from 200 s on, for 1,000 steps (measured). Each run had its own saturated 8-core
machine, so goodput is compared within a run: from 200 to 800 s, against 100 to 200 s.

| Cheaters | Goodput | Tokens | Final loss | Falsified saved hops | Flags | Their pay for compute |
|---|---|---|---|---|---|---|
| Control | 0.97 | 8.38M | 3.120 | 0 | 0 | |
| `equivocated_gradient`, `withheld_contribution` | 0.99 | 8.81M | 3.105 | 1,802 | 1 | 0.62 |
| `resubmitted_update`, `audit_flood` | 1.02 | 8.78M | 3.095 | 24 | 1 | 0.88 |
| Two of `audit_capture` | 1.07 | 9.10M | 3.098 | 24 | 1 | 0.56 |

`check` found no violation, and no honest worker was flagged or suspended. Pay is relative to the honest replicas of the same stages, and includes the first 200 honest seconds.
The runs with cheaters saved 5 to 9% more tokens than the control, so their lower losses show no gain. By mistake, one worker of the control still withheld evidence without forging
anything, and was suspended seven times. The withholder was never flagged: it returned after each doubling suspension, and forged a few more steps.

## Checks that 0.3.0 had relaxed

A reviewer who had not made these changes went through them.

| Change | Decision |
|---|---|
| 59d500c stopped tracing other replicas' saved gradients through a flagged node into momentum | Kept. Promise 4 covers the node's own contributions and aggregates, and others' *unsaved* gradients. Discarding every stage's momentum cost 0.16 nats instead of 0.02. The guarantees state the limit |
| d7911ac excused 10 of 15 offenses of honest nodes in any seed with faults | Tightened. A suspension is excused only until 6 steps after the faults, and one for withheld evidence only if that machine lost data. This found honest aggregators that were suspended long after a fault |
| 787fdd3 doubled the bound on a step to six round trips | Restored to three. One of 834 seeds then failed, because its window of 15 queued on three replicas at `max_staleness=1`. The round trip now includes that queueing, which is known from the settings, up to the former bound |
| 796cdcf allowed 45% of unattributed waste at `max_staleness=1` | Restored to 20%. No seed has failed it since |

CI still runs 60 seeds instead of 200, because a seed with real workers costs 6 s. The longer search runs by hand.

## Checking a long log

`check` kept every batch and every update: by extrapolation, 18 hours and at least 55 GB for the 20B run.

| State | Now |
|---|---|
| Each batch's lease and stages | Kept for 32 steps beyond `max_staleness`, and then one bit |
| Each update, for comparison with the exported hops | Kept while it must be pending. Then it is added to its node's sum of releasable credit |
| Each node's sets and tables, about 1.3 kB | Encoded while the node is idle |
| Bit masks of node ids for each optimizer state, 250 kB each at two million nodes | Indexed within the stage, and shared between tiles |

Checking each release at its own time, from the ledger's index, would be stricter than bounding the sums, but would need a second implementation of the ledger's order of release.
The state is pickled into the user's cache, and never read from the run's directory, so that whoever supplies a run cannot supply the verdict.

On the synthetic log of 100,000 steps, 2 million nodes and 26 million hops, a first `check` took 424 s and 3.3 GB at one commit, and 379 s and 3.1 GB at a later one. A second took 85 and 75 s,
with the same memory (measured, on a shared machine). The production ledger and its two million rows therefore set both the peak and the floor.

## The search at 1032e1f

3,994 of 4,000 further seeds passed. [Blame](blame.md#a-likelihood-ratio-instead-of-a-difference) and [scheduled saves](scheduled-saves.md#the-losing-side-of-a-partition) have the causes of the first four failures.
In 1840084, the forger was silent, and its unanswered attempts belonged to different checks, which now add up. In 1840273, the checker took escrow that an open dispute held for pay.
The threshold for a controlled seed's loss is now the rule's 0.02, without an allowance for noise.

| Seeds | Finding |
|---|---|
| 1760210, 1800011, 1830095 | An honest node was suspended for `sending` or `receiving` |
| 1770150 | A stage needed six rounds for one step |
| 1840084 | Twelve steps saved forged updates of a node that restarts to withhold evidence |
| 1840273 | An update was paid although its node sent a forged gradient, and then kept that receipt's evidence from the lab |

## The search at 681a50f

2,092 of 2,096 further seeds passed. Seeds that were still running when the search ended are not counted.

| Seeds | Finding | Cause |
|---|---|---|
| 5292003, 5321081 | `unknown_path_node` did damage in 7 and 9 steps without a penalty | Its receipt is not provably false. Routers avoid it after a rejection, so the test gets few samples, and a supervisor's restart discarded some. Without that avoidance, the first seed still fails. Not fixed |
| 6000043 | The CPU limit | It has 22 workers, many tiles and `audit_rate=1`, and ran on an overloaded machine |
| 6000292 | `check` reports that no referee judged a false accusation of an honest node | A false positive of the checker: the referee judged it and convicted the accuser, but the supervisor had restarted. Not fixed |

In 6000292, node 107 accused node 106 at 8.430 s. The coordinator lost power 24 ms later, when the referee's assignment was sent but the dispute was not yet logged.
The referee convicted 107 at 9.495 s, and the flag was logged at 9.737 s. The new supervisor reopened the check as undisputed, two peers passed it, and 106 was correctly paid.
`check_lab_failures` learns of a referee's pass only from the supervisor's `audit_verdict` event, which the restart prevented. To fix it, the referee's `convicted` event
would have to name the subject and the check. A crash before both the assignment and the log entry would lose a dispute, and peers would repeat the check (from the code, not observed).

`unknown_path_node` appends one id to its path. Before the last stage, that id could be a substitute's, so `is_receipt_possible` accepts it and only the statistical test remains.
That test evaluates a report at the first saved step after `heartbeat_timeout_s`, and gives no score until a node has three partners. Pending reports and the scores of pairs
exist only in the supervisor's memory, and a node's score is logged one step late.

| Seed | Altered messages, with retries | Failures scored for `receiving` | Highest score, of a limit of 1 | Lost in the restart |
|---|---|---|---|---|
| 5292003 | 36 | 4 with three partners before the restart, and 2 with two after it | 0.40 | The score of step 7 |
| 5321081 | 25 | None before the restart, and 2 with two partners after it | 0 | Any reports of the three routers that had rejected its gradients |

| Option (compared by reasoning) | Why not |
|---|---|
| Log the scores of pairs | The first seed would still reach only 0.40, and the second had none to log |
| Treat an unknown id as a proven offense | A supervisor whose log is behind would penalize an honest node, and the cheater could append a known id instead |
| Treat a receipt that contradicts its grant as a proven offense | A receipt does not name its grant, so a reporter could pair an honest receipt with another grant of the batch. Naming it changes the wire format |

## The rules of 0.6.0

### What a seed runs

A seed fixes a small swarm, its settings, its faults and its cheaters, and repeats exactly at one commit. Seeds vary the arithmetic, the length of a pass, the number of tiles
and the number of replicas in a stage. Faults of the store include outages, and empty, old and damaged directories. The faults stop after 14 to 40 s, and the cheaters continue.

| Share of seeds | Cheaters | Faults |
|---|---|---|
| 25% | None | Always |
| 15% | One scripted strategy | In 30% |
| 45% | `mutate_messages` or `mutate_and_forge`, which change, drop, delay, repeat and invent messages | In 30% |
| 15% | `combine_tactics`, whose messages are all valid but contradict each other | In 30% |
| One in 64 | Any one strategy among 20 workers, for 100 s, beside a **control**: the same swarm without that worker | Never |

The seed gives `combine_tactics` some of these tactics, and sometimes a subtle forgery to hide with them. Like the mutations, the tactics find their targets by the fields of
the message types, so they cover a new message without an edit.

| Tactic | The cheater |
|---|---|
| Equivocation | Sends and signs one value, and commits to another in all its other messages |
| Resubmission | Signs an earlier statement again with a changed counter, up to 50 times a step |
| Selective withholding | Refuses the evidence of one type of statement to one kind of request, with an empty reply, silence or a feigned crash |
| Collusion | As an auditor, passes its partners, and passes, accuses or defers the others |

### Seeds with only honest workers

`honest` runs ten workers, three of them behind NAT. To the other faults it adds restarts of the relay, a pause of the lab for 71 s, drains, revoked invites, workers that vanish,
and settings that change before step 0. It loses no disk, and ends with `admin finish`. A seed fails at the first flag or void credit, or if the return of the workers leaves any credit held.

### What a seed must show

`swarmpipe check` examines each seed, and the simulator adds these requirements. A failure names the seed and the tactics or fields that the cheaters used.

- No honest process crashes, rejects an honest message, or loses credit unless it lost its own evidence.
- An honest worker is suspended only during or shortly after a fault, at first for at most 10 steps, and is never penalized for a proven offense.
- Once the faults stop, training continues at a useful rate, every honest worker saves work, and `admin finish` ends.
- Against a control, the goodput is at least 85%, and the loss at equal tokens is at most 0.02 nats higher.

A seed is too short to measure expected pay, so `seeds` adds it up. For each strategy, it prints the cheaters' final credit over what honest workers earned for as many honest hops.

### Checking a run

`swarmpipe check RUN` tests a real run, live or stopped, or a stopped testbed run, and exits 1 on a violation. It shares no
decision code with the coordinator or the ledger. A **warning** is a finding that an overloaded machine can also cause, such as 30 s without a step.
It does not change the exit status. If `RUN` lacks what would decide a promise or a rule, `check` prints `NOT VERIFIED` with the reason, and exits 3.

| It reads | To test |
|---|---|
| The log and the ledger | The five promises, as far as the log shows them, that every credit has its work and its checks, and that no payout covers a credit twice. Held credit causes a warning |
| The causes that the log gives | Only a flag or a signed forfeit voided credit. An unsaved batch waits only for its own dataset, or to keep the mix |
| The store | That it rebuilds the latest step, and that the evidence of each flag replays. If `RUN` lacks a majority of the store, what is missing is `NOT VERIFIED`. Evidence that only an earlier release replays causes a warning |
| The events of the lab's nodes, if `RUN` has them | Rule 6: the run paid no node whose failed replay no referee had judged |
| In a testbed run, the workers' disks and events, and what each cheater really forged | The copies on disk, the true version of each gradient, and rules 1 to 5 |

Rules 2 to 5 are judged by outcome, whatever a strategy is called. A forged update must not pass an honest audit, a node that sent a forgery must not keep its
pay after such an audit, and no node may cause many more checks than it computed updates. Forgeries must stop entering saved steps within 8 steps if a
screen can recognize them. Subtler ones must end in a flag before chance no longer explains them, which takes 700 steps at the default `audit_rate`, and 9 at a rate of 1.

### Long runs

Once a real run's log has 250,000 updates, `check` keeps sums in place of the updates that have left the escrow. It then compares each node's balance with those sums,
and no longer exports the ledger hop by hop. It also saves its state under `~/.cache/swarmpipe/check` (or `$XDG_CACHE_HOME`), so the next `check` on that machine
examines only the new entries, and still reports earlier violations. It verifies the hashes of the earlier entries and stage records, and starts again by itself if one has changed, or after an upgrade.
`--full` examines everything again.
