# A worker ran a withdrawn build in place of the signed one

**Found by** an independent test of the inputs (inputs-2).

**How it showed.** 9.0.1 was staged, withdrawn, and published again with other content. The worker started the first one, even after its key was retired.

**Cause.** `stage_release` skipped the download if `builds/VERSION` existed, and `admin release` compared only with the latest index.

**Fix.** An unpacked build has a manifest with its archive's signed hash and the hash of each file. A directory that does not match is replaced, and one that is no longer signed is deleted. After the drain, the launcher fetches the metadata, hashes the files and runs the self-test again. `admin release` compares with every earlier index. See [the design](../verified-installation.md).

**Failed attempt.** The first version started its next check in the call that took a result. That check, made for the old build, then ran during the switch and staged the new build a second time. A test with a short interval showed it.

**Cost.** One more check between the drain and the new worker; hashing 4,000 cached files of 200 MB took 0.34 s (one run). No worker switches while the release server is unreachable. `admin release` reads one small object for each earlier release.

**Tests.** `tests/volunteer/test_build_identity.py`, `test_withdrawn_version_cannot_get_another_build` and `tests/cli/test_installation_lifecycle.py`.

**What remains.** A launcher of 0.6.0 that is still running stages by name until its next start. A build that has completed a hop stays until a higher version is signed, since workers never install a lower one.
