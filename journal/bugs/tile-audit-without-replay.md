# An auditor could pass a tile or a contribution without replaying it

**Found by** a review of the source.

**How it showed.** An attestation with the hash of no data equalled the referee's witness for every true tile and contribution. An auditor that signed it unseen was
flagged only if the statement was forged and replayed again. The testbed's lazy auditor signs zeros, so no test noticed.

**Cause.** `verify_tile` and `verify_contribution` added nothing to the witness.

**Fix.** The witness of a tile hashes its step before quantization, and that of a contribution its sum before quantization. No message or download has either.

**Cost.** One hash of a tile in each replay. Evidence files of 0.4.0 keep their format.

**Test.** `test_tile_audit_blames_the_aggregator_or_the_contributor` in `tests/verification/test_verifier.py`. `tests/optimization/test_exact_aggregates.py` shows that
both values have the same bits with every build of the kernels.
