# A restart with `join` deleted the caps of the page

**Found by** an independent test of the pages (pages-s1).

**How it showed.** After a drain and the same `join`, the monthly cap and the hours were gone. So it was at each restart of a container.

**Cause.** A command line replaced all caps, including those that it did not name.

**Fix.** The caps belong to the directory. An option changes its cap only if its value differs from the previous command's, `none` removes a cap, and the command prints the saved caps that apply. A container of 0.6.0 still deletes `caps.json` before it starts a newer build, so that build recovers the caps from `settings.json`.

**Cost.** Omitting an option no longer removes its cap.

**Tests.** `test_caps_of_the_page_survive_another_tab_a_restart_and_a_refused_join`, in Chromium, `test_each_cap_holds_until_a_command_or_the_page_changes_it` and `test_caps_that_an_earlier_release_left_in_its_options_hold`.

**What remains.** 0.6.0 did not record its command's caps, so the first `join` of a newer release applies all that it names.
