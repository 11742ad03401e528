# A refused installer of another run replaced the release key

**Found by** an independent test of the clients (clients-1).

**How it showed.** Run B's installer exited with "a worker is running". At the next login, run A's worker downloaded and ran B's release.

**Cause.** The installers wrote `root.json`, `current` and the command before `volunteer install` had checked anything. They also took an existing `builds/VERSION` for their own build.

**Fix.** They always download into a temporary directory, and run `volunteer check-install` from there, which changes nothing. Only then do they rename the files into place. A refusal also removes the directories that it had created.

**Failed attempt.** Refusing a root with another URL was rejected: it would also refuse that repair. The invite and the directory's key decide which run a directory belongs to.

**Cost.** Repeating the installer downloads its 50 MB again, and makes one more request to the lab. The installer needs a build that has `check-install`.

**Tests.** `tests/cli/test_installation_lifecycle.py` (`run_refused_commands`), and `test_installer_replaces_another_build_of_its_version`.

**What remains.** A machine whose root was already replaced gets no update of its own run; that run's installer repairs it. `install.ps1` has the same change, which ran only under PowerShell on Linux, with a stub build.
