# K33 and K34: partners pay each other, and skipped duties keep full pay (open)

**Found by** the second review of the trust boundary. This round made no new attempt in code. The new ideas below fail by argument.

**K33, partners as auditors.** A subject has every value of its own replay, so it can compute any proof for its partner. Only a verifier of the lab excludes that, and [two attempts with the referee failed](K20-partner-auditors.md).
Hiding the subject from its auditor does not help: partners can compare the task's hashes. A third auditor would only lower the odds by another factor of 20, for half as many audits again.

**K33, the claimant.** It signs the same statements as an honest consumer of the same false activations, so [voiding its pay would allow framing](K30-grants-for-false-activations.md). No fix exists within rule 1.

**K34.** A rule could require each pass to use all of its worker's earlier updates. The skipper would then close one update a step, as an honest slow worker does, and save the same work.
Planted false screens would expose a screener that passes them unseen. It would then answer `deferred`, as an honest busy one does, and save the same work.
Each saving thus has a form that honest workers produce, and a fine for it would break rule 1. [Two prices for that work failed](K21-skipped-duties-keep-full-pay.md). The gain is at most 6% of the compute.

**Tests.** `test_partners_cannot_pass_each_others_forged_updates`, `test_claimant_is_not_paid_for_the_false_activations_of_its_unpaid_partner` and `test_worker_that_skips_local_updates_and_screens_loses_credit` are expected failures.
