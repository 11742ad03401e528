# One visitor's repeated callback blocked every login (clients-7)

**Found by** an independent test of the clients.

**How it showed.** With 90 invalid callbacks a second, 3 of 3 other visitors failed after 15 s.

**Cause.** A login attempt was valid for an hour, and all requests waited without a bound for 16 slots.

**Fix.** An attempt reaches the provider once. There is no queue: 256 logins run at once, and a further one is refused. The start of a login takes no slot. In the same flood, three signups took 0.6, 0.3 and 0.3 s (measured).

**Wrong guess.** Remembering the used states is not enough, because a new cookie costs one request.

**What remains.** Anonymous visitors cannot be told apart, so a flood with new cookies still reaches the provider, and fills the 256 slots at about 850 a second if it answers in 0.3 s (arithmetic). See K57 in [security-limits](../security-limits.md).

**Test.** `tests/portal/test_login.py::test_invalid_callbacks_reach_the_provider_once_and_delay_no_other_login`.
