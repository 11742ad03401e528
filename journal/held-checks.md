# One table for every check, and no deadline on pay

## The problem

0.5.0 treated silence as a verdict: a check that was unanswered for `audit_deadline_s`, or for 20 steps at the finish, voided its subject's escrow. The lab then had to
decide whose fault each silence was. That produced outage detection, departure tracking, probation, two kinds of deadline and `--force`, and still left 14 known ways
in which an honest volunteer lost pay. Four schedulers (checks, screens, tile replays and fallback replays) each assigned a verifier, timed it out and escalated.
A check had three phases and 29 fields, and `CheckTable` had 227 branches.

## The decision

A check closes only on a pass, a flag or the subject's signed forfeit. It has five open states (`audit/transitions.py`), and one driver runs all kinds through them.
A kind supplies only its assignment and the meaning of a result. Held credit pays a cheater what void credit paid it, which is nothing, so the escrow's bound is unchanged;
[held-credit](held-credit.md) has the ledger's side.

| Question | Options | Choice, and why |
|---|---|---|
| Does a reply without the evidence void credit? | As in 0.5.0; or it is silence too | Silence. Such a reply is unsigned, and an older copy of a directory sends one. That also removed the comparison of evidence ids at registration. The node stays paused, so its owner must either supply the evidence or forfeit |
| How many peers before the referee? | Two, or three attempts for a tile; or one | One. Each further draw was one more chance for a partner, and needed rules about whose audit is unpaid |
| Does a slow peer's pass count after the referee has the check? | No; or yes until the check is held | Yes. It was the only draw, and a tile's save would otherwise wait for a second replay |
| Does an unserved screen pause its subject? | After the peer's report; or after the referee's | The peer's; see the wrong guesses. For an exact check it is the referee's, since that replay takes minutes |
| A sampled statement of a node that is already absent | Open the check, which holds the escrow; drop it; or open it when the node returns | The last. A crash leaves many unmatched receipts, so the first would hold the escrow of most crashed and some drained nodes. The second lets a forger feign crashes |
| The last updates at the finish | From the log, for every node with recent work; or of the connected nodes | The connected ones. The log has no signed header, and a cheater can always drain. The header now travels in `Register`, which replaced a message and a wait |
| Where is an accuser's copy? | In its memory; pulled by the supervisor; on its disk, and stored by the referee | The last. A coordinator has no verifier code. The copy expires by steps, and no step is saved while no referee runs |
| An accusation that the lab loses in a crash | Reopen a check; or only replay the accuser's copy | Only replay it. The subject may have released that evidence, and would be held for good. The assignment's seed authenticates the task, so the accuser cannot invent a plan |
| Who is paid? | Only audits of sampled updates that the subject cannot have provoked; or every replayed hop | Every hop. Screens have no attestation, so paying them would pay for passing them unseen. Tiles and contributions compute no hop |

## Wrong guesses

- I first paused a subject only when the referee's screen had timed out too. Five forgers that served nothing then worked for four steps each, which cost 24 stages 0.058 nats (simulated; [suspect-waits](suspect-waits.md)). SILENT
- I let a paused node keep auditing. It then earned 42 credits in 20 steps while it refused its own check (simulated). Audits are work too.
- I dropped the rule that a party to a dispute cannot accuse. One false accuser then paused two aggregators in one round, since tiles are assigned before any result.
- The finish first waited for every open check of a connected node. A node with 20 stalled checks multiplied that wait. It now stops waiting for a node once one of its checks has failed on both of the referee's routes.
- I expected to keep the check of conflicting receipts from the step of a failover. An earlier supervisor can have released their evidence after a flag, and without a deadline that would hold an honest node for good. They are no longer checked, which leaves one step after each failover.

## Results

RESULTS
