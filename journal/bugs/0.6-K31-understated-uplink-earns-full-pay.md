# K31: a worker that understates its uplink earns full pay (open)

**Found by** the design of [thin uplinks](../thin-uplinks.md).

**Cause.** A contribution's bits follow its replica's own report, and pay ignores them.

**An idea that fails.** A replica could be paid for at most the hops that its reported uplink can carry. That needs no trust in the report, costs an honest thin uplink nothing, and would catch the test's report of one byte a second.
A liar would then report the lowest rate that its hops allow. `list_size_ratios` gives these shares of the bits (computed; the rule was not built):

| Share of the true uplink that hops take | An absurd rate | The lowest consistent rate | The true rate, and a false `hop_share` |
|---|---|---|---|
| 15% | 0.125 | 0.125 | 0.36 |
| 30% | 0.125 | 0.17 | 0.45 |

So the test would pass, and the bug would stay.

**Why no check of the report can work.** A worker can shape its link to the rate that it reports. It then sends the same packets as an honest volunteer with that uplink, so any rule pays both the same.
Only a price for bits removes the gain, and that lowers the pay of honest thin uplinks. The manual promises them the same pay, so that is a decision about the promise.

**Test.** `test_replica_with_the_usual_hops_and_a_false_report_sends_all_bits_or_earns_less`, an expected failure.
