# A referee uses about twice the memory that `plan` prints (open)

**Found by** an independent test of the lab's and the volunteer's commands.

**How it showed.** With `medium`, 2 stages, `vocabulary_size = 50257` and six workers with a memory cap near `doctor`'s estimate,
`plan` printed 2.0 GB. The referee's RssAnon peaked at 2.7, 3.8 and 4.4 GB in three runs of 150 s. With `small`, it peaked at
1.16 GB against 1.0 GB. In two runs, one worker also exited above `--max-memory-gb 1.0`, which `doctor` accepts (estimate: 976 MB).

**Cause.** From the code; no heap profile was taken. `planning/lab_requirements.py` counts 20 bytes for each parameter of the
largest stage. The referee admits replays up to `MAX_REPLAYED_PARAMETERS` and `TASK_SLOT_COUNT` for each urgency, so a smaller stage
has more concurrent replays, each with its own weights, traces and accumulator. The estimate also has no term for downloaded evidence.
Workers with a low cap leave their audits to the referee. The worker's excess was not analyzed.

**Fix.** None was attempted. Two options are untried: derive the estimate from the slot counts and `estimate_replay_bytes`, or limit
replays by the `byte_count` that `TaskReplayer.reserve_memory` ignores. The second changes when audits are deferred.

**Test.** `test_planned_referee_memory_covers_its_concurrent_replays` in `tests/known_bugs/test_memory_estimates.py` is an expected
failure. It compares `plan`'s estimate with that of the admitted replays, and measures no process. The worker's excess has no test.
