# Several referees

## The problem

One referee replayed every dispute and recheck, evaluated the held-out loss and stored all stages: 634 GB of disk and 2.5 GB
of downloads a step at `20b` (projected by `plan`). Its verdicts run on one thread. While it was down, no cheater was flagged,
nothing watched the loss, an old step could not be rolled back to, and a run could not finish. Its disk held the only copy
of each flag's evidence.

## The design

| Question | Choice | Rejected, by argument and not by measurement |
|---|---|---|
| Who stores a stage | Two owners, a function of the stage count and the number of referees (`assign_stages`). An added referee takes runs of stages from the most loaded ones, and at most one copy of each | Rendezvous hashing is uneven with 24 stages. A ring of equal ranges moves nearly every stage at an addition, and can move both copies |
| Who is a referee | Those of `run.json`, then those of `RefereeAdded` entries. A new one requests its entry at its first start | An entry from the operator's command would give stages to a process that may never start |
| Who gets a task | Each supervisor process polls the referees twice a second, and selects the owner that is current and less loaded. A retry goes to the other owner | A primary and a standby leave one idle when a stage has a burst of disputes. Liveness in the log would put the leader on the path of each takeover |
| What the audit state machine sees | One verifier, `REFEREE_ID`. The loss of a referee is the existing event `referee_restarted`, for its tasks only | Sending the assignment again below the state machine keeps the old deadline, so the holder would be blamed for the lost time |
| Who evaluates | The first available referee drives it. Each range of stages runs at a referee that holds it, and fp32 activations pass through the driver in parts of 4 MiB | Activations in one frame: 193 MB at `20b`, and the frame limit also applies to workers' connections |
| Who scores | The same referee, since path scores need all losses together. A takeover empties their window, as a restart does | |

Both owners follow every step, so a takeover downloads nothing. The price is a second download of each published update,
partly served by the other owner. The loss and the norms have the same bits however the stages are split (`tests/referee`).

A report from a referee that was taken over is dropped. A frozen referee wakes with expired deadlines, and would
report that honest holders did not answer. Its flags still count, because they have evidence. Two referees can then convict
one node with different files; only the file that the log names is served and copied.

An owner copies the retained steps that it lacks from any referee that has them, at its start, after an outage and whenever
a referee appears. That one mechanism serves an addition, a replaced disk and a long outage. A former owner keeps following
its stage, and serves its tasks if no owner is current, until both owners list every retained step of its copy. Only then
does it delete the stage. Adding three referees at once therefore loses no step, although it can replace both owners.

## Measured

`python -m benchmarks.referees`, three alternating runs each, with all processes on two cores of a busy machine. Six real
workers in two stages share one account, so referees do every audit and tile check, at `audit_rate = 0.2`. Each replay sleeps
for 13 times its CPU time, which stands for a referee on its own slow machine; two cores cannot show a real speedup. After
48 s, the first referee is killed.

| Referees | Audits passed a second | Time to a verdict, median | p99 | Open audits at 24 s, then at 48 s |
|---|---|---|---|---|
| 1 | 0.50, 0.54, 0.50 | 13.7, 21.8, 19.3 s | 21, 30, 33 s | 9 to 30, 22 to 39, 25 to 55 |
| 2 | 1.04, 1.17, 1.21 | 9.2, 9.7, 11.4 s | 22, 15, 20 s | 7 to 20, 9 to 16, 17 to 20 |
| 4 | 1.54, 1.83, 1.00 | 6.1, 8.3, 6.0 s | 10, 14, 16 s | 12 to 14, 14 to 13, 11 to 14 |

The load is about three times one referee's capacity, so two are still saturated, and four are not. Without the sleep, four
referees took 4.1 s a verdict in one run, mostly to download evidence over 3 Mbps uplinks. Times count only the audits that passed,
which flatters the saturated rows.

| After the kill | 2 referees | 4 referees |
|---|---|---|
| The next held-out loss | 0.8, 0.6, 0.6 s | 1.3, 0.8, 0.6 s |
| Open audits 16 s later | 34, 30, 33 | 15, 15, 19 |
| Last pass, within those 16 s, of an audit that was open at the kill | saturated | 9.6, 13.8, 14.3 s |
| Audits that voided credit | 0 | 0 |

In one run of `scenarios/stress/referees.toml`, without any sleep, another referee noticed a kill after 0.15 s and a freeze after 4.4 s. A cheater
that began during the freeze was flagged within 4.8 s, and each flag's evidence ended at both owners. No promise was violated.

The first attempt audited every update and slept less. Two referees then passed only 2.5 audits a second against 1.8: the
two cores were full, so it measured the machine.

## Limits

- With two referees, each stores everything. At `20b`, each of 4 stores 12 stages, and each of 8 stores 6.
- A stage's tasks use only its two owners, and wait if both are down. A lost referee's stages have one copy until it is replaced;
  no referee can be removed.
- Evidence is copied after its flag commits, so a disk that is lost in between takes the only copy.
- Node ids allow 9 referees. Several referees have not run with real `20b` stages.
