# No installed command worked after the directory was moved

**Found by** an independent test of the clients (clients-8).

**How it showed.** `NEW/program/swarmpipe` failed with "builds//bin/python3: not found".

**Cause.** The command and `autostart.json` had the directory's absolute path.

**Fix.** The command derives it from its own location, as the Windows one did, and the first worker of an update replaces an older command. `volunteer run` uses the directory's own `root.json`, since another run may since have been installed at the old path.

**Cost.** None.

**Tests.** `test_command_follows_a_moved_directory`, `test_moved_directory_trusts_its_own_root` and `tests/cli/test_installation_lifecycle.py`.

**What remains.** The link in `~/.local/bin` and the login service are outside the directory. The installer with the new `--directory` writes them again, as the guide says; the earlier service stays registered, and starts nothing.
