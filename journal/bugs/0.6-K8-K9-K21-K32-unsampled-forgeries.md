# K8, K9, K21 and K32: a forgery is saved, and can be paid, until a check finds it (open)

**Found by** the design, and measured by the independent checks of 0.6.0. This round made no new attempt in code. It checked whether the promises leave room for one.

**K9, K21 and K32: no fix exists under sampling.** A false statement differs from a true one only in a hash, which only a replay compares. Whatever saves or pays an unreplayed true statement therefore does the same for a false one.
Excluding all of them needs `audit_rate = 1` and a wait for every replay, which at least doubles the swarm's compute; the requirement is to replay a sample. [The earlier file](K9-unsampled-forgeries.md) has the bounds.

- **K21** is a case of this. A worker could be made to prove that it *has* the newest weights, but it can have them and compute with older ones. Only the replay shows which it used.
- **K32** is too. Pay could wait for a replay of each update, or for ever. Voiding unreplayed credit would void 98% of the honest credit.

**K8: a forgery is saved between its alarm and its verdict.** A fix exists in principle, and was built twice: consumers that wait for a suspect, and a dispute that holds the commit.
[Neither kept forgeries out](../suspect-waits.md): 792 and 477 forged hops were saved, against 572 without any wait, because the later stages save an activation before a screen has seen it.
Leaving out a suspect's dependants without waiting acts at the same moment, so it has the same limit, and a false alarm would cost honest hops. That variant was not built.

**Tests.** These are expected failures: `test_consumers_wait_for_a_failed_screen_of_their_producer` (K8), `test_no_forged_hop_is_saved` and `test_no_forged_contribution_is_saved` (K9),
`test_gradient_with_a_falsely_new_version_is_not_saved` (K21), and `test_forged_update_before_an_honest_last_one_does_not_become_final` (K32).
