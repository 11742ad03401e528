# Verdicts, checks and audit rates outlast every process

**Problem.** Independent tests of 0.6.0 found a series of bugs with one cause: something that decides pay, exclusion or an audit rate was in one process's memory, or counted in only some places. A supervisor also held every unanswered check of the run's history.
The choices below come from reading and from the reproductions. The rejected options were not built.

## A stored verdict and the next step

| Option | Why |
|---|---|
| The leader keeps a referee's `DelaySaves` until a referee withdraws it | A new leader lacks it, a lost message delays nothing, and a removed referee never withdraws |
| The leader lists the verdicts only when a delay expires | It needs the same special cases, for one listing a step |
| Log the verdict before its evidence | A crash then leaves a flag that nobody can replay |
| **The leader lists the store's verdicts before each commit** | The store is the one place that has a verdict first. `DelaySaves` remains for the time in which the evidence is uploaded |

A verdict without its evidence cannot become a flag. Waiting for it without a bound would let one crash and one departure stop the run. The wait therefore ends when the verdict's check is held, which the log records.

## Checks of absent nodes

| Option | Why |
|---|---|
| Open them at once | That holds the escrow of most crashed volunteers; [held-checks](held-checks.md) |
| Expire them | A forger would wait for that |
| **Log them without a hold (`CheckPostponed`)** | A flag, an overturn, a move and a failover then treat them like any check |

## The cost of departed nodes

Counting bars incrementally makes a supervisor's start linear, which still grows with the run. **A check that only its subject's return can advance is therefore in the log alone.** The ledger indexes the others.
A supervisor's start and steps make the same number of function calls with 10 and with 1,000 held checks (measured by a test).
