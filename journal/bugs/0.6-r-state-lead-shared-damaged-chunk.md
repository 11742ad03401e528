# Every later stored state shared a damaged chunk

**Found by** an independent review of [the stored state](../stored-state.md), from reading the code.

**How it showed.** After one wrong byte in a full chunk of the ledger's index, every later state named that chunk. Each new process therefore rebuilt the index by a replay of the whole log, for the rest of the run.

**Cause.** The leader took a name in a listing for an intact object.

**Fix.** It reads each chunk that it would share, and writes the history again from the first lost one.

**Cost.** One read of the entries and the index for each state, in the background: a projected 9 GB every 7.5 hours after five months of `20b`.

**Test.** `test_next_state_shares_no_damaged_chunk` in `tests/runlog/test_stored_state.py`.
