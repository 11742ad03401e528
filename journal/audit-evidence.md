# Writing only the evidence that is sampled

## Problem

0.2.0 wrote every update's evidence before submitting it, and synced the sampled ones. At `20b` little page cache is left,
so 181 to 241 GB a day reached the disk (`credit-loss.md`). A power cut still voided 168 honest credits in one run, and a
volunteer at its monthly traffic cap stopped with audits open, for longer than their deadline.

## Options

A worker learns of a sample before it can have persisted it, and a crash in between looks like abandoning it. Only writing first avoids that.

| Option | Disk | Window |
|---|---|---|
| Sync everything first (`--sync-evidence`) | Twice the upload | None |
| Page cache first, sync if sampled | Small stages: 1,304 of 1,311 MB never reach the disk. `20b`: about 200 GB a day | Power cuts only |
| Write only if sampled | 2% of that | Power cuts and crashes |

Large stages use the third and small stages the second. On a small stage the write costs 1.5 to 6% of compute and no wear,
and kills are its most common fault: at four updates a second, one kill in a hundred would void an escrow, and more among newcomers.
At `20b` the window was about 10 s after 2% of the updates, one each 50 s: 0.4% of crashes (projected). With
[only the named tiles](disk-wear.md) it is a round trip and 0.3 s, or 0.02%. The saving at `20b` is
projected from the earlier measurement, and was not measured again.

## Shortening the window

- The sync ran in a loop that also deleted and spilled files, and a notification during that work was lost, for up to 2 s.
  It has its own task and event now. This is my explanation for the 168 credits; I did not reproduce that run.
- A cut connection hides the sample for as long as it lasts, so a record without an answer is synced after 5 s.
- A worker that is stopped syncs its unanswered records first.
- A large stage checks the free space before it submits. If the write still fails, the evidence is served from memory and the write is retried.

## The traffic cap

Draining at 95% of the cap usually suffices, but not while the referee is down. Staying in the run costs the download of every
step. The worker now reconnects in a mode that follows no step and only serves evidence, until its audits are closed. It can
exceed the cap by the evidence of those audits, and by the steps that the referee missed.
