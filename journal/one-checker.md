# One checker, and what it takes to see a fault at the trust boundary

## Problem

Eight strategies succeeded against 0.2.0, and `swarmpipe check` reported one of them. A second checker under `benchmarks/`
([independent-check.md](independent-check.md)) had rules that the first lacked, but needed its own recorder, and ran only
when somebody remembered it. Neither worked on a real run.

## Strategies: subclass or intercept

The eight reproductions overrode private members of the pipeline, the averager and the session, all of which were about
to be rewritten. Those that only change messages now wrap the endpoint's `send`, `call` and handlers instead
(`cheaters/interception.py`). A restart is emulated by failing a heartbeat and raising the incarnation in `Register`.
They survived the rewrite of the pipeline and of the rounds without an edit; `black_hole`, a subclass, did not.

Measured before any fix, 25 s and 8 to 14 `tiny` workers each:

| Strategy | Effect | What the checker says now |
|---|---|---|
| `oversized_repair` | 8 honest nodes flagged | Promise 4: never cheated and is flagged |
| `false_heartbeat` | Flagged after 42 updates, against 8 without the heartbeat | Rule 2: 13 steps saved its forgeries |
| `padded_update` | 1,256 invented hops saved | Promise 4: a hop without a grant |
| `withhold_tiles` | No save in the last 20 s | Rule 3: it aggregated 6 rounds of one step |
| `withhold_evidence` | It kept aggregating | Rule 4, in 7 steps |
| `partial_weight_gradient` | 2.8% of final credit dishonest | Rule 5: 7 forged updates passed an audit |
| `unknown_path_node` | 24% of honest hops unpaid | Nothing at first; see below |
| `forged_momentum` | State handed over, then flagged | Nothing: 0.2.0's records name no parent state. Planted in a test instead |

## Violations and warnings

The second checker's most useful findings were about progress: slow steps, audits that never close, a suspect that stays
excluded. They depend on wall-clock limits, and one of its runs failed only because its workers got 0.05 cores. As
violations they would make `local` exit with 1 on a busy machine; left out, they would be lost. They are warnings.
A rule is a violation only if it counts steps or operations, which load does not change.

Not taken over: polling `status` and the ledger during a run, the scripted deployment and upgrade (tests under
`tests/promises`, `tests/cli` and `tests/compatibility` cover those), hard links to every checkpoint file, rebuilding
every step from the seed, and overturning a flag from a scenario. Outages of the referee became the target `referee`.

## Wrong guesses

- "Damage in more than 12 consecutive steps" missed `unknown_path_node`. It lowered goodput so far that it got no
  microbatch in some steps. Damage in more than 6 steps without any penalty is now a violation too.
- "The subject of a `withheld` tile verdict must stop aggregating" blamed honest aggregators: a contributor
  (`abandon_audit`) had withheld. The rule now asks the ground truth.
- A price check on parameter counts alone would fail for long sequences, where attention dominates. It counts attention.

## Speed

A run of 192 workers in 24 stages took about two minutes to report. In a profile, 75% of the check was the lineage:
each hop walked all 46 passes of its batch. One walk now serves all stages of a path, and the hops are divided over up to
six processes by batch id. The check also overlaps with the last held-out loss and the summary of the events.
Sampling the hops, as merged runs do, would have been simpler, but gives up coverage that turned out affordable.

Measured on 4 cores of a busy machine, on a made-up run of 192 workers and 737,280 traced hops (`benchmarks/merge.py` with
8 replicas and no sampling): `check` takes 11 s, and `merge` 17 s with unpacking. The two changes were not timed apart.
