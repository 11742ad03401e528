# One process for each identity

## Problem

Update sequence numbers started at `incarnation << 32`, and the incarnation was a counter in the worker's directory. A
black-box check showed both consequences. Two copies of a directory superseded each other's connections without end and
voided each other's credit. A directory restored from a backup reused sequence numbers that the log had resolved, so the
supervisor dropped every update without a word.

## Options

| Option | Verdict |
|---|---|
| Refuse the second `Register` | Too late. The transport closes a node's older connections when a new session presents its certificate, at the coordinator and at the relay. The original is disconnected before `Register` is read. |
| Let the oldest process win after a grace period | Delays every ordinary restart, and still disturbs the original. |
| Wall-clock time as the incarnation | Fixes the restore, but not the copy, and makes pay depend on a clock. |
| Judge liveness by the last heartbeat | A heartbeat of a killed process can still be in flight, and the supervisor shifts `heard_time` after its own stalls. Both would refuse an honest restart. |
| **A signed request over an anonymous connection, and a round trip to the old process** | Chosen. |

These were rejected by reading the code, not by measurement.

## Design

A restarting worker asks its supervisor for an incarnation before it uses its certificate. If the supervisor has a
connection to that node, it calls it. A reply proves that a process is alive after the request began, and the newcomer
is refused. Otherwise the grant exceeds the directory's counter, every incarnation that the supervisor has seen, the one
in the log's resolved sequence, and is at least the saved step, which covers a failover before the node's first save.
A superseded process is refused when it next registers, so a sleeping laptop cannot come back as a second copy.

The cost is one more TLS handshake at each restart, and 3 s if the old connection is silently dead. Measured in the
check: the copy exited with an error, and the original earned 124 credit in the next 15 s with none void.

`volunteer ledger` and `volunteer appeal` use signed anonymous requests for the same reason: a command beside a running
worker must not present its certificate. It also makes them work for a flagged node, which has no session. An appeal is
a log entry, so it survives what the ledger survives; one open appeal for each node bounds what a volunteer can append.

## Limit

Just after a failover, before the original has registered again, a copy wins. The identity still runs once, but the
original's open audits then lack their evidence.
