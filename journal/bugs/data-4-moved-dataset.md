# data-4: a moved dataset was still read at its old location

**Found by.** An independent test of datasets and exports.

**How it showed.** After `admin update` named another URL, 126 requests in 30 s went to the old one, and none to the new
one.

**Cause.** `Mixture.open_dataset` cached datasets by digest alone.

**Fix.** The key is the location and the digest.

**Cost.** None.

**Test.** `tests/data/test_mixture.py`: `test_moved_dataset_is_read_at_its_new_location`.
