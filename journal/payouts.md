# Paying each credit once

## Problem

Up to 0.5.0 the operator paid from period exports, and the lab kept no record of payments. Whether a credit was paid twice therefore depended on
the operator's choice of periods. A restore could not know what the lost lab had paid, so it voided all pending credit, and marked more as `uncertain`.
Several known issues came from that guess.

## Where a payout's rows live

A payout has up to 50,000 rows, about 2 MB, and a log entry has at most 1 MiB.

| Option | Outcome |
|---|---|
| Log only the budget, and let every coordinator derive the rows | Not built. Each follower would decode 50,000 accounts on its event loop, and the division would become a stored format. A restore still needs explicit totals |
| A blob in the store, named by one entry | Not built. Backups, retention and the operator's access would each need a further kind of object |
| A table of paid totals in the run's state | Not built. It adds 50,000 rows to a snapshot, for a command that runs monthly |
| The rows in several entries, of which the last one commits | Chosen. The state keeps a header and the entries' indices, so a follower's work is constant |

Each payout has a row for every account that was ever paid. The latest payout alone then says what is covered, and so does its file.
That is what makes a restore without the latest entries safe. It costs rows with the amount 0.

## Concurrency and interruption

A payout names the length of the log that it was computed from. The leader refuses it if another payout or a lossy restore has followed that
point. Final credit never decreases, so an outdated log can only underpay. The first part of a second command replaces the partial first one, which then fails.

The file is written only after the last part has committed. My first design kept a temporary file as the sign of an interrupted command.
It fails when the operator repeats the command on another machine or with another `--output`: a second budget is divided over the few new credits, and the first file is
never written. Printing the latest payout again whenever the output is missing is worse, since a monthly script that moves its file away would pay it twice.
So a second entry confirms the file. Until then, the same command writes the same payout, and any other is refused.

## Division

Amounts are integers of the minor unit, `budget * credit // total`. Giving the remainder to the largest fractions would spend the whole budget, but pay equal credit
unequally. The remainder is under one minor unit for each account. The share of an account below the minimum stays unspent: dividing it among
the others would pay that credit's money now, and the credit itself again from the next budget.

## A file that comes back

`--last-payout` reads a file that a spreadsheet may have saved. A user who filters out the rows with the amount 0 would make those accounts look unpaid, so each row carries a
hash of all totals and of the time of step 0. Order, delimiter, decimal comma and byte order mark do not affect it. A missing row, a changed total or another run's file does.

## Cost

For 50,000 accounts a payout takes 0.9 to 1.1 CPU seconds, or 1.7 with `--last-payout`, and five entries. Its file has 3.8 MB (measured in one process, with the leader's rules and without a network).

## The rules of 0.6.0

A period is the steps `--from-step` to `--to-step`, inclusive: the log's entries from the save before it to the save of its last step. It must have
ended, so its rows never change, and consecutive periods add up to the totals. Without an end, it ends at the latest closed step, which the command prints.
The period of a run's last step closes with the finish. A finish without a last step, and each later answer, compensation or overturn, takes the next step number.

A date stands for the first step saved at or after it, in UTC by default. It must have passed on the exporting machine, unless the run has finished and no balance can still change.
An export logs the step that `--before` stands for, so no clock can move it later. Without a leader, it writes `period-end-*.json` beside the log, which that coordinator logs when it starts.
After an export from any other copy, start the next period with the `--from-step` that it printed.
For a date that was never exported, the times of a clock that was ahead are ignored once the later steps before the date outnumber them.
