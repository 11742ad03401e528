# Updates deleted the service's build of a directory behind a link (r-clients-1)

**Found by** an independent review of the fixes for the clients.

**How it showed.** A `--directory` moved to another disk, and a symbolic link took its path. After two updates the login service exited with 127 for good.

**Cause.** The fix of clients-2 replaced the marker of 0.6.0 with a search of the registration, whose name hashes the resolved path. Another `XDG_CONFIG_HOME`, or a unit that was moved, hides it too.

**Fix.** `volunteer install` marks its own build, and removes the other marks once the service is registered. The search remains for services that 0.6.0 registered from an unmarked build.

**What remains.** After such a move, `volunteer uninstall` does not find the registration either (read, not run).

**Test.** `test_build_of_the_login_service_stays_after_a_link_has_replaced_its_directory`.
