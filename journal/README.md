# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. Entries describe the code as it
was when they were written, some in earlier terms; sections "of 0.3.0" give the detailed rules of that release. [The manual](../README.md#documentation) describes the present.

[`bugs/`](bugs) has one file for each bug: its finder, how it showed, its cause, the fix with its cost and failed attempts, and its test.

## Measuring

- [baseline](baseline.md): the first end-to-end version, tagged `baseline-v1`, and a summary of the figures of 0.2.0
- [cost-of-the-fixes](cost-of-the-fixes.md): what the fixes since 0.6.0 cost in speed and formats
- [hivemind-baseline](hivemind-baseline.md): tuning hivemind, so that a ratio against it means something
- [time-to-loss](time-to-loss.md): how the headline is measured, and the results of 0.2.0
- [release-0.6.0](release-0.6.0.md): the release against 0.5.0, the first version and hivemind, with every run
- [emulation](emulation.md): giving a small model the costs of the 20B run
- [roofline](roofline.md): where the CPU time goes, and the goodput of 0.2.0 against its limits
- [scale](scale.md): from 240 to 4,000 workers
- [ten-thousand-workers](ten-thousand-workers.md): the run with every fault, why it missed its goodput, and what more volunteers buy
- [where-the-time-goes](where-the-time-goes.md): each phase of a step with 10,000 busy workers, beside its limit
- [client-configuration](client-configuration.md): 4,008 workers with the shape of `20b`, a pipeline that stalled in each round, the window, and waits after flags
- [urgent-tensors](urgent-tensors.md): whether whole passes should overtake contributions
- [slowest-cases](slowest-cases.md): the tails of rerouting, failover and saves under load
- [planning](planning.md): the model behind `plan`, and its errors

## The pipeline

- [routing](routing.md): the choice of successor, and queue depth
- [round-trip](round-trip.md): sequence chunks, deferred weight gradients and early recomputation
- [operating-point](operating-point.md): the feedback controller of 0.3.0
- [window](window.md): how many microbatches to keep in flight, the critical batch, placement, and the causes of stale hops
- [shared-cores](shared-cores.md): where the time of 1,008 workers on one machine goes, and the window that overloaded it
- [placement](placement.md): moving replicas under churn, and how little of its cost that recovers
- [kept-activations](kept-activations.md): keeping activations or recomputing them
- [step-timing](step-timing.md): when updates close, steps begin and rounds time out

## The optimizer

- [optimizer](optimizer.md): the local and outer optimizers
- [staleness-and-local-steps](staleness-and-local-steps.md): K, local steps and the step interval
- [deep-pipelines](deep-pipelines.md): the oscillating loss of 24 stages
- [long-runs](long-runs.md): the token multiplier, the preconditioner, the budget of bytes, and rates for 1,000 steps or more
- [token-ladder](token-ladder.md): what each part of the swarm costs against synchronous Muon, and the output preconditioner
- [half-the-time](half-the-time.md): the days for tokens and for steps, the window, what a discard costs, and why small swarms lose with experts
- [run-length-multiplier](run-length-multiplier.md): why the multiplier rises up to 16,000 steps, what a flag costs, and the critical batch
- [contribution-feedback](contribution-feedback.md): the multiplier's causes at 4,000 steps, and 1-bit contributions with error feedback, which the product lacks
- [learning-rates](learning-rates.md): one rule for the rates, from width, tiles and run length
- [stable-rates](stable-rates.md): rates that follow the delay and the vocabulary, and the cost of recomputed passes
- [short-step-tuning](short-step-tuning.md): retuning for short steps and discarded state
- [delay-and-compression](delay-and-compression.md): attempts to close the gap to synchronous Muon, and a long run against 0.2.0
- [token-efficiency](token-efficiency.md): the gap to synchronous AdamW
- [optimizer-state](optimizer-state.md): who keeps the momentum, and what discarding it costs

## Compression and averaging

- [activation-compression](activation-compression.md): how many bits an activation needs
- [quantizer-kernels](quantizer-kernels.md): the fixed-rate formats of activations and tiles
- [entropy-coding](entropy-coding.md): variable-rate tensors, and fewer bits for gradients
- [small-hops](small-hops.md): recorded passes, the rates of deep small models, and short runs against 0.3.0
- [row-prediction](row-prediction.md): predicting a row from its whole sequence
- [noise-gradient](noise-gradient.md): training the model to tolerate more quantization noise
- [real-size-averaging](real-size-averaging.md): averaging 834M parameters at 40 Mbps
- [tile-sketches](tile-sketches.md): what the check of a tile costs, from 3 replicas to 167, and who holds its state
- [wide-rounds](wide-rounds.md): the phases of a round of 167 and 417 replicas, and what a pair of replicas costs
- [tile-costs](tile-costs.md): what 960 tiles cost a worker and a supervisor, and the window of an emulation
- [late-contributions](late-contributions.md): when a contribution overtakes the hops
- [averaging-bits](averaging-bits.md): whitened 1-bit contributions, half-bit published tiles, and slow uplinks
- [contribution-coding](contribution-coding.md): entropy-coded principal components, and two bits for the published vocabulary

## The model and its kernels

- [model-shape](model-shape.md): width against depth for the 20B model
- [experts](experts.md): a mixture of experts, its routing and its real swarms
- [expert-kernels](expert-kernels.md): the roofline and the products of `20b-moe`
- [stage-compute](stage-compute.md): from autograd to native kernels
- [exact-replay](exact-replay.md): the same bits on every CPU
- [integer-products](integer-products.md): int8 matrix products
- [kernel-builds](kernel-builds.md): one module for each instruction set, the self-test, and why Winograd's products were not adopted
- [large-stage-memory](large-stage-memory.md): a `20b` replica's memory and disk writes
- [step-pauses](step-pauses.md): why no pass ran for 10 to 19 s of a `20b` step
- [step-costs](step-costs.md): what a `20b` replica pays for each step
- [disk-wear](disk-wear.md): keeping local updates off the disk within 12 GB of memory, and an offset for each update
- [mixed-fleets](mixed-fleets.md): routing and placement for machines of unequal speed and uplink
- [real-20b-swarm](real-20b-swarm.md): three stages at the full width, on separate machines
- [expert-sizes](expert-sizes.md): the tokens that experts need in 24 stages, and the shape of `20b-moe`
- [initial-weights](initial-weights.md): starting from a pretrained model
- [exact-gpu](exact-gpu.md): a GPU with the bits of a CPU, its emulator, and the tests of a faulty card

## Coordination and faults

- [timeouts](timeouts.md): the shared durations, and the local ones that remain
- [supervisor-hosts](supervisor-hosts.md): stage supervisors outside the coordinators, and what grew faster than a stage
- [supervisor-cost](supervisor-cost.md): tags beside the signatures of a path, the draw of a peer, and memory over 1,900 steps
- [control-plane-size](control-plane-size.md): who owns a supervisor's state, and what each mechanism costs in lines
- [lab-cost](lab-cost.md): one entry for all stages' checks, records ahead of their commit, and what every process spends on a step
- [coordination](coordination.md): fencing, soft supervisors, and what travels with a microbatch
- [log](log.md): the ordered log on SQLite and etcd
- [store](store.md): a majority of directories or a bucket, old disks, and fencing without conditional writes
- [store-index](store-index.md): verifying a directory's index without reading all of it
- [commit-rule](commit-rule.md): no save without the store, and referees as caches
- [retention](retention.md): what the store keeps, and the one entry that deletes
- [store-repair](store-repair.md): putting lost steps back, and releasing objects around a damaged one
- [failure-detection](failure-detection.md): timeouts and recovery times
- [deadlines](deadlines.md): when a check's deadline runs, and what a settlement waits for
- [lab-faults](lab-faults.md): broken links, resent commands, wrong clocks, and a restore that keeps the volunteers
- [scheduled-saves](scheduled-saves.md): deadlines instead of restarts, partitions among workers, and one plan for all replicas
- [save-time](save-time.md): where the time from a cutoff to its commit goes
- [join-time](join-time.md): the sources of a download, returning workers, hashing in threads, and waking from sleep
- [partition-rules](partition-rules.md): a stall after lost relays, and which rules a partition needs
- [pilot-saves](pilot-saves.md): why a pilot of 150 machines saved a quarter of the steps
- [spare-uplinks](spare-uplinks.md): what bounds a save of `20b`, and more tiles for the uplinks that hops leave free
- [thin-uplinks](thin-uplinks.md): fewer bits from thin uplinks, and more tiles for fast ones
- [referee-roots](referee-roots.md): hashing 160 GB a step without delaying its commit
- [saturated-rounds](saturated-rounds.md): deadlines on saturated machines, saves with a flag, and the slowest joins
- [late-flags](late-flags.md): how flags repeated a step's rounds at most once in 0.6.0
- [flags-before-steps](flags-before-steps.md): every flag repeats the rounds, and what that costs
- [suspect-waits](suspect-waits.md): whether other nodes' work waits behind a suspect
- [cheap-faults](cheap-faults.md): what a flag or a departure costs
- [one-restore](one-restore.md): a restore as a failover with new keys, and backups as copies of the store
- [backup-verification](backup-verification.md): what a backup reads back before it replaces its predecessor, and the cost
- [restore-needs-proof](restore-needs-proof.md): when a restore may call itself lossless, and what `--yes` confirms
- [run-lifecycle](run-lifecycle.md): divergence, rollback, restore and the end of a run
- [run-updates](run-updates.md): changing a live run's settings, data, release and keys

## Verification and pay

- [verification-chain](verification-chain.md): signed statements, matched edges and one kind of check
- [trust-review](trust-review.md): attacks on that chain, their fixes, and what remains open
- [tile-attacks](tile-attacks.md): attacks on sketches, standing auditors and reported uplinks, and what a pair can save
- [audit-policy](audit-policy.md): replay, scores, or both
- [audit-costs](audit-costs.md): what checks cost a busy swarm, and who waits for whom
- [open-pay-issues](open-pay-issues.md): forged contributions, and the last known issues about pay
- [audit-rates](audit-rates.md): audit rates that follow the stake
- [audit-state-machine](audit-state-machine.md): the audit policy as a transition table
- [held-checks](held-checks.md): one table for every check, and no deadline on pay
- [obligations-in-the-log](obligations-in-the-log.md): stored verdicts, checks of absent nodes, and the cost of departed ones
- [audit-evidence](audit-evidence.md): writing only the evidence that is sampled
- [referees](referees.md): several referees, their stages, and a takeover
- [screens](screens.md): catching gross cheats before a save
- [pathway-scoring](pathway-scoring.md): calibrating path and update scores
- [hop-validity](hop-validity.md): one set of rules for receivers and the verifier
- [round-offenses](round-offenses.md): making damage to a round cost the node that does it
- [attribution](attribution.md): false paths, forks, omissions and restarts, which only one peer sees
- [delivery](delivery.md): a share of the traffic that returned microbatches earn, against black holes and bridged partitions
- [blame](blame.md): one statistical test for failures that nobody can prove
- [ledger](ledger.md): credit as a function of the log
- [account-names](account-names.md): one account for all spellings, and repeated imports
- [account-suspension](account-suspension.md): what a flag costs an account, and the way back
- [log-migration](log-migration.md): opening the logs of earlier releases in place, up to 0.5.0
- [offline-upgrade](offline-upgrade.md): converting a stopped run once, with its credit as transfers
- [log-growth](log-growth.md): a lab whose run is five months old
- [command-times](command-times.md): the operator's commands on such a run, without a replay of its log
- [stored-state](stored-state.md): a restore, a new process and a command on a backup start from a state that the log names
- [held-credit](held-credit.md): transfers, and why cheating still loses money when silence only holds credit
- [payouts](payouts.md): paying each credit once, through interruptions, restores and upgrades
- [payout-evidence](payout-evidence.md): why a payout also relies on files and on the operator, and after which restores
- [credit-loss](credit-loss.md): honest credit under crashes and failures of the lab

## Network

- [packet-loss](packet-loss.md): parallel TCP against three QUIC libraries
- [household-delay](household-delay.md): pacing by one-way delay, so that the modem's queue stays short
- [transport](transport.md): the choice of library, priorities and handshakes
- [nat-traversal](nat-traversal.md): hole punching, relays and pacing
- [relay-traffic](relay-traffic.md): UPnP, IPv6 and volunteers as forwarders, which take the circuits off the lab

## Volunteers and operators

- [traffic-caps](traffic-caps.md): how a worker spends a monthly cap
- [installs-and-updates](installs-and-updates.md): builds, the offline key, and a launcher that outlasts wire versions
- [machine-limit](machine-limit.md): which machines count against an account
- [verified-installation](verified-installation.md): builds by their signed hash, an installer that asks first, and whose caps win
- [volunteer-page](volunteer-page.md): a page that other sites cannot drive, changing caps, and what idle means
- [volunteer-platforms](volunteer-platforms.md): the worker on Windows and macOS
- [worker-identity](worker-identity.md): one process for each identity
- [data-format](data-format.md): shards and the order of batches
- [tokenizer-artifact](tokenizer-artifact.md): one tokenizer, tested on the corpus
- [corpus-identity](corpus-identity.md): copies of files, one held-out rule, and credentials in URLs
- [corpus-reading](corpus-reading.md): reading a corpus without loss, in parallel and resumably
- [heldout-loss](heldout-loss.md): how many sequences a large model needs, and what they cost
- [dashboard](dashboard.md): what the dashboard may call live, and an alarm
- [goodput-window](goodput-window.md): the goodput after a stall or a pause
- [run-length](run-length.md): `total_tokens`, and the defaults that follow from the length

## Launch

- [signup](signup.md): one account for each identity, from a process that can do nothing else
- [security-limits](security-limits.md): which documented limits of 0.6.0 have a fix
- [staged-evaluation](staged-evaluation.md): benchmarks of a model that exceeds the memory

## Testing

- [testbed](testbed.md): processes, fault injection and collection
- [link-shaper](link-shaper.md): home links inside a process
- [simulation](simulation.md): the checker and the first simulator
- [mutation-search](mutation-search.md): production workers in the simulator, with mutated messages
- [independent-check](independent-check.md): checking the promises without the implementation
- [independent-check-0.4.0](independent-check-0.4.0.md): the production commands on ten machines, with power losses, partitions and cheaters
- [independent-check-0.6.0](independent-check-0.6.0.md): the five promises from one summary a machine, and a real lab under random faults
- [independent-strategies](independent-strategies.md): cheats written from the description alone
- [fault-attribution](fault-attribution.md): signed proofs that a gradient was lost or delayed beyond a successor
- [one-checker](one-checker.md): one checker, and strategies against the trust boundary
- [outcome-search](outcome-search.md): judging any strategy by its outcome, searching inconsistent messages, and checking a long log
