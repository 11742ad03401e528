# Screens raised many false alarms in the first steps

**Found by** a benchmark of a calm swarm.

**How it showed.** `trust_calm.toml`, simulated with 6 replicas a stage for 8 steps, raised 87 alarms in seeds 1 to 5 and 13. Their disputes made 18% of the hops stale.

**Cause.** Screens and checks shared a replica's three task slots. While every node is new, checks fill them, so a third of the screens went to the referee. A replica also tries its own local weights
before an alarm, but the referee has none. In seeds 2 to 5, 10.4% of the referee's screens raised an alarm, and 1.3% of the replicas'.

**Fix.** Screens have three slots of their own. The same seeds raise 38 alarms, and 10% of the hops are stale.

The other alarms came from honest local weights that differ from both the saved ones and the screener's. In the first 12 steps, a screener therefore repeats a failed screen with the subject's own offset, which it verifies as a check does.
If that is invalid or takes over one step interval, the alarm stands. In a prototype without the timeout, seeds 13 and 3 raised 1 alarm instead of 15, and had no stale hop instead of 251.

**Failed attempts.** A timeout of half an interval left 9 alarms. A cutoff that waits 1 s for the verdict did not help in seed 3: 750 stale hops against 740.

**Cost.** A replica can have three screens beside its three checks. In those 12 steps, a true alarm is up to one interval later, and a true pass on distorted local weights raises none. The effect at `20b`, whose offsets may miss that timeout, is not measured.

**Test.** `test_open_checks_do_not_displace_a_screen_to_the_referee` in `tests/verification/test_screening.py`, and `tests/testbed/test_initial_screens.py`.
