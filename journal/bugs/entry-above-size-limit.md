# An entry above 1 MiB ended the leader

**Found by** a review of the code for root causes.

**How it showed.** A compensation of 140,000 nodes exceeded the limit, which raised `ValueError`.

**Cause.** Nothing bounded the entries of audits, flags, admissions and commands.

**Fix.** The leader halves its own entries until they fit, and the senders repeat the rest. It refuses a larger command with the reason. `admin compensate` sends 50,000
nodes in each entry.

**Cost.** A large compensation is no longer atomic; repeating the command pays the rest.

**Test.** `tests/coordinator/test_entry_size.py` and `test_command_above_the_size_limit_is_refused`.
