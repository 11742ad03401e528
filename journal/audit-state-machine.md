# The audit policy as a table

## Problem

Attacks on 0.2.0 broke the audit policy in six ways, and each was a state that nobody had listed. A node that sent
`Heartbeat(step=-1)` before a submission skipped screens and probation. An unanswered screen audited the next update
instead of the screened one. A branch tested a substring of a reason. A "withheld" verdict on a forged tile closed its task,
which released the save. Penalties lived on the session, so registering again cleared them. The policy was 962 lines of
conditions over about ten boolean fields of a task.

## The table

A task has a kind (audit, screen, spot check, recheck, second opinion) and a state (queued, peer, escalated, referee, closed).
`transitions.py` maps (kind, state, event) to the next state and named actions; a missing row is a `KeyError`, which ends the
process. Two properties became tests of the table itself: every report has exactly one row, and no report of a peer leads
to an action that costs the subject anything. The second one caught a row of mine within the hour.

| Option | Outcome |
|---|---|
| "Absent" and "overdue" as states | Not built. Both outlast assignments, so every state would need a copy of each. They are attributes that drive the deadline |
| "Dispute" as a kind | Not built. An audit can become one and must stay an audit |
| Actions as effects returned to the caller | Not built. The supervisor already has no I/O, and sends through a callback |

The code grew, to about 1,550 lines with the offense tracker. The gain is that the rules can be read, not that there are fewer.

## Resubmission without trusting the node

After a failover a worker submits its unsaved updates again, and may already have deleted the evidence of those that were not
sampled. 0.2.0 recognized this by the heartbeat, which the worker writes.

| Option | Outcome |
|---|---|
| Keep all evidence until the update is saved | About 1 GB more at `20b` (projected), on machines that have none to spare |
| Make the new rate never exceed the old one | The stake fluctuates and penalties arrive, so it cannot be guaranteed |
| **A clearance: a MAC of the update's id, sent when it is not sampled** | 16 bytes an update. Without one, the update is sampled with the same secret value, and the worker still has its evidence |

## Penalties

A penalty is computed by the supervisor, takes effect from its memory at once, and is saved in the next stage record with its
end step. Storing the result, not the offense, lets later releases change the durations without changing old logs.
Penalties end at a step, so a caller must waive one when no step could be saved otherwise. For the same reason, an exclusion
"until the next save" also has a time limit: steps without work are not saved, and after a power cut a whole small stage can be excluded.

Extending every penalty to the account would punish an account for its size, since slow links cause most offenses. A
penalty therefore covers the node and the account's later keys, and only repeats of what a crash cannot explain cover all of it.
A peer's report needs a majority of the accounts that could observe the offense, and never touches credit.

## What running it found

- **Audits starved each other.** At `audit_rate = 1` one node had 39 open audits and no final credit. A new audit took a free
  slot at once, while waiting ones retried every 0.2 s. In 0.2.0 this was the audit that "waits for 100 further updates".
  The oldest now go first.
- **A false alarm during a referee outage** excluded an honest node until the referee returned. Not excluding would let a gross
  cheater train through the outage. A second peer now replays exactly, and its pass lifts the exclusion but not the dispute.
- **A forfeited update was audited again** each time its node submitted it, and was then admitted. It is now refused.
- **The simulator found three ways to frame a screener:** a forged neighbour's receipt in the subject's record, a malformed
  latest pass whose dispute went to an honest update, and (by reading, after those) serving the referee but not the screener.
  It also found a crash on the report of an auditor that had just left, and a node that held a finish for over 120 s.
- **Rechecks after a failover.** Every auditor owed a recheck again, and every reopened audit went to the referee, which also
  kept working on the old supervisor's copies. The recheck rate now follows the auditor's escrow, the log has what a peer
  needs, and the referee merges a repeated task. These are tested for their logic; the backlog was not measured at scale.

An honest aggregator that crashes with a tile check open loses that duty for 256 steps (7% of the simulator's fault seeds).
Excusing a new incarnation would be a node's own statement again, and the duty is unpaid, so it stays.
