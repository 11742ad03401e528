# The seconds of a step in which no pass runs

**Problem.** A `20b` replica closes two local updates a step and loads its weights three times, and no pass can run meanwhile. That took 10 to 19 s of 160,
against a [roofline](step-costs.md#time) of about 2 s. Eight threads were hardly faster than one, so I blamed the interpreter lock.

**That guess was wrong.** Alone, a load took 1.7 s on eight threads and 4.8 s on one. The time went to queueing: the hash of a candidate step used the same Python threads,
and its tasks waited there for one lock. A local update that closed during a save then took 6.6 s instead of 0.4.

The table has two steps of `benchmarks/real_stage.py` for each row, on one Zen 4 virtual machine with 8 cores. The steps were cut to 20 s, so that a round overlaps the first update.

| Variant | Slower close, s | A load, s | Paused in each step, s | The hash, s |
|---|---|---|---|---|
| Before | 6.6, 6.6 | 1.5 to 1.9 | 12.1, 11.9 | 9.0, 7.8 |
| No Python threads: each kernel splits a tile's rows over the native pool | 1.1, 0.8 | 1.7 to 2.6 | 7.8, 8.4 | 4.8, 4.8 |
| Python threads with 8 tiles a task, the hash on its own thread, and no copy of the payloads | 1.2, 1.0 | 1.4 to 2.5 | 8.5, 6.2 | 7.4, 6.0 |
| **The same, with the offset computed during the load, and an update hashed during its encoding** | 1.3, 0.7 | 1.2 to 2.0 | 6.4, 5.1 | 6.8, 5.9 |

The native pool needs a barrier after each of a tile's six kernels, and a tile's rows move between the cores' caches. Its load used 8 core-seconds, and as much again for polling.
`benchmarks/alternatives/tile_rows.patch` has that variant. Passing the payloads without a copy gains about 0.15 s a load by itself.

## What remains

[Whole steps](step-costs.md#whole-steps-of-040) are still paused for two to three times the roofline, which counts only memory traffic. Arithmetic is the tighter bound on this machine: a step's five
operations take 15 core-seconds on one thread, and 21 when eight threads share the memory bus, which is 2.7 s. Loading beside the passes would hide the rest, but needs a second
copy of the weights, which is the memory of seven traces.

## The first cutoff

At full width, every replica's last update of step 1 arrived 1 to 11 s after the cutoff. A replica fixed its submit time when it learned of the cutoff, and had then measured nothing.
Step 1 therefore had half of its tokens, and step 2 the rest. A replica now corrects that time after each admission.
