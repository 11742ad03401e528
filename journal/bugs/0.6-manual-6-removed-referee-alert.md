# manual-6: `admin remove-referee` did not end the alert that recommends it

**Found by** an independent test that followed the manual.

**How it showed.** The alert lasted until each coordinator restarted. It also hid the alert for an old held-out loss, and `finish` named the removed referee as its reason to wait.

**Cause.** The status kept what it had observed of every referee that it had ever polled.

**Fix.** Each poll first forgets the silence, tasks, errors and disk of the referees that the log no longer has.

**Cost.** None.

**Test.** `test_removal_of_a_referee_ends_its_alert` in `tests/cli/test_operator_commands.py`.
