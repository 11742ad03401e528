# A false report of withheld evidence leaves the next auditor unpaid (partly fixed)

**Found by** the [second review of the trust boundary](../trust-review.md#the-second-review).

**How it showed.** One auditor reports `withheld`. The next one replays the update and passes it, and earns nothing.

**Cause.** The supervisor gets the same messages as when a subject refuses its first auditor in the hope of a partner, so it paid neither.

**Fix.** The supervisor counts such reports of the latest 256 steps for both parties. The next auditor is paid unless more of them name the subject than the reporter has sent.
In 2,000 checks among 21 replicas, one liar then left 0 audits unpaid instead of 90, and two liars 0 instead of 191. The partner of a subject that refused all other auditors was paid for 105 audits as before, against 219 if every next auditor is paid.

**What remains.** Several liars that report only one subject look like a subject that refuses them: two left 201 of its 2,000 audits unpaid. The honest auditors of a subject that does refuse stay unpaid.

**Cost.** A subject gets as many paid second draws as its auditor has sent reports, and at least one after each failover, which resets the counts.

**Failed attempts.** Each row ran 2,000 checks at one supervisor with 20 eligible auditors, twice: with one auditor that always lies, and with a subject that refuses its first auditor unless that is its partner.

| Rule | Liar: unpaid honest audits | Liar: checks at the referee | Refuser: audits paid to the partner | Refuser: checks at the referee |
|---|---|---|---|---|
| The next auditor is unpaid | 110 | 0 | 98 | 0 |
| Pay the next auditor | 0 | 0 | 216 | 0 |
| Give the check to the referee | 5 | 110 | 97 | 1,903 |

Paying doubles [the gain of partners](K20-partner-auditors.md). The referee would get 5% of all audits from liars and as many from refusers, at no cost to either. That is the compute of eight desktops for 4,000 workers (arithmetic).
The replay must be done by a paid peer, an unpaid peer or the lab, and a fine for either party would hit an honest one. The first rule is the only one of the three that rewards no cheater and cannot overload the lab.

**Bound.** Liars and refusers can each leave at most about 5% of the honest audits unpaid. At `audit_rate = 0.02`, that is about 0.2% of the honest pay together (arithmetic).

**Test.** `tests/verification/test_audit_pay.py`. What remains is in `tests/known_bugs/test_honest_pay.py`.
The test of 0.4.0, in which one refusal leaves the next auditor unpaid, is an expected failure in `tests/known_bugs/test_ambiguous_inputs.py`. Its messages equal those of one false report, so no rule passes both tests.
