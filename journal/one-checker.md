# One checker, and what it takes to see a fault at the trust boundary

## Problem

Eight strategies succeeded against 0.2.0, and `swarmpipe check` reported one of them. A second checker under `benchmarks/`
([independent-check.md](independent-check.md)) had rules that the first lacked, but needed its own recorder, and ran only
when somebody remembered it. Neither worked on a real run.

## Strategies: subclass or intercept

The eight reproductions overrode private members of the pipeline, the averager and the session, all of which were about
to be rewritten. Those that only change messages now wrap the endpoint's `send`, `call` and handlers instead
(`cheaters/interception.py`). A restart is emulated by failing a heartbeat and raising the incarnation in `Register`.
They survived the rewrite of the pipeline and of the rounds without an edit; `black_hole`, a subclass, did not.

Measured before any fix, 25 s and 8 to 14 `tiny` workers each:

| Strategy | Effect | What the checker says now |
|---|---|---|
| `oversized_repair` | 8 honest nodes flagged | Promise 4: never cheated and is flagged |
| `false_heartbeat` | Flagged after 42 updates, against 8 without the heartbeat | Rule 2: 13 steps saved its forgeries |
| `padded_update` | 1,256 invented hops saved | Promise 4: a hop without a grant |
| `withhold_tiles` | No save in the last 20 s | Rule 3: it aggregated 6 rounds of one step |
| `withhold_evidence` | It kept aggregating | Rule 4, in 7 steps |
| `partial_weight_gradient` | 2.8% of final credit dishonest | Rule 5: 7 forged updates passed an audit |
| `unknown_path_node` | 24% of honest hops unpaid | Nothing at first; see below |
| `forged_momentum` | State handed over, then flagged | Nothing: 0.2.0's records name no parent state. Planted in a test instead |

## Violations and warnings

The second checker's most useful findings were about progress: slow steps, audits that never close, a suspect that stays
excluded. They depend on wall-clock limits, and one of its runs failed only because its workers got 0.05 cores. As
violations they would make `local` exit with 1 on a busy machine; left out, they would be lost. They are warnings.
A rule is a violation only if it counts steps or operations, which load does not change.

Not taken over: polling `status` and the ledger during a run, the scripted deployment and upgrade (tests under
`tests/promises`, `tests/cli` and `tests/compatibility` cover those), hard links to every checkpoint file, rebuilding
every step from the seed, and overturning a flag from a scenario. Outages of the referee became the target `referee`.

## Wrong guesses

- "Damage in more than 12 consecutive steps" missed `unknown_path_node`. It lowered goodput so far that it got no
  microbatch in some steps. Damage in more than 6 steps without any penalty is now a violation too.
- "The subject of a `withheld` tile verdict must stop aggregating" blamed honest aggregators: a contributor
  (`abandon_audit`) had withheld. The rule now asks the ground truth.
- A price check on parameter counts alone would fail for long sequences, where attention dominates. It counts attention.

## Speed

A run of 192 workers in 24 stages took about two minutes to report. In a profile, 75% of the check was the lineage:
each hop walked all 46 passes of its batch. One walk now serves all stages of a path, and the hops are divided over up to
six processes by batch id. The check also overlaps with the last held-out loss and the summary of the events.
Sampling the hops, as merged runs do, would have been simpler, but gives up coverage that turned out affordable.

Measured on 4 cores of a busy machine, on a made-up run of 192 workers and 737,280 traced hops (`benchmarks/merge.py` with
8 replicas and no sampling): `check` takes 11 s, and `merge` 17 s with unpacking. The two changes were not timed apart.

## The rules of 0.3.0

| | In any run | In a testbed run also |
|---|---|---|
| Promise 1 | Three unflagged holders differ in host and account. A rollback has the requested weights and no state. No step is empty, or follows a pause, a divergence or the end | The holders stored that root, and their fsynced files rebuild the latest step. Each record is on a coordinator majority. No node applied a step that the log lacks, or resumed before the latest |
| Promise 2 | Each update's version and leases | Each hop's version, from the weights that every node on its path recorded. Local weights hold no stale update, and a bounded number |
| Promise 3 | Every saved hop and every lease, against the whole history | |
| Promise 4 | No record or optimizer state depends on a flagged node. The ledger has one row a paid hop, in a state that audits, escrow and flags justify. Prices follow costs | Each hop was computed, granted, submitted and contributed, and no flagged node computed any of its passes. Only cheaters are flagged or have a mismatch |
| Promise 5 | The archives agree, and no step number repeats | All honest workers applied the root in the log. Each step's leader could reach a majority |
| Rule 2 | No node goes implausibly long without a sample | A gross cheater is flagged within 8 steps |
| Rule 3 | | Provable damage brings a penalty within 6 steps, and never lasts more than 12 |
| Rule 4 | Each optimizer state starts from a committed one | An aggregator that withheld evidence stops aggregating |
| Rule 5 | | No forged update passes an honest audit |
| Rule 6 | No unverified update is paid | Honest credit expires only after the node's own absence or crash |

`check` also verifies that two payout periods sum to the final credit, and replays each flag's evidence if the referee's
directory is present. `local` and `merge` run everything else for their report.

A **warning** is a finding that an overloaded machine can also cause, so it does not change the exit status: 30 s without
a step or a fault, steps that stay slow, a running worker without saved work, audits that do not close or cannot be
verified, optimizer state that a calm run loses, credit that expires after a crash, and a traceback in a log.

In a merged multi-machine directory the log and the ledger are checked in full, worker events are a sample, and each
machine has rebuilt its own disks. `tests/testbed/test_checker*.py` plant each violation and expect it to be found.
`scenarios/stress/` and `benchmarks/random_scenario.py` have runs with a fault about every 20 s.
`python -m benchmarks.independent_check.verify RUN` checks such a run a second time, from its raw files.

The [simulator](../docs/reference/testbed.md#the-simulator) applies the same checks to seeded runs with faults and mutated messages.

A flag leaves earlier steps standing, because removing them would mean going back, which promise 1 forbids. It would also let one
cheater undo hours of training by getting caught late. `tests/testbed/test_refused_work.py` covers promises 2 to 4 on the tensors: it
rebuilds every saved step of a real swarm, bit for bit, from its parent and the admitted updates alone.

### 1. Durability

- **Enforcement.** A holder reports a weights root after its fsync. Once a majority of the stage reports the same root,
  holders answer a challenge with the Merkle proof of a random 16 KiB leaf. Stage records are fsynced on a majority of
  coordinators before the entry that names them. A coordinator creates a run in an empty log only if it has never read
  the run's log, a majority of the coordinators have empty archives, and no other one, nor the referee, reports an entry.
- **Tests.** `test_power_cut_at_each_phase_resumes_from_the_latest_saved_step`,
  `test_run_pauses_without_holders_and_resumes_when_one_returns`, `test_holders_on_one_host_count_once`,
  `test_empty_archive_does_not_recreate_the_run_in_an_empty_log`.

### 2. Staleness

- **Enforcement.** Each signed receipt carries the minimum so far, and a local update has the version of its oldest hop.
  The lease is checked against the log, which closes it K steps after it was issued.
- **Tests.** `test_gradient_of_k_steps_ago_is_admitted_and_an_older_one_is_refused`,
  `test_weights_older_than_the_receipt_names_are_convicted`.

### 3. At most once

- **Enforcement.** Leases are log entries, and the state records which stages have saved each open batch. An update with
  one repeated batch is refused whole. The last stage's claim stops most duplicates before they reach an accumulator.
- **Tests.** `test_batch_enters_each_stage_once`, `test_only_unsaved_batches_are_reissued_and_only_after_they_are_stale`,
  `test_no_batch_repeats_within_an_epoch_under_faults`.

### 4. Credit and exclusion

- **Enforcement.** An update's header lists every node on the paths of its hops. A flag on any of them, or on an
  aggregator, redoes the round, and discards the optimizer state of every stage in which
  the node contributed, aggregated or held state. The leader refuses a record that names a discarded state.
  Within a step the gap between flag entries doubles, so that timed cheating cannot stop saves.
- **Tests.** `test_flag_invalidates_dependent_work_and_its_holder`, `test_data_that_is_not_served_never_convicts`,
  `test_flag_discards_every_state_of_its_node_s_stage`, `test_no_dishonest_hop_is_final_at_the_default_audit_rate`,
  `test_crashes_and_a_full_disk_void_no_honest_credit`.

### 5. Partitions

- **Enforcement.** etcd accepts writes only from a majority. The entry that elects a leader takes the index that the old
  one would write next. A coordinator that cannot read the log ends its sessions, so its workers look for the majority.
- **Tests.** `test_minority_with_the_leader_and_most_workers_saves_nothing`,
  `test_leader_is_replaced_when_killed_in_a_commit_frozen_or_out_of_disk`.
