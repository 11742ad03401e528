# Every flag precedes the step

**Problem.** 0.6.0 [repeated a step's rounds at most once](late-flags.md), and logged further verdicts after the commit. A ready step also ignored the verdicts that were announced after it became ready.
So steps applied work that the lab knew to be false: 14 of 23 under steady flags, and 2 of 41 at 15 flags an hour (simulated, below).

**Choice.** The leader logs every verdict as a flag at once, and a step waits for every announced verdict. Each flag abandons the rounds that depend on its node, and a new `RoundsRepeated` starts them again.
The commit rule already refuses a record that depends on a flagged node, so exclusion needs no further rule. `NodesConvicted` and `late_flags` are only read from old logs.

A repetition's id used to be its round's with one bit flipped, which would give a third attempt the id, and so the audit seeds, of the first. The last four bytes now count the attempts, and a contribution is valid in all that share the rest.

## Options under steady flags

Simulated: `benchmarks/simulate.py scenario scenarios/steady_flags.toml` with seeds 1 to 3, 150 s each. The first two steps precede most flags. Without forgers, 0.6.0 saves 8 or 9 steps.

| Option | Steps | Tokens/s | Longest gap, s | Restarted rounds | Saved forged hops |
|---|---|---|---|---|---|
| 0.6.0 | 8, 7, 8 | 397, 388, 413 | 26, 26, 22 | 14, 13, 14 | 152, 107, 170 |
| The code before this change, seed 1 | 7 | 397 | 32 | 13 | 160 |
| **Chosen:** every flag repeats, and a step waits for every verdict | 4, 4, 3 | 278, 188, 122 | 49, 50, 89 | 55, 37, 40 | 55, 11, 2 |
| A repetition also omits the nodes with an open dispute (`benchmarks/alternatives/omit_disputed_work.patch`) | 4, 3, 3 | 236, 144, 122 | 57, 94, 89 | 21, 16, 17 | 31, 9, 2 |
| The chosen one, but a step waits only for verdicts on nodes that it uses; seed 1 | 4 | 278 | 49 | 55 | 55 |
| Both of these | 4, 5, 5 | 236, 245, 210 | 57, 53, 53 | 21, 21, 18 | 31, 38, 9 |

**Exclusion costs half of the steps and half of the goodput there, and no option that was tried keeps the goal of 80% of the calm steps.** A flag comes about every 3 s, and a repetition that only subtracts takes 4 to 8 s.
A flag excludes all work of its node, even what was honest at the cutoff, so a step is saved only if no verdict on a node that it uses arrives during a whole repetition.

**A wrong guess:** that omitting the disputed nodes would be enough, because a replay outlasts a repetition. Here a verdict follows its accusation by about 3 s, so it does not. And the flag of an omitted node still discards its stage's optimizer state, which repeats that stage once.
The last row is the best, but by less than the seeds differ. It lets a false accusation make valid updates stale, and `check` would need each step's inputs to judge a verdict's time. It is the next thing to try if timed flags become a problem, since a replay of `20b` does outlast a repetition.

A step also waits while a verdict's evidence is stored. In seed 1 that took a median of 4.9 s, against 2.4 s in 0.6.0. The cause is the fix of [store-4](bugs/0.6-store-4-evidence-without-weights.md): for each step that the replay has read, the referee lists the store and asks for the files' sizes, which took 1.4 to 4.2 s there.
Those requests now run concurrently with each other and with the verdict's write. The median is 3.7 s and the maximum 3.7 instead of 7.3 (simulated, seeds 1 and 2), which saves no more steps: 3 and 4, against 4 and 4.
The remaining round trip stays, because evidence that is stored before its weights could be flagged without them.

Not built: delaying the referee's replays until the commit. It would keep the steps, but only by not looking at work that a peer has already found false.

## At 15 flags an hour

Simulated: `scenarios/hourly_flags.toml`, with 3 stages of 24 replicas, the costs of `20b`, and 13 forgers in 3,750 s. Seed 2 also drew other starting times.

| Seeds 1 and 2 | Steps | Tokens/s | Longest gap, s | Restarted rounds | Honest hops unpaid, % | Steps with late flags |
|---|---|---|---|---|---|---|
| 0.6.0 | 21, 20 | 3,166, 3,053 | 261, 245 | 11, 15 | 1.9, 1.8 | 0, 2 |
| Chosen | 21, 19 | 3,180, 3,035 | 277, 355 | 17, 29 | 2.9, 3.3 | 0, 0 |

That is one step of 41, and no change in goodput that two seeds can show. More honest hops are unpaid. The probable reason is that a second flag gets no wait of its own for repeated passes. The comparison includes other fixes since 0.6.0.

## What remains

- Cheaters can time their verdicts. Each further repetition costs them one node and its pending credit, and delays the save by about 25 s at the client's size. 120 nodes would stop saves for about 50 minutes, once (projected).
- A verdict is ordered against a step by the leader's last read of the store. One that is announced and stored between that read and the append follows the step.
- A verdict whose evidence is lost, and that no replay can repeat, [flags nobody](bugs/0.6-leads-12-referee-crash-saves-forgery.md).
