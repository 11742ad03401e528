# An interrupted installer deleted the installed build (r-clients-4)

**Found by** an independent review of the fixes for the clients.

**How it showed.** With a slow `mv`, a closed terminal during a repeated installation left no build, and the login service exited with 127.

**Cause.** The installer moves the old build into its temporary directory, and its exit handler deleted that directory even if the new build had not taken the name.

**Fix.** Both installers move the old build back. The change of `install.ps1` was not run.

**What remains.** SIGKILL or a power loss between the two renames needs the installer again.

**Test.** `test_installer_that_ends_between_its_renames_keeps_the_installed_build`.
