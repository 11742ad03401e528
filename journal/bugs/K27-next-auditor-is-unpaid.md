# A false report of withheld evidence leaves the next auditor unpaid (open)

**Found by** the [second review of the trust boundary](../trust-review.md#the-second-review).

**How it showed.** One auditor reports `withheld`. The next one replays the update and passes it, and earns nothing.

**Cause.** The supervisor gets the same messages as when a subject refuses its first auditor in the hope of a partner, so it pays neither.

**Failed attempts.** Each row ran 2,000 checks at one supervisor with 20 eligible auditors, twice: with one auditor that always lies, and with a subject that refuses its first auditor unless that is its partner.

| Rule | Liar: unpaid honest audits | Liar: checks at the referee | Refuser: audits paid to the partner | Refuser: checks at the referee |
|---|---|---|---|---|
| Present: the next auditor is unpaid | 110 | 0 | 98 | 0 |
| Pay the next auditor | 0 | 0 | 216 | 0 |
| Give the check to the referee | 5 | 110 | 97 | 1,903 |

Paying doubles [the gain of partners](K20-partner-auditors.md). The referee would get 5% of all audits from liars and as many from refusers, at no cost to either. That is the compute of eight desktops for 4,000 workers (arithmetic).
The replay must be done by a paid peer, an unpaid peer or the lab, and a fine for either party would hit an honest one. The present rule is the only one of the three that rewards no cheater and cannot overload the lab.

**Bound.** Liars and refusers can each leave about 5% of the honest audits unpaid. At `audit_rate = 0.02`, that is about 0.2% of the honest pay together (arithmetic).

**Test.** `test_auditor_is_paid_after_another_has_falsely_reported_withheld_evidence` in `tests/known_bugs/test_honest_pay.py`, an expected failure.
