# Which machines count against an account

## Problem

`--max-nodes` counted every node that an account ever had. In a trial of 0.5.0, four starts of a worker without a persistent directory used up an
account, and revoking its invite freed nothing. The limit exists so that one identity cannot hold many slots of a stage, or abandon a sampled audit and return under a new key.

## Options

None was timed; they differ in what they allow.

| A node counts while | Fault |
|---|---|
| It is connected | No supervisor sees the other stages, and the log has no sessions. A forger frees its slot by leaving with its check open |
| It is not removed, and a fifth join removes the stalest | A machine that is switched off for a holiday loses its key for good, silently |
| It worked recently, checked only at admission | The limit becomes a rate: add four nodes a day, and then start them all |
| **It has an open check, or joined or worked in the last day; checked at admission, registration and each step** | Chosen |

The chosen rule is a function of the log, so it needs no entry and survives a failover. Nodes that return together can exceed the limit for one step, after which the
youngest are dismissed. Accounts with no more nodes than their limit skip the scan.

`remove-machine` frees a slot at once. It accepts the invite, since the volunteer who needs it has lost every key. An account can remove 100 machines, which bounds its entries in the log.

## Wrong guess

I first treated a removal as a revocation. A revocation is the operator's decision and lifts the penalties that the node put on its account, so a volunteer could have lifted their own.
