# A storage proof does not show an fsync

**Found by** a review of the guarantees. No run has shown it.

**Cause.** A holder proves that it can produce a random leaf of the step. A modified worker can keep the step in memory or in the page cache, and still count as one of the three.

**Why no protocol can prove it.** Take two workers that differ only in whether they call `fsync`. Until a power cut, they hold the same bytes and can send the same
messages at the same times; the second only has to wait as long as an `fsync` takes. The lab sees nothing but messages, so any rule that accepts the first accepts the second. Timed
challenges can tell slow storage from fast, but memory is the faster one and can imitate the slower. Later challenges show possession again. Only trusted hardware on the
volunteers' machines, or a disk of the lab, avoids the argument.

**What changed.** The lab now has such a disk in every save: an available referee has synced the step before its commit ([K1](K1-latest-step-only-on-workers.md)). An honest holder
verifies its files before each report ([leads-9](leads-9-holder-without-snapshot.md)). A loss now needs an unavailable referee, and in addition that every replica with the step either
skipped its `fsync` and lost power, or is gone. A majority of the stage has reported the step, not only the three that were challenged.

**Test.** `tests/testbed/test_referee_copies.py` covers the referee's copy. Nothing can test the proof of an `fsync`.
