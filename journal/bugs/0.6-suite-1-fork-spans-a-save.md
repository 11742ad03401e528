# A save between a fork's claims hid a sender of duplicates (suite-1)

**Found by** seed 118 of the simulator's test.

**How it showed.** A `duplicate_forward` cheater with three successors did damage in 10 steps without a penalty. At c72b20d6 the same seed has the same claims up to step 5,
then draws another tie between two receivers, and suspends the cheater only at step 9. The changes of the pipeline were suspected, and had only exposed the fault.

**Cause.** With three successors, a sender's score is that of its least failing edge. A fork to two receivers fails only one edge, rarely that of the busiest receiver, so the evidence is the forks to three.
`PathCheck` forgot the receivers at each save. Four of the seed's six forks to three receivers spanned a save, and counted as forks to two or as an ordinary retry.
For the same reason, a claim that was repeated in a later step counted its fork again, so a replica of the last stage could get an honest sender suspended for one fork.

**Fix.** The supervisor keeps a fork's receivers as long as its lease is fresh. Only a new receiver counts, and a third one fails all edges. Seed 118 now suspends the cheater at step 6.

**Options.** Each cell counts runs of 200 with a suspension, for 3 and for 5 successors (simulated: random claims of 4 senders into the real `PathCheck` and `OutcomeTable`, 3 last replicas, 30% of the claims a step late).

| Rule | The cheater, in 7 steps | An honest node, if one receiver forks one sender's microbatches | If two receivers do | If 30% of all sends are duplicated retries |
|---|---|---|---|---|
| Before | 49; 174 | 18; 6 | 136; 20 | 11; 15 |
| Before, without late claims | 129; 199 | 33; 11 | 184; 57 | 21; 66 |
| The excused edge of a fork is no success | 64; 183 | 18; 7 | 149; 26 | 11; 32 |
| Each new receiver counts all earlier paths again | 100; 196 | 30; 9 | 175; 55 | 22; 48 |
| **Only a third receiver does** | 102; 196 | 18; 6 | 177; 43 | 25; 53 |

The last three columns cover 30 steps. With 10% of duplicated retries, the last one is 1 and 0, against 0 and 0.

**Cost.** Honest forks to three receivers also count whole now, at about the rate that they had without late claims. A suspension costs wiring for 10 steps, and no credit. The supervisor keeps one path for each receiver of a fresh fork.

**Test.** `test_fork_whose_claims_span_a_save_counts_whole` and `test_repeated_claims_of_one_fork_count_once` in `tests/coordinator/test_path_check.py`.

**What remains.** With three successors, the sender is found within 10 steps in only 161 of the 200 runs, since copies that meet at a later node leave no claim. Receivers that refuse a microbatch and still forward it
can get its sender suspended, as before. Claims cannot tell these cases apart; that needs signed refusals. `tests/known_bugs/test_fork_attribution.py` shows it.

**Signed refusals would not suffice.** A receiver can let the call time out instead, and still forward. An honest sender with two such successors then signs the same links as a sender of duplicates, so no rule on claims separates them.
A sender that signed at most two links for a batch would make a third one a proof. That was not built: two dead or refusing successors would then cost the microbatch.

**No test fails intermittently from this.** `make test` runs this cheater only in the simulator, which repeats exactly, and no test of real processes asserts on penalties. At 870cd64e, all 22 seeds below 6,000 that draw it pass.
