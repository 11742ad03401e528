# A referee uses about twice the memory that `plan` prints

**Found by** an independent test of the lab's and the volunteer's commands.

**How it showed.** With `medium`, 2 stages, `vocabulary_size = 50257` and six workers with a memory cap near `doctor`'s estimate,
`plan` printed 2.0 GB. The referee's RssAnon peaked at 2.7, 3.8 and 4.4 GB in three runs of 150 s. With `small`, it peaked at
1.16 GB against 1.0 GB. In two runs, one worker also exited above `--max-memory-gb 1.0`, which `doctor` accepts (estimate: 976 MB).

**Cause.** From the code; no heap profile was taken. `planning/lab_requirements.py` counts 20 bytes for each parameter of the
largest stage. The referee admits replays up to `MAX_REPLAYED_PARAMETERS` and `TASK_SLOT_COUNT` for each urgency, so a smaller stage
has more concurrent replays, each with its own weights, traces and accumulator. The estimate also has no term for downloaded evidence.
Workers with a low cap leave their audits to the referee. The worker's excess was not analyzed.

**Fix.** `verification/memory.py` has one estimate of a replay, from which the referee takes its number of concurrent replays and `plan` its figure. All replays share one thread,
so more of them only cost memory. In the same setting, the referee peaked at 3.13 GB before, against a planned 2.0, and at 1.75 GB afterwards, against 2.5 (measured, one run each).

The first guess for the worker was the last stage's logits, 103 MB, which the estimate did omit. With them it rose to 1.08 GB, and a worker still exited at a cap of 1.1 GB.
`tracemalloc` then showed 790 MB in use at an RssAnon of 965 MB, and `malloc_trim` returned 40 to 180 MB. A worker above its cap now frees such memory before it measures again.

A machine of 16 GB cannot hold a `bf16` replica of `20b` (11.6 GB) and a replay (9.4 GB), whatever is reserved. It declines those audits, and `plan` and `doctor` now print the memory that they need.

**Test.** `tests/planning/test_real_run.py` compares the traffic, memory and disk of real processes with the estimates. It uses `small`, so no test repeats the case above.
