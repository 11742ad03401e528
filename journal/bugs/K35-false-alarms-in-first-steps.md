# Screens raised many false alarms in the first steps (partly fixed)

**Found by** a benchmark of a calm swarm.

**How it showed.** `trust_calm.toml`, simulated with 6 replicas a stage for 8 steps, raised 87 alarms in seeds 1 to 5 and 13. Their disputes made 18% of the hops stale.

**Cause.** Screens and checks shared a replica's three task slots. While every node is new, checks fill them, so a third of the screens went to the referee. A replica also tries its own local weights
before an alarm, but the referee has none. In seeds 2 to 5, 10.4% of the referee's screens raised an alarm, and 1.3% of the replicas'.

**Fix.** Screens have three slots of their own. The same seeds raise 38 alarms, and 10% of the hops are stale.

**Open.** The other alarms come from honest local weights that differ from both the saved ones and the screener's. A screen with the subject's own offset would be exact, but was not built: it downloads
most of what a check does, so every true alarm would be that much later. A cutoff that waits 1 s for the verdict did not help in seed 3: 750 stale hops against 740. Ignoring early alarms would save early forgeries. [`warmup_steps = 20`](../screens.md#false-alarms-in-the-first-steps) removed them for seed 13.

**Cost.** A replica can have three screens beside its three checks.

**Test.** `test_open_checks_do_not_displace_a_screen_to_the_referee` in `tests/verification/test_screening.py`. The open part is an expected failure in `tests/known_bugs/test_honest_pay.py`.
