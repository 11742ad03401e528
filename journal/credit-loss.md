# Honest credit under crashes and failures of the lab

## Problem

The independent check found honest workers with all pending credit void: after a crash just after a draw, after a restart
on a full disk, and when the referee lacked a step. A swarm test with a full disk and restarts forfeited three times in
10 workers. To the supervisor, each case looks like a cheater that "loses" the evidence of a forged update.

## No excuse is safe

The arithmetic is in units of one update's pay. The draw rate is p = 0.02, q = 1 - p, and forging is free.

| Rule for lost evidence | Best cheat | Its expected gain |
|---|---|---|
| Void only the drawn update | Forge everything, and crash at each draw | +0.98 an update |
| Excuse one crash a period | Forge until drawn, and crash | +q / p = +49 a period |
| Freeze the credit, and release it after more audits pass | The same, then work honestly | +49 a crash |
| Void the updates since the last pass | Forge the first update after each pass | +0.98 a pass |
| Void the drawn update and L others | Forge one update | q - pL, which is negative only if L > 49 |
| **Void the latest E = 100 (unchanged)** | Forge c updates and leave; crash or vanish if drawn | **-(E - 1/p)(1 - q^c)** |

The last row is a gain of `c q^c`, minus `E - j` honest updates with probability `p q^(j-1)` for a draw of forgery j. It is
-1.0 for c = 1, -9.1 for 10, -32 for 50 and -43 for 100. A crash, a full disk and a departure all give this result.

My first guess was that some milder rule would do. None does, because a worker learns the draw before it decides to
crash. The penalty has to stay, and an honest worker must never meet it: its evidence has to be on disk before the draw.

## Writing the evidence first

| Option | Cost | Outcome |
|---|---|---|
| Write after the draw (before) | 2% of the tensors | Loses the escrow in a crash within a round trip, and in any restart on a full disk |
| Write and fsync before lodging | Every tensor reaches the disk: 2.0 times the upload (measured), or 860 GB a day at 40 Mbps (projected) | `join --sync-evidence`; off by default |
| **Write before lodging, fsync if drawn** | A copy into the page cache, deleted before writeback | Chosen |
| Announce a superset of the draws first | The same dilemma, with 2 / rate updates at the higher rate | Not built |
| Fetch the tensors from the neighbours | They do not have the update's tiles or offsets | Not built |

A worker that cannot write keeps its accumulator and lodges nothing, so it cannot be drawn. The fsync of an existing file
needs no space. What remains by default is a power cut or kernel crash between lodging and that fsync. With 2 s of every
150 s at `20b`, and 2% drawn, that is 0.03% of power cuts (projected).

The secret offset tile is unknown before the draw, so a record needs all tiles of the updates that its offsets sum. Each
update's tiles are therefore one shared file, and offsets are recomputed from them after a restart. Deriving the tile
from the update's id was rejected: a cheater could vary the id until it selects an honest tile.

Measured with nine workers on two cores, for 100 s, by timing `write_update` and reading `/proc/self/io`:

| Preset | CPU an update | Share of the compute threads' time | Written | Cancelled before writeback |
|---|---|---|---|---|
| `tiny`, 4.4 hops an update | 1.7 ms | 5.7% | 1,118 MB | 1,101 MB |
| `small`, 7.4 hops, 5 s steps | 2.4 ms | 1.5% | 1,070 MB | 948 MB |

Alone in a loop, the `tiny` write takes 0.7 ms. In those runs tile files lasted five steps, about the kernel's 30 s delay,
which explains the second row. They are now deleted when no record names them, and written again if a later one does.
A third run, `small` with 2 s steps and 3.3 hops an update, then wrote 1,311 MB and cancelled 1,304 MB, for 2.8% of compute.

## Failures of the lab

The outcome `unable` mixed three causes, and five of them forfeited the credit. They are now separate.

| Outcome | Cause | Effect on a drawn update |
|---|---|---|
| `deferred` | The referee is busy, behind, silent or out of disk | Retried; the deadline starts again |
| `missing_step` | The referee will never have the step | Waived |
| `unable` | The evidence is not a valid case | Forfeited after five, as before |

A timeout counts against a holder only if its requests were open for half of the time. Before, any open request did.

A waiver must not credit unverified hops, and must not cost pay. So the update's hops become void, and the node gets the
same amount as audit credit. That is safe only if a cheater cannot cause a waiver:

- **By waiting** until the step is pruned. Keeping 72 hours of 2 s steps would be 130,000 steps. The referee instead pins
  the steps around each open audit, which it learns from the ledger and, for unsaved draws, from the supervisor.
- **By waiting for a failover.** The deadline was soft state, and a new supervisor reopened audits only when their node
  joined, so a vanished node's audit never expired. It now reopens all, and subtracts the steps since the draw.
- **By naming an old step.** The receipts bind it to the update's version, so such an update is stale and unpaid.
- **By naming a later step**, and staying offline until it is saved and pruned. The first version missed this: it pinned
  only earlier steps, so every forgery of a `tiny` or `small` run could have been paid. A step more than K + 1 after the
  update's version now counts as withheld evidence, and the steps up to that limit are pinned.
- **By stalling** until the referee's report is late. The referee's timeout now includes its queue, so it reports in time.
- **By leaving while the referee is down.** The audit is waived only if no auditor reported a fault or missing evidence.
- **By making the referee busy, and leaving.** This also worked at first. One accomplice that serves its own audit slowly
  holds a large stage's only slot, and a subject that stalls until its auditors drop the step leaves no objection. Only a
  referee that sends no report now counts as down. An honest node that leaves for good during a busy period forfeits.

Forgeries are therefore paid only if the referee really misses their steps. That is the lab's loss, as it should be.

Reading the code for such paths showed another. Passes are recorded by sequence number, so a worker could reconnect and
lodge a forged update under a sequence that had just passed. The supervisor now refuses that. Its memory of unsaved draws
is soft, so the trick still worked across a failover. A pass in the log now names its update, and covers no other.

## Rechecks

At the start of 4,000 workers, each auditor's first audit is rechecked. The referee refused all but 16 waiting rechecks,
and each refusal made the auditor's next audit a recheck too: 3,300 refusals a coordinator in 90 s.

A longer queue at the referee would outlast the tasks' timeouts. Rechecks now wait at the supervisor, which keeps their
evidence and steps pinned and sends `max(1, 16 / stage_count)` at a time. The queue holds 256 a stage, or 2 for a large
stage, and 2 a holder. Beyond that, a counter remembers the recheck, and a later audit of the same auditor replaces it.
Tests cover this with 100 nodes; it has not been measured on 4,000.

## Where the 6.0% of unpaid hops went

| Cause in the 4,000-worker run | Count |
|---|---|
| Refused: a node on the path was flagged before the save | 587,836 hops |
| Dropped by workers for the same reason | 61,488 hops, and 67,998 updates, which overlap the first row |
| Gradient lost, timed out or dropped downstream | 163,423 hops |
| Refused as stale | 95,684 hops |
| Undelivered | 29,769 hops |

The report has no figure for forfeited credit. These hops are 6% of about 15.5 million, so it was negligible. The same
swarm without faults or cheaters left 1.9% unpaid, mostly stale. Flags are 69% of the hops in the table, about 5,400 for
each of the 120. An update's hops cross about 24 nodes each, and one flagged node discards the whole update. Promise 4
forbids saving or crediting those hops. Recomputing the update without the tainted hops would cost as much compute as
new work, and was not built.

## The log that was lost

An empty archive and an empty log looked like a first start. A marker file alone misses a directory that was installed
again. Asking the others alone cannot refuse while they are down. A coordinator now does both. Requiring an answer from
every coordinator would be stricter, but would let one dead machine block a first start.

## Export from a copy that lags

`export` and `backup` check weights against the root in the log, so a referee that lacks the last step gives an error
and never other weights. Given only the referee's directory, they used its log, which can lag too, and presented an older
step as the latest. They now say so. A last download at shutdown was not built: the coordinators may already be gone.

## The cost at `20b`

I expected the kernel never to write back a record that is deleted one round trip later. Under the 12 GB limit it does,
because little page cache is left. A middle stage dirties 846 GB a day instead of 316, and 497 (bf16) to 557 (fp32) of
them reach the disk (measured a step with `benchmarks/real_stage.py`, one run each). Writing an update's tiles straight to
their evidence file, instead of a spill file first, should remove part of that. It is not built.
