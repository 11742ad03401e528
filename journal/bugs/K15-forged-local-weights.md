# Passes on forged local weights are true statements (open)

**Found by** the design itself, which listed it as a limit.

**How it shows.** A forged update escapes sampling, and moves its node's local weights until it is saved. The checks of the later passes find nothing false.

**Failed attempt.** Workers kept the evidence of all unsaved updates, and an alarm opened a check of each. In 18 simulated runs, a node inflated one update, or replaced the tiles that no screen reads with a
pattern of rank one in one or four updates. The clipped offset raised no alarm in any run, so nobody was flagged. The change only added checks after false alarms, and was removed.

**Why no fix exists under sampling.** The only false statement is the update, and it is [unsampled](K9-unsampled-forgeries.md): a node that forges each one is first checked after 48 on average.
Checking an offset's terms along with a pass is only a higher sampling rate. One forgery acts for at most `max_staleness` + 1 steps, and the offset's norm is clipped.

**Uncompared tiles.** A signer keeps the terms of only 32 of an offset's 960 tiles, which its hash selects. In ten trials of 10,000 such draws, the best one missed 213 to 272 equal tiles, which the signer
could forge without risk and without saving work. A fix exists, and was not built: keeping all terms adds up to 3.3 GB to the synced evidence of each `20b` update (eight terms of 417 MB, by arithmetic).
A seed from the supervisor would only lower the number of tries, since the signer can discard an offset.

**Test.** `test_passes_on_forged_local_weights_convict_their_signer` and `test_every_tile_of_an_offset_can_be_compared` in `tests/known_bugs/test_sampling_limits.py`, both expected failures.
