# What checks cost a busy swarm, and who waits for whom

## An honest worker was held by the lab's own requests

A test with seven real workers at 3 Mbps and `audit_rate = 1` failed in about one suite run of three: checks of contributions timed out after 9 s at the referee, and became held.
The guesses were a slow recomputation, released evidence and a starved referee. All were wrong. The subject was uploading at its full rate throughout.

The supervisor allowed four checks of each type at once. A subject's replies to one verifier share one queue, so the few kilobytes of a contribution waited behind up to 8 MB of
four updates, and arrived after the timeout. Those waiting tasks also filled the referee's 16 slots, and a wait for a slot was subtracted from the timeout of 15 s.

| Option | Outcome |
|---|---|
| A higher priority for small checks | Not built. A pass would still wait behind an update, and saves use that priority |
| Count any bytes from the subject as progress | Not built. A forger could serve true checks for ever, and withhold one |
| Run the clock only for the oldest open request | Not built. A request of a closed check would shield all others |
| **One check of a subject at the referee at a time, besides disputes; the timeout starts with the slot** | Chosen. The supervisor has the clock, and starts it when nothing is ahead |

| Measured: two copies of the test at once, on three loaded cores, not alternated | Before | After |
|---|---|---|
| Failures | 1 of 14 | 0 of 12 |
| Runs in which the referee held an honest, connected worker | 4 (16 verdicts) | 0 |
| Verdicts "the referee is busy" | 92 | 0 |

## Half of the updates reached the referee

With 10,000 busy workers, a third of the attempts on updates ended as deferred, and the referees refused 65,000 tasks that supervisors then repeated (measured; [where the time goes](where-the-time-goes.md)).
Earlier runs had idle workers. A replay's slices alternate with the auditor's own passes, so each of a hop's four slices waited for a whole hop. An update is half of a step's hops, and its replay
took 2.5 steps of a timeout of three. The auditor then discarded it, and the referee began again.

- An auditor whose own computation is late reports that and continues, for up to four timeouts. With short passes, loading weights is no slice of its own.
- A stage gives the referees six routine checks at a time. The others wait at the supervisor, in order, and count toward no backlog. Subjects that were silent on both routes share one slot.
- A check keeps the peer that it drew. Redrawing among the free ones favoured colluders, which pass at once.

I first let a check wait for its busy peer without limit. At `audit_rate = 1` the queues outlasted the steps that a peer holds, and five fault tests failed. A check now goes to a referee that can start it at once.

`benchmarks/verification/causes.py`, simulated, one seed: three stages at full load. The simulator does not charge a referee's computation.

| 12 replicas a stage, the first 130 s | Before | After |
|---|---|---|
| Updates that a peer passed | 152 | 264 |
| Replays that a peer abandoned at the timeout | 178 | 0 |
| Updates that the referee replayed | 218 | 94 |
| Steps; tokens/s | 23; 2,396 | 21; 2,249 |

The swarm loses 6% while every key is new, because it now does the work that the referee did. The three changes were not measured alone.

| After: 14 replicas a stage, 83 steps, by quarter | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Audits and screens, share of the compute | 18.5% | 6.8% | 4.0% | 2.7% |

No honest worker was paused, and 0.4% of the honest hops were unpaid. A key has its escrow after 100 updates, or 50 steps. The cost before that follows from the rate `2c / (s + c)`
and the second replays. A factor of 1.25 would save about a third of it (arithmetic), but the ledger's release uses the same factor, and the margin against colluding auditors would be gone.

## Unpaid hops follow the flags

`causes.py --stage-count 24 --replica-count 5 --hop-s 0.2 --duration-s 260`, simulated once: 5% of the workers forge, and each returns at once under a new key whose account is not suspended.
In 18 steps, 16 flags left **20% of the honest hops unpaid,** and repeating the other hops of the refused updates took 26% of the compute in the second half. Of the refused hops, 99% depended on a flagged node and 1% were stale.
Honest workers were paused for 0.02% of their time. The run of three stages above had two flags, and its cheaters did not return.

No change to the checks reaches 3% here. A flag discards the unsaved work of every path through its node, as promise 4 requires, and only saved hops are paid. With `S` stages, a share `f` of cheaters, keys that
last `N` steps and about 1.5 unsaved steps, that is at least `1.5 f S / N` of the hops (arithmetic). For 24 stages and 5%, keys must last 60 steps. What stands in the way is the price of a new account.
A share of the traffic that grows with a key's escrow would raise `N`, and would slow every honest newcomer; it was not built.

## No scan of the open checks

Five times a second a supervisor read every open check, and at each entry those of all stages. Each draw of a peer read every replica. With 417 replicas that was a quarter and an eighth of its time (measured).
`CheckTable` now reviews a subject after an event or at a deadline in a heap, and a draw tests 16 and 8 random replicas. Only a step, a flag and a move still read all checks of the stage.

I expected this to shorten the code. It added about 150 lines, since each wait now needs its wake-up. The remaining candidates each remove a tested behaviour:
the repeated accusations (56 lines), the check of the last updates at the finish (about 50), and the second route of the referee (about 40).

## Evasions

| Evasion | Now |
|---|---|
| A forger with one update a step stayed silent for eleven steps (seed 20350) | The backlog that pauses a node is six steps' updates, instead of twelve checks |
| An auditor falsely reports that it was not served, which pauses its subject | If the subject then serves the referee, that counts against the auditor, as for screens. It takes several accounts' subjects to suspend it |
| A header without `offset_root` allowed the partly checked offset of 0.5.0 | Admission rejects it |
| A silent subject serves the second route a few bytes, and delays the finish | A held check gets no extension |
| A subject uploads slowly for four timeouts | Open. A pause after two would hit honest 10 Mbps uplinks at `20b`, and give a lying auditor a pause that no referee examines |
| Six slow colluders fill a stage's slots, so that no backlog counts | Accepted at first; [fixed later](open-pay-issues.md#six-slow-colluders-shielded-a-silent-forger) |
| Conflicting receipts across a failover | Open. A forger would not repeat its commitment, so only the log can keep it: a keyed hash of two bytes a hop suffices. The forger cannot foresee the failover, so it gains nothing on average |
| An understated uplink | Open. The supervisor could bound a replica's capacity by its reported rate, which routers would enforce. A hop's bytes vary twofold with its entropy, and a wrong bound would starve honest thin uplinks |

Late in this work, an equivocator kept its pay. It gave each forged gradient the oldest version, so its predecessor dropped all eight as stale, and no update named their receipts.
Earlier it had been caught only because it kept its traffic until one forgery arrived in time; delivery weights took that traffic first. A receiver now reports the receipt of a gradient whose lowered version is expiring.
