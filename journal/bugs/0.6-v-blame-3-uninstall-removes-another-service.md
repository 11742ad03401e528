# `volunteer uninstall` removed the login service of another installation (v-blame-3)

**Found by** an independent review of [the fix for moved directories](0.6-u-clients-6-moved-directory-keeps-its-service.md), with the real commands.

**How it showed.** A volunteer had a worker in `~/.swarmpipe`, and brought in a second directory that had been the default one of another machine or user. `volunteer install` or `uninstall` on the second removed the service of the first.
So did the former target of a `~/.swarmpipe` that is a link.

**Cause.** Every home's default directory has the same service name, and only the recorded path was tested for another installation.

**Fix.** The default service stays if this home's default directory has another installation. Any other name must follow from the recorded path, so a damaged record removes nothing.

**Cost.** None.

**Tests.** `tests/volunteer/test_install_directory.py`.

**What remains.** A copy whose original is on an unmounted disk counts as moved. Both have the same key, so only one may run anyway.
