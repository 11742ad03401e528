# Saving one cap on the page reverted the others

**Found by** an independent test of the pages (pages-s7).

**How it showed.** A second tab saved its stale monthly cap together with a new upload rate.

**Cause.** The forms were filled once, and sent every input.

**Fix.** Each poll refreshes the inputs that are not being edited. A form sends only the edited ones, and the server merges them into the saved caps. The public name works in the same way.
Under load, its test also showed that the restart for new caps could discard a drain request. Only the first start of a process discards one now.

**Cost.** None.

**Tests.** `test_caps_of_the_page_survive_another_tab_a_restart_and_a_refused_join`, in Chromium.
