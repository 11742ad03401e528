# pay-2: `admin compensate --all` paid a forger that a referee had convicted

**Found by** an independent test of checks, flags and pay.

**How it showed.** Saves waited for a third host while a referee convicted two forgers. The second verdict waited for the next step. `ledger unverified` listed that node like an honest absentee, `--all` recorded its 227 credits, and the payout gave it 32 of 100 dollars.

**Cause.** `NodesConvicted` changed only `RunState.convictions`, and most readers looked only at `flags`.

**Fix.** `RunState.sum_compensable_credit` is zero for a convicted node, and every command and page uses it. The leader refuses an entry that names such a node. The conviction suspends the account and frees the node's place in it, and `admin flags`, `ledger explain`, the dashboard and an appeal show it. A verdict that only the store has yet is covered by leads-12.

**Not chosen.** Voiding the escrow at the conviction would change the transfers of stored logs, and the step's own credit would still need the flag.

**Cost.** None. The replay of a stored log gives the same transfers.

**Test.** `tests/ledger/test_convictions.py`.

**What remains.** `admin overturn` needs the flag, because an overturn in the middle of the repeated round would repeat it again. It now names the step to wait for.
