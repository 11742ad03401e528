# A feigned crash excused the forged pass of a paid hop

**Found by** the design itself, which listed it as a limit, and shown on real processes by an independent test of flags.

**How it showed.** After an auditor had failed one of its passes, a forger restarted without its evidence. It was not flagged, and 153 forged hops became final.

**Cause.** The check of a single pass relied on evidence in memory, so every restart cancelled it. The same data was on disk with the pass's update, but the
worker deleted that once the update was not sampled.

**Fix.** The check of a submitted pass now keeps its update's evidence, which [is synced](K25-large-evidence-is-synced-late.md) before the submission. A node
that returns without it loses its escrow, and the check waits `audit_deadline_s` for an absent one. This is a partial fix. A node that stays away that long, or
until the run ends, keeps its pay, since honest nodes that never return would otherwise lose theirs about four times as often (arithmetic, for updates of six
hops). Tiles, contributions and unsubmitted passes keep the excuse.

The first version refused the registration of a node that lacked the evidence, and then excused it as absent, so the forger was still paid. Such a refusal now
ends the excuse.

**Cost.** A worker keeps the evidence of a whole update during such a check. The referee keeps the steps of an absent node's check until its deadline.

**Test.** `test_no_restart_excuses_the_evidence_of_a_paid_pass` in `tests/verification/test_routine_checks.py`.
