# The login service of a moved directory could not be removed

**Found by** an independent test of the clients and connectors (u-clients-6).

**How it showed.** After a move, `volunteer uninstall` reported success and left the unit of the former path, which then fails at each login. So did a new installation.

**Cause.** A service's name follows from its directory's present path.

**Fix.** `volunteer install` records the name and the path in `volunteer/service.json`. Both commands remove that service, unless the former path has an installation of its own, as after a copy.

**Cost.** One small file.

**Test.** `tests/volunteer/test_install_directory.py`.

**What remains.** A directory that 0.6.0 installed has no such record until its next installation, so its former unit must be deleted by hand (`tests/known_bugs/test_moved_service.py`).
Its files do not name the former path. Removing every service whose directory is absent was rejected, since that includes another installation on an unmounted disk.
