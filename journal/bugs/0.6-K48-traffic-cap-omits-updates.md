# The traffic cap omitted updates and retransmissions

**Found by** the developers, who had listed both as omissions (K48).

**How it showed.** A worker downloaded each 50 MB update whatever remained of its month. On a lossy link, the resent packets were in no count.

**Cause.** The launcher is another process than the worker, and had no meter. `WireCounter` saw only reads and writes.

**Fix.** The launcher counts its requests in `update_traffic.json`, which the worker adds to its own, and postpones a download that would pass 98% of the cap. `WireCounter` reads each socket's retransmitted bytes from the kernel, twice a second and at the close.
On loopback behind a token bucket that drops packets, it counted 1,561,500 bytes beside 12.7 MB of other traffic, and the kernel's `RetransSegs` gave the same figure (one run).

**Cost.** One `getsockopt` for each socket and poll. A worker whose month is spent gets no update until the next.

**Tests.** `test_update_counts_against_the_monthly_cap_and_waits_for_it` and `test_retransmissions_of_every_socket_are_counted_once`.

**What remains.** Retransmissions are not counted on Windows, where Python's sockets cannot read `SIO_TCP_INFO`. The macOS option was not run. No system reports the duplicates that a peer sends, and the installer's first download precedes the meter.
