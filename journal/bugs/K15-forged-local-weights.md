# Passes on forged local weights are true statements (partly fixed)

**Found by** the design itself, which listed it as a limit.

**How it shows.** A forged update escapes sampling, and moves its node's local weights until it is saved. The checks of the later passes find nothing false.

**Failed attempt.** Workers kept the evidence of all unsaved updates, and an alarm opened a check of each. In 18 simulated runs, a node inflated one update, or replaced the tiles that no screen reads with a
pattern of rank one in one or four updates. The clipped offset raised no alarm in any run, so nobody was flagged. The change only added checks after false alarms, and was removed.

**Why no fix exists under sampling.** The only false statement is the update, and it is [unsampled](K9-unsampled-forgeries.md): a node that forges each one is first checked after 48 on average.
Checking an offset's terms along with a pass is only a higher sampling rate. One forgery acts for at most `max_staleness` + 1 steps, and the offset's norm is clipped.

**Uncompared tiles: fixed.** A signer kept the terms of only 32 of an offset's 960 tiles, which its hash selected. In ten trials of 10,000 such draws, the best one missed 213 to 272 equal tiles, which the signer
could forge without risk. It now keeps every tile, and the check's secret seed draws the 32, so a forged quarter of equal tiles passes one check in 10,000 (arithmetic). A tile that is forged to zero can be drawn too.
The supervisor's admission of a term selects this rule, so stored evidence keeps the earlier one, and no worker can choose it.

**A check compares only a sample: open.** An offset with a few forged tiles can pass one check. Comparing all tiles was tried in a simulation of `20b` with 3 stages of 8 new workers on 40 Mbps, for one emulated hour and one seed.
It downloads up to 3.3 GB for each offset. Audits timed out 39 times instead of 3, and 28.8% of the honest hops were unpaid instead of 0.3%. That breaks rule 1, so it was not adopted.
The forgery is clipped, and the same local weights follow from a forged update, which is sampled too.

**Cost.** A pass refers to the files of its terms, which therefore stay for up to five more steps. `plan` asks for about 5 GB more disk at `20b`.
No term is written twice, so the evidence of 36 hops of `tiny` with 168 tiles shrank from 2.0 MB to 0.57 MB.

**Test.** `tests/verification/test_offset_tiles.py`. `test_passes_on_forged_local_weights_convict_their_signer` and `test_every_check_finds_a_forged_tile_of_an_offset` in `tests/known_bugs/test_sampling_limits.py` are expected failures.
