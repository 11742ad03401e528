# leads-20: `admin remove-referee` removed the only running referee

**Found by** an independent test of the leads of other reports.

**How it showed.** With one of two referees down and the wrong `--index`, the command exited 0, and saving stopped.

**Cause.** The leader counted the referees of the log, and not those that answer.

**Fix.** The leader asks each referee, and refuses if only the named one answers. Its periodic polls would not do: they still show a referee that the operator has just stopped, and not yet one that has just started.

**Cost.** Up to 1.5 s for that command, if a referee is silent.

**Test.** `test_removal_of_the_only_running_referee_is_refused` in `tests/cli/test_operator_commands.py`.
