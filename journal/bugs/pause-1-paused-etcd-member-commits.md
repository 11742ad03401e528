# A paused etcd member of the testbed still committed a request

**Found by** the continuous integration.

**How it showed.** `test_frozen_leader_is_dropped_and_fenced_while_live_coordinators_stay` failed once: the successor's append at index 0 was refused.

**Cause.** `pause_member` returned as soon as it had sent SIGSTOP. Linux gives that signal to one thread, and the others run until that thread is scheduled. On a busy machine the "frozen" leader could thus commit the append that the test sent after the pause. The log was right to refuse the second append. With etcd's main thread starved of CPU time, a paused leader committed 53 of 60 appends; without the starvation, none.

**Fix.** `pause_member` waits with `waitid` until the kernel reports the whole process as stopped. The starved leader then committed none of 60. The failing test is unchanged.

**Cost.** None outside the testbed.

**Test.** `test_pause_returns_only_after_every_thread_has_stopped` in `tests/testbed/test_etcd.py`.
