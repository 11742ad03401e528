# What a flag costs an account

## Problem

In 0.3.0 a flag excluded one key. Two of 40 simulated workers that worked for two steps, cheated and returned under a new key caused 19 flags.
The run saved 26% fewer tokens, and honest workers lost 2,700 credits, while the cheaters forfeited 370.

The opposite case was wrong too. 55 of 260 single bit flips in the weights exceeded the limit for a forgiven mismatch. An overturn reopened
the failed audit, so one corrupt update was flagged three times in 90 s.

## Options

| Option | Outcome |
|---|---|
| Exclude the account for good | Desktops have no error-correcting memory, so every bit flip would need the operator |
| Forgive two mismatches of any size, voiding the escrow | Only a flag removes a forgery from its neighbours' gradients and from the momentum, so each account could damage the model twice |
| Void the escrow of all the account's nodes | A sound machine would lose earned credit. Its own audits already deter its cheating |
| A deposit that a new account earns by replays before it is wired | Not built. At the start of a run all accounts are new, and later each join would wait for hours |
| Disconnect the account's other nodes | They could not answer their open audits, and would lose their escrow |
| **Suspend the account for the holding period, doubled for each incident** | It needs no new entry and no new constant |

The suspension is a function of the steps of the account's flags, so an overturn simply removes one and recomputes it. Four machines that
are flagged together are one incident, since only a flag after the end of a suspension starts another.

## Results

Simulated with the same 40 workers in 8 stages, for 160 s. The control has the same workers, all honest. The rounds and audits changed
in the same release, so only the number of flags is this change's alone.

| | Flags | Tokens, of the control's | Honest hops refused | Honest credit, against the control | Cheaters' void credit |
|---|---|---|---|---|---|
| 0.3.0, seed 1 | 19 | 74% | | -2,700 | 370 |
| Seed 1 | 2 | 85% | 106 | -1,390 | 47 |
| Seed 2 | 2 | 94% | 97 | -147 | 58 |

Two stages lose a fifth of their replicas for the rest of the run, which probably explains most of the remaining loss.

**The void credit alone is still less than what the others lose.** A cheater cannot forfeit more than it has earned. What it loses in addition is the
suspension: 72 hours are about 18,000 hops for each machine at 14 s a hop (projected), against the 5,400 hops that a flag cost the others in a
4,000-worker run ([credit-loss](credit-loss.md)). An attacker that wants no pay gets at most six incidents for each invite in five months.

## A final overturn

A flag closes its node's checks in the log. An overturn restores the escrow without the updates under those checks, since they never passed. A second
referee may still be replaying the same statement, so each flag names the length of the log at its assignment, and the leader drops one that predates an overturn.

## The rules of 0.6.0

A flag excludes its node, and **suspends** the account for `holding_steps`. A suspended account can add no node. Its other nodes
keep their credit and answer their checks, but lose all duties, unless their own invite is trusted. Each further incident doubles the
suspension, and flags during a suspension belong to the same incident. A flag that is logged together with a step also voids the node's credit for that step.

A fault in a computer's memory looks like cheating, so a volunteer has two ways back. One is to join with a new `--directory` after the
suspension; flagged nodes do not count against the invite's limit. The other is `swarmpipe volunteer appeal`, after which the operator decides:

```sh
swarmpipe admin appeals RUN
swarmpipe admin evidence RUN NODE    # repeats the replay on this machine
swarmpipe admin overturn RUN NODE    # or: admin answer RUN NODE TEXT
```

An overturn removes the incident and makes the void credit pending again, except that of the disputed updates, which `admin compensate --node` can pay.
It is final: work from before the flag is not checked again, and what was unsaved stays refused.

The store keeps a flag's evidence for `holding_steps`, and while an appeal from that time is open. Older evidence is deleted, oldest first, once it exceeds 64 GiB.
