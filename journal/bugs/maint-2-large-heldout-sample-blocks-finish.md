# maint-2: a too large `heldout_token_count` could not be corrected

- **Finder:** the tester of the operator's tools.
- **Symptom:** after `admin update` to 1,000,000,000 tokens and back to 32,768, no held-out loss was measured, and `admin finish` waited for one.
- **Cause:** the referee read the key only between evaluations, and nothing could interrupt its evaluation thread.
- **Fix:** a change of the key cancels the running evaluation, and the thread stops at the next microbatch.
- **Not chosen:** a limit at the split's size would change the losses of stored runs that repeat a small split, and a large split would still block.
- **Tests:** `tests/testbed/test_heldout_correction.py` and `tests/referee/test_evaluation_cancellation.py`.
- **Cost:** the cancelled evaluation's compute is lost. Another referee completes its current group of sequences, which has at most 2 GiB of
  activations. `admin update` is still refused once training has ended, so the correction must precede that.
