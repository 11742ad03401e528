# A cap on the command line was ignored (r-clients-2)

**Found by** an independent review of the fixes for the clients.

**How it showed.** The volunteer installed with `--monthly-traffic-gb 5000`, removed the cap on the page, and later repeated the command. The worker ran without a cap.

**Cause.** An option that repeated the previous command's value counted as no change.

**Fix.** Such an option applies if it is stricter than the saved cap.

**Cost.** The restart of a container reverts a cap that the page has raised above the container's option, as in 0.6.0. Two ranges of hours have no order, so the page's range stays.

**Test.** `test_repeated_option_tightens_a_cap_that_the_page_has_loosened`.
