# Verification as one chain

## Problem

0.3.0 had many mechanisms that each answered one attack, and the gaps between them gave wrong results:

| Gap | Cause |
|---|---|
| A worker sent a forged gradient, and submitted the true one | Nobody compared the two ends of an edge |
| Withholding evidence was free for some kinds of task | Each kind had its own consequences |
| A worker could resubmit a hop until it was not sampled, or flood the auditors | Sampling came before admission |
| A heuristic could penalize an honest node | Screens and scores had verdicts of their own |
| A small or partial forgery passed | Audits compared parts of a result, with a tolerance |
| A restart of the lab forgot disputes, and its outage expired honest checks | Checks lived in the supervisor's memory |

[The design](../docs/design/verification.md) replaces them with signed statements, matched edges and one check. Second opinions, refutations, holds, update
scores, small mismatches and evasion counts are deleted. This entry supersedes the tables in [audit-state-machine](audit-state-machine.md).

## Matching edges

| Option | Result |
|---|---|
| Admit a consumer only after its producer | Rejected: a producer can always stay silent, and then honest consumers go unpaid |
| Flag two different receipts for one hop | Rejected: an honest salvage or restart signs a hop twice |
| Carry all earlier receipts with each tensor | Rejected: 12% more bytes at `tiny`, and they grow with the depth |
| Submit the receipts with the update, and forward the consumed ones | Chosen. `SubmitUpdate` is 2.6% of the upload at `tiny` |

The first version replayed an unmatched receipt, and failed in review: a node could sign a true pass of an invented input, or of its partner's forgery.
Receipts now name their sources, and the signer of an unmatched one must disclose them.

## The whole result

A check of 2 of an update's 14 matrices is cheaper, but finds a forged matrix once in seven. Comparing all tiles costs about 0.75% of compute (projected).

Offsets are the exception. At `20b`, all terms of one offset are about 2.5 GB, or 10 Mbps of each uplink. A bound on the offset's size was too loose to stop anything.
The check compares 32 tiles, which are drawn by their energy with a slow hash of the offset's root, and every term must be an admitted update.

## Who checks the auditor

The referee cannot repeat 5% of a large swarm's audits, so a second peer does, and their witnesses must be equal. At first this used the rate of updates. With
`audit_rate = 1` that doubled all replays, and the backlog grew until the settlement timed out. The rate now follows only from the auditor's escrow.

## What the log holds

Logging every check of a tile or a contribution would add about 1.6 MB to each step of 10,000 workers (projected). The log has sampled updates, disputes, and checks that
the referee could not decide. A failover loses only undisputed samples of unpaid work, which no worker can choose.

## Crashes

Voiding the escrow whenever evidence in memory is lost punished honest crash loops. Forgiving it let `restart_when_checked` save 137 to 153 forged hops in 60 steps.
With a doubling suspension it saved 39 in 30 steps, and earned 43 credits where an honest node earned about 68.

A sampled update is never forgiven, not even once: at a rate of 2%, one pardon pays for 50 forged updates. An honest worker therefore loses its escrow if the power fails
between a sampled submission and its sync. Only `--sync-evidence` prevents that, and it is not the default because of [disk wear](disk-wear.md).

## Measurements

MEASUREMENTS
