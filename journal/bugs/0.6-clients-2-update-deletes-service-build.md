# Updates deleted the build that the login service starts

**Found by** an independent test of the clients (clients-2).

**How it showed.** After `volunteer install` from an updated build, and two more releases, the service exited with 127 for good.

**Cause.** The service names the interpreter of the build that registered it. Only a marker of the installer protected a build.

**Fix.** A build stays if it has [the marker](0.6-r-clients-1-link-hides-service-build.md), or if the systemd unit, the launch agent or the Windows registry value names it, which also protects the registrations of earlier releases.

**Failed attempt.** Moving the marker in `volunteer install` would not have protected a registration that exists already.

**Cost.** Each check reads the registration.

**Tests.** `test_build_of_the_login_service_is_never_deleted`, for systemd and launchd, and `tests/cli/test_installation_lifecycle.py`.

**What remains.** The Windows path is only type-checked.
