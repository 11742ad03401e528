# The first swarm at full width

**Problem.** No swarm of `20b`-width stages had ever run. Two runs on 15 machines (4 virtual cores and 16 GiB a worker,
40 Mbps) found faults that the emulation had not, because it scales transfer times but not byte limits, memory or the referee's work.

## Run 1: two blocks in the middle stage, default bits

It saved 8 steps in 1,100 s, and the training loss fell from 11.0 to 7.5 before its cheater began. Then it saved nothing for 200 s,
with 7 of 13 workers working, and I stopped it. I did not keep the logs of that stall, so its cause is unknown.

- **Fetches starved.** `URGENT_FETCH` was strictly below `AVERAGING`, which filled the uplinks most of the time. The referee's and the
  joiner's downloads of updates timed out, screens took 40 to 120 s, and the referee fell so far behind that it judged
  nothing. The cheater was never flagged. `URGENT_FETCH` now gets a share, as `BULK` does, and the median screen takes 7 s.
- **Optional backups took 40 to 50% of all uploads,** and audits and joins 11%. They now have the lowest priority.
- **Rebalancing** moved a worker at step 5. It never finished its download.
- **Memory** reached 14.2 GB; see [step-costs.md](step-costs.md).

## Run 2: `scenarios/real_20b.toml`

The fix above caused the next fault. With four replicas a worker backs up 265 MB or more to one peer. Those frames now never left,
and filled the connection's 128 MB send queue. Replies to audits were then refused, and a verifier reads a refusal as
withheld evidence, for which the referee takes an honest worker's credit. I inferred this from the code, since a verdict does not keep the refusal's reason.

- `IDLE` frames are dropped once 32 MB are queued.
- A full queue counts as no answer. A cheater gains nothing, since it could also stay silent.

I restarted every worker and the referee with this change at 500 s. Before it, more than 20 checks had reported withheld data. Of the 363 that
began after it, none did. [The manual](../docs/benchmarks.md#three-stages-on-separate-machines) has the run's figures.

## What remains

- **20 saved steps were not reached.** There were 12. Most took 55 to 85 s, and three about 170 s. The last of those had no fault, and I did not find its cause.
- **A third of the honest work was unpaid.** The restart, the flag and audits that were still open all contribute; I did not separate them.
- **A timed-out audit is not cancelled at its holder.** Its queued replies still use the uplink, and the next verifier downloads everything again. A third of the spot checks timed out.
- **One honest aggregator was penalized** for missing tiles in a 30 s round. The silence timeout was about 2 s, and one tensor takes 1.4 s of the uplink, which is my guess at the cause.
- **A restart loses the inputs of open tile checks,** which stopped one honest worker from aggregating for 512 steps.
- **The displayed training loss is the last stage's claim.** The cheater moved it from 6.9 to 4.1 until its flag.
- **One honest screen raised an alarm** (`screen_update` 0.914, limit 0.9). It led to no flag.
