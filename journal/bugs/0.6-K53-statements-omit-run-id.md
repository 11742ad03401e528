# K53: a receipt of the lost history was valid after a lossy restore

**Found by** a review of the known limits.

**How it showed.** It had never been tried. In a supervisor's harness, an honest node's receipt from before the restore opened a check, which that node could never answer.

**Cause.** Workers keep their keys across a restore, and the new lab leases the same batches at the same steps. Nothing that a worker signs for a microbatch named the run.

**Fix.** A lease has the run id, and every ticket, path link, receipt and grant of the microbatch repeats it. The hop rules refuse a mixture, and a supervisor ignores a consumed receipt of another id, as it does one with an invalid signature. The id is empty until the first lossy restore, so stored evidence and open checks stay valid. The other statements needed nothing: those of a round name its random id, an attestation names a statement and a secret seed, and only its own signer can submit a header or a forfeit.

**Tried first.** A signature over the run id and the body was rejected, since open checks and stored evidence would need the id of each earlier history. The token digest cannot carry it either, because it also names the tokens' blob.

**Cost.** Five statements and messages have one more field, of 2 bytes, or 10 after a lossy restore. It needs wire version 7.

**Test.** `tests/protocol/test_run_id.py`.
