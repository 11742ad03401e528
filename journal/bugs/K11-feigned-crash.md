# A feigned crash or an absence excused a forged pass

**Found by** the design itself, which listed it as a limit, and shown on real processes by an independent test of flags.

**How it showed.** After an auditor had failed one of its passes, a forger restarted without its evidence. It was not flagged, and 153 forged hops became final.

**Cause.** The check of a single pass relied on evidence in memory, so every restart had to cancel it. An absence cancelled it too, and the hop was then paid as verified.

**Fix.** A worker syncs the evidence of a pass before it sends the receipt, and keeps it through restarts for as long as a check can open. The check of a submitted pass
keeps its update's evidence. [Tiles and contributions](K11-feigned-crash-in-a-round.md) follow the same rule:

| The subject | Result |
|---|---|
| Is connected, and lacks the evidence | Its escrow expires |
| Stays away after an auditor has failed the statement | It is [flagged from the auditor's copy](checks-3-false-accusation-voids-escrow.md) |
| Stays away from a pass that its update's admission sampled | That update is `unverified`, and needs a review |
| Stays away from another single pass | No credit is void |

On real processes, the case above now left no forged hop final, in two of two runs.

**Failed attempts.** The first version refused a node that returned without the evidence, and then excused it as absent. The second ended the excuse at that refusal, and
[voided honest pay](checks-1-refused-copy-voids-escrow.md).

**What remains.**

- Missing evidence proves nothing, so no flag follows.
- A key that leaves for good before any replay keeps its other hops. The lab sees the same messages as from an honest node that crashes and never returns, so any fine would hit both.
  Forging an update still loses money on average, because no absence excuses a sampled update.
- A restore or a forced finish cancels the undisputed check of an absent node's pass. A restart excuses an unsubmitted pass from before its supervisor's start, since the previous one may have released the evidence.

**Cost.**

- One durable write in each pass, on the compute thread: 3.4 ms for 20 kB and 13 ms for 4 MB on a virtual disk. Six `tiny` workers on four cores saved 71,000 tokens a second instead of 92,000 (one run of 25 s each).
  The effect on `20b`, whose hops take about 10 s, is not measured. An update's file refers to the blobs in the files of its passes, and does not repeat them.
- A worker with a full disk computes no pass.
- An honest node that never returns can lose one update, which the operator can compensate.
- An older copy of a directory could be asked for the original's last passes. It is therefore refused for up to `max_staleness` + 3 steps, if the supervisor knows of a receipt or a latest update that it lacks.
  Otherwise it starts, and [exits at such a check](checks-4-accepted-older-copy.md).

**Test.** `test_no_restart_excuses_the_evidence_of_a_paid_pass` and `test_absence_voids_only_the_update_whose_sampled_pass_was_never_served` in `tests/verification/test_routine_checks.py`,
`test_no_crash_excuses_the_evidence_of_an_unsubmitted_pass` in `tests/verification/test_edges.py`, and `tests/testbed/test_pass_evidence_cases.py`.
`tests/known_bugs/test_unserved_checks.py` shows what remains.
