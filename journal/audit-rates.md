# Audit rates from the stake

## Problem

`credit-loss.md` showed that forging loses money for a node with 100 equal updates in escrow. Each of its assumptions failed.
All figures here are arithmetic unless they say otherwise.

| Assumption | Cheat | Pay |
|---|---|---|
| Updates are equal | A few large ones, then many small ones | 3.5 to 12 times the honest rate (measured with 0.2.0) |
| There is an escrow | A new key forges c updates at the probation rate of 0.25 and leaves | `c × 0.75^c`, 1.27 updates a key, for no compute |
| A sample holds the escrow | It held only later updates, and only once its own update was saved | Earlier forgeries became final while it waited |
| The audit is verified | An outage of the referee waived it, and paid | 54 forged hops were final (measured with 0.2.0) |
| The run goes on | Forge just before the end | Not considered |

## Options

| Option | Outcome |
|---|---|
| Escrow of a fixed number of hops | Must cover 50 times the largest update, 12,800 hops, and does nothing for a new key |
| A rate proportional to the hops | Audit compute then grows with the update's size, and a new key still profits |
| Audit the escrow at the end of the run | The evidence of unsampled updates is gone. Keeping it is the 200 GB a day that was to be removed |
| **Rate = max(floor, 2c / (s + c)) for price c and stake s** | Chosen |

With that rate, the expected stake after a forgery is `(1 - p)(s + c) ≤ s - c`. The sum of final credit and stake, minus honest
work, is then a supermartingale, so no order, size or time of leaving helps, and the proof does not depend on when credit is
released. Probation, large updates, new keys and the end of the run stopped being separate mechanisms.
`test_sampling.py` computes the exact expectation of 24 strategies through the real scheduler and ledger.

The proof needs the stake to be really lost. That took four rules, each found by asking where `s` could leak:

- A sample is logged even if its update is never saved. Otherwise a node disconnects, and a failover or a move forgets it.
- An open audit holds what was in escrow when it opened. My first idea, holding all pending credit while any audit is open,
  would never release anything at high rates, where audits overlap. Lots therefore mature regardless, and are released later.
- A forfeiture also voids updates that were submitted and not yet saved, because they count as stake.
- The stake counts as zero in the last step of the holding period.

Counting only saved credit as stake would audit a newcomer's first six updates instead of two: about 14 of its first hundred
instead of 9. 0.2.0 audited about 6. Unsaved updates count once for each batch, since copies of an honest update pass audits.

If escrow stayed "the latest 100 updates", an above-average update would exceed the floor, for about 2.6% instead of 2% at a
coefficient of variation of 0.4. A lot now leaves when the credit after it is 100 times its own, which keeps nearly all at the floor
and holds somewhat more.

Audits are paid too, and a lazy auditor had the new key's problem: one honest audit, then about seven free ones. Rechecks use the same formula.

## What cannot be verified

Voiding only the unverifiable update repeats the first row of `credit-loss.md`: forge everything during an outage, and lose 2%.
I tried to spare nodes that no auditor had objected to, but in a small stage only the referee audits, so nobody can object.
The whole escrow becomes `unverified`, and the operator decides. That is acceptable only if honest nodes almost never get
there, so the audited node now keeps the steps that its open audits need, and the referee downloads them after an outage.
In a swarm with a 55 s outage (31 steps, more than workers otherwise keep), a cheater that was disputed during it was flagged 7 s
after the restart, and no audit was left unverified (measured, one run). About one of its forged updates had become final
before its first sample, 0.097% of the run's credit: the rule bounds the expectation only.

The deadline is now the node's accumulated absence, logged every sixteenth of it. 0.2.0 estimated it from step numbers after a
failover, and could expire early.

## Prices

A stage record states its price, so the ledger needs no layout, and a price of 0 marks the rules of 0.2.0. Fractional credit would have
changed the type of every column, so each node carries a remainder instead. On 150 random logs written by 0.2.0 (6,000 steps), the
first version differed in 558 steps: audit credit of a flagged node started a lot of its own. After that fix none differ.

## Cost

Measured with `cost.py` on two cores, one run each, as shares of compute:

| `tiny` | First 20 s | Steady: audits and referee | Steady: screens | Goodput, tokens/s |
|---|---|---|---|---|
| 0.2.0 | 10.4% | 2.1% | 2.0% | 18,500 |
| This change, with exact kernels and the new pipeline | 16.4% | 2.0% | 3.0% | 11,900 |

Steady audits cost what they did, and the start costs more: that is the price of closing the new key's profit. The total misses 3%
in both versions, because a screen costs the same however few hops a starved worker computes; its share rose in proportion to the
lower goodput. I did not find out why goodput was lower. The runs were not alternated, on a shared machine.

## The cost with a screen at every cutoff

`python benchmarks/verification/cost.py OUTPUT_DIRECTORY --model MODEL`: 12 honest workers in 4 stages, 40 Mbps, on two cores, one run each. Compute includes the
referee. Upload includes the referee's download of each step, whose share falls with more replicas.

| Model | Period | Audits | Screens | Referee | All compute | Upload |
|---|---|---|---|---|---|---|
| `small` | new keys, 0-20 s | 17.3% | 0.7% | 4.0% | 22.1% | 41.8% |
| | steady, 50-150 s | 1.8% | 2.3% | 0.4% | 4.6% | 15.5% |
| `tiny` | new keys, 0-20 s | 11.3% | 1.5% | 3.7% | 16.4% | 26.9% |
| | steady, 50-150 s | 1.4% | 3.0% | 0.6% | 5.0% | 10.4% |

These runs screened every replica at every cutoff, which is a fixed cost a step. A screen takes about 0.5 s.

## The rules of 0.6.0

| Statement | Checked with probability |
|---|---|
| An update worth `c` credits, of a node with `s` in escrow | `2c / (s + c)`, between `audit_rate` and `probation_audit_rate` |
| Each connected node's latest update, when training ends | 1 |
| One pass of an update that was not sampled | `pass_audit_share` times `audit_rate` for each hop: a half, and a quarter in `20b` |
| A paid attestation | `4c / (s + 2c)` with the auditor's escrow, since a false pass pays two nodes. It is 1 until the subject has passed a check |
| An unmatched receipt, or an unpaid attestation | Like an update of one hop |
| A contribution, in the tile of a random parameter | Like an update of the same hops |
| A tile's attestation, and a quarter of its contributions | `audit_rate`, and more if the held-out loss rises |
| A screen | One hop in `screen_interval_hops`, and each node at least every third step |

A failed or abandoned check costs `s + c`, so forging an update changes a node's expected credit by `-c`. Held credit pays as little as void credit.
`audit_rate = 0` turns sampling and the escrow off, so a forged update can be paid before its screen fails.

**Pathway scores** compare the loss of the paths through each node, on training data and on held-out probes. A high score raises the node's rate to 50%,
and penalizes nobody. `probe_rate = 0` turns them off.
