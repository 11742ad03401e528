# A payout needs evidence from outside the log

## The problem

A lossy restore forks the log, and neither branch can learn of the other's payouts. [The restore's proof](restore-needs-proof.md) covers the entries of one lab, so payouts that trusted it paid twice (r-state-3, K43).
Only two parties see all branches: the operator, and the machine on which the operator pays.

## The rule

A payout must cover every payout of the run that it can find or is given. It asks the operator once after each restore, and always reads the copies that the command has kept on this machine.
A file is covered if its number and each account's total credit are at most those from which the new payout starts. The totals are cumulative, so this needs no chain of hashes, and the files of 0.6.0 take part.

| Option | Covers | Outcome |
|---|---|---|
| Ask after a lossy restore only | One fork, if the operator is right | The former rule |
| Ask after every restore | Also a restore whose proof is wrong or blind, on any machine | Chosen. It costs one option for each restore |
| Keep a copy in the user's state directory | A wrong answer, and a lab that returns without a restore, on one machine | Chosen. It was rejected once, because that machine can be lost and a rehearsal's payout blocks the real ones. The question covers the first, and the refusal names the file to delete |
| Skip the question if this machine has the log's latest payout | | Rejected. A machine that was cut off together with the first lab has exactly that |
| Ask for every payout | Also a returning lab on another machine | Rejected. It breaks every payout script of 0.6.0, and a script would supply its own latest file, which is the old one |
| Deduct the files that are found, without a refusal | | Rejected. A rehearsal's payout would silently cost volunteers their pay |

## A payout that is logged but unconfirmed

Another lab may have paid in its place. Its file is therefore written only if no other file exceeds the totals from which it started, under a lock on the state directory.
If the operator gives such a file, the unconfirmed payout counts only as far as that file covers it, since counting it whole would lose credit that nobody has paid. `check` counts a payout as paid from its confirmation on.

## Cost

CPU seconds of five consecutive payouts, measured once in one process, with the leader's rules and without a network. Each earlier payout is read once.

| Accounts | 0.6.0 | Now |
|---|---|---|
| 5 | 0.02 to 0.06 | 0.02 to 0.07 |
| 50,000 | 0.95 to 1.02 | 1.17, 1.55, 1.88, 2.23, 2.52 |

## Wrong guesses

- **Numbers order the payouts.** A payout without rows takes a number and leaves no readable file, so a later payout of another lab can have a lower number.
- **The operator has the file of the log's latest payout.** The seeded sequences found an interrupted payout of no credit, after which the true last file was refused as too old.
