# A foreign key among the release indices stopped the portal's copy and all publishing (r-store-7)

**Found by** an independent review of the fix of leads-5, by reading. A unit test confirmed it.

**How it showed.** With `releases/indices/notes.txt` in the store, `fetch_latest_index` failed.

**Cause.** The last listed key was taken for the latest index.

**Fix.** `list_index_keys` returns only keys of an index's form, for the portal and for publishing.

**Cost.** None.

**Test.** `tests/store/test_release_indices.py`.
