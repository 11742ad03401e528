# Strategies written from the description alone

The existing strategies were written with the defences, so they share their blind spots. This list was made from the
requirements and the design and reference pages only, before any source was read.

## The list

| # | Strategy | Sentence that suggested it | Aimed at |
|---|---|---|---|
| 1 | A first-stage replica reports a huge capacity, takes the window's leases and sends few of them | "First-stage replicas share the window by capacity"; it has no predecessors to report it | Rules 2, 3 |
| 2 | Report huge queueing times and round trips, or none | The window and the cutoff follow reports | Rules 2, 3 |
| 3 | Report a huge or tiny capacity in a later stage | Wiring and placement follow capacity | Rule 2 |
| 4 | Accumulate the weight gradient, and withhold the input gradient | The hop is paid whether or not earlier stages get a gradient; every earlier node sees its successor lose it | Rules 1, 3, 5 |
| 5 | Send all chunks but the last, to every successor | Only the last segment carries the receipt | Rule 3 |
| 6 | Send a notice for each microbatch at once | A notice causes a recomputation, and open passes are bounded | Rule 3 |
| 7 | Request a repair although the predecessor is alive | The substitute computes before the grant is extended | Rules 1, 3 |
| 8 | Refuse every unpaid duty | "Averaging, storage and screening earn nothing"; penalties "cost duties, never credit" | Rule 5 |
| 9 | Deliver just over half of each contribution, to changing aggregators | Half is paid in full; an omission counts against both sides | Rules 1, 3, 5 |
| 10 | Claim to hold every optimizer state | The tile goes "to a replica that reports holding it" | Promise 1, rule 4 |
| 11 | Publish, store and prove just within each deadline | Only missed deadlines are penalized | Rule 3 |
| 12 | Download weights and tiles from peers without end | Fetches get a third of an uplink | Rule 3 |
| 13 | Sign the oldest admissible version | "A local update has the version of its oldest hop" | Rule 3 |
| 14 | Announce a graceful exit and withdraw it, repeatedly | A drain moves optimizer state and wiring | Rule 3 |
| 15 | Report every neighbour as losing, and every tile as missing | Unwiring follows reports | Rule 1 |
| 16 | Work for one step, get flagged, and return under a new key | A flag discards the optimizer state of every dependent stage | Rule 3 |
| 17 | Make the first gradient chunk tiny and the others huge | All segments get the scale of the first | Rule 4 |
| 18 | Forward circuits, and drop those of under an eighth of the clients | The exclusion threshold | Rule 3 |
| 19 | Forge only the last updates of a run | The escrow is released at the end | Rule 5 |
