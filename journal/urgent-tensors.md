# Should tensors overtake a round when passes are short?

**Problem.** Tensors overtake a round's uploads only if a pass has chunks or slices (`has_long_passes`). Otherwise every hop waits behind the contribution, and all stages stall together.
In the shape of `busy_10000.toml`, tensors first gave 16 and 18% more goodput (simulated). `20b` already has that order, and the steps of `tiny` and `small` last a second. Of the presets, only `medium`, with steps of 15 s, is affected.

| Option | Assessment |
|---|---|
| Tensors first from a step interval of 10 s | A new constant. It changes only the priority, so neither the hops' share of the uplink nor a late contribution's share protects the round |
| Always | The simplest rule. With steps of a second, the save is on the critical path. Not measured |
| Whenever a step's measured uploads exceed a hop's duration | `tiny` on thin uplinks would alternate between the two orders. Not built |
| If `step_interval_s` exceeds `heartbeat_timeout_s`, with both protections and in `plan` | One property and no new constant: `benchmarks/alternatives/urgent_tensors.patch` |

Simulated at 3d4b637a with `python -m benchmarks.round_trip scenarios/emulated_medium.toml scenario.seed=N --duration-s 150`. Cells are seeds 2, 3 and 4. A run has only 4 to 10 steps of a tiny model.

| Uplink | Order | Tokens/s | Step, s | Round trip, 99%, s | Held-out loss |
|---|---|---|---|---|---|
| 40 Mbps | Rounds first | 103; 105; 106 | 15; 16; 15 | 15; 14; 14 | 2.72; 2.70; 2.79 |
| | The patch | **198; 197; 199** | 15; 15; 15 | 5; 7; 7 | 2.74; 2.68; 2.81 |
| 20 Mbps | Rounds first | 58; 63; 46 | **24; 25; 34** | 25; 26; 32 | 3.24; 3.24; 3.75 |
| | The patch | **208; 210; 153** | 29; 31; 37 | 9; 8; 7 | 3.48; 3.37; 3.72 |

**Decision: not adopted.** The goodput doubles while the save fits into its step, but these runs show no lower loss. Once the save sets the step, steps grow by 9 to 24%, and two of three losses were worse.
So early in a run the loss follows the steps and not the tokens, so this understates the patch. A run of `medium` with a thousand steps would decide it, and none was made.
