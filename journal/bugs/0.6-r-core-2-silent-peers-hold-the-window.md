# Repeated dials to silent peers kept a worker from publishing its tiles (r-core-2)

**Found by** an independent review of the fix of scale-3. It was shown on `TileSender` with a stub for the endpoint, and not on real processes.

**How it showed.** With an uplink of 10 Mbit/s, tiles of 600 kB and 12 silent aggregators, 40 publications to healthy peers took 172 s, which was beyond the round's timeout of 150 s. They took 31 s in 0.6.0, and 19 s without silent peers.

**Cause.** Each repeated dial held a part of the window for 3 s of every 11 s, with the priority of a contribution, and the dials now lasted for the whole round.

**Fix.** After the first two attempts, the sender dials outside the window, and reserves it again only with a connection. The same case then took 43 s (one run).

**Test.** `tests/worker/test_round_decisions.py::test_repeated_dial_to_a_silent_peer_holds_no_part_of_the_window`.
