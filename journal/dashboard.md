# What the dashboard may call live, and an alarm

## Problem

In a browser, the dashboard of 0.2.0 failed five of six ordinary tasks. It showed frozen figures as live after a quorum
loss, turned its copies figure red after every save, said nothing of a dead referee, highlighted the slowest stage when
another one blocked saving, listed 20 accounts, and lost its charts at each restart.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where history lives | A file beside each coordinator has gaps for its own downtime, and three coordinators show three histories. A time-series database is one more service | `StepSaved` gains two numbers, and `RunState` keeps 512 thinned points. Stored runs get charts too |
| When a stage's reason is an alert | At once, as before: each flag restarts rounds for a moment, so a healthy run would alarm 15 times an hour | Only when no step was saved for 3 intervals and 15 s, counted from the end of a pause or of a quorum loss |
| Which stage blocks | The one with a reason: several have one, and a stuck round has none | Those that have not prepared the next step, fewest hosts first |
| Copies | A replica's step arrives by heartbeat and status, up to 3 s after a commit | A replica that is that far behind counts as a copy |
| A dead referee | Its reports come only with a step, so a pause would look like a death | Each coordinator calls it every 2 s |
| The public view | Removing fields from the operator's status leaks each field that is added later | A list of allowed fields, on a separate port. It omits the referee's state, which would tell a cheater when to start |
| Who serves it in `local` | A coordinator, which the scenario may kill | The launcher, which asks any coordinator |
| 10,000 workers | One element a worker, as before, is unreadable on a phone | One stacked bar a stage, and a search |

## Check

Chromium watched a swarm of 12 workers and three coordinators for 120 s, one run. It named the paused referee, then the stage
with two paused replicas, and turned to "not live" when two coordinators were paused. Each alert ended with its fault, and a flag
with its restarted rounds raised none.

## Changes for 0.4.0

A second trial in a browser found alarms in healthy runs, and silence during real faults.

| Problem | Rejected | Chosen |
|---|---|---|
| A stall left the charts flat, because points exist only at saved steps | Samples in each coordinator's memory, which a restart loses | The same points against time, with zero goodput across a long gap, and the present as the last point |
| A stage throttled to 0.3 Mbps raised no alert | Goodput against capacity: a healthy swarm that is limited by its round trip also uses little of it | A stage's capacity against the median stage's, or goodput against its own history. In one run, the alert came within 4 s |
| A stage without three hosts was named only after three intervals | | At once, since no round can repair it. Other reasons still wait, and `status` no longer prints them while steps are saved |
| A healthy 24-stage start was red | | Eight times the timeout for the first three steps. A run of 72 workers had no alert |
| The public held-out loss lagged while the referee was down | Delaying it, which only postpones the sign | The training loss from the log, until the run has finished |
| The end date | The current interval omits faults, and the mean of the whole run lags a growing step | The mean of the latest quarter, with each gap limited to three intervals a step |
| A refresh closed flags and cleared selections | Skipping unchanged panels, as before: a live panel always changes | Patching the page's nodes in place |
