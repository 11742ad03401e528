# Evidence above 64 MiB was synced only once it was sampled

**Found by** the design itself, which listed it as a limit.

**How it showed.** Projected: one crash in 4,000 at `20b` voided the escrow.

**Cause.** The limit saved disk writes.

**Fix.** The evidence of every update is written and synced before its submission.

**Cost.** About 360 GB more writes a day at `20b` (projected, [verification-chain.md](../verification-chain.md#crashes)), so an SSD rated for 600 TB lasts under 4 years instead of 20. For a bundle of 320 MiB, which is that amount at two updates a step, three trials on a virtual disk took 0.16 to 0.44 s to write it, on the compute thread, and 0.11 to 0.21 s to sync it. The effect on a `20b` stage's rate is not measured.

**Test.** `test_evidence_of_a_large_stage_survives_a_power_cut_before_its_sample_is_known`.
