# Link shaper

## Problem

Thousands of test nodes share machines, and each needs its own 40 Mbps uplink, delay and partitions. A node's loop
shares a core and the GIL with a compute thread, so its timers fire late. Machines' clocks differ.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Objection |
|---|---|
| A namespace with `tbf` and `netem` for each node | Needs root, and the test kernel has no `netem` |
| A proxy process | Doubles the sockets and the copies |
| Sleep for each fragment's duration | Each late wake-up is lost rate: 5 ms on a 3.3 ms fragment loses 60% |
| Stamp a delivery time and delay at the receiver | Needs an estimate of the clock offset |
| **Virtual send clock, delay at the sender** | Chosen |

The production scheduler, which also enforces a volunteer's cap, keeps the time at which the uplink becomes free.
Before each change to its queue it replays the interval since the last change, so fragments get the order and the
completion times of an ideal link. The shaper holds each write until its completion time plus the pair's delay.
Lateness therefore delays one delivery and never accumulates. With a simulated clock, timers that are 300 ms late leave
all completion times within 0.3%. It also needs only one scheduler wake-up for a 100 KB frame instead of seven.

The two ends exchange their settings in the hello. Three details follow from batching at the sender:

- A batch arrives after its last byte has left, so charging its whole download time would count the transfer twice.
  The downlink overlaps it with the sender's upload time, up to 50 ms.
- One queue for the downlink would put a heartbeat behind every sender's window, seconds with 100 senders. Real TCP backs
  off, so a short message waits for at most a 50 ms router queue.
- A partition holds bytes and retries with TCP's backoff instead of releasing them on healing. Otherwise the testbed
  would hide the slow recovery that the transport has to handle.

## Measured accuracy

`benchmarks/shaper_accuracy.py`, both processes on one core of a shared AMD EPYC virtual machine. Rates were within 3%
in every run. Delay depends on how soon the loop gets the GIL:

| Load in both processes | Change | 100 ms round trip | Dial and call, 300 ms |
|---|---|---|---|
| None, clocks one day apart | first version | +1.9% | +6.4% |
| Matrix products | first version | +1.4% | +12.0% |
| Pure Python | first version | **+33.7%** | +28.9% |
| Pure Python | GIL switch interval 1 ms instead of 5 | +10.2% | +19.0% |
| Pure Python | and P-256 instead of P-384 | +6.5% | +9.0% |

The loop gives up the GIL for each TLS call and each poll, and then waits one switch interval. A real worker pays that
too, so the shorter interval is set in `run_event_loop`, not in the testbed. Its cost to the compute thread was not
measured. The round trip moved between the last two rows without a relevant change, which shows the noise.

## Cost

A shaped 64 KB call costs 1.6-2.4 ms for both ends together on idle cores, against 0.24 ms unshaped. That looked like
a flaw in the shaper, but a bare timer wake-up costs 160 µs on this virtual machine and leaves the caches cold. With 60
endpoints keeping one core busy, the same call costs 0.30-0.45 ms. Large swarms are in the second regime.

## Results of 0.2.0

All are measured on an AMD EPYC virtual machine shared with other load, with Python 3.11.7, OpenSSL 3.0 and uvloop.

`python -m benchmarks.shaper_accuracy`: both processes on one core, one run a column. Cells are the error against the
setting: 100 ms round trip, and the rate less packet headers.

| | `--clock-offset-s 86400` | `--load matmul` | `--load python` |
|---|---|---|---|
| Upload at 40 Mbps, 1 and 100 connections | -0.6%, -0.6% | -0.7%, -0.6% | -0.9%, -0.9% |
| Upload at 2 and at 200 Mbps | -1.9%, -0.6% | -2.0%, -0.7% | -2.2%, -1.0% |
| Download at 20 Mbps, 1 and 20 connections | -0.3%, -0.4% | -0.6%, -0.7% | -0.8%, -0.8% |
| Round trip, 1 and 100 connections | +1.2%, +1.1% | +2.5%, +1.3% | +6.5%, +6.8% |
| `CONTROL` round trip on a full uplink | +4.2% | +7.4% | +9.7% |
| Dial and first call | +2.8% | +5.3% | +9.0% |
| First call after a partition of 1-20 s, median and maximum | 1.2 s, 3.3 s | 1.2 s, 3.3 s | 1.0 s, 3.4 s |

## What it models

The testbed's `ShapedLink` works below TLS. It models upload and download rates with 52 header bytes a packet, the delay
of each pair, the two round trips of a dial, and silent partitions with TCP's retransmission backoff. It sends no time
stamps, so it works between machines. It does not model loss, jitter, slow start or a relay's extra hop. In a one-way
partition the other direction keeps flowing, whereas TCP would stall after one window.
