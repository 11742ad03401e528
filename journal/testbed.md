# Testbed: processes, fault injection and collection

The testbed must run thousands of production processes on shared machines, inject faults that production code has no
switch for, and keep ground truth that does not come from the system under test. All figures are single measured runs
of `tiny` on two cores of a loaded 32-core machine. The rejected options were reasoned about, not built.

## Starting nodes

A separately started worker imports PyTorch and has about 220 MiB resident. Forking from a warmed, frozen server
shares most of that.

| Workers | PSS a worker | From launch to step 0 |
|---|---|---|
| 500, CPU-starved and almost idle | 17-18 MiB | 60 s (45 s until the last fork) |
| 96 in 24 stages | 17 MiB at step 0, 42 MiB after 60 s | 6.5 s |
| 16 in 4 stages, about 30,000 tokens/s | 46-64 MiB | not recorded |

The guess of 20 MiB holds only for an idle worker. In the busy one, 37 of the 55 MiB of private memory were the malloc
heap; the presumed content is the tensors of open hops and retained evidence, which no launcher can share.

The server is 150 lines and not `multiprocessing`'s, because it must report stopped children and own a process group.
It kills the group when its standard input closes. A control socket whose end stops the node would miss paused nodes.

## Delivering faults

| Option | Verdict |
|---|---|
| A control socket for each node | 4,000 descriptors in the launcher, and commands must be replayed to a restarted node |
| One file of the faults in force, and a signal | Chosen. A paused node gets the signal when it continues, and a restarted one reads the file |

- **Phases.** Polling event files would hit a phase tens of milliseconds late, which is longer than the commit. The
  node instead stops itself inside the phase, and the stop is the notification. The first version held the referee,
  which archives the same entries as a coordinator; it is now exempt.
- **Power cuts.** A journal of unsynced paths would need replay and compaction. A mode bit on the file is replaced
  together with the file by a later durable write, and needs neither.
- **Targets.** Fixing victims in the plan is simpler, but "a third of stage 4" is then wrong once workers have moved.
  Targets are selected when the event starts, in the order of a seeded hash, so that machines agree without talking.
- **SIGTERM.** Forwarding it as SIGINT would do nothing in a background shell, which ignores SIGINT; a test that
  sent SIGINT from such a shell ran to the end. Both signals now have handlers.

## Several machines

Each launcher could follow the log to learn step 0, the leader and the holders, but 250 launchers would each download
every stage record. A small read-only request, added to the coordinators by the testbed, replaces that.

Collecting 250 machines in 64 MiB leaves about 16 KiB a worker, against three events of over 100 bytes for each hop. So
each machine computes the report's totals from all its events, and only the checker's input is sampled, by batch id,
sequence or step. The strides are powers of two, so all machines' samples share the coarsest one. A coordinator's
archive is never sampled, and at full scale it can exceed any such limit alone.
