# The installer read `--directory` otherwise than the commands

**Found by** an independent test of the clients and connectors (u-clients-4).

**How it showed.** `--directory=~/x` created a directory named `~`. `--dir X` put the program in `~/.swarmpipe` and the worker in `X`, where `volunteer drain` did not look. A last `--directory` without a value was ignored.

**Cause.** The script parses that option itself, and passes the other words to `argparse`, which accepts prefixes.

**Fix.** It expands `~`, and refuses a prefix and an absent or empty value. The Windows installer refuses the prefixes too; that change has not run.

**Cost.** None.

**Test.** `tests/volunteer/test_install_directory.py`.
