# Fixes of 0.5.0 weakened statements of the manual (partly open)

**Found by** a comparison of every changed sentence of the manual with the promises of 0.4.0.

**Restored.** Promise 3 [across batch shapes](strict-5-batch-index-repeats.md), the [reference of a divergence](divergence-1-warmup-lowers-reference.md), the caps on [memory](strict-6-stopped-worker-keeps-memory.md)
and [disk](connector-6-disk-estimate-omits-passes.md), and a finish that [waits for every referee](K38-finish-waits-without-end.md). The [best recent step](swarm-5-best-step-is-deleted.md) had only other words.

**What remains.** Each of these statements described the cause of a worse bug, so none was attempted.

| The statement of 0.4.0 | Now | Restoring it would |
|---|---|---|
| A majority of coordinators saves, whichever other links are down | A single coordinator that restarts waits for a referee | [Resume from an old disk](durability-2-old-coordinator-disk.md) |
| A restore that finds a later log keeps pending credit | Only with `--log` | [Pay credit twice](ledger-5-backup-log-covers-payouts.md) |
| A flag neither restarts nor delays a save | It restarts the rounds with its node's work | [Save a step after the verdict](K8-step-after-verdict.md) |
| A round that three hosts store does not fail | It needs a quarter of the ready replicas | [Let three colluders choose the weights](K48-three-colluders-choose-a-root.md) |
| Ctrl-C leaves at once | It waits while the latest step has too few copies | [Lose a saved step](leads-7-interrupt-loses-saved-step.md) |
| A `20b` replica writes about 90 GB a day | A projected 880 GB | [Void honest credit in a crash](K25-large-evidence-is-synced-late.md), or [excuse a feigned one](K11-feigned-crash.md) |

**Test.** The expected failures in `tests/known_bugs/test_conflicting_promises.py`.
