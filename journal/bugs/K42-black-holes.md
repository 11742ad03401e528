# Workers that drop every microbatch cost over 15% of the goodput

**Found by** the benchmarks.

**How it showed.** Seven such workers of 144 leave 64 tokens a second of 124 in the 19 steps of `strategies_deep.toml`, and 20% of the honest hops unpaid.

**Cause.** Most paths cross one of them, and the statistical test suspends them only after 6 to 13 steps.

**Failed attempt.** With the limit of a score at 4 instead of 9, and first suspensions of 32 steps instead of 10, the goodput was 99, or 80% (simulated, one run). That still misses 85%.
One step can add 4.05 to a score, so a single stall could then idle an honest worker for 32 steps. It was not kept.

A second attempt wired fewer senders to a node as its score rose, and none from a tenth of the limit on. The goodput was 98 of 120, or 82%, and the lowest honest credit fell from 166 to 28 (simulated, one run). With a slower decrease to one sender, it was 72. Neither was kept.

**Where the loss is.** Steps 2 to 6 saved 3 to 7 microbatches each, against 39 to 69 in the calm run (simulated, one run). Equal routing would leave 28% of them, so the
cheaters also attract most of the traffic: they report no load, and routers discount the microbatches that do not return. Their first suspensions end at step 16, and the last three steps collapse again.
Reaching 85% therefore needs both a reaction within about two steps, and a slow start after a suspension. Learning for each pair is too slow, since 42 pairs must each lose a microbatch from a window of 36 (arithmetic).

**Fix.** [A replica's share follows its deliveries](../delivery.md). The goodput is 91% of the calm run's, and 3.6% of the honest hops are unpaid, against a goal of 3%.

With the repairs of restarted replicas and of claims, 4.0% are unpaid (K28; simulated, one seed). Those do not address this cause: no honest replica knows that it was the last to hold a dropped microbatch.

**Test.** `tests/testbed/test_black_holes.py`. For the unpaid hops, `test_black_holes_leave_most_of_the_goodput_and_few_hops_unpaid` is an expected failure.
