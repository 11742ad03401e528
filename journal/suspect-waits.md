# Does other nodes' work wait behind a suspect?

**Problem.** In 0.5.0 an update waited for its screen, and for the verdict on every suspect that it depended on. That needed deferred sequences in the ledger and the workers,
cutoffs that waited, a delay budget against cheaters who provoked the waits, and steps without work to make deferred updates stale. A simulation of 2 stages had saved twice as many forged
batches without the waits, but refused a fifth as many honest hops. Nobody had compared the loss.

**Method.** `python -m benchmarks.verification.suspect_waits --duration-s 200`, simulated: 24 stages of width 32, four honest replicas each, about 88 steps of 2,600 tokens. Five gross forgers, 5% of the workers, start one after another
and send noise, zeros or flipped gradients. In the control they are honest. The loss is that of the last step on 65,536 held-out tokens. The first three rows share one control, which has no waits either.

| Variant, 4 seeds | Loss above the control (standard error) | Range | Steps | Forged hops in saved steps | Honest hops unpaid |
|---|---|---|---|---|---|
| Control, at 1.920 | | | 89.5 | 0 | 0.2% |
| 0.5.0 | 0.023 (0.004) | 0.011 to 0.032 | 87.0 | 792 | 1.9% |
| 0.5.0 without waits (`benchmarks/alternatives/no_suspect_waits.patch`) | 0.016 (0.004) | 0.005 to 0.025 | 87.5 | 572 | 1.8% |
| The same, but a dispute holds the commit (`held_commits.patch`) | 0.014 (0.003) | 0.007 to 0.019 | 87.5 | 477 | 2.0% |
| 72488fcb, with one table for checks and late flags, against its own control | 0.017 (0.003) | 0.010 to 0.022 | 83.8 of 85.0 | 574 | 1.9% |

**Choice: no waits.** Its mean is within 0.02 nats, although single seeds are not. Holding the commit gains less than the noise, and would let any false alarm delay all stages.

**A wrong guess.** I expected the waits to halve the forged hops, as in 2 stages. They saved more of them in each of the four seeds. The probable reason is that the later stages of a deep pipeline
save a forged activation before any screen has seen it, and that a verdict follows an alarm too soon for deferral to matter. Flags came after 4.9 s with the waits, and 4.4 s without. I did not isolate the cause.
The forgers also cost 4% of the tokens, and each flag discards a stage's momentum, so the forgeries explain only part of any row.

**Forgers that serve no evidence** (`--silent`) get no flag. At first, a timeout of the peer and one of the referee, two steps each, preceded their pause.

| 3 seeds | Loss above the control | Steps | Forged hops in saved steps | Honest hops unpaid |
|---|---|---|---|---|
| 0.5.0 | 0.082 | 73 | 1,575 | 12% |
| 72488fcb | 0.058 | 81 | 5,129 | 0.3% |
| a6490549, where the peer's timeout already pauses the subject (control of 72488fcb) | 0.039 | 81 | 3,042 | 0.2% |

Here the waits do keep out two thirds of the forged hops, but lose more by the honest work that becomes stale. **None meets 0.02 nats** when all of the 5% attack within 50 steps, near the run's end.
Each key can do so once, and a long run was not simulated.

## On real processes

The simulation had fewer forged hops without the waits, but the demo has more. In six alternated runs of `scenarios/demo_faults.toml` on an idle machine, 0.5.0 saved none, and 8c0f9c7c saved
0 to 319, while its loss was 0.11 to 0.25 nats lower and 1.1 to 3.3% of the honest hops were unpaid, against 3.2 to 5.2% (measured). Those runs compare all changes together, so the waits' own share is unknown.
The same scenario on a starved machine left up to 7.3% unpaid.

For reference, 0.5.0 had saved 27 to 38% fewer steps than 0.4.0 in these scenarios: 35 against 48 in the demo, with saves of 0.80 s against 0.45 s.
