# K60: the loss oscillated under a long delay, and the run paused itself

**Found by** the run of 10,008 workers. A review of speed found the cause.

**How it showed.** The held-out loss rose from 2.62 to 3.38, and the run paused until an operator resumed it. It swung by up to 1 nat without cheaters too.

**Cause.** That run had `max_staleness = 14` and a round trip of seven steps. The default rates were fitted for a round trip of under one step, and ignored the delay.

**Fix.** `compute_default_rates` divides the rates of one step among `(max_staleness + 2) / 4` steps. [stable-rates.md](../stable-rates.md) has the derivation and the trials. Stored runs keep their logged rates.

**Wrong guesses.** Cheaters and the number of replicas are not needed: two honest replicas a stage show it. Lowering the local rate alone makes it worse.

**Cost.** Nothing at the default `max_staleness`. A run that raises it gets lower rates even if its round trip is short, which cost 0.075 nats at `max_staleness = 14`. Runs of only 60 steps with a round trip of 9 end 0.04 higher (both emulated).

**Test.** `tests/optimization/test_delayed_training.py`, whose loss rises by 1.3 nats with the former rates, and `test_delayed_steps_share_the_rates_of_one_step_of_a_shorter_run`.

**What remains.** The fix is emulated; the run of 10,008 workers was not repeated. The delay itself still costs loss that no rate recovers.
