# u-operator-1: a damaged `run.secret` of a referee flagged every honest worker

**Found by** an independent test of the operator's tools.

**How it showed.** One bit of the referee's `run.secret` flipped. Within 25 s of its restart, all six workers were flagged for an "invalid signature of node 0". `admin evidence` confirmed the flags, and `check` passed. With a coordinator's file damaged, saving stopped without a named cause.

**Cause.** The key that signs grants is derived from that file, which has no checksum. No process compared it with the public key in the log. The evidence has the referee's key, so each replay repeated the mistake.

**Fix.** A coordinator, a referee and a supervisor host compare the two once they have the whole log, and exit with the remedy. If the key in a flag's evidence is not in the log, `admin evidence` and `check` replay it again with the log's keys, and a verdict that changes proves nothing.

**Wrong guess.** One replay with the log's keys added is not enough. The evidence has only the workers' keys that the referee had used, so the replay failed later, on an "unknown signer", and still confirmed five of six flags. Refusing every foreign key would refute true flags from before a restore by an earlier release.

**Cost.** None. No format changes.

**Test.** `tests/cli/test_damaged_secret.py`, `tests/verification/test_evidence_keys.py`.

**What remains.** `admin replay` has no log, so it trusts the file's key. A secret that is damaged before a run's first start, or before `admin upgrade`, can become the log's.
