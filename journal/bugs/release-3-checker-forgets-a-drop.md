# The testbed's checker reported a stale update that no weights held

**Found by** one run of `test_no_batch_repeats_within_an_epoch_under_faults` on real processes.

**How it showed.** A violation of promise 2: "the local weights of node 102 at step 6 hold an update of version=3".

**Cause.** That update waited for a full disk. The worker dropped it as stale, reloaded its weights, and submitted it 60 ms after the drop, when the disk had recovered.
A dropped update never enters the local weights, so the promise held. But the checker forgot a node's drops at each reload, and took the submission for a held update.

**Fix.** The checker forgets drops only when the process starts again. The submission stays, so that the supervisor refuses and counts the update.

**Cost.** None.

**Test.** `test_drop_of_an_update_outlasts_a_reload_of_the_weights` in `tests/testbed/test_checker_boundary.py`. The fault test is unchanged, and its failed run now checks clean.
