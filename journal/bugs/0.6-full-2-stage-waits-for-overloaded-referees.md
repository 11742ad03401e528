# After a partition, one stage waited 88 s for the referees (full-2)

**Found by** [the third run of 4,008 workers](../client-configuration.md).

**How it showed.** The step with a partition took 188 s instead of 109. 23 stages were prepared 83 to 92 s after the cutoff, and stage 14 after 172 s.

**Cause** (read from the lab's events). Seven of that stage's auditors had left, and ten other attempts were ended at once. All 17 replays went to the three referees, as did those of the other stages and the checks of 1,000 absent workers.
After 88 s, nine had no result. The stage probably waited because its open replays had over an eighth of its tiles, which gives an attempt the time of its bytes on a slow uplink.

**A wrong guess** was the wait for the timeout that [over 40% of faulty replicas cause](0.6-full-3-large-minority-forces-timeout.md). That is another bug: these replicas had lost their sessions, so nobody awaited them.

**Fix.** The replay of an auditor that leaves goes to another peer, whose number grows with the stage. That happens once, and only after a departure, which the subject cannot cause, so a forger gets no second draw by withholding.
The fixes of [full-1](0.6-full-1-partition-penalizes-honest-aggregators.md) end fewer attempts early.

**Result** (simulated, in the four runs of full-1). The referee got 1, 4, 13 and 12 replays of connected aggregators before, and none afterwards.
The simulator's referee serves two stages and is not overloaded, so **the wait of 88 s itself was not reproduced,** and its end at full size is not measured.

**Cost.** An auditor that stalls and then leaves delays a save by one more attempt.

**Test.** `test_replay_of_a_departed_auditor_goes_to_one_other_peer_and_then_to_the_referee` in `tests/coordinator/test_round_outages.py`.

**What remains.** A partition still delays a save by about `heartbeat_timeout_s`. [One worker that bridges a partition](replay-4-bridged-partition-slows-steps.md) still slows the steps (K71).
