# The ledger and the operator's commands

## Problem

Credit must be a function of the log that every coordinator computes on its event loop at each step: at the target,
4,000 nodes and 16,000 to 32,000 local updates a step. It must also answer three questions years later: what is the state
of this hop, what is payable for January, and why is this balance what it is.

## What the state holds

| Option | Size at the target | Outcome |
|---|---|---|
| A row a hop in a database | 4.6M rows a day | Not built. It would be a second durable store to keep consistent with the log. |
| Three counters a node | 4,000 x 3 | Not built. It cannot release the oldest update or restore a flag's amount. |
| Counters for final credit, one lot for each update that is not final | at most 100 lots a working node | Chosen. |

A hop's state is then "pending or void if its update has a lot, else final", so `--hops` needs no store of its own: one
pass computes the lots, and a second streams the rows. `explain` prints the differences between successive balances of
the same replay. Neither repeats a rule, so neither can disagree with the totals. A randomized test checks that.

A step visits only nodes with pending lots. Otherwise, 15% churn an hour adds 200,000 departed nodes a month to the loop.

## Rules that the design left open

- **A pass can precede its update.** The audit starts when the update is lodged, and the save can be a step later. The
  balance keeps such sequences until they are resolved. Without that, the audit would open after its pass and never close.
- **Audit pay is pending too.** It joins the auditor's newest lot. If it were final at once, a lazy auditor would have no stake.
- **An undelivered update earns nothing but is still audited**, because part of it may be in the weights.
- **An expired audit clears the node's open audits.** Keeping them would freeze all later credit for good.
- **`audit_rate = 0` keeps nothing pending.** The literal `2 / rate` would make the lists grow without bound.
- **The ledger pays every pass in the log.** It drops a duplicate only while the update is unsaved; remembering all passes
  would grow for ever. The simulator later found a supervisor that audited a re-lodged update twice, and that was fixed there.

## Payout periods

Summing the hops saved in a period gives totals that change afterwards, as pending credit is released or voided. Paying
what *became final* in the period does not: final credit never decreases, and the log's prefix is immutable. Dates are
mapped to the first step at or after them. A leader with a slow clock can save a later step with an earlier time, and a
filter on time would add that step to a month that was already paid.

## Speed

Measured on one core of a loaded machine, with 4,008 nodes and 16,000 updates a step.

| Change | Before | After |
|---|---|---|
| Cycle collector off during a replay (50 steps, one process) | 4.75 s | 1.24 s |
| Leaderboard summed once a step, not once a request (100 lots a node) | 64 ms | 5 ms |

I expected decoding or the ledger's loops to dominate the replay. Decoding is 4% of the profile. Most of the time was the
collector walking the live lists after every few hundred allocations. Coordinators keep the collector on; they replay at
most 1,000 entries after a snapshot.

`status` first took 0.74 s of wall time and 2.05 s of CPU on 32 cores, because numpy's BLAS starts a spinning thread a core
at import. Those threads would also have escaped `join --threads`. The entry point now sets one.

## Fitting `plan`

The first fit used runs on a loaded machine, and gave 0.75 of the roofline with delays 1.2 times their arithmetic. Six
quieter runs gave 0.88 to 0.97, and delays within 7%. The delay factor had measured the machine's load, and was removed.

## Restore creates new keys

Restoring in place would keep every volunteer's certificate. But the old run has issued node ids and step numbers after
the backup, and the restored log would issue them again: two nodes with one id, two contents for one step. A new CA
excludes every old process with no further mechanism. The cost is new invites.

The restored archive is appended to the empty log only if the directory has a marker from `restore`. Doing it whenever
the archive is longer than the log would turn a wiped etcd and one lagging coordinator into a silent return to an earlier step.

## What following the manuals found

- A worker that returned with a snapshot whose next updates its peers had pruned retried for ever in a paused run. The
  volunteer test reproduces it, and catch-up was fixed.
- etcd logged a warning for every request through its gateway: 9,000 lines in 10 minutes. I guessed that a certificate
  without a common name would stop it. It did not, so the members log only errors.
- `status` straight after starting the coordinators fails. The manual now says to wait; failing at once is right for a run that is down.
- The journey tests took 306 s on one core, mostly importing torch in each worker. Forking them from one server made it 97 s.

## An index for statements

Periods and `explain` replayed the log: 8 s for one day of 4,008 workers at 144 steps, so hours for a real run.

| Option | Outcome |
|---|---|
| A row for each node and step | 170M rows in 100 days. Not built |
| A snapshot of the state each day | A period can end at any step, and replaying up to 432 takes about 25 s. Not built |
| **Totals of the changed nodes for each entry, and of all nodes after every 2 MB of those** | About 0.9 s at 100 days, half of it imports (measured); a few GB |

The frames are written in the transaction of the state's snapshot, so the two cannot disagree, and the entries since are replayed.
Snapshots therefore follow the work, every 50,000 updates, as well as the entries. A step also visits only the balances that it changed
and those whose holding period ends, instead of every node with pending credit.

A query to a live coordinator would avoid copying the log to the admin directory. It was not built, because a restore relies on that
copy to know every period that was exported. The first command after a long gap is slow there; a coordinator's own directory is not.

## Command times

`python -m benchmarks.commands`: the median of
three, on synthetic runs. `status` goes over TLS on loopback, and the ledger commands read from disk.

| Command | 6 workers, 50 steps | 4,008 workers, 100 days |
|---|---|---|
| `--help` | 0.16 s | |
| `plan` (`tiny`, `20b`) | 0.46 s | 0.84 s |
| `status` | 0.49 s | 0.54 s |
| `ledger export` | 0.44 s | 0.87 s |
| `ledger export --accounts` for a period | 0.41 s | 0.89 s |
| `ledger explain` | 0.44 s | 0.77 s |
| `ledger unverified` | 0.43 s | 0.63 s |
| `ledger export --hops` | 0.47 s | replays the whole log |

The large run has 40,080 identities and 43,243 steps, of which 43,200 repeat one step's entry in the ledger's index.
`status` spends most of its time on imports. It takes 2.5 times as long without bytecode, as after
`pip install --no-compile` with `PYTHONDONTWRITEBYTECODE` set.

Each `volunteer` command takes under 0.9 s on a run of 4,000 nodes, and `doctor` 1 to 6 s
(`python -m benchmarks.volunteer_commands`, AMD Zen 5 virtual machine).

`swarmpipe data prepare INPUT --output-directory DIR [--tokenizer FILE]`, on Python source as JSON Lines with the output in memory,
as the median of three runs:

| Input | Tokenizer | Seconds on 1 core | On 3 cores |
|---|---|---|---|
| 33 MB | byte-level BPE, 32,000 tokens | 24.1 | 10.3 |
| 982 MB | bytes | 9.0 | 6.1 |

One process reads, decompresses and writes, at 210 MB/s for uncompressed input. That projects to about 150 cores with a
tokenizer; xz and bzip2 lower the limit.

## Prices follow tokens

In 0.3.0 a supervisor computed its stage's price once, from the settings at its start, and a middle stage's hop was always one credit. After
`admin update` changed `sequence_length`, a restart therefore changed the price, and a hop of eight times the tokens earned the same. The price is
now a function of the log, relative to the run's first microbatch. In a real run that went from 32 to 256 tokens, the last stage's price
went from 0.99 to 9.53, and stayed there after a restart.

## A wrong clock and payout periods

A leader's clock that was 60 days ahead for 5 s closed January on January 8, and left February empty for good.

| Option | Outcome |
|---|---|
| Limit each step's advance in time | A long pause looks the same as a jump, to one clock |
| Give each step the minimum of all later times | A clock that goes back would reopen paid periods |
| Keep the longest increasing sequence of times | A clock that is set back by an hour can move a boundary by an hour, after it was paid |
| **Ignore a jump once more steps have filled the gap that it left** | With a correct clock the gap at a boundary is one step, so nothing can outvote it |

That repairs the log afterwards, but an export during the jump would still be wrong. The date must therefore also have passed on the
exporting machine. With several coordinators, a step's time is the median of their clocks. One machine that is the only coordinator and
also exports, while its clock is ahead, can still close a period early. The credit that became final between that export and the true boundary
is then in neither file, until that period is exported again.

## Spreadsheets

Excel decodes a CSV file without a byte order mark in the locale's code page, and converts `007`, `mar1` and 18-digit ids. Adding the mark to
`--format csv` would rename the column `account` for every script that decodes plain UTF-8. A separate format `excel` avoided that, but left the default wrong.
The default now escapes such names, with the apostrophe that 0.3.0 already used for formulas. It has the mark only if a name is not ASCII, and then repeats
`account` as its last column, so that scripts find the name both by position and by header.
