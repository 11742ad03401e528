# A restored lab penalized an honest worker that its log lacked

**Found by** an independent test of the operator's tools.

**How it showed.** The worker rejoined under another node id, and got a `proven` offense: "update ... is not one of node 106".

**Cause.** It offered its latest update for the final audit, although it had signed that under its former id.

**Fix.** A worker offers only an update of its current id. The restore no longer says that it needs an empty directory.

**Cost.** None.

**Test.** `tests/worker/test_former_node_id.py`.
