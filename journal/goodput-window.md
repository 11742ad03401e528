# The goodput that the dashboard shows

**Problem.** After a stall of 25 to 40 s, the dashboard showed 226,000 tokens/s for a swarm of 30,000, and after a pause of 11 s it showed 23,000 for 55,000 (measured on 0.5.0).

The window of 8 steps restarted after a stall. The round that ends a stall was cut off before it, so the stall's work arrives in the next step. That step was
divided by its own short duration: the window had the tokens of a time that it excluded. A pause below the 15 s of a stall was not excluded at all.

| Option | Why not |
|---|---|
| Exclude nothing | True, but one night's pause shows nearly 0 for 8 steps, and raises the goodput alert |
| The median, or a trimmed mean, of the steps' rates | It hides a stall in every fourth step, which halves the real goodput |
| **Omit an interruption with the `max_staleness` steps after it** | Chosen |

Work is stale after `max_staleness` steps, so no later step can have a backlog. The window keeps the steps before the interruption, so the figure never rests on
one step. A pause is known from the log instead of from its length. A stall within 8 steps of another counts in full, with its backlog: stalls in every fourth step
show half of the calm goodput in `test_goodput_counts_repeated_stalls`, which is their true mean.

The loss chart had a similar rule: it scaled only by the steps that no rollback had abandoned, to hide a divergence. After a rollback to step 0, that left two
points. Abandoned steps can now lower the axis, but not raise it.
